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
    @CsvSource({"0,0,0,true", "0,0,1,false", "-1,0,1,true", "86400000,0,0,true", "86400000,2,-1,true", "-1,2,1,false"})
    void requiresALaterDateAndNoEarlierArrivalAtAnyAge(
            long ageMillis, int restartCount, long dateOffsetSeconds, boolean mayPrecedeActivation) {
        TableHistory history =
                TableHistory.EMPTY.withActivation(ACTIVATION_CLUSTER_MILLIS, ACTIVATION_SECONDS, RestorePoint.NONE);
        var requestTime = new RequestTime(
                ACTIVATION_CLUSTER_MILLIS + ageMillis + restartCount * ClusterClock.RESTART_SKIP_MILLIS,
                ACTIVATION_SECONDS + dateOffsetSeconds);
        assertThat(requestTime.mayPrecedeActivation(history)).isEqualTo(mayPrecedeActivation);
    }
}
