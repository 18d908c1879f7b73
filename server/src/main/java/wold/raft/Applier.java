package wold.raft;

import org.jspecify.annotations.Nullable;
import wold.raft.GroupStorage.AppliedState;
import wold.runtime.ByteReader;
import wold.runtime.DecodingException;
import wold.runtime.Invariants;

/** Owns a group's state machine, and applies committed entries to it. */
final class Applier {
    /** A commit of up to this many entries is applied at once. More draw on the loop's budget for the iteration. */
    private static final int MAX_IMMEDIATE_ENTRIES = 64;

    private final RaftLoop loop;
    private final RaftGroup group;
    private final RaftLog log;
    /** Null unless the state is loaded. */
    private @Nullable StateMachine stateMachine;

    private long commitIndex;
    private long appliedIndex;
    private long savedIndex;
    private Configuration appliedConfiguration;
    private boolean isQueued;

    Applier(RaftGroup group, Configuration initialConfiguration) {
        this.loop = group.loop;
        this.group = group;
        this.log = group.log;
        this.appliedConfiguration = initialConfiguration;
    }

    long getCommitIndex() {
        return commitIndex;
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    Configuration getAppliedConfiguration() {
        return appliedConfiguration;
    }

    boolean hasBacklog() {
        return isQueued;
    }

    void resetPosition(AppliedState state) {
        commitIndex = state.index();
        appliedIndex = state.index();
        savedIndex = state.index();
        appliedConfiguration = state.configuration();
    }

    void loadStateMachine(Runnable onLoaded) {
        StateMachine created = loop.stateMachines.createStateMachine(group, group.storage.getStore());
        created.loadState(() -> {
            stateMachine = created;
            onLoaded.run();
        });
    }

    /** Makes the store's rows a consistent image of the applied state. */
    void saveState() {
        if (stateMachine != null && savedIndex != appliedIndex) {
            stateMachine.saveState();
            group.storage.writeRow(new AppliedState(log.getTerm(appliedIndex), appliedIndex, appliedConfiguration));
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

    void commitThrough(long index) {
        if (index > commitIndex) {
            commitIndex = index;
            applyEntries();
        }
    }

    void applyBacklog() {
        isQueued = false;
        applyEntries();
    }

    void notifyProgress() {
        if (stateMachine != null) {
            stateMachine.onProgress();
        }
    }

    void notifyServing(boolean isServing) {
        if (stateMachine != null && isServing) {
            stateMachine.onServingStarted();
        } else if (stateMachine != null) {
            stateMachine.onServingStopped();
        }
    }

    private void applyEntries() {
        StateMachine target = stateMachine;
        if (target == null) {
            return;
        }
        long entryCount = commitIndex - appliedIndex;
        if (entryCount > MAX_IMMEDIATE_ENTRIES) {
            entryCount = Math.min(entryCount, loop.remainingApplyCount);
            loop.remainingApplyCount -= entryCount;
            if (appliedIndex + entryCount < commitIndex && !isQueued) {
                isQueued = true;
                loop.applyingGroups.add(group);
            }
        }
        if (entryCount == 0) {
            return;
        }
        ByteReader reader = loop.entryReader;
        for (long endIndex = appliedIndex + entryCount; appliedIndex < endIndex; ) {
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
        if (group.leader != null) {
            group.leader.onApplied(appliedIndex);
        }
        target.onProgress();
    }

    private void applyCommand(StateMachine target, long index, ByteReader command) {
        try {
            target.applyEntry(log.getTerm(index), index, command);
        } catch (DecodingException exception) {
            // The transport would take this for a malformed message, and carry on without the entry.
            throw Invariants.createViolation(
                    "cannot decode the committed entry at shard=%d, index=%d: %s", group.shard, index, exception);
        }
    }
}
