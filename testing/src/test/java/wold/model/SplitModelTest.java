package wold.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SplitModelTest {
    private static final int SCHEDULE_COUNT = 20_000;

    @Test
    void findsNoViolationWithAllRules() {
        assertThat(SplitModel.findViolation(EnumSet.allOf(SplitModel.Rule.class), SCHEDULE_COUNT))
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void findsAViolationWithoutOneRule(SplitModel.Rule rule) {
        assertThat(SplitModel.findViolation(EnumSet.complementOf(EnumSet.of(rule)), SCHEDULE_COUNT))
                .isPresent();
    }
}
