package wold.transaction.read;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wold.item.IndexSchema;
import wold.item.Items;
import wold.runtime.KeyRange;
import wold.transaction.client.RequestRouter;
import wold.transaction.participant.Mark;
import wold.transaction.participant.TailItems;
import wold.transaction.participant.Vote;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.ItemVersions;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.read.PageContents.PendingRow;
import wold.transaction.read.PageContents.RowWrite;
import wold.transaction.read.RangeTail.MarkedRow;
import wold.transaction.replica.ShardLeader;

/** Reads pages. The commit behind a write mark may already have been reported, so a page learns its outcome or ends before it. */
final class RangeReader {
    private static final int APPLY_POLL_MILLIS = 50;
    private static final int MARK_POLL_MILLIS = 5;
    /** A range is first read up to this size. One that holds more is read again in a large scan. */
    private static final int SMALL_SCAN_BYTES = 32 << 10;
    /** The last row of a small scan can have the maximum item size. */
    private static final int MAX_ACTIVE_SMALL_SCANS = 32;

    private static final int MAX_ACTIVE_LARGE_SCANS = 2;

    private final ReadContext context;

    private final TailItems items;
    private final RequestRouter requests;
    private final ScanQueue smallScans;
    private final ScanQueue largeScans;

    RangeReader(ReadContext context) {
        this.context = context;

        items = context.items();
        requests = context.requests();
        smallScans = new ScanQueue(context.timers(), MAX_ACTIVE_SMALL_SCANS);
        largeScans = new ScanQueue(context.timers(), MAX_ACTIVE_LARGE_SCANS);
    }

    /** Reads a range of several shards, of which {@code leader} has the first. A page that ends there needs no rounds. */
    void scanShards(ShardLeader leader, Caller caller, Request.Range range) {
        KeyRange firstKeys = leader.range.intersectKeys(range.range());
        var firstPart =
                new Request.Range(firstKeys, false, range.maxRows(), range.maxBytes(), true, range.fetchedIndex());
        var read = new ShardRead(context, leader, caller, firstPart, null, result -> {
            Result.Page page = (Result.Page) result;
            if (!page.exhausted() || range.isFilledBy(page.rows())) {
                leader.replyAfterConfirmation(caller, new Result.Page(page.rows(), false));
            } else {
                new MultiShardScan(context, range, caller, context.createReservation(leader, caller, range))
                        .startScan(hasWriteMark(leader, firstPart));
            }
        });
        evaluateRead(read, firstPart);
    }

    /**
     * Runs a first pass. A write mark would fail the second, so it first waits for the marks that exist on arrival, among
     * which are those of every reported commit. With {@code delaysWrites}, new votes wait meanwhile.
     */
    void collectRange(ShardRead read, Request.Range range, boolean delaysWrites) {
        List<MarkedRow> markedRows = new RangeTail(items, read.leader, range)
                .markedRows.stream().filter(row -> !isOld(row.mark())).toList();
        if (range.waitForMarks() || markedRows.isEmpty()) {
            evaluateRead(read, range);
            return;
        }
        read.awaitCharged(
                0,
                onResolved -> {
                    Runnable resumeVotes = delaysWrites
                            ? context.getCollectedReads(read.leader).omitReports(range, true)
                            : () -> {};
                    boolean[] hasEnded = {false};
                    Runnable endWait = () -> {
                        if (!hasEnded[0]) {
                            hasEnded[0] = true;
                            onResolved.run();
                            resumeVotes.run();
                        }
                    };
                    context.timers().scheduleTask(context.settings().get().markWaitMillis(), endWait);
                    if (!delaysWrites) {
                        pollNewMark(read.leader, range, markedRows, () -> hasEnded[0], endWait);
                    }
                    awaitMarks(read.leader, markedRows.iterator(), endWait);
                },
                () -> evaluateRead(read, range));
    }

    /** Runs {@code endWait} once a later write has a mark in {@code range}, since that fails the second pass anyway. */
    private void pollNewMark(
            ShardLeader leader,
            Request.Range range,
            List<MarkedRow> markedRows,
            BooleanSupplier hasEnded,
            Runnable endWait) {
        context.timers().scheduleTask(MARK_POLL_MILLIS, () -> {
            if (hasEnded.getAsBoolean() || !leader.isServing()) {
                return;
            }
            var oldMarks = markedRows.stream().map(MarkedRow::mark).collect(Collectors.toSet());
            if (new RangeTail(items, leader, range)
                    .markedRows.stream().anyMatch(row -> !oldMarks.contains(row.mark()))) {
                endWait.run();
            } else {
                pollNewMark(leader, range, markedRows, hasEnded, endWait);
            }
        });
    }

    private void awaitMarks(ShardLeader leader, Iterator<MarkedRow> markedRows, Runnable onResolved) {
        while (leader.isServing() && markedRows.hasNext()) {
            MarkedRow row = markedRows.next();
            Mark mark = items.findWriteMark(leader, row.markedKey());
            if (mark != null && mark.equals(row.mark())) {
                mark.addReader(() -> awaitMarks(leader, markedRows, onResolved));
                return;
            }
        }
        onResolved.run();
    }

    boolean hasWriteMark(ShardLeader leader, Request.Range selection) {
        return !new RangeTail(items, leader, selection).markedRows.isEmpty();
    }

    void evaluateRead(ShardRead read, Request.Range range) {
        if (!read.hasExpired()) {
            submitScan(read, range, Math.min(range.maxBytes(), SMALL_SCAN_BYTES), null);
        }
    }

    /** Reads at most {@code scanBytes} from the store, and runs {@code onScanEnd} when that has ended or is skipped.
     * {@code marks} has the votes that coordinators held before this moment, which is that of the page. */
    private void evaluateRange(
            ShardRead read, Request.Range selection, int scanBytes, MarkOutcomes marks, Runnable onScanEnd) {
        ShardLeader leader = read.leader;
        if (leader.isTableDropped(selection.range().start())) {
            read.refuseRead(Result.Cause.TABLE_DELETED);
            onScanEnd.run();
            return;
        }
        if (read.awaitRecord(() -> evaluateRead(read, selection))) {
            onScanEnd.run();
            return;
        }
        var tail = new RangeTail(items, leader, selection);
        List<RowWrite> writes = tail.unappliedWrites;
        List<PendingRow> pendingRows = new ArrayList<>();
        for (MarkedRow row : tail.markedRows) {
            if (row.mark() instanceof Vote disclosed && disclosed.isDisclosed()) {
                var write = new ItemVersions.PendingWrite(disclosed.getAttempt(), disclosed.getId(), row.value());
                pendingRows.add(new PendingRow(row.key(), row.markedKey(), write));
            }
        }
        read.onEvaluation.run();
        IndexSchema fetchedIndex = selection.fetchedIndex();
        UnaryOperator<byte[]> getItemKey = fetchedIndex == null ? null : fetchedIndex.getTableSchema()::encodeKeyOfItem;
        // Each difference can delete one stored row.
        int maxRows =
                (int) Math.min(Integer.MAX_VALUE, (long) selection.maxRows() + writes.size() + pendingRows.size());
        leader.store.scan(selection.range(), selection.descending(), maxRows, scanBytes, getItemKey, rows -> {
            onScanEnd.run();
            if (!leader.isServing()) {
                return;
            }
            int valueBytes = ShardReader.sumValueBytes(rows);
            if (scanBytes > SMALL_SCAN_BYTES) {
                context.loadControl().getBackgroundQueue().chargeBytes(valueBytes);
            }
            boolean isStoreExhausted = rows.size() < maxRows && valueBytes < scanBytes;
            var contents = new PageContents(selection, rows, isStoreExhausted, writes, pendingRows);
            if (leader.isTableDropped(selection.range().start())) {
                evaluateRead(read, selection);
            } else if (!rescanIfShort(read, selection, scanBytes, contents.getUnmarkedPage())) {
                resolveMarks(read, selection, scanBytes, contents, marks);
            }
        });
    }

    /** Starts a larger scan and returns true if {@code page} ends only because the store was read up to {@code scanBytes}. */
    private boolean rescanIfShort(ShardRead read, Request.Range selection, int scanBytes, Result.Page page) {
        if (page.exhausted() || selection.isFilledBy(page.rows())) {
            return false;
        }
        // The store counts encoded bytes, and a page item sizes. The margin of a 32nd covers a change in their ratio.
        long itemBytes = Request.Range.sumItemBytes(page.rows());
        double ratio = Math.min(Items.MAX_SIZE_RATIO, (double) scanBytes / Math.max(1, itemBytes));
        int missingBytes = (int) (ratio * (selection.maxBytes() - itemBytes));
        int newScanBytes = scanBytes + missingBytes + Math.ceilDiv(selection.maxBytes(), 32);
        read.yieldToWrites(() -> submitScan(read, selection, newScanBytes, null));
        return true;
    }

    /** With {@code inspectedKeys}, the scan first waits for the votes of the attempts that mark them. */
    private void submitScan(ShardRead read, Request.Range selection, int scanBytes, @Nullable KeyRange inspectedKeys) {
        boolean isLarge = scanBytes > SMALL_SCAN_BYTES;
        (isLarge ? largeScans : smallScans).submitScan(read.caller, freeSlot -> {
            if (read.hasExpired()
                    || (isLarge
                            && read.delayWithoutMemory(
                                    scanBytes, () -> submitScan(read, selection, scanBytes, inspectedKeys)))) {
                freeSlot.run();
            } else if (inspectedKeys == null) {
                evaluateRange(
                        read,
                        selection,
                        scanBytes,
                        new MarkOutcomes(context.loop(), context.timers(), context.settings(), requests),
                        freeSlot);
            } else {
                inspectMarks(read, selection, scanBytes, inspectedKeys, freeSlot);
            }
        });
    }

    /** Keeps the scan's slot, because a vote that is cast meanwhile stays undisclosed only until it is durable. */
    private void inspectMarks(
            ShardRead read, Request.Range selection, int scanBytes, KeyRange inspectedKeys, Runnable freeSlot) {
        var marks = new MarkOutcomes(context.loop(), context.timers(), context.settings(), requests);
        for (MarkedRow row : new RangeTail(items, read.leader, selection.withKeys(inspectedKeys)).markedRows) {
            if (row.mark() instanceof Vote vote) {
                marks.addMark(new ItemVersions.PendingWrite(vote.getAttempt(), vote.getId(), null));
            }
        }
        boolean isStarving = context.timers().getNowMillis() - read.startMillis
                >= context.settings().get().markWaitMillis() / 2;
        Runnable resumeReports = context.getCollectedReads(read.leader).omitReports(selection, isStarving);
        marks.awaitVotes(() -> {
            if (read.hasExpired()) {
                freeSlot.run();
            } else {
                evaluateRange(read, selection, scanBytes, marks, freeSlot);
            }
            resumeReports.run();
        });
    }

    private void resolveMarks(
            ShardRead read, Request.Range selection, int scanBytes, PageContents contents, MarkOutcomes marks) {
        List<PendingRow> pendingRows = contents.listPendingRows();
        Result.Page prefix = contents.createPrefixPage();
        if (pendingRows.isEmpty()) {
            completePage(read, selection, prefix);
        } else if (pendingRows.stream().allMatch(row -> marks.hasVotes(row.write()))) {
            marks.retainAttempts(
                    pendingRows.stream().map(row -> row.write().attempt()).collect(Collectors.toSet()));
            read.awaitCharged(contents.getByteCount(), marks::awaitOutcomes, () -> {
                var rowsByResolution =
                        pendingRows.stream().collect(Collectors.groupingBy(row -> marks.getResolution(row.write())));
                if (rowsByResolution.containsKey(Resolution.PENDING)) {
                    completePage(read, selection, prefix);
                    return;
                }
                Result.Page page = contents.createPage(rowsByResolution.getOrDefault(Resolution.INSTALLED, List.of()));
                if ((read.hasWaited() && !page.rows().isEmpty()) || !rescanIfShort(read, selection, scanBytes, page)) {
                    completePage(read, selection, page);
                }
            });
        } else {
            Mark firstMark =
                    items.findWriteMark(read.leader, pendingRows.getFirst().markedKey());
            Mark oldMark = findOldMark(read.leader, pendingRows);
            if (!prefix.rows().isEmpty() && (!selection.waitForMarks() || read.hasWaited() || oldMark != null)) {
                completePage(read, selection, prefix);
            } else if (oldMark == null) {
                submitScan(read, selection, scanBytes, contents.getCoveredKeys());
            } else if (firstMark != null) {
                read.awaitMark(firstMark, () -> evaluateRead(read, selection));
            } else {
                evaluateRead(read, selection);
            }
        }
    }

    /** Returns a mark whose coordinator is unlikely to answer soon, and for which a read must not keep a scan's slot. */
    private @Nullable Mark findOldMark(ShardLeader leader, List<PendingRow> pendingRows) {
        for (PendingRow row : pendingRows) {
            Mark mark = items.findWriteMark(leader, row.markedKey());
            if (mark != null && isOld(mark)) {
                return mark;
            }
        }
        return null;
    }

    private void completePage(ShardRead read, Request.Range selection, Result.Page page) {
        if (!read.leader.isServing()) {
            return;
        }
        if (page.rows().isEmpty() && !page.exhausted()) {
            // The first row's outcome is unknown.
            context.timers().scheduleTask(APPLY_POLL_MILLIS, () -> evaluateRead(read, selection));
        } else {
            read.completeRead(page, () -> evaluateRead(read, selection));
        }
    }

    private boolean isOld(Mark mark) {
        return (context.loop().clock().getNanos() - mark.createdNanos) / 1_000_000
                > 2L * context.settings().get().markWaitMillis();
    }
}
