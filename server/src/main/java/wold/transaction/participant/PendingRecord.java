package wold.transaction.participant;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.runtime.PeerStatus;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.OperationRecord;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Reason;
import wold.transaction.replica.ShardLeader;

/** A record in a leader's tail state, from its append until its result is appended. */
public final class PendingRecord {
    enum Phase {
        /** It has not committed, or a read postpones it. */
        APPENDED,
        /** It is evaluated once it has no predecessor. */
        DUE,
        LOADING,
        /** It has a vote, whose marks wait for the peers. */
        EVALUATED,
        RESOLVED
    }

    final ShardLeader leader;
    final long term;
    final long index;
    final OperationRecord record;
    Phase phase = Phase.APPENDED;

    /** That of the record, or without peers the highest one of its predecessors. */
    long orderKey;

    /** The timestamp of its vote, and a lower bound of its epoch. Its predecessors can raise both. */
    long timestamp;

    int minEpoch;

    /** Null unless the attempt reports its capacity units. */
    final @Nullable CapacityMeter meter;

    /** The number of first operations that have their before-images. */
    int imageCount;

    /** Its charge to the budget of final votes. */
    int reservedBytes;

    /** When this leader appended or inherited it. */
    long createdNanos;

    /** The node that last sent its Prepare. */
    int coordinatorId = PeerStatus.NO_NODE;

    /** Its Prepare, or the sender of its plain write. Both are null if it is inherited. */
    @Nullable
    PrepareTask task;

    @Nullable
    Caller caller;

    /** Appends a rejection of its Prepare or plain write with the given reasons. Null if it is inherited. */
    @Nullable
    Consumer<List<Reason>> appendRejection;

    /** Set by the evaluation of an attempt's record. */
    @Nullable
    Vote vote;

    /** The durable votes of its peers. */
    final Map<Integer, Message.PeerVote> peerVotesByShard = new TreeMap<>();

    /** The attempts whose first Prepare has met its mark. Their clients may have had its outcome, so it proves no conflict with them. */
    final Set<Position> laterAttempts = new HashSet<>();

    private final List<Runnable> voteListeners = new ArrayList<>(0);
    private final List<Runnable> listeners = new ArrayList<>(0);

    PendingRecord(ShardLeader leader, long term, long index, OperationRecord record) {
        this.leader = leader;
        this.term = term;
        this.index = index;
        this.record = record;
        orderKey = record.peers().orderKey();
        timestamp = record.timestamp();
        meter = record.measuresUnits() ? new CapacityMeter(record.operations()) : null;
    }

    /** An earlier leader may have evaluated an inherited record, and reported its result. */
    boolean isInherited() {
        return term < leader.term;
    }

    /** Returns whether a read must include its result: it is inherited, or can be in a snapshot that precedes every later read. */
    boolean isDisclosed() {
        return isInherited() || (leader.hasOpenSnapshot && leader.getEpoch(Long.MAX_VALUE) != leader.getEpoch(index));
    }

    int getEpoch() {
        return Math.max(minEpoch, leader.getEpoch(index));
    }

    /** Runs {@code listener} once the result is appended, before the next record of its items is evaluated; or when the term ends. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Runs {@code listener} once the attempt has a vote, unless the term ends first. */
    void addVoteListener(Runnable listener) {
        voteListeners.add(listener);
    }

    /** Runs the listeners that the current phase makes due. */
    void runListeners() {
        while (leader.isServing() && !voteListeners.isEmpty()) {
            voteListeners.removeFirst().run();
        }
        while (phase == Phase.RESOLVED && !listeners.isEmpty()) {
            listeners.removeFirst().run();
        }
    }
}
