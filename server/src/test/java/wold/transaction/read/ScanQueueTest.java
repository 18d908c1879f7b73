package wold.transaction.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wold.runtime.ManualClock;
import wold.time.TimerWheel;
import wold.transaction.protocol.Caller;

class ScanQueueTest {
    private final ManualClock clock = new ManualClock();
    private final TimerWheel timers = new TimerWheel(clock);
    private final ScanQueue queue = new ScanQueue(timers, 2);
    private final List<String> startedScans = new ArrayList<>();
    private final List<Runnable> freeActions = new ArrayList<>();

    @Test
    void startsOneWaitingScanForEachThatEnds() {
        submitScans("a", "b", "c", "d");
        assertThat(startedScans).containsExactly("a", "b");
        freeActions.get(1).run();
        freeActions.get(1).run();
        assertThat(startedScans).containsExactly("a", "b", "c");
    }

    @Test
    void replacesAWaitingScanWithItsRetransmission() {
        submitScans("a", "b", "c", "d", "c again");
        for (int index = 0; index < freeActions.size(); index++) {
            freeActions.get(index).run();
        }
        assertThat(startedScans).containsExactly("a", "b", "c again", "d");
    }

    @Test
    void reclaimsTheSlotsOfScansThatNeverEnd() {
        submitScans("a", "b", "c", "d", "e");
        clock.nowNanos += ScanQueue.SLOT_TIMEOUT_MILLIS * 1_000_000L;
        timers.tick();
        assertThat(startedScans).containsExactly("a", "b", "c", "d");
    }

    @Test
    void skipsManyExpiredRequestsWithoutRecursion() {
        submitScans("a", "b");
        for (int requestId = 1000; requestId < 101_000; requestId++) {
            queue.submitScan(new Caller(1, 0, requestId, 1, 0, 0, 0, 0), Runnable::run);
        }
        submitScans("c");
        freeActions.getFirst().run();
        assertThat(startedScans).containsExactly("a", "b", "c");
    }

    /** A name's first character is its request id. */
    private void submitScans(String... names) {
        for (String name : names) {
            queue.submitScan(new Caller(1, 0, name.charAt(0), 1, 0, 0, 0, 0), freeSlot -> {
                startedScans.add(name);
                freeActions.add(freeSlot);
            });
        }
    }
}
