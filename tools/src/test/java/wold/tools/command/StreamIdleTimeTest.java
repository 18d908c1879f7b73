package wold.tools.command;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class StreamIdleTimeTest {
    @Test
    void restartsAfterAPauseInItsLastSecond() {
        assertThat(StreamCommand.addEmptyPoll(SECONDS.toNanos(4), SECONDS.toNanos(1)))
                .isEqualTo(SECONDS.toNanos(5));
        assertThat(StreamCommand.addEmptyPoll(SECONDS.toNanos(4), SECONDS.toNanos(8)))
                .isZero();
    }

    @Test
    @ExpectedToFail(value = "a short pause looks like a slow poll", withExceptions = AssertionError.class)
    void doesNotEndWithAPollThatAShortPauseHasInterrupted() {
        assertThat(StreamCommand.addEmptyPoll(SECONDS.toNanos(4), MILLISECONDS.toNanos(1_400)))
                .isLessThan(SECONDS.toNanos(5));
    }
}
