package wold.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DelayEstimatorTest {
    @Test
    void comparesEachRequestWithItsPredecessorOrTheHandshake() {
        var estimator = new DelayEstimator(1_000);
        assertThat(estimator.estimateDelayMillis(5_000, 3_000)).isEqualTo(2_000);
        assertThat(estimator.estimateDelayMillis(5_100, 103_000))
                .as("after an idle period")
                .isZero();
        assertThat(estimator.estimateDelayMillis(5_110, 173_000)).isEqualTo(60_000);
        assertThat(estimator.estimateDelayMillis(5_171, 174_000)).isZero();
        assertThat(estimator.estimateDelayMillis(4_900, 174_010))
                .as("another client's clock")
                .isEqualTo(10);
    }
}
