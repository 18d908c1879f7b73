package wold.transaction.backup;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.routing.Router;
import wold.time.TimerWheel;
import wold.transaction.loop.Admission;
import wold.transaction.protocol.SnapshotState;
import wold.transaction.protocol.SnapshotState.Phase;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.RequestMemory;

/**
 * Gives a snapshot one instant, although the shards cut their logs at different times: the commit of OPEN in {@link
 * #LAST_OPENED_SHARD}. No shard cuts before it, so every write outside the snapshot is confirmed after it. A write that
 * reaches an open shard without a cut waits here for the answer whether that instant has passed, so every write that
 * starts after it is outside. Reads wait too, so that none follows the instant and misses a write of the snapshot.
 */
public final class CutBarrier {
    /** The ordinal of a data shard. */
    static final int LAST_OPENED_SHARD = 0;

    private record HeldWrite(ShardLeader leader, int epoch, int byteCount, Runnable resumeWrite) {
        boolean needsAnswer() {
            return leader.isServing()
                    && mustHoldWrites(leader)
                    && leader.snapshot.getState().epoch() == epoch;
        }
    }

    private final Router router;
    private final TimerWheel timers;
    private final Admission admission;
    private final RequestMemory memory;
    private final SnapshotTransport transport;

    /** The writes that arrived after the running query was sent, so that its answer may be too old for them. */
    private List<HeldWrite> waitingWrites = new ArrayList<>();

    private boolean isQueryRunning;

    CutBarrier(
            Router router, TimerWheel timers, Admission admission, RequestMemory memory, SnapshotTransport transport) {
        this.router = router;
        this.timers = timers;
        this.admission = admission;
        this.memory = memory;
        this.transport = transport;
    }

    public static boolean mustHoldWrites(ShardLeader leader) {
        return leader.hasOpenSnapshot && leader.snapshot.getState().phase() == Phase.OPEN;
    }

    /** Without memory it drops the request, which the sender handles like a lost message. */
    public void holdWrite(ShardLeader leader, int byteCount, Runnable resumeWrite) {
        if (admission.checkWriteMemory(byteCount) == null) {
            memory.reserveWrite(byteCount);
            waitingWrites.add(new HeldWrite(leader, leader.snapshot.getState().epoch(), byteCount, resumeWrite));
            startQuery();
        }
    }

    private void startQuery() {
        if (isQueryRunning) {
            return;
        }
        List<HeldWrite> writes = waitingWrites;
        waitingWrites = new ArrayList<>();
        if (writes.stream().noneMatch(HeldWrite::needsAnswer)) {
            writes.forEach(this::releaseWrite);
            return;
        }
        isQueryRunning = true;
        new ShardRound(router, timers, transport, new SnapshotRequest.Describe(), _ -> true, states -> {
                    for (HeldWrite write : writes) {
                        if (write.needsAnswer()) {
                            applyAnswer(
                                    write.leader(), states.map(List::getFirst).orElse(null));
                        }
                        releaseWrite(write);
                    }
                    isQueryRunning = false;
                    startQuery();
                })
                .startRound(LAST_OPENED_SHARD, 1);
    }

    /** Without an {@code answer} it aborts the snapshot, so that one unavailable shard does not block the others. */
    private static void applyAnswer(ShardLeader leader, @Nullable SnapshotState answer) {
        SnapshotState state = leader.snapshot.getState();
        if (answer == null
                || answer.epoch() > state.epoch()
                || (answer.epoch() == state.epoch() && answer.phase() == Phase.ABORTED)) {
            leader.snapshot.releaseSnapshot(state.token());
        } else if (answer.phase().hasReached(Phase.OPEN)) {
            leader.snapshot.observeEpoch(answer.epoch());
        }
    }

    private void releaseWrite(HeldWrite write) {
        memory.releaseWrite(write.byteCount());
        write.resumeWrite().run();
    }
}
