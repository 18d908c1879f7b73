package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wold.node.process.SlowdownMeter.Sample;

final class SlowdownMeterTest {
    private static final long SECOND = 1_000_000_000;
    private static final Sample START = new Sample(100 * SECOND, 10, 50 * SECOND, List.of(0L, 90 * SECOND));

    @Test
    void namesASlowDiskAndTheMostStarvedLoop() {
        var end = new Sample(110 * SECOND, 110, 60 * SECOND, List.of(4 * SECOND, 91 * SECOND));
        assertThat(end.computeSlowdownSince(START).listWarnings())
                .containsExactly("slow disk (100 ms per sync)", "starved of CPU (waits for a core 40% of the time)");
    }

    @Test
    void ignoresEarlierDelays() {
        var end = new Sample(110 * SECOND, 10, 50 * SECOND, List.of(SECOND, 92 * SECOND));
        assertThat(end.computeSlowdownSince(START).listWarnings()).isEmpty();
    }
}
