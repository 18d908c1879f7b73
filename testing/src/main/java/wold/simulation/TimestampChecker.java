package wold.simulation;

import static wold.time.TimestampClock.NO_TIMESTAMP;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import wold.runtime.Generations;
import wold.time.TimestampClock;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Position;
import wold.transaction.replica.AppliedSnapshot;
import wold.transaction.replica.CommitListener;
import wold.transaction.replica.CommitListener.Commit;

/** Checks the commit timestamps and resolved timestamps of every replica, as it applies its log. */
public final class TimestampChecker {
    private final Map<Position, Commit> commitByEntry = new HashMap<>();
    private final Map<Position, Long> timestampByAttempt = new HashMap<>();
    private final Map<ByteBuffer, ItemHistory> historyByKey = new HashMap<>();
    private final Map<Integer, Long> publishedTimestampByShard = new HashMap<>();
    private final Map<Integer, Integer> generationByShard = new HashMap<>();
    private long highestTimestamp = NO_TIMESTAMP;

    private static final class ItemHistory {
        final List<Commit> writes = new ArrayList<>();
        long checkTimestamp = NO_TIMESTAMP;
    }

    /** Returns the highest commit timestamp or resolved timestamp so far. */
    public long getHighestTimestamp() {
        return highestTimestamp;
    }

    /** Returns the commits that have written {@code key}, in log order and without their changes. */
    public List<Commit> listWrites(byte[] key) {
        return List.copyOf(getHistory(key).writes);
    }

    /** The reset can commit entries of a deposed leader, which have no order relative to the history that it loses. */
    public void recordReset(int shard, int generation) {
        generationByShard.put(shard, generation);
    }

    CommitListener createListener(int shard) {
        return new CommitListener() {
            private long replicaTimestamp = NO_TIMESTAMP;

            @Override
            public void onCommit(Commit commit) {
                if (!AppliedSnapshot.createBeforeImageRange()
                        .contains(commit.changes().getFirst().key())) {
                    checkExceeds(shard, commit, replicaTimestamp, "the replica's resolved timestamp");
                    checkCommit(shard, commit);
                }
            }

            @Override
            public void onResolved(long resolvedTimestamp) {
                if (resolvedTimestamp < replicaTimestamp) {
                    throw new SimulationFailure("shard=%d: the resolved timestamp fell from %d to %d"
                            .formatted(shard, replicaTimestamp, resolvedTimestamp));
                }
                replicaTimestamp = resolvedTimestamp;
                publishedTimestampByShard.merge(shard, resolvedTimestamp, Math::max);
                highestTimestamp = Math.max(highestTimestamp, resolvedTimestamp);
            }
        };
    }

    private void checkCommit(int shard, Commit commit) {
        var header = new Commit(
                commit.term(), commit.index(), commit.attempt(), commit.timestamp(), commit.wallMillis(), List.of());
        Commit firstHeader = commitByEntry.putIfAbsent(new Position(shard, commit.term(), commit.index()), header);
        if (firstHeader != null) {
            if (!firstHeader.equals(header)) {
                throw new SimulationFailure(
                        "shard=%d: replicas applied %s and %s".formatted(shard, firstHeader, header));
            }
            return;
        }
        highestTimestamp = Math.max(highestTimestamp, commit.timestamp());
        Long otherTimestamp =
                commit.attempt() == null ? null : timestampByAttempt.putIfAbsent(commit.attempt(), commit.timestamp());
        if (otherTimestamp != null && otherTimestamp != commit.timestamp()) {
            throw new SimulationFailure("shard=%d installed %s, and another participant timestamp=%d"
                    .formatted(shard, header, otherTimestamp));
        }
        // A recovery can lose the entry that installed a surviving vote, which is then installed again.
        boolean isRepeated = otherTimestamp != null
                && TimestampClock.getGeneration(commit.timestamp()) < Generations.getGeneration(commit.term());
        if (!isRepeated) {
            checkOrderSinceReset(
                    shard,
                    commit,
                    publishedTimestampByShard.getOrDefault(shard, NO_TIMESTAMP),
                    "a published resolved timestamp");
            commit.changes().forEach(change -> checkItemOrder(shard, header, change));
        }
    }

    private void checkItemOrder(int shard, Commit header, ItemChange change) {
        ItemHistory history = getHistory(change.key());
        if (!history.writes.isEmpty()) {
            checkOrderSinceReset(shard, header, history.writes.getLast().timestamp(), "the item's previous write");
        }
        if (change.isWrite()) {
            checkOrderSinceReset(shard, header, history.checkTimestamp, "an earlier condition check of the item");
            history.writes.add(header);
        } else {
            history.checkTimestamp = Math.max(history.checkTimestamp, header.timestamp());
        }
    }

    private ItemHistory getHistory(byte[] key) {
        return historyByKey.computeIfAbsent(ByteBuffer.wrap(key), _ -> new ItemHistory());
    }

    private void checkOrderSinceReset(int shard, Commit commit, long boundTimestamp, String boundName) {
        if (TimestampClock.getGeneration(boundTimestamp) >= generationByShard.getOrDefault(shard, 0)) {
            checkExceeds(shard, commit, boundTimestamp, boundName);
        }
    }

    private static void checkExceeds(int shard, Commit commit, long boundTimestamp, String boundName) {
        if (commit.timestamp() <= boundTimestamp) {
            throw new SimulationFailure("shard=%d, index=%d: timestamp=%d does not exceed %s, %d"
                    .formatted(shard, commit.index(), commit.timestamp(), boundName, boundTimestamp));
        }
    }
}
