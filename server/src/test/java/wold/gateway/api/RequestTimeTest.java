package wold.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.item.RestorePoint;
import wold.item.TableHistory;

class RequestTimeTest {
    private static final long ACTIVATION_SECONDS = 1_800_000_000;
    private static final long ACTIVATION_CLUSTER_MILLIS = 5_000;

    @ParameterizedTest
    @CsvSource({"1199999,true", "1200000,false"})
    void ignoresTheDateOfTheActivationAfterTwentyMinutes(long ageMillis, boolean mayPrecedeActivation) {
        TableHistory history =
                TableHistory.EMPTY.withActivation(ACTIVATION_CLUSTER_MILLIS, ACTIVATION_SECONDS, RestorePoint.NONE);
        var requestTime = new RequestTime(
                ACTIVATION_CLUSTER_MILLIS + ageMillis, ACTIVATION_SECONDS - 1, ACTIVATION_SECONDS * 1000 + ageMillis);
        assertThat(requestTime.mayPrecedeActivation(history)).isEqualTo(mayPrecedeActivation);
    }
}
