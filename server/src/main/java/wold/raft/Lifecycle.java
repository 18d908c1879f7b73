package wold.raft;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wold.raft.log.CommitWitness;
import wold.raft.log.Configuration;
import wold.raft.log.GroupStorage;
import wold.raft.log.GroupStorage.AppliedState;
import wold.raft.log.HardState;
import wold.raft.log.Outage;
import wold.raft.log.RaftLog;
import wold.raft.recovery.DiskEvidence;
import wold.raft.recovery.DiskEvidence.ReplicaClass;
import wold.raft.recovery.Recovery;
import wold.raft.recovery.ResetCheck;
import wold.raft.recovery.ResetOrder;
import wold.raft.recovery.ResetResult;
import wold.runtime.Generations;
import wold.runtime.ShardStore;

/**
 * Loads, checkpoints, replaces and removes a group's state. While the store is being read or replaced, the group is
 * not ready and drops its messages.
 */
public final class Lifecycle {
    private final RaftLoop loop;
    private final RaftGroup group;
    private boolean isStoreErased;
    private @Nullable ResetCheck resetCheck;
    /** The last order that needed no further write. Its effect is durable once {@code appliedOrderBatch} is synced. */
    private @Nullable ResetOrder appliedOrder;

    private long appliedOrderBatch;

    Lifecycle(RaftGroup group) {
        this.loop = group.loop;
        this.group = group;
    }

    /** Runs after the WAL has been replayed. */
    void start() {
        group.storage.discardReplayedParts();
        group.restoreTerm();
        recordEvidence(new DiskEvidence.ProcessStart(loop.diskTrust));
        if (group.shard < loop.knownGroupCount) {
            loadReplica();
        }
    }

    /** Needs the group's initial configuration. */
    void loadReplica() {
        HardState hardState = group.storage.getHardState();
        if (!hardState.isRemoved()) {
            if (hardState.isIncomplete()) {
                // The first record has the initial configuration, for a replay that precedes the group's placement.
                group.storage.writeHardState(hardState);
            }
            loadState(() -> {});
            return;
        }
        group.transitionToRemoved(hardState.removalConfiguration());
        group.storage.readRow(row -> {
            if (row == null) {
                isStoreErased = true;
            } else {
                eraseStore();
            }
        });
    }

    /** Classifies the replica, and stores the result in its hard state. The caller starts any recovery. */
    public ReplicaClass recordEvidence(DiskEvidence.Observation observation) {
        long storedIdentity = group.storage.getHardState().diskIdentity();
        long diskIdentity = loop.storage.getDiskIdentity();
        ReplicaClass replicaClass =
                DiskEvidence.classifyReplica(new DiskEvidence(storedIdentity, diskIdentity, observation));
        if (replicaClass == ReplicaClass.TRUSTED) {
            group.diskFence.claimEpoch();
        }
        long newIdentity = switch (replicaClass) {
            case CURRENT, TRUSTED -> diskIdentity;
            case UNPROVEN -> storedIdentity == diskIdentity ? HardState.UNPROVEN : storedIdentity;
            case INCOMPLETE -> HardState.INCOMPLETE;
        };
        if (newIdentity != storedIdentity) {
            group.storage.writeDiskIdentity(newIdentity);
        }
        return replicaClass;
    }

    /** Creates an empty, recovering replica in place of a removed one. */
    void recreateReplica() {
        if (isStoreErased) {
            isStoreErased = false;
            group.transitionToLoading();
            HardState hardState = group.storage.getHardState();
            group.storage.writeHardState(hardState.withRemoval(false, hardState.removalConfiguration()));
            loadState(() -> {});
        }
    }

    void handleRemoval(RaftMessage.Removal removal) {
        // A log from before a reset may hold the only copy of commits, so the replica becomes obsolete and keeps it.
        if (Generations.isLaterGeneration(removal.term(), group.getTerm()) && !group.observeTerm(removal.term())) {
            return;
        }
        // A later configuration in the log means that this node was added again.
        if (group.getConfiguration().isAfter(removal.term(), removal.commitIndex())) {
            return;
        }
        Configuration previous = group.storage.getHardState().removalConfiguration();
        removeReplica(previous.isNewerThan(removal.configuration()) ? previous : removal.configuration());
    }

    /** Makes the replica recover as after a reboot, because the process may have been rolled back with its disk. */
    void distrustState() {
        recordEvidence(new DiskEvidence.ClockGap());
        if (!group.isRemoved()) {
            group.startRecovery();
        }
    }

    /**
     * The leader's log contradicts an entry that counts as committed here. A restored process can have completed that
     * commit with a sync that the lost execution never made. A leader of the adopted term has every real commit, so the
     * replica is erased, and the next append creates it again.
     */
    public void discardDivergedReplica() {
        Recovery recovery = group.getRecovery();
        if (loop.rollbackDetector.getRollbackCount() > 0 && recovery != null && recovery.hasAdoptedTerm()) {
            removeReplica(group.storage.getHardState().removalConfiguration());
        }
    }

    /** See {@link RaftHost#resetShard}. */
    ResetResult resetReplica(ResetOrder order, Set<Integer> removedIds, List<byte[]> commands) {
        long firstTerm = Generations.getFirstTerm(order.generation());
        boolean isSource = order.sourceId() == loop.nodeId;
        if (group.isRemoved()) {
            // A removal in the new generation means that the shard has left the source after the reset.
            if (isSource && group.storage.getHardState().removalConfiguration().term() < firstTerm) {
                recreateReplica();
                return ResetResult.PENDING;
            }
            return pollOrderSync(order);
        }
        if (group.getTerm() >= firstTerm && order.equals(appliedOrder)) {
            // The replica may be installing a snapshot of the new generation.
            return pollOrderSync(order);
        }
        if (!group.isReady() && !group.isObsolete()) {
            return ResetResult.PENDING;
        }
        if (group.getTerm() < firstTerm && (isSource || group.log.getLastIndex() > 0)) {
            ResetResult objection = pollResetObjection(order, removedIds);
            if (objection != null) {
                return objection;
            }
            appliedOrder = null;
            group.enterGeneration(firstTerm);
            // Only the source has an entry of firstTerm, so index 1 excludes every other candidate.
            long index = isSource ? group.log.getLastIndex() + 1 : 1;
            var configuration = new Configuration(
                    firstTerm,
                    index,
                    order.voters(),
                    List.of(),
                    List.of(),
                    loop.placement.getVersion(),
                    group.storage.copyDiskEpochs());
            if (isSource) {
                // A crash must not leave the new configuration on a replica that counts as current.
                distrustState();
                configuration.writeTo(loop.beginEntry());
                group.log.appendEntry(firstTerm, RaftLog.CONFIGURATION, loop.entryWriter);
                for (byte[] command : commands) {
                    group.log.appendEntry(
                            firstTerm, RaftLog.COMMAND, loop.beginEntry().writeRaw(command, 0, command.length));
                }
                group.storage.writeEntries(index - 1, group.log.getLastIndex());
                group.refreshConfiguration();
            } else {
                removeReplica(configuration);
            }
        }
        return !isSource || group.log.getLastTerm() >= firstTerm ? pollOrderSync(order) : ResetResult.PENDING;
    }

    /** Waits only for the records that precede the first call for {@code order}, because a serving shard keeps writing. */
    private ResetResult pollOrderSync(ResetOrder order) {
        if (!order.equals(appliedOrder)) {
            appliedOrder = order;
            appliedOrderBatch = group.storage.getLastBatch();
        }
        return loop.syncQueue.isSynced(appliedOrderBatch) ? ResetResult.APPLIED : ResetResult.PENDING;
    }

    void handleResetReply(int senderId, RaftMessage.ResetReply reply) {
        if (resetCheck != null) {
            resetCheck.handleReply(senderId, reply);
        }
    }

    private @Nullable ResetResult pollResetObjection(ResetOrder order, Set<Integer> removedIds) {
        if (resetCheck == null || !resetCheck.isValidFor(order)) {
            resetCheck = new ResetCheck(group, order);
        }
        ResetResult objection = resetCheck.pollObjection(removedIds);
        if (objection != ResetResult.PENDING && objection != ResetResult.MEMBER_UNREACHABLE) {
            resetCheck = null;
        }
        return objection;
    }

    void removeReplica(Configuration removalConfiguration) {
        group.transitionToRemoved(removalConfiguration);
        closeState();
        group.log.reset(0, 0);
        group.storage.writeHardState(group.storage.getHardState().withRemoval(true, group.getConfiguration()));
        group.quorumPin.discardPin();
        group.quorumPin.stopAttesting();
        loop.syncQueue.runAfterSync(this::eraseStore);
    }

    public void installSnapshot(ShardStore.SnapshotWriter writer, Runnable onInstalled) {
        group.transitionToLoading();
        closeState();
        loop.reachFaultPoint("raft.beforeSnapshotInstall");
        writer.commit(() -> {
            loop.reachFaultPoint("raft.afterSnapshotInstall");
            loop.installedSnapshotCount++;
            loadState(onInstalled);
        });
    }

    /** Writes again what replay needs, with up to {@code maxAppliedBytes} of applied entries for lagging members. */
    void prepareCheckpoint(long maxAppliedBytes) {
        group.applier.saveState();
        group.storage.writeHardState(group.storage.getHardState());
        group.storage.writeDiskEpochs();
        if (group.storage.isPinned()) {
            group.storage.writePinState(group.storage.getPinState());
        }
        if (!group.storage.getOutage().equals(Outage.NONE)) {
            group.storage.writeOutage(group.storage.getOutage());
        }
        RaftLog log = group.log;
        long previousIndex = group.isReady()
                ? Math.max(
                        log.findSpanStart(group.getAppliedIndex(), maxAppliedBytes),
                        Math.min(group.getAppliedIndex(), group.spilledLog.getPurgedIndex()))
                : log.getBaseIndex();
        long endIndex = group.getLeader() != null ? group.getLeader().getWrittenIndex() : log.getLastIndex();
        if (endIndex > 0) {
            group.storage.writeEntriesInParts(previousIndex, endIndex, loop.settings.maxAppendBytes());
        }
    }

    private void closeState() {

        group.applier.closeStateMachine();
        group.spilledLog.discardSpans();
    }

    private void eraseStore() {
        loop.reachFaultPoint("raft.beforeReplicaErase");
        group.storage.getStore().beginInstall().commit(() -> isStoreErased = true);
    }

    private void loadState(Runnable onReady) {
        group.storage.readRow(row -> {
            reconcileLog(row);
            group.applier.loadStateMachine(() -> {
                group.transitionToReady();
                onReady.run();
                // An empty replica whose term is above the initial one prevents the other members from bootstrap the
                // shard again.
                long minTerm = Math.max(
                        loop.witness.getPosition(group.shard).term(), loop.placement.getInitialTerm(group.shard));
                if (minTerm > group.getTerm()) {
                    group.adoptTerm(minTerm);
                }
            });
        });
    }

    /** Makes the log continue from the store's position, and decides whether the replica is recovering. */
    private void reconcileLog(@Nullable AppliedState row) {
        AppliedState state = row != null ? row : new AppliedState(0, 0, 0, loop.getInitialConfiguration(group.shard));
        RaftLog log = group.log;
        GroupStorage storage = group.storage;
        CommitWitness.Position end = log.hasPosition(state.term(), state.index())
                ? new CommitWitness.Position(log.getLastTerm(), log.getLastIndex())
                : new CommitWitness.Position(state.term(), state.index());
        ReplicaClass replicaClass = recordEvidence(new DiskEvidence.LoadedState(
                state.index(), log.getBaseIndex(), end, loop.witness.getPosition(group.shard)));
        if (!log.hasPosition(state.term(), state.index())) {
            log.reset(state.term(), state.index());
            storage.writeEntries(state.index(), state.index());
        }
        group.applier.resetPosition(state);
        group.refreshConfiguration();
        if (log.getLastTerm() > group.getTerm()) {
            group.enterTerm(log.getLastTerm(), HardState.UNKNOWN_VOTE);
        }
        if (!group.isRecovering() && replicaClass != ReplicaClass.CURRENT) {
            group.startRecovery();
        }
    }
}
