package wold.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.runtime.ShardStore;

/** Sums and hashes its commands, and checks every event against what the other replicas of the shard have done. */
public final class CheckedStateMachine implements StateMachine {
    private static final byte[] STATE_KEY = {0, 0, 0, 0, 1};
    private static final int ROW_COUNT = 16;

    /** What all replicas of a shard must agree on. */
    public static final class History {
        public final Map<Long, Long> hashByIndex = new HashMap<>();
        final Map<Long, Integer> leaderByTerm = new HashMap<>();
        public long maxCommittedIndex;
        public long confirmedReadCount;
    }

    private record Read(long round, long lastIndex, long requiredIndex) {}

    public final Replica replica;
    boolean isServing;
    boolean watchesCommits = true;
    long hash;
    public long commandCount;

    int progressCount;

    private final int nodeId;
    private final ShardStore store;
    private final History history;
    private final ArrayDeque<Read> reads = new ArrayDeque<>();
    private boolean isOpen;

    CheckedStateMachine(int nodeId, Replica replica, ShardStore store, History history) {
        this.nodeId = nodeId;
        this.replica = replica;
        this.store = store;
        this.history = history;
    }

    public long appendCommand(long value, int paddingBytes, boolean isUrgent) {
        replica.beginEntry().writeLong(value).writeBytes(new byte[paddingBytes]);
        return replica.endEntry(isUrgent);
    }

    public void startRead() {
        reads.add(new Read(replica.requestConfirmation(), replica.getLastIndex(), history.maxCommittedIndex));
        onProgress();
    }

    @Override
    public void loadState(Runnable onLoaded) {
        store.load(List.of(STATE_KEY), () -> {
            if (store.get(STATE_KEY) != null) {
                var reader = new ByteReader(store.get(STATE_KEY));
                hash = reader.readLong();
                commandCount = reader.readLong();
            }
            long storedCount = 0;
            for (int row = 0; row < ROW_COUNT; row++) {
                storedCount += readCounter(row);
            }
            assertThat(storedCount).as("commands in the rows").isEqualTo(commandCount);
            isOpen = true;
            replica.requestProgress(0);
            onLoaded.run();
        });
    }

    @Override
    public void saveState() {
        store.put(
                STATE_KEY,
                new ByteWriter(16).writeLong(hash).writeLong(commandCount).toByteArray());
    }

    @Override
    public void applyEntry(long term, long index, ByteReader command) {
        long value = command.readLong();
        hash = 31 * (31 * (31 * hash + term) + index) + value;
        int row = (int) (commandCount++ % ROW_COUNT);
        store.put(
                getCounterKey(row),
                new ByteWriter(8).writeLong(readCounter(row) + 1).toByteArray());
        if (!isOpen
                || history.hashByIndex.computeIfAbsent(index, _ -> hash) != hash
                || !replica.isCommitted(term, index)) {
            throw new AssertionError(
                    "nodeId=%d diverges at shard=%d, index=%d".formatted(nodeId, replica.getShard(), index));
        }
    }

    @Override
    public void onProgress() {
        progressCount++;
        if (watchesCommits) {
            replica.requestProgress(replica.getCommitIndex() + 1);
        }
        history.maxCommittedIndex = Math.max(history.maxCommittedIndex, replica.getCommitIndex());
        while (!reads.isEmpty() && reads.element().round() <= replica.getConfirmedRound()) {
            Read read = reads.remove();
            assertThat(read.lastIndex())
                    .as("last index of a confirmed read")
                    .isGreaterThanOrEqualTo(read.requiredIndex());
            history.confirmedReadCount++;
        }
    }

    @Override
    public void onServingStarted() {
        assertThat(isServing).isFalse();
        assertThat(history.leaderByTerm.put(replica.getTerm(), nodeId))
                .as("earlier leader of the term")
                .isNull();
        assertThat(history.hashByIndex)
                .as("commands at the leader's first index")
                .doesNotContainKey(replica.getAppliedIndex());
        assertThat(replica.getAppliedIndex()).isEqualTo(replica.getLastIndex());
        isServing = true;
    }

    @Override
    public void onServingStopped() {
        assertThat(isServing).isTrue();
        isServing = false;
        reads.clear();
    }

    @Override
    public void close() {
        assertThat(isServing).isFalse();
        isOpen = false;
    }

    private long readCounter(int row) {
        byte[] value = store.get(getCounterKey(row));
        return value == null ? 0 : new ByteReader(value).readLong();
    }

    private static byte[] getCounterKey(int row) {
        return new byte[] {0, 0, 0, 1, (byte) row};
    }
}
