package wold.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wold.runtime.ManualClock;

class TimerWheelTest {
    private final ManualClock clock = new ManualClock();
    private final TimerWheel timers = new TimerWheel(clock);
    private final List<Long> runMillis = new ArrayList<>();

    @Test
    void runsEachTaskAtItsDelayEvenBeyondOneTurn() {
        for (int delayMillis : new int[] {60_000, 1_280, 1_275, 40, 0}) {
            timers.scheduleTask(delayMillis, () -> runMillis.add(timers.getNowMillis()));
        }
        advanceClock(70_000, 5);

        assertThat(runMillis).containsExactly(5L, 40L, 1_275L, 1_280L, 60_000L);
    }

    @Test
    void runsTasksWhileTheClockIsNegative() {
        clock.nowNanos = -1_000_000_000;
        var negativeTimers = new TimerWheel(clock);
        negativeTimers.scheduleTask(40, () -> runMillis.add(negativeTimers.getNowMillis()));
        for (int step = 0; step < 10; step++) {
            clock.nowNanos += 5_000_000;
            negativeTimers.tick();
        }

        assertThat(runMillis).containsExactly(-960L);
    }

    @Test
    void pauseDoesNotShortenALongDelay() {
        timers.scheduleTask(10_000, () -> runMillis.add(timers.getNowMillis()));
        advanceClock(4_000, 4_000);
        advanceClock(8_000, 5);

        assertThat(runMillis).containsExactly(10_000L);
    }

    private void advanceClock(int totalMillis, int tickMillis) {
        for (int elapsedMillis = 0; elapsedMillis < totalMillis; elapsedMillis += tickMillis) {
            clock.nowNanos += tickMillis * 1_000_000L;
            timers.tick();
        }
    }
}
