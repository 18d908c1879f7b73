package wold.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.item.RestorePoint;
import wold.item.TableHistory;
import wold.time.ClusterClock;

class RequestTimeTest {
    private static final long ACTIVATION_SECONDS = 1_800_000_000;
    private static final long ACTIVATION_CLUSTER_MILLIS = 5_000;

    @ParameterizedTest
    @CsvSource({"1199999,0,true", "1200000,0,false", "1199999,2,true", "1200000,2,false"})
    void ignoresTheDateOfTheActivationAfterTwentyMinutes(
            long ageMillis, int restartCount, boolean mayPrecedeActivation) {
        TableHistory history =
                TableHistory.EMPTY.withActivation(ACTIVATION_CLUSTER_MILLIS, ACTIVATION_SECONDS, RestorePoint.NONE);
        var requestTime = new RequestTime(
                ACTIVATION_CLUSTER_MILLIS + ageMillis + restartCount * ClusterClock.RESTART_SKIP_MILLIS,
                ACTIVATION_SECONDS - 1,
                ACTIVATION_SECONDS * 1000 + ageMillis);
        assertThat(requestTime.mayPrecedeActivation(history)).isEqualTo(mayPrecedeActivation);
    }
}
