package wold.simulation;

import static wold.simulation.Scheduler.MILLISECOND;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import wold.codec.ByteReader;
import wold.raft.RaftMessage;
import wold.raft.RaftSettings;
import wold.raft.ReplicaStatus;

/**
 * Measures the time of one wait, less the round trips that small limits force on a catch-up: one for each full window of its sender.
 * A repeated snapshot or append, a stall, an unused part of a window, and entries from after the start get no allowance.
 */
final class CatchUpTimer {
    /** A sender releases its window in 80 ms, however short the round trip is. This also covers the ticks and the disks. */
    private static final long MAX_PACING_NANOS = 80 * MILLISECOND;

    /** The varints that precede the unsynced batch in an append. */
    private static final int APPEND_HEADER_FIELD_COUNT = 8;

    private record ReplicaId(int nodeId, int shard) {}

    private record AppendId(ReplicaId receiver, long previousIndex) {}

    private final Scheduler scheduler;
    private final long startNanos;
    private final long roundTripNanos;
    private final Map<Integer, Long> startIndexByShard = new HashMap<>();
    private final Set<AppendId> sentAppends = new HashSet<>();
    private final Map<ReplicaId, Integer> maxSequenceByReplica = new HashMap<>();
    private long allowanceNanos;
    private long allowanceEndNanos;
    private long burstStartNanos;
    private int burstReceiverId;
    private long burstAllowanceNanos;

    CatchUpTimer(Scheduler scheduler, SimulationSettings settings) {
        this.scheduler = scheduler;
        startNanos = scheduler.getNanos();
        roundTripNanos =
                settings.hasSmallLimits() ? 2 * Collections.max(settings.siteDelayNanos()) + MAX_PACING_NANOS : 0;
    }

    long getElapsedNanos() {
        long nowNanos = scheduler.getNanos();
        return nowNanos - startNanos - allowanceNanos + Math.max(0, allowanceEndNanos - nowNanos);
    }

    /** Call it for every replica at the start of the wait. */
    void recordReplica(ReplicaStatus status) {
        startIndexByShard.merge(status.shard(), status.lastIndex(), Math::max);
    }

    /** Records a chunk from a sender with {@code limits}. */
    void recordChunk(int receiverId, int shard, RaftMessage.SnapshotChunk chunk, RaftSettings limits) {
        var id = new ReplicaId(receiverId, shard);
        if (chunk.sequence() > maxSequenceByReplica.getOrDefault(id, -1)) {
            maxSequenceByReplica.put(id, chunk.sequence());
            addAllowance(
                    receiverId,
                    getTransferNanos(chunk.rows().length, limits),
                    roundTripNanos / limits.snapshotWindowChunks());
        }
    }

    /** Records the {@code body} of an append from a sender with {@code limits}. */
    void recordAppend(int receiverId, int shard, ByteReader body, RaftSettings limits) {
        for (int field = 0; field < APPEND_HEADER_FIELD_COUNT; field++) {
            var _ = body.readVarlong();
        }
        if (body.readVarlong() != 0) {
            var _ = body.readLong();
        }
        long previousIndex = body.readVarlong();
        var _ = body.readVarlong();
        if (body.hasRemaining()
                && previousIndex < startIndexByShard.getOrDefault(shard, 0L)
                && sentAppends.add(new AppendId(new ReplicaId(receiverId, shard), previousIndex))) {
            addAllowance(receiverId, getTransferNanos(body.getRemaining(), limits), 0);
        }
    }

    private long getTransferNanos(int byteCount, RaftSettings limits) {
        return roundTripNanos * byteCount / limits.catchUpWindowBytes();
    }

    /**
     * A faster transfer accumulates at most one round trip, or the {@code transferNanos} of the bytes that one receiver is sent at one
     * instant. Windows of different receivers, and the chunk windows of different snapshots, are in flight concurrently.
     */
    private void addAllowance(int receiverId, long transferNanos, long minNanos) {
        long nowNanos = scheduler.getNanos();
        long durationNanos = Math.max(transferNanos, minNanos);
        boolean continuesBurst = nowNanos == burstStartNanos && receiverId == burstReceiverId;
        burstAllowanceNanos = transferNanos + (continuesBurst ? burstAllowanceNanos : 0);
        burstReceiverId = receiverId;
        burstStartNanos = nowNanos;
        long previousEndNanos = Math.max(allowanceEndNanos, nowNanos);
        long maxEndNanos = nowNanos + Math.max(roundTripNanos, burstAllowanceNanos);
        allowanceEndNanos = Math.clamp(maxEndNanos, previousEndNanos, previousEndNanos + durationNanos);
        allowanceNanos += allowanceEndNanos - previousEndNanos;
    }
}
