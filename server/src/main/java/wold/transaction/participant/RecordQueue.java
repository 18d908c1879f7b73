package wold.transaction.participant;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wold.expression.WritePrograms;
import wold.item.Digest;
import wold.transaction.contention.ItemKey;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.OperationRecord;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Request;
import wold.transaction.replica.ShardLeader;

/** The unresolved records of one leader, of which there is at least one. The records of an item are resolved in log order. */
public final class RecordQueue {
    private final SequencedSet<PendingRecord> records = new LinkedHashSet<>();
    private final Map<ItemKey, PendingRecord> lastRecordByKey = new HashMap<>();
    private final Map<Position, PendingRecord> recordsByAttempt = new HashMap<>();
    private final Map<Digest, PendingRecord> recordsByLedgerKey = new HashMap<>();

    private RecordQueue() {}

    /** Adds the newest record of its leader, and makes it the successor of the last record of each of its items. */
    static void addRecord(PendingRecord pending) {
        RecordQueue queue = Objects.requireNonNullElseGet(pending.leader.records, RecordQueue::new);
        pending.leader.records = queue;
        queue.records.add(pending);
        OperationRecord record = pending.record;
        for (Operation operation : record.operations()) {
            PendingRecord predecessor = queue.lastRecordByKey.put(new ItemKey(operation.key()), pending);
            if (predecessor != null) {
                predecessor.successors.add(pending);
                pending.blockerCount++;
            }
        }
        if (record.attempt() != null) {
            queue.recordsByAttempt.put(record.attempt(), pending);
        }
        if (record.ledgerKey() != null) {
            queue.recordsByLedgerKey.put(record.ledgerKey().key(), pending);
        }
    }

    static void removeRecord(PendingRecord pending) {
        RecordQueue queue = Objects.requireNonNull(pending.leader.records);
        queue.records.remove(pending);
        OperationRecord record = pending.record;
        record.operations().forEach(operation -> queue.lastRecordByKey.remove(new ItemKey(operation.key()), pending));
        queue.recordsByAttempt.remove(record.attempt());
        if (record.ledgerKey() != null) {
            queue.recordsByLedgerKey.remove(record.ledgerKey().key());
        }
        pending.leader.records = queue.records.isEmpty() ? null : queue;
    }

    /** Returns the records of {@code leader} in log order. */
    static List<PendingRecord> listRecords(ShardLeader leader) {
        return leader.records == null ? List.of() : List.copyOf(leader.records.records);
    }

    static @Nullable PendingRecord findByAttempt(ShardLeader leader, Position attempt) {
        return leader.records == null ? null : leader.records.recordsByAttempt.get(attempt);
    }

    static @Nullable PendingRecord findByLedgerKey(ShardLeader leader, Digest ledgerKey) {
        return leader.records == null ? null : leader.records.recordsByLedgerKey.get(ledgerKey);
    }

    /** Returns an inherited record of an item of {@code operations}. */
    static @Nullable PendingRecord findInherited(ShardLeader leader, List<Operation> operations) {
        return leader.records == null
                ? null
                : leader.records.findInPrefix(
                        PendingRecord::isInherited,
                        recorded -> operations.stream()
                                .anyMatch(operation -> Arrays.equals(operation.key(), recorded.key())));
    }

    /** Returns a record whose result a read of {@code selection} must wait for. */
    public static @Nullable PendingRecord findDisclosed(ShardLeader leader, Request.Selection selection) {
        return leader.records == null
                ? null
                : leader.records.findInPrefix(
                        PendingRecord::isDisclosed,
                        operation -> WritePrograms.isWrite(operation.program())
                                && selection.mayDependOnItem(operation.key()));
    }

    /** Returns whether {@code attempt} has a record whose result no read may exclude. */
    public static boolean hasDisclosedRecord(ShardLeader leader, Position attempt) {
        PendingRecord pending = findByAttempt(leader, attempt);
        return pending != null && pending.isDisclosed();
    }

    public @Nullable PendingRecord findLastRecord(byte[] key) {
        return lastRecordByKey.get(new ItemKey(key));
    }

    public long getFirstIndex() {
        return records.getFirst().index;
    }

    /** Runs {@code action} once the present records are resolved, or the term has ended. */
    public void awaitRecords(Runnable action) {
        int[] remainingCount = {records.size()};
        Runnable countDown = () -> {
            if (--remainingCount[0] == 0) {
                action.run();
            }
        };
        records.forEach(pending -> pending.addListener(countDown));
    }

    /** Among the first records that pass {@code isInPrefix}, returns the last one with an operation that passes {@code filter}. */
    private @Nullable PendingRecord findInPrefix(Predicate<PendingRecord> isInPrefix, Predicate<Operation> filter) {
        PendingRecord match = null;
        for (PendingRecord pending : records) {
            if (!isInPrefix.test(pending)) {
                break;
            }
            match = pending.record.operations().stream().anyMatch(filter) ? pending : match;
        }
        return match;
    }
}
