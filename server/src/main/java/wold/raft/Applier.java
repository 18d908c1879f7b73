package wold.raft;

import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.DecodingException;
import wold.raft.log.Configuration;
import wold.raft.log.GroupStorage.AppliedState;
import wold.raft.log.RaftLog;
import wold.raft.replication.Leader;
import wold.runtime.Invariants;
import wold.runtime.PeerStatus;

/**
 * Owns a group's state machine, and applies committed entries to it. They are applied in batches, so that the state
 * machine's cache misses are shared by many entries, unless something waits for them.
 */
public final class Applier {
    /** A batch may have this many entries although the loop's budget for the iteration is used up. */
    private static final int MIN_BATCH_ENTRIES = 64;
    /** More committed entries, or more than {@code maxAppendBytes} of them, do not wait for the periodic batch. */
    private static final int MAX_DEFERRED_ENTRIES = 1024;

    private static final int CATCH_UP_BATCH_ENTRIES = 512;
    private static final int PREFETCHED_ENTRIES = 256;
    private static final byte[] NO_BYTES = {};
    /** A leader keeps its tail state until it has applied it, but no request waits for a follower to apply. */
    private static final int INTERVALS_PER_FOLLOWER_BATCH = 3;

    private final RaftLoop loop;
    private final RaftGroup group;
    private final RaftLog log;
    /** Null unless the state is loaded. */
    private @Nullable StateMachine stateMachine;

    private long appliedIndex;
    private long savedIndex;
    private Configuration appliedConfiguration;
    /** Entries through this index are applied as soon as they are committed. */
    private long expeditedIndex;
    /** The commit index at which a follower's state machine is notified. */
    private long requestedIndex = Long.MAX_VALUE;

    /** The store's count of deletions when {@code deletionIndex} was set. */
    private long deletionCount;

    private long deletionIndex;
    private int intervalCount;
    private boolean isQueued;
    private boolean hasBacklog;

    Applier(RaftGroup group, Configuration initialConfiguration) {
        this.loop = group.loop;
        this.group = group;
        this.log = group.log;
        this.appliedConfiguration = initialConfiguration;
        // Spreads the followers' batches over the intervals.
        this.intervalCount = group.shard / loop.context.loopCount();
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    /** Returns an index that is not below that of the last applied entry that deleted rows. */
    public long pollDeletionIndex() {
        long storeDeletionCount = group.storage.getStore().getDeletionCount();
        if (deletionCount != storeDeletionCount) {
            deletionCount = storeDeletionCount;
            deletionIndex = appliedIndex;
        }
        return deletionIndex;
    }

    Configuration getAppliedConfiguration() {
        return appliedConfiguration;
    }

    long prefetchFields() {
        return appliedIndex + (stateMachine == null ? 0 : 1);
    }

    long prefetchStateMachine() {
        return stateMachine == null || (group.getLeader() == null && requestedIndex == Long.MAX_VALUE)
                ? 0
                : stateMachine.prefetchProgress();
    }

    public boolean hasBacklog() {
        return hasBacklog;
    }

    /** Returns whether this is a follower that is far behind with applying, as after a restart. Nothing waits for it. */
    boolean isCatchingUp() {
        return group.getCommitIndex() - appliedIndex > 2 * MAX_DEFERRED_ENTRIES
                && group.getLeader() == null
                && group.getLeaderId() != PeerStatus.NO_NODE;
    }

    void resetPosition(AppliedState state) {
        group.resetCommitIndex(state.index());
        appliedIndex = state.index();
        savedIndex = state.index();
        deletionIndex = state.deletionIndex();
        appliedConfiguration = state.configuration();
        expeditedIndex = 0;
        hasBacklog = false;
    }

    void loadStateMachine(Runnable onLoaded) {
        StateMachine created = loop.stateMachines.createStateMachine(group, group.storage.getStore());
        created.loadState(() -> {
            stateMachine = created;
            onLoaded.run();
        });
    }

    /** Makes the store's rows a consistent image of the applied state. */
    public void saveState() {
        if (stateMachine != null && savedIndex != appliedIndex) {
            stateMachine.saveState();
            group.storage.writeRow(new AppliedState(
                    log.getTerm(appliedIndex), appliedIndex, pollDeletionIndex(), appliedConfiguration));
            savedIndex = appliedIndex;
        }
    }

    void closeStateMachine() {
        // A checkpoint can capture the store before it is replaced.
        saveState();
        if (stateMachine != null) {
            stateMachine.close();
            stateMachine = null;
        }
    }

    public void commitThrough(long index) {
        if (index <= group.getCommitIndex()) {
            return;
        }
        long newEntryCount = index - group.getCommitIndex();
        group.advanceCommitIndex(index);
        if (group.getLeader() == null) {
            loop.stateMachines.onFollowerCommitted(group.shard, log.getTerm(index), index);
        }
        if (group.getLeader() != null || index >= requestedIndex) {
            notifyProgress();
        }
        if (isCatchingUp()) {
            // Applying 2 * newEntryCount entries shrinks the backlog even if the loop's budget is exhausted.
            applyEntries(Math.min(2 * newEntryCount, MIN_BATCH_ENTRIES));
        } else if (appliedIndex < Math.max(expeditedIndex, group.getConfigurationIndex())
                || index - appliedIndex > MAX_DEFERRED_ENTRIES
                || log.exceedsByteCount(appliedIndex, index, loop.settings.maxAppendBytes())) {
            applyEntries(getBudgetEntryCount());
        }
    }

    /** Applies twice {@code receivedBytes} if the backlog exceeds the group's share of memory, which slows the leader to that pace. */
    public void limitBacklog(int receivedBytes) {
        long commitIndex = group.getCommitIndex();
        if (hasBacklog && log.getByteCount(appliedIndex, commitIndex) > loop.settings.maxLogBytes() / loop.groupCount) {
            applyEntries(log.findSpanEnd(appliedIndex, commitIndex, 2 * receivedBytes) - appliedIndex);
        }
    }

    void requestProgress(long index) {
        requestedIndex = Math.min(requestedIndex, index);
    }

    /** Applies the entries that are in the log now as soon as they are committed. Does not call the state machine. */
    public void expediteApply() {
        expeditedIndex = log.getLastIndex();
        queueCommittedEntries();
    }

    void queuePeriodicBatch() {
        intervalCount = (intervalCount + 1) % INTERVALS_PER_FOLLOWER_BATCH;
        if (intervalCount == 0 || group.getLeader() != null) {
            queueCommittedEntries();
        }
    }

    /** Applies the committed entries in a later task, within the loop's budget. */
    public void queueCommittedEntries() {
        if (appliedIndex < getApplicableIndex() && !isQueued) {
            isQueued = true;
            loop.applyingGroups.add(group);
        }
    }

    void applyBacklog() {
        isQueued = false;
        applyEntries(isCatchingUp() ? CATCH_UP_BATCH_ENTRIES : getBudgetEntryCount());
    }

    public void notifyProgress() {
        if (stateMachine != null) {
            requestedIndex = Long.MAX_VALUE;
            stateMachine.onProgress();
        }
    }

    public void notifyServing(boolean isServing) {
        if (stateMachine != null && isServing) {
            stateMachine.onServingStarted();
        } else if (stateMachine != null) {
            stateMachine.onServingStopped();
        }
    }

    /**
     * A new leader applies its first entry, and so serves, only once the end of its own recovery is durable. Later entries
     * are applied in memory when they commit, as on a follower: a checkpoint waits for the log's sync.
     */
    private long getApplicableIndex() {
        Leader leader = group.getLeader();
        return leader == null || leader.isServing() ? group.getCommitIndex() : leader.getSyncedCommitIndex();
    }

    private long getBudgetEntryCount() {
        return Math.max(MIN_BATCH_ENTRIES, loop.remainingApplyCount);
    }

    private void applyEntries(long maxEntryCount) {
        StateMachine target = stateMachine;
        if (target == null) {
            return;
        }
        long entryCount = Math.min(getApplicableIndex() - appliedIndex, maxEntryCount);
        loop.remainingApplyCount -= entryCount;
        if (entryCount == 0) {
            return;
        }
        loop.appliedEntryCount.addAndGet(entryCount);
        // A reader in the young generation needs no write barrier when it is pointed at the log's array.
        ByteReader reader = new ByteReader(NO_BYTES);
        loop.appliedByteCount += log.getByteCount(appliedIndex, appliedIndex + entryCount);
        long prefetchedIndex = appliedIndex;
        for (long endIndex = appliedIndex + entryCount; appliedIndex < endIndex; ) {
            if (appliedIndex == prefetchedIndex) {
                prefetchedIndex = Math.min(endIndex, appliedIndex + PREFETCHED_ENTRIES);
                loop.prefetcher.prefetchSpan(log, appliedIndex, prefetchedIndex);
            }
            long index = ++appliedIndex;
            int kind = log.readEntry(index, reader);
            if (kind == RaftLog.COMMAND) {
                applyCommand(target, index, reader);
            } else if (kind == RaftLog.CONFIGURATION) {
                Configuration previous = appliedConfiguration;
                appliedConfiguration = Configuration.readFrom(reader);
                previous.getMembers().forEach(group::notifyIfRemoved);
            }
        }

        hasBacklog = getApplicableIndex() - appliedIndex > MAX_DEFERRED_ENTRIES;
        if (hasBacklog) {
            loop.applyBacklogExpiryNanos = loop.nowNanos + loop.settings.heartbeatNanos() / 4;
        }
        queueCommittedEntries();
        if (group.getLeader() != null) {
            group.getLeader().onApplied(appliedIndex);
        }
        target.onEntriesApplied();
    }

    private void applyCommand(StateMachine target, long index, ByteReader command) {
        try {
            target.applyEntry(log.getTerm(index), index, command);
        } catch (DecodingException exception) {
            // The transport would handle a DecodingException as a malformed message, and skip the entry.
            throw Invariants.createViolation(
                    "cannot decode the committed entry at shard=%d, index=%d: %s", group.shard, index, exception);
        }
    }
}
