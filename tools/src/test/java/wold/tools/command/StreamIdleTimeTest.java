package wold.tools.command;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StreamIdleTimeTest {
    @Test
    void restartsAfterAPauseInItsLastSecond() {
        assertThat(StreamCommand.addEmptyPoll(SECONDS.toNanos(4), SECONDS.toNanos(1)))
                .isEqualTo(SECONDS.toNanos(5));
        assertThat(StreamCommand.addEmptyPoll(SECONDS.toNanos(4), SECONDS.toNanos(8)))
                .isZero();
    }
}
