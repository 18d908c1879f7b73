package wold.transaction.read;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import wold.time.TimerWheel;
import wold.transaction.protocol.Caller;

/**
 * Limits the store scans that one loop has in progress. Read threads produce pages faster than a loop consumes
 * them, so without a limit parallel scans fill the heap and occupy the threads that load items for transactions.
 */
public final class ScanQueue {

    /** A store that is dropped or replaced never completes its scans, so their slots expire. */
    static final int SLOT_TIMEOUT_MILLIS = 1000;

    /** The same for every transmission of one request. */
    private record RequestKey(int nodeId, int loopIndex, long requestId) {}

    private final TimerWheel timers;
    private final int maxActiveCount;
    private final SequencedMap<RequestKey, Consumer<Runnable>> waitingScans = new LinkedHashMap<>();
    private final Set<Long> activeScanIds = new HashSet<>();
    private long nextScanId;
    private boolean startingScans;

    public ScanQueue(TimerWheel timers, int maxActiveCount) {
        this.maxActiveCount = maxActiveCount;
        this.timers = timers;
    }

    /**
     * Calls {@code scan} once a slot is free, with the action that frees the slot again. If an earlier transmission of
     * the caller's request is still waiting, {@code scan} replaces it at its position in the queue.
     */
    public void submitScan(Caller caller, Consumer<Runnable> scan) {
        waitingScans.put(new RequestKey(caller.nodeId(), caller.loopIndex(), caller.requestId()), scan);
        startScans();
    }

    private void startScans() {
        // An expired request frees its slot inside accept(), which would otherwise recurse once per such request.
        if (startingScans) {
            return;
        }
        startingScans = true;
        while (activeScanIds.size() < maxActiveCount && !waitingScans.isEmpty()) {
            long scanId = nextScanId++;
            activeScanIds.add(scanId);
            Runnable freeSlot = () -> {
                activeScanIds.remove(scanId);
                startScans();
            };
            timers.scheduleTask(SLOT_TIMEOUT_MILLIS, freeSlot);
            waitingScans.pollFirstEntry().getValue().accept(freeSlot);
        }
        startingScans = false;
    }
}
