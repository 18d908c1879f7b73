package wold.transaction.participant;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.expression.WritePrograms;
import wold.item.KeyLayout;
import wold.runtime.LoopContext;
import wold.runtime.ShardStore;
import wold.transaction.participant.PendingRecord.Phase;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.OperationRecord;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Position;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.ShardState;
import wold.transaction.support.RequestMemory;

/**
 * Evaluates each record once it has committed and the earlier records of its items are resolved. Its result then follows from committed
 * logs, so it is reported at once. A record that meets the mark of a predecessor is rejected instead, unless one of the two is inherited.
 */
public final class RecordScheduler {
    private final LoopContext context;
    private final RequestMemory memory;
    private final TailItems items;
    private final WriteSetEvaluator writeSets;
    private final RecordResolver resolver;

    public RecordScheduler(
            LoopContext context,
            RequestMemory memory,
            TailItems items,
            WriteSetEvaluator writeSets,
            RecordResolver resolver) {
        this.context = context;
        this.memory = memory;
        this.items = items;
        this.writeSets = writeSets;
        this.resolver = resolver;
    }

    void addRecord(PendingRecord pending) {
        RecordQueue.addRecord(pending);
        pending.createdNanos = context.clock().getNanos();
        pending.reservedBytes = PayloadSizes.getOperationBytes(pending.record.operations());
        for (Operation operation : pending.record.operations()) {
            pending.reservedBytes += items.getKnownBytes(pending.leader, operation.key());
        }
        memory.getFinalVoteBudget().addBytes(pending.reservedBytes);
    }

    /** Evaluates the records that earlier leaders have left without a result. */
    void recoverRecords(ShardLeader leader) {
        for (ShardState.StoredRecord stored : leader.state.listRecords()) {
            var pending = new PendingRecord(leader, stored.term(), stored.index(), stored.record());
            if (stored.raise() != null) {
                pending.timestamp = stored.raise().timestamp();
                pending.minEpoch = stored.raise().epoch();
            }
            pending.phase = Phase.DUE;
            addRecord(pending);
            context.reachFaultPoint("participant.afterInheritedRecord");
        }
        advanceRecords(RecordQueue.listRecords(leader));
    }

    /** The leader's term has ended. */
    void discardRecords(ShardLeader leader) {
        for (PendingRecord pending : RecordQueue.listRecords(leader)) {
            removeRecord(pending);
            if (pending.caller != null) {
                leader.requestRetry(pending.caller, true);
            }
            pending.runListeners();
        }
    }

    /** Each record is postponed from its own commit, so that the delays of an item's records do not add up. */
    void handleCommit(PendingRecord pending) {
        CollectedReads reads = pending.leader.collectedReads;
        OperationRecord record = pending.record;
        if (reads != null && !pending.isDisclosed() && reads.wouldFailRead(record.attempt(), record.operations())) {
            reads.postponeFinalVote(record.attempt(), record.operations(), () -> makeDue(pending));
            pending.leader.observer.onRecordPostponed(pending.index);
            context.reachFaultPoint("participant.afterRecordPostponed");
        } else {
            makeDue(pending);
        }
    }

    void handlePeerVote(ShardLeader leader, Message.PeerVote peerVote) {
        PendingRecord pending = RecordQueue.findByAttempt(leader, peerVote.attempt());
        if (pending != null && peerVote.isDurable()) {
            pending.peerVotesByShard.put(peerVote.shard(), peerVote);
            advanceRecords(List.of(pending));
        } else if (pending != null && pending.vote == null && !pending.isInherited()) {
            // Its marks would last until the peer's rejection has committed.
            rejectRecord(pending);
        }
    }

    /** Resolves the evaluated {@code pending} as its coordinator directs: with {@code commit}, or by a release if that is null. */
    void resolveRecord(PendingRecord pending, RecordResolver.@Nullable Commit commit) {
        List<PendingRecord> successors = RecordQueue.listSuccessors(pending);
        appendResult(pending, commit, successors);
        pending.runListeners();
        advanceRecords(successors);
    }

    /** For a record that has committed, or whose items are loaded. */
    private void makeDue(PendingRecord pending) {
        if (pending.phase != Phase.RESOLVED) {
            pending.phase = Phase.DUE;
            advanceRecords(List.of(pending));
        }
    }

    /** Takes each step that {@code records} can take now, and then those of their successors. */
    private void advanceRecords(List<PendingRecord> records) {
        for (var candidates = new ArrayDeque<>(records); !candidates.isEmpty(); ) {
            PendingRecord pending = candidates.remove();
            if (pending.phase == Phase.DUE && meetsMark(pending)) {
                rejectRecord(pending);
            } else if (pending.phase == Phase.EVALUATED || (pending.phase == Phase.DUE && !hasPredecessor(pending))) {
                candidates.addAll(advanceFirstRecord(pending));
            }
        }
    }

    /** Returns the successors of {@code pending}, unless its items are being loaded. */
    private List<PendingRecord> advanceFirstRecord(PendingRecord pending) {
        WriteSet writeSet = pending.phase == Phase.DUE ? evaluateRecord(pending) : null;
        if (pending.phase == Phase.LOADING) {
            return List.of();
        }
        List<PendingRecord> successors = RecordQueue.listSuccessors(pending);
        Position attempt = pending.record.attempt();
        if (attempt == null) {
            removeRecord(pending);
            resolver.resolveWrite(pending, Objects.requireNonNull(writeSet), successors);
        } else {
            if (writeSet != null) {
                resolver.castVote(pending, attempt, writeSet);
            }
            resolveByPeerVotes(pending, successors);
        }
        if (writeSet != null && pending.phase == Phase.RESOLVED) {
            context.reachFaultPoint("participant.afterRecordEvaluated");
        } else if (writeSet != null) {
            pending.leader.observer.onRecordMarked(pending.index);
            context.reachFaultPoint("participant.afterRecordMarked");
        }
        pending.runListeners();
        return successors;
    }

    /** Begin and all other votes are durable and no Release was sent, so the votes of the records decide the attempt. */
    private void resolveByPeerVotes(PendingRecord pending, List<PendingRecord> successors) {
        Vote vote = Objects.requireNonNull(pending.vote);
        Collection<Message.PeerVote> peerVotes = pending.peerVotesByShard.values();
        if (!vote.isPending() || peerVotes.stream().anyMatch(peerVote -> !peerVote.isYes())) {
            appendResult(pending, null, successors);
        } else if (peerVotes.size() == pending.record.peers().shards().size()) {
            var commit = new RecordResolver.Commit(
                    vote.getEpoch(), vote.timestamp, pending.record.otherRecordCount() + vote.recordCount);
            for (Message.PeerVote peerVote : peerVotes) {
                commit = commit.withVote(peerVote);
            }
            appendResult(pending, commit, successors);
        }
    }

    private void appendResult(
            PendingRecord pending, RecordResolver.@Nullable Commit commit, List<PendingRecord> successors) {
        removeRecord(pending);
        resolver.resolveVote(pending, commit, successors);
    }

    private static boolean hasPredecessor(PendingRecord pending) {
        return pending.record.operations().stream()
                .anyMatch(operation -> RecordQueue.getFirstRecord(pending, operation).index < pending.index);
    }

    /** The predecessors of an inherited record are inherited too. */
    private static boolean meetsMark(PendingRecord pending) {
        return pending.record.operations().stream()
                .map(operation -> RecordQueue.getFirstRecord(pending, operation))
                .anyMatch(first -> first.phase == Phase.EVALUATED && !first.isInherited());
    }

    /** A rejection can be lost, so the evaluation of no record may depend on it. The dependents go first, which keeps each prefix of the log valid. */
    private void rejectRecord(PendingRecord first) {
        List<PendingRecord> rejected = RecordQueue.listDependents(first);
        for (PendingRecord pending : rejected) {
            removeRecord(pending);
            resolver.rejectRecord(pending);
            context.reachFaultPoint("participant.afterRecordRejected");
        }
        rejected.forEach(PendingRecord::runListeners);
    }

    private void removeRecord(PendingRecord pending) {
        RecordQueue.removeRecord(pending);
        memory.getFinalVoteBudget().addBytes(-pending.reservedBytes);
    }

    /** Returns null if items are being loaded. The record is admitted already, so no budget refuses that. */
    private @Nullable WriteSet evaluateRecord(PendingRecord pending) {
        ShardLeader leader = pending.leader;
        OperationRecord record = pending.record;
        context.reachFaultPoint("participant.beforeRecordEvaluation");
        List<byte[]> missingKeys = appendBeforeImages(pending);
        if (missingKeys.isEmpty() && pending.meter != null) {
            missingKeys = pending.meter.measureOldItems(leader, items);
        }
        if (missingKeys.isEmpty()) {
            WriteSet writeSet = writeSets.evaluateRecord(leader, record);
            if (writeSet.status != WriteSet.Status.ITEM_MISSING) {
                pending.phase = Phase.EVALUATED;
                return writeSet;
            }
            missingKeys = record.operations().stream()
                    .filter(operation -> ItemEvaluator.needsOldItem(record, operation))
                    .map(Operation::key)
                    .toList();
        }
        pending.phase = Phase.LOADING;
        leader.store.load(missingKeys, () -> makeDue(pending));
        return null;
    }

    /** A record without an epoch or peers is in the snapshot, and needs no image. Returns the key of an item that must be loaded first, if any. */
    @SuppressWarnings("ReferenceEquality")
    private List<byte[]> appendBeforeImages(PendingRecord pending) {
        ShardLeader leader = pending.leader;
        List<Operation> operations = pending.record.operations();
        for (; leader.hasOpenSnapshot && pending.imageCount < operations.size(); pending.imageCount++) {
            Operation operation = operations.get(pending.imageCount);
            if (pending.getEpoch() == 0 && pending.record.peers().isEmpty()) {
                leader.snapshot.discardEarlyImage(operation.key());
            } else if (!KeyLayout.isGlobalEntry(operation.key()) && WritePrograms.isWrite(operation.program())) {
                byte[] oldItem = items.getValue(leader, operation.key());
                if (oldItem == ShardStore.NOT_CACHED) {
                    return List.of(operation.key());
                }
                writeSets.appendRecordImage(pending, operation.key(), oldItem);
            }
        }
        return List.of();
    }
}
