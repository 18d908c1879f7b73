package wold.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RecordOrderModelTest {
    private static final int SCHEDULE_COUNT = 80_000;

    @Test
    void findsNoViolationWithAllRules() {
        assertThat(RecordOrderModel.findViolation(EnumSet.allOf(RecordOrderModel.Rule.class), SCHEDULE_COUNT))
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void findsAViolationWithoutOneRule(RecordOrderModel.Rule rule) {
        assertThat(RecordOrderModel.findViolation(EnumSet.complementOf(EnumSet.of(rule)), SCHEDULE_COUNT))
                .isPresent();
    }
}
