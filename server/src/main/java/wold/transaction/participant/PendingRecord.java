package wold.transaction.participant;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.runtime.PeerStatus;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.OperationRecord;
import wold.transaction.replica.ShardLeader;

/** A record in a leader's tail state, from its append until its result is appended. */
public final class PendingRecord {
    final ShardLeader leader;
    final long term;
    final long index;
    final OperationRecord record;

    /** The next record of each of its items. One that shares several items occurs once for each. */
    final List<PendingRecord> successors = new ArrayList<>(2);

    /** Its unresolved predecessors, plus one until it has committed and no read postpones it. */
    int blockerCount = 1;

    /** Null unless the attempt reports its capacity units. */
    final @Nullable CapacityMeter meter;

    /** The number of first operations that have their before-images. */
    int imageCount;

    /** Its charge to the budget of final votes. */
    int reservedBytes;

    /** The node that last sent its Prepare. */
    int coordinatorId = PeerStatus.NO_NODE;

    /** The {@code writerId} of its Prepare, and when that arrived. Both are 0 if it is inherited. */
    int writerId;

    long requestNanos;

    /** When this leader appended or inherited it. */
    long createdNanos;

    /** The sender of a plain write, unless it is inherited. */
    @Nullable
    Caller caller;

    private final List<Runnable> listeners = new ArrayList<>(0);

    PendingRecord(ShardLeader leader, long term, long index, OperationRecord record) {
        this.leader = leader;
        this.term = term;
        this.index = index;
        this.record = record;
        meter = record.measuresUnits() ? new CapacityMeter(record.operations()) : null;
    }

    /** An earlier leader may have evaluated an inherited record, and reported its result. */
    boolean isInherited() {
        return term < leader.term;
    }

    /** Returns whether a read must include its result: it is inherited, or in a snapshot that precedes every later read. */
    boolean isDisclosed() {
        return isInherited() || (leader.hasOpenSnapshot && leader.getEpoch(Long.MAX_VALUE) != leader.getEpoch(index));
    }

    /** Runs {@code listener} once the result is appended, before the next record of its items is evaluated; or when the term ends. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    void runListeners() {
        listeners.forEach(Runnable::run);
    }
}
