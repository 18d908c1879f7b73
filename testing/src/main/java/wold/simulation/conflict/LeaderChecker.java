package wold.simulation.conflict;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wold.expression.Evaluation;
import wold.expression.WriteEvaluator;
import wold.item.KeyLayout;
import wold.item.TableDefinition;
import wold.simulation.conflict.ConflictRules.Rule;
import wold.time.TimestampClock;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.OperationRecord;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Reason;
import wold.transaction.replica.LeaderObserver;
import wold.transaction.replica.ShardLeader;

/** Follows one leader's term, and checks each evaluation against the marks, records and values that its earlier entries imply. */
final class LeaderChecker implements LeaderObserver {
    private static final HexFormat HEX = HexFormat.of();

    private final ConflictRules rules;
    private final ShardLeader leader;
    private final Supplier<Collection<TableDefinition>> tables;
    private final TailModel tail;
    private final Arrivals arrivals;
    private final DecisionChecker decisions;
    private final Map<Long, Position> attemptByResultIndex = new HashMap<>();
    private final Set<Position> droppedRecords = new HashSet<>();
    private final Set<Position> rejectedAttempts = new HashSet<>();
    private final Map<Long, Long> markNanosByRecordIndex = new HashMap<>();

    /** The records of whose commit the leader has been told, and that no reader has postponed. */
    private final Set<Long> dueRecordIndexes = new HashSet<>();

    private final WriteEvaluator evaluator = new WriteEvaluator();

    LeaderChecker(ConflictRules rules, ShardLeader leader, Supplier<Collection<TableDefinition>> tables) {
        this.rules = rules;
        this.leader = leader;
        this.tables = tables;
        tail = new TailModel(leader.state);
        arrivals = new Arrivals(rules, leader, tail);
        decisions = new DecisionChecker(rules);
    }

    long getTerm() {
        return leader.term;
    }

    boolean hasRecords() {
        return tail.hasRecords();
    }

    private void addCoverage(String event, boolean hasOccurred) {
        rules.scheduler.addCoverage(event, hasOccurred ? 1 : 0);
    }

    @Override
    public void onMessage(Message.LeaderMessage message) {
        if (message instanceof Message.Prepare prepare) {
            rules.recordModes(tables.get());
            arrivals.addPrepare(prepare);
            addCoverage(
                    "record.repeatedAfterDrop",
                    prepare.delegation() != null && droppedRecords.contains(prepare.attempt()));
        } else if (message instanceof Message.VoteReport report) {
            decisions.addReport(report);
        } else if (message instanceof Message.Query query) {
            addCoverage("record.pendingAt.Query", tail.hasRecordOf(query.attempt()));
        }
    }

    @Override
    public void onPrepareDelayed(Position attempt) {
        arrivals.exemptAttempt(attempt);
    }

    @Override
    public void onRecordMarked(long index) {
        if (!tail.isInheritedRecord(index)) {
            markNanosByRecordIndex.put(index, rules.scheduler.getNanos());
        }
    }

    @Override
    public void onRecordPostponed(long index) {
        dueRecordIndexes.remove(index);
    }

    @Override
    public void onYesVote(long index, Position attempt) {
        List<ItemChange> changes = leader.readVoteChanges(index);
        arrivals.checkAnswer(attempt, List.of());
        checkUnclaimed(changes);
        checkChanges(arrivals.getOperations(attempt), changes);
        tail.addVote(index, new TailModel.PendingVote(attempt, false, changes));
    }

    @Override
    public void onCommand(long index, Command command) {
        if (tail.hasRecords()) {
            String name = command instanceof Command.SetSnapshot set
                    ? set.state().phase().name()
                    : command.getClass().getSimpleName();
            addCoverage("record.pendingAt." + name, true);
        }
        switch (command) {
            case Command.Begin begin -> decisions.addAttempt(leader.getPosition(index), begin);
            case Command.Decision decision ->
                decisions.checkDecision(leader.getPosition(decision.beginIndex()), decision);
            case Command.Vote vote -> checkNoVote(vote);
            case Command.Resolve resolve -> {
                boolean isInstalled = resolve.resolution() == Command.Resolution.INSTALLED;
                TailModel.PendingVote vote = tail.resolveVote(resolve.voteIndex(), isInstalled);
                if (vote != null && isInstalled && !vote.isInherited()) {
                    arrivals.checkInstall(vote.attempt());
                }
            }
            case Command.Write write
            when write.timestamp() != TimestampClock.NO_TIMESTAMP -> addPlainWrite(write.changes());
            case Command.RecordOutcome outcome -> addPlainWrite(outcome.changes());
            case Command.RecordOperations(OperationRecord record) -> addRecord(index, record);
            case Command.ResolveRecord resolve -> checkRecordResult(index, resolve);
            case Command.DropVotes(long[] indexes) ->
                Arrays.stream(indexes)
                        .mapToObj(attemptByResultIndex::remove)
                        .filter(Objects::nonNull)
                        .forEach(droppedRecords::add);
            default -> {}
        }
    }

    private void addPlainWrite(byte[] encodedChanges) {
        List<ItemChange> changes = TailModel.decodeChanges(encodedChanges);
        checkUnclaimed(changes);
        changes.forEach(change -> arrivals.addPlainWrite(change.key()));
        tail.installChanges(changes);
    }

    private void addRecord(long index, OperationRecord record) {
        if (record.attempt() == null) {
            arrivals.addPlainWrite(record.operations().getFirst().key());
        } else {
            arrivals.checkAnswer(record.attempt(), List.of());
        }
        tail.addRecord(index, record);
        leader.awaitCommit(() -> dueRecordIndexes.add(index));
        boolean hasPredecessor = record.operations().stream()
                .anyMatch(
                        operation -> tail.getItem(operation.key()).recordIndexes.size() > 1);
        addCoverage("record.behindAnother", hasPredecessor);
    }

    private void checkNoVote(Command.Vote vote) {
        List<Operation> operations = arrivals.getOperations(vote.attempt());
        arrivals.checkAnswer(vote.attempt(), vote.reasons());
        // A rejected record is not evaluated.
        if (!rejectedAttempts.remove(vote.attempt())) {
            checkReasons(operations, vote.reasons());
        }
    }

    private void checkRecordResult(long resultIndex, Command.ResolveRecord resolve) {
        var position = new Position(leader.shard, resolve.recordTerm(), resolve.recordIndex());
        OperationRecord record = tail.removeRecord(resolve.recordIndex());
        // A queued Release ends a mark in the step that sets it.
        if (markNanosByRecordIndex.getOrDefault(resolve.recordIndex(), Long.MAX_VALUE) < rules.scheduler.getNanos()) {
            checkNoRecordWaits(position, record);
        }
        // Such an entry can be lost, and the record then be evaluated. For an inherited record, the check of equal
        // results applies.
        if (resolve.result() instanceof Command.Write write
                && write.changes().length == 0
                && !tail.isInheritedRecord(resolve.recordIndex())) {
            if (record.attempt() != null) {
                rejectedAttempts.add(record.attempt());
            }
            return;
        }
        for (Operation operation : record.operations()) {
            TailModel.Item item = tail.getItem(operation.key());
            rules.checkRule(
                    Rule.COMMITTED_STATE,
                    leader.isCommitted(resolve.recordIndex())
                            && !item.hasWriteMark()
                            && item.recordIndexes.stream().allMatch(index -> index > resolve.recordIndex()),
                    "record=%s was evaluated before its commit, or beside an earlier pending write",
                    position);
        }
        byte[] encodedChanges = switch (resolve.result()) {
            case Command.Vote vote -> vote.changes();
            case Command.Write write -> write.changes();
            case Command.RecordOutcome outcome -> outcome.changes();
            default -> throw new AssertionError("a record has result=" + resolve.result());
        };
        List<ItemChange> changes = TailModel.decodeChanges(encodedChanges);
        if (!changes.isEmpty()) {
            checkChanges(record.operations(), changes);
        }
        String outcome = resolve.result() instanceof Command.RecordOutcome entry ? HEX.formatHex(entry.outcome()) : "";
        if (resolve.result() instanceof Command.Vote vote) {
            outcome = vote.reasons().stream().map(LeaderChecker::describeReason).toList() + "," + vote.writeUnits();
            if (vote.reasons().isEmpty()) {
                arrivals.checkInstall(vote.attempt());
            } else {
                checkReasons(record.operations(), vote.reasons());
            }
        }
        boolean isRepeated = rules.checkSameResult(
                position, outcome + "," + resolve.recordCount() + "," + Arrays.hashCode(encodedChanges));
        addCoverage("record.plainWriteEvaluatedAgain", isRepeated && record.attempt() == null);
        addCoverage("record.evaluatedByDeposedLeader", rules.isDeposed(leader));
        if (record.attempt() != null) {
            attemptByResultIndex.put(resultIndex, record.attempt());
        }
        tail.installChanges(changes);
    }

    /** The marks of {@code record} end. Each later record of its items that was due by now must have been rejected. */
    private void checkNoRecordWaits(Position position, OperationRecord record) {
        for (Operation operation : record.operations()) {
            for (long index : tail.getItem(operation.key()).recordIndexes) {
                rules.checkRule(
                        Rule.NO_WAIT,
                        !dueRecordIndexes.contains(index),
                        "the record at index=%d has waited for the mark of record=%s",
                        index,
                        position);
            }
        }
    }

    private static String describeReason(Reason reason) {
        return reason.code() + ":" + Arrays.hashCode(reason.detail());
    }

    /** {@code changes} were evaluated without a record. Only checks of a pipelined item share their marks. */
    private void checkUnclaimed(List<ItemChange> changes) {
        // The node can have learned of a mode while the Prepare waited.
        rules.recordModes(tables.get());
        for (ItemChange change : changes) {
            TailModel.Item item = tail.getItem(change.key());
            boolean isExclusive = rules.isExclusiveItem(change.key());
            rules.checkRule(
                    Rule.COMMITTED_STATE,
                    item.recordIndexes.isEmpty()
                            && ((isExclusive || change.isWrite()) ? item.votes.isEmpty() : !item.hasWriteMark())
                            && (!isExclusive || leader.isCommitted(item.installedVoteIndex)),
                    "shard=%d accepted a change of an item with votes=%s, recordIndexes=%s and installedVoteIndex=%d",
                    leader.shard,
                    item.votes,
                    item.recordIndexes,
                    item.installedVoteIndex);
        }
    }

    private void checkChanges(List<Operation> operations, List<ItemChange> changes) {
        for (int index = 0; index < operations.size(); index++) {
            ItemChange change = changes.get(index);
            switch (evaluateOperation(operations.get(index))) {
                case null -> {}
                case Evaluation expected ->
                    rules.checkRule(
                            Rule.COMMITTED_STATE,
                            expected instanceof Evaluation.Write write
                                    ? Arrays.equals(write.newItem(), change.value())
                                    : expected instanceof Evaluation.Unchanged,
                            "shard=%d accepted a change that does not follow from the installed value, on which the result is %s",
                            leader.shard,
                            expected);
            }
        }
    }

    private void checkReasons(List<Operation> operations, List<Reason> reasons) {
        rules.checkRule(
                Rule.REASON_FOR_EACH_ITEM,
                reasons.size() == operations.size(),
                "a vote on operationCount=%d has reasons=%s",
                operations.size(),
                reasons);
        for (int index = 0; index < operations.size(); index++) {
            Operation operation = operations.get(index);
            Reason.Code code = reasons.get(index).code();
            if (code != Reason.Code.NONE && code != Reason.Code.CONDITION_FAILED) {
                continue;
            }
            TailModel.Item item = tail.getItem(operation.key());
            Evaluation expected = evaluateOperation(operation);
            rules.checkRule(
                    Rule.REASON_FOR_EACH_ITEM,
                    (item.votes.isEmpty() || !rules.isExclusiveItem(operation.key()))
                            && (expected == null
                                    || (expected instanceof Evaluation.ConditionFailed)
                                            == (code == Reason.Code.CONDITION_FAILED)),
                    "shard=%d gave reason=%s for an item with votes=%s, on whose installed value the result is %s",
                    leader.shard,
                    code,
                    item.votes,
                    expected);
        }
    }

    /** Returns null for an index entry, and for an item that this leader has not written. */
    private @Nullable Evaluation evaluateOperation(Operation operation) {
        TailModel.Item item = tail.getItem(operation.key());
        return item.lastWrite == null || KeyLayout.isIndexEntry(operation.key())
                ? null
                : evaluator.evaluate(operation.program(), item.lastWrite.value());
    }
}
