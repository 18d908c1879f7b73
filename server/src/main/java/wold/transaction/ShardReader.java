package wold.transaction;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.runtime.Row;
import wold.runtime.ShardStore;

/**
 * Evaluates reads of one shard against the tail, at a moment when no covered item has a write mark: the commit behind
 * a mark may already have been reported. Readers never block writers.
 */
final class ShardReader {
    private static final int APPLY_POLL_MILLIS = 50;
    /** A range is first read up to this size. One that holds more is read again through the {@link LargeScanQueue}. */
    private static final int SMALL_SCAN_BYTES = 32 << 10;

    /** {@code onEvaluation} runs at each moment that the read may turn out to be evaluated at. */
    private record Read(
            ShardLeader leader, Caller caller, long startMillis, Runnable onEvaluation, Consumer<Result> onResult) {}

    private final LoopServices services;
    private final TailItems items;
    private final LargeScanQueue largeScans;

    ShardReader(LoopServices services, TailItems items) {
        this.services = services;
        this.items = items;
        largeScans = new LargeScanQueue(services.timers);
    }

    void handleRead(ShardLeader leader, Caller caller, Request.Selection selection) {
        evaluateRead(
                new Read(
                        leader,
                        caller,
                        services.timers.getNowMillis(),
                        () -> {},
                        result -> leader.replyAfterConfirmation(caller, result)),
                selection);
    }

    void handleCollect(ShardLeader leader, Caller caller, Request.Collect collect) {
        Position[] evaluatedAt = {leader.getTailPosition()};
        Runnable onEvaluation = () -> {
            evaluatedAt[0] = leader.getTailPosition();
            if (leader.collectedReads == null) {
                leader.collectedReads = new CollectedReads();
            }
            leader.collectedReads.addRead(
                    collect.readId(), evaluatedAt[0], collect.selection(), caller.deadlineMillis());
        };
        Consumer<Result> onResult = result -> services.sendMessage(
                caller.nodeId(), caller.loopIndex(), new Message.Collected(caller.requestId(), result, evaluatedAt[0]));
        evaluateRead(
                new Read(leader, caller, services.timers.getNowMillis(), onEvaluation, onResult), collect.selection());
    }

    void handleValidate(ShardLeader leader, Caller caller, Request.Validate validate) {
        CollectedReads collectedReads = leader.collectedReads == null ? new CollectedReads() : leader.collectedReads;
        Request.Selection selection = collectedReads.findRead(validate.readId(), validate.collectedAt());
        boolean valid = validate.ignoresWrites()
                ? validate.collectedAt().term() == leader.term
                : selection != null && !hasWriteMark(leader, selection);
        if (valid) {
            leader.replyAfterConfirmation(caller, Outcome.Final.COMMITTED.result());
            // A resent second pass must not fail, and overtake this reply, only because the first copy has arrived.
            leader.awaitConfirmation(() -> collectedReads.removeRead(validate.readId()));
        } else {
            collectedReads.removeRead(validate.readId());
            leader.sendReply(caller, new Result.Absent());
        }
    }

    private boolean hasWriteMark(ShardLeader leader, Request.Selection selection) {
        return switch (selection) {
            case Request.Keys keys -> keys.keys().stream().anyMatch(key -> items.findWriteMark(leader, key) != null);
            case Request.Range range ->
                items.listDifferences(leader, range.range()).stream()
                        .anyMatch(difference -> difference.writeMark() != null);
        };
    }

    private void evaluateRead(Read read, Request.Selection selection) {
        if (isAbandoned(read)) {
            return;
        }
        switch (selection) {
            case Request.Keys keys -> evaluateKeys(read, keys);
            case Request.Range range ->
                evaluateRange(read, range, Math.min(range.maxBytes(), SMALL_SCAN_BYTES), () -> {});
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void evaluateKeys(Read read, Request.Keys selection) {
        ShardLeader leader = read.leader;
        List<byte[]> keys = selection.keys();
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        BitSet unread = new BitSet();
        Mark firstMark = null;
        boolean hasColdItem = false;
        for (int index = 0; index < keys.size(); index++) {
            if (leader.isTableDropped(keys.get(index))) {
                leader.sendReply(read.caller, new Result.Refused(Result.Cause.TABLE_DELETED));
                return;
            }
            Mark mark = items.findWriteMark(leader, keys.get(index));
            byte[] value = mark == null ? items.getValue(leader, keys.get(index)) : null;
            hasColdItem |= value == ShardStore.NOT_CACHED;
            values.add(value);
            if (mark != null) {
                unread.set(index);
                firstMark = firstMark == null ? mark : firstMark;
            }
        }
        if (hasColdItem) {
            items.loadItems(leader, keys, () -> evaluateRead(read, selection));
        } else if (firstMark == null
                || (selection.allowSubset() && hasWaited(read) && unread.cardinality() < keys.size())) {
            read.onEvaluation.run();
            read.onResult.accept(new Result.Items(values, unread));
        } else {
            firstMark.addReader(() -> evaluateRead(read, selection));
        }
    }

    /** Reads at most {@code scanBytes} from the store, and runs {@code onScanEnd} when that has ended or is skipped. */
    private void evaluateRange(Read read, Request.Range selection, int scanBytes, Runnable onScanEnd) {
        ShardLeader leader = read.leader;
        if (leader.isTableDropped(selection.range().start())) {
            leader.sendReply(read.caller, new Result.Refused(Result.Cause.TABLE_DELETED));
            onScanEnd.run();
            return;
        }
        List<TailItems.Difference> differences = items.listDifferences(leader, selection.range());
        read.onEvaluation.run();
        // Each difference can delete one stored row.
        int maxRows = (int) Math.min(Integer.MAX_VALUE, (long) selection.maxRows() + differences.size());
        leader.store.scan(selection.range(), selection.descending(), maxRows, scanBytes, rows -> {
            onScanEnd.run();
            if (!leader.isServing()) {
                return;
            }
            long byteCount = rows.stream().mapToLong(row -> row.value().length).sum();
            boolean belowLimits = rows.size() < maxRows && byteCount < selection.maxBytes();
            if (leader.isTableDropped(selection.range().start())) {
                evaluateRead(read, selection);
            } else if (belowLimits && byteCount >= scanBytes) {
                submitLargeScan(read, selection);
            } else {
                completePage(read, selection, rows, belowLimits, differences);
            }
        });
    }

    private void submitLargeScan(Read read, Request.Range selection) {
        largeScans.submitScan(read.caller, freeSlot -> {
            if (isAbandoned(read)) {
                freeSlot.run();
            } else {
                evaluateRange(read, selection, selection.maxBytes(), freeSlot);
            }
        });
    }

    private void completePage(
            Read read,
            Request.Range selection,
            List<Row> storedRows,
            boolean storeExhausted,
            List<TailItems.Difference> differences) {
        Comparator<byte[]> ascending = Arrays::compareUnsigned;
        Comparator<byte[]> order = selection.descending() ? ascending.reversed() : ascending;
        List<TailItems.Difference> covered = differences.stream()
                .filter(difference -> storeExhausted
                        || order.compare(difference.key(), storedRows.getLast().key()) <= 0)
                .toList();
        List<Row> rows = applyWrites(storedRows, covered, order);
        boolean exhausted = storeExhausted && rows.size() <= selection.maxRows();
        List<Row> page = rows.subList(0, Math.min(rows.size(), selection.maxRows()));
        TailItems.Difference firstMarked = covered.stream()
                .filter(difference -> difference.writeMark() != null)
                .min(Comparator.comparing(TailItems.Difference::key, order))
                .orElse(null);
        if (firstMarked != null && firstMarked.writeMark() != null) {
            List<Row> unmarked = page.stream()
                    .takeWhile(row -> order.compare(row.key(), firstMarked.key()) < 0)
                    .toList();
            boolean mayEndEarly =
                    unmarked.size() == selection.maxRows() || !selection.waitForMarks() || hasWaited(read);
            if (unmarked.isEmpty() || !mayEndEarly) {
                firstMarked.writeMark().addReader(() -> evaluateRead(read, selection));
            } else {
                read.onResult.accept(new Result.Page(unmarked, false));
            }
        } else if (page.isEmpty() && !exhausted) {
            // Unapplied deletes cover every row that was read.
            services.timers.scheduleTask(APPLY_POLL_MILLIS, () -> evaluateRead(read, selection));
        } else {
            read.onResult.accept(new Result.Page(page, exhausted));
        }
    }

    private static List<Row> applyWrites(
            List<Row> rows, List<TailItems.Difference> differences, Comparator<byte[]> order) {
        if (differences.stream().allMatch(difference -> difference.unappliedWrite() == null)) {
            return rows;
        }
        NavigableMap<byte[], Row> rowsByKey = new TreeMap<>(order);
        rows.forEach(row -> rowsByKey.put(row.key(), row));
        for (TailItems.Difference difference : differences) {
            ItemChange write = difference.unappliedWrite();
            if (write != null && write.value() != null) {
                rowsByKey.put(write.key(), new Row(write.key(), write.value()));
            } else if (write != null) {
                rowsByKey.remove(write.key());
            }
        }
        return List.copyOf(rowsByKey.values());
    }

    private boolean isAbandoned(Read read) {
        return !read.leader.isServing() || services.timers.getNowMillis() > read.caller.deadlineMillis();
    }

    private boolean hasWaited(Read read) {
        return services.timers.getNowMillis() - read.startMillis >= services.settings.markWaitMillis();
    }
}
