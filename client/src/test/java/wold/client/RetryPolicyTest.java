package wold.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import wold.client.RetryPolicy.Failure;
import wold.client.RetryPolicy.GiveUp;
import wold.client.RetryPolicy.Retry;

class RetryPolicyTest {
    private final SplittableRandom random = new SplittableRandom(3);

    private List<Integer> drawDelays(Failure failure, int retryCount, int hintMillis) {
        return Stream.generate(
                        () -> (Retry) RetryPolicy.DEFAULT.decideRetry(failure, retryCount, hintMillis, 0, random))
                .limit(20_000)
                .map(Retry::delayMillis)
                .distinct()
                .sorted()
                .toList();
    }

    @Test
    void changesTheTokenOnlyAfterAConflict() {
        assertThat(Failure.values())
                .filteredOn(failure -> ((Retry) RetryPolicy.DEFAULT.decideRetry(failure, 0, 5, 0, random)).newToken())
                .containsExactly(Failure.CONFLICT);
    }

    @Test
    void retriesAConflictAtItsHintAndElseWithCappedJitter() {
        assertThat(drawDelays(Failure.CONFLICT, 3, 37)).containsExactly(37);
        assertThat(drawDelays(Failure.CONFLICT, 0, RetryPolicy.NO_HINT))
                .startsWith(0)
                .endsWith(50);
        assertThat(drawDelays(Failure.CONFLICT, 1000, RetryPolicy.NO_HINT))
                .startsWith(0)
                .endsWith(800);
    }

    @Test
    void addsJitterToTheHintOfARefusal() {
        assertThat(drawDelays(Failure.THROTTLED, 0, 200)).startsWith(200).endsWith(300);
    }

    @Test
    void ignoresTheHintWithoutBackoff() {
        assertThat(new RetryPolicy(1000, 5000, false).decideRetry(Failure.CONFLICT, 2, 37, 0, random))
                .isEqualTo(new Retry(0, true));
    }

    @Test
    void givesUpWhenTheRetryWouldStartAfterTheDeadline() {
        assertThat(RetryPolicy.DEFAULT.decideRetry(Failure.CONFLICT, 0, 100, 4899, random))
                .isEqualTo(new Retry(100, true));
        assertThat(RetryPolicy.DEFAULT.decideRetry(Failure.CONFLICT, 0, 100, 4900, random))
                .isEqualTo(new GiveUp());
        assertThat(RetryPolicy.DEFAULT.decideRetry(Failure.THROTTLED, 0, Integer.MAX_VALUE, 0, random))
                .isEqualTo(new GiveUp());
    }
}
