package wold.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GlobalIndexModelTest {
    private static final int SCHEDULE_COUNT = 100_000;

    @Test
    void findsNoViolationWithAllRules() {
        assertThat(GlobalIndexModel.findViolation(EnumSet.allOf(GlobalIndexModel.Rule.class), SCHEDULE_COUNT))
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void findsAViolationWithoutOneRule(GlobalIndexModel.Rule rule) {
        assertThat(GlobalIndexModel.findViolation(EnumSet.complementOf(EnumSet.of(rule)), SCHEDULE_COUNT))
                .isPresent();
    }
}
