package wold.transaction.participant;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeSet;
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

/** The unresolved records of one leader, of which there is at least one. The records of an item are evaluated in log order. */
public final class RecordQueue {
    private final SequencedSet<PendingRecord> records = new LinkedHashSet<>();
    private final Map<ItemKey, ArrayDeque<PendingRecord>> recordsByKey = new HashMap<>();
    private final Map<Position, PendingRecord> recordsByAttempt = new HashMap<>();
    private final Map<Digest, PendingRecord> recordsByLedgerKey = new HashMap<>();

    private RecordQueue() {}

    /** Adds the newest record of its leader. */
    static void addRecord(PendingRecord pending) {
        RecordQueue queue = Objects.requireNonNullElseGet(pending.leader.records, RecordQueue::new);
        pending.leader.records = queue;
        queue.records.add(pending);
        OperationRecord record = pending.record;
        pending.orderKey = Math.max(pending.orderKey, findLastOrderKey(pending.leader, record.operations()));
        for (Operation operation : record.operations()) {
            queue.recordsByKey
                    .computeIfAbsent(new ItemKey(operation.key()), _ -> new ArrayDeque<>(2))
                    .add(pending);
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
        for (Operation operation : record.operations()) {
            ArrayDeque<PendingRecord> itemRecords = queue.getItemRecords(operation);
            itemRecords.remove(pending);
            if (itemRecords.isEmpty()) {
                queue.recordsByKey.remove(new ItemKey(operation.key()));
            }
        }
        pending.phase = PendingRecord.Phase.RESOLVED;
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

    /** Returns the highest order key among the records of the items of {@code operations}, or 0. */
    static long findLastOrderKey(ShardLeader leader, List<Operation> operations) {
        long orderKey = 0;
        for (Operation operation : operations) {
            PendingRecord last = leader.records == null ? null : leader.records.findLastRecord(operation.key());
            orderKey = last == null ? orderKey : Math.max(orderKey, last.orderKey);
        }
        return orderKey;
    }

    /** Returns the oldest record of the item of {@code operation}, which is one of {@code pending}. */
    static PendingRecord getFirstRecord(PendingRecord pending, Operation operation) {
        return Objects.requireNonNull(pending.leader.records)
                .getItemRecords(operation)
                .getFirst();
    }

    /** Returns the next record of each item of {@code pending}. */
    static List<PendingRecord> listSuccessors(PendingRecord pending) {
        RecordQueue queue = Objects.requireNonNull(pending.leader.records);
        return pending.record.operations().stream()
                .flatMap(operation -> queue.getItemRecords(operation).stream()
                        .filter(other -> other.index > pending.index)
                        .limit(1))
                .distinct()
                .toList();
    }

    /** Returns {@code pending} and all records that follow it through any chain of items, newest first. */
    static List<PendingRecord> listDependents(PendingRecord pending) {
        var dependents = new TreeSet<PendingRecord>(Comparator.comparingLong(other -> -other.index));
        for (var unvisited = new ArrayDeque<>(List.of(pending)); !unvisited.isEmpty(); ) {
            PendingRecord next = unvisited.remove();
            if (dependents.add(next)) {
                unvisited.addAll(listSuccessors(next));
            }
        }
        return List.copyOf(dependents);
    }

    public @Nullable PendingRecord findLastRecord(byte[] key) {
        ArrayDeque<PendingRecord> itemRecords = recordsByKey.get(new ItemKey(key));
        return itemRecords == null ? null : itemRecords.getLast();
    }

    private ArrayDeque<PendingRecord> getItemRecords(Operation operation) {
        return Objects.requireNonNull(recordsByKey.get(new ItemKey(operation.key())));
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
