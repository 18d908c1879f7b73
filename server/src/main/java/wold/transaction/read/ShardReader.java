package wold.transaction.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wold.item.Items;
import wold.item.KeyLayout;
import wold.load.Refusal;
import wold.runtime.ByteBudget;
import wold.runtime.KeyRange;
import wold.runtime.Row;
import wold.runtime.ShardStore;
import wold.runtime.SizeEstimate;
import wold.transaction.client.RangeShards;
import wold.transaction.client.RequestRouter;
import wold.transaction.loop.LoopServices;
import wold.transaction.participant.CollectedReads;
import wold.transaction.participant.CollectedReads.CollectedRead;
import wold.transaction.participant.Mark;
import wold.transaction.participant.TailItems;
import wold.transaction.participant.Vote;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.ItemVersions;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.read.PageContents.PendingRow;
import wold.transaction.read.PageContents.RowWrite;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.RequestMemory;

/**
 * Evaluates reads of one shard against the tail. The commit behind a write mark may already have been reported, so a read
 * of keys waits for the mark, its first pass returns it, and a page learns its outcome. Readers never block writers.
 */
public final class ShardReader {
    private static final int APPLY_POLL_MILLIS = 50;
    /** A range is first read up to this size. One that holds more is read again in a large scan. */
    private static final int SMALL_SCAN_BYTES = 32 << 10;
    /** The last row of a small scan can have the maximum item size. */
    private static final int MAX_ACTIVE_SMALL_SCANS = 32;

    private static final int MAX_ACTIVE_LARGE_SCANS = 2;
    /** The heap size of the callbacks of a waiting read. */
    public static final int WAITING_READ_BYTES = 256;

    /** {@code onEvaluation} runs at each moment that the read may turn out to be evaluated at. */
    private record Read(
            ShardLeader leader,
            Caller caller,
            Request.Selection selection,
            boolean isFirstPass,
            long startMillis,
            Runnable onEvaluation,
            Consumer<Result> onResult) {}

    private final LoopServices services;
    private final TailItems items;
    private final RequestRouter requests;
    private final ScanQueue smallScans;
    private final ScanQueue largeScans;
    private final ReadMemoryQueue memoryQueue;

    public ShardReader(LoopServices services, TailItems items, RequestRouter requests) {
        this.requests = requests;
        this.services = services;
        this.items = items;
        smallScans = new ScanQueue(services.timers, MAX_ACTIVE_SMALL_SCANS);
        largeScans = new ScanQueue(services.timers, MAX_ACTIVE_LARGE_SCANS);
        memoryQueue = new ReadMemoryQueue(services);
    }

    public static int getWaitingBytes(Request.Selection selection) {
        return WAITING_READ_BYTES + PayloadSizes.getSelectionBytes(selection);
    }

    static int sumValueBytes(List<Row> rows) {
        return rows.stream().mapToInt(row -> row.value().length).sum();
    }

    public void handleEstimateSize(ShardLeader leader, Caller caller, Request.EstimateSize request) {
        Refusal refusal = services.admission.checkDiskRead();
        if (refusal != null) {
            leader.sendReply(caller, new Result.Refused(refusal));
            return;
        }
        int shardCount = services.router.getShardCount();
        var range = new KeyRange(
                KeyLayout.createBound(request.tableId(), leader.shard, shardCount),
                KeyLayout.createBound(request.tableId(), leader.shard + 1, shardCount));
        var estimate = new SizeEstimate(
                request.sampleCount(), services.context.random().nextLong(), Items::getSize);
        leader.store.estimateSize(
                range,
                estimate,
                () -> leader.sendReply(
                        caller,
                        new Result.TableSize(
                                estimate.getRowCount(), estimate.getByteCount(), estimate.getVersionCount())));
    }

    public void handleRead(ShardLeader leader, Caller caller, Request.Selection selection) {
        Read read = createRead(leader, caller, selection, result -> leader.replyAfterConfirmation(caller, result));
        switch (selection) {
            case Request.Keys keys -> readKeys(read, keys, false);
            case Request.Range range -> evaluateRead(read, range);
        }
    }

    /** Reads a selection of several shards, of which {@code leader} has the first. */
    public void readInRounds(ShardLeader leader, Caller caller, Request.Selection selection) {
        switch (selection) {
            case Request.Keys keys ->
                new MultiShardKeyRead(services, requests, keys, caller, createReservation(leader, caller, keys))
                        .startRound();
            case Request.Range range -> scanShards(leader, caller, range);
        }
    }

    /** Most pages end in their first shard, and then need no rounds. */
    private void scanShards(ShardLeader leader, Caller caller, Request.Range range) {
        KeyRange firstKeys = new RangeShards(range.range(), services.router.getShardCount()).getPart(leader.shard);
        var firstPart = new Request.Range(firstKeys, false, range.maxRows(), range.maxBytes(), true);
        Read read = createRead(leader, caller, firstPart, result -> {
            Result.Page page = (Result.Page) result;
            if (page.exhausted() && isGrowing(leader, page.rows(), firstKeys)) {
                leader.replyAfterConfirmation(caller, new Result.Page(page.rows(), false, true));
            } else if (MultiShardScan.isSufficient(range, page)
                    || (!page.rows().isEmpty() && hasWriteMark(leader, firstKeys))) {
                leader.replyAfterConfirmation(caller, new Result.Page(page.rows(), false));
            } else {
                new MultiShardScan(services, requests, range, caller, createReservation(leader, caller, range))
                        .startRound();
            }
        });
        evaluateRead(read, firstPart);
    }

    /** Returns whether {@code keys} start in the last row's partition, and are being written from that row on. A scan would follow such rows forever. */
    private boolean isGrowing(ShardLeader leader, List<Row> rows, KeyRange keys) {
        return !rows.isEmpty()
                && Arrays.equals(
                        keys.start(), 0, KeyLayout.PREFIX_BYTES, rows.getLast().key(), 0, KeyLayout.PREFIX_BYTES)
                && !items.listDifferences(leader, new KeyRange(rows.getLast().key(), keys.end()))
                        .isEmpty();
    }

    private Read createRead(ShardLeader leader, Caller caller, Request.Selection selection, Consumer<Result> onResult) {
        return new Read(leader, caller, selection, false, services.timers.getNowMillis(), () -> {}, onResult);
    }

    private ReadReservation createReservation(ShardLeader leader, Caller caller, Request.Selection selection) {
        return new ReadReservation(services, memoryQueue, selection, result -> leader.sendReply(caller, result));
    }

    public void handleCollect(ShardLeader leader, Caller caller, Request.Collect collect) {
        Position[] evaluatedAt = {leader.getTailPosition()};
        List<Mark> returnedMarks = new ArrayList<>();
        Runnable onEvaluation = () -> {
            evaluatedAt[0] = leader.getTailPosition();
            getCollectedReads(leader)
                    .addRead(new CollectedRead(collect, evaluatedAt[0], returnedMarks, null, caller.deadlineMillis()));
        };
        Consumer<Result> onResult = result -> services.sender.sendMessage(
                caller.nodeId(),
                caller.loopIndex(),
                new Message.Collected(caller.requestId(), limitResult(result, collect.allowedBytes()), evaluatedAt[0]));
        Read read = new Read(
                leader, caller, collect.selection(), true, services.timers.getNowMillis(), onEvaluation, onResult);
        switch (collect.selection()) {
            case Request.Keys keys
            when sumKnownBytes(leader, keys.keys()) > collect.allowedBytes() ->
                services.sender.sendMessage(
                        caller.nodeId(),
                        caller.loopIndex(),
                        new Message.Collected(
                                caller.requestId(),
                                new Result.Sizes(keys.keys().stream()
                                        .map(key -> items.getKnownBytes(leader, key))
                                        .toList()),
                                evaluatedAt[0]));
            case Request.Keys keys -> collectKeys(read, keys.keys(), returnedMarks);
            case Request.Range range -> evaluateRead(read, range);
        }
    }

    public void handleCollectFinalVote(
            ShardLeader leader, Caller caller, Request.CollectFinalVote collect, boolean lacksVote) {
        if (lacksVote) {
            var noKeys = new Request.Collect(collect.readId(), new Request.Keys(List.of(), false), false, 0);
            getCollectedReads(leader)
                    .addRead(new CollectedRead(
                            noKeys, leader.getTailPosition(), List.of(), collect.attempt(), caller.deadlineMillis()));
        }
        Result result = lacksVote ? new Result.Absent() : new Result.InProgress();
        services.sender.sendMessage(
                caller.nodeId(),
                caller.loopIndex(),
                new Message.Collected(caller.requestId(), result, leader.getTailPosition()));
    }

    public void handleValidate(ShardLeader leader, Caller caller, Request.Validate validate) {
        CollectedReads collectedReads = getCollectedReads(leader);
        CollectedRead read = collectedReads.findRead(validate.readId(), validate.collectedAt());
        boolean valid = validate.ignoresWrites()
                ? validate.collectedAt().term() == leader.term
                : read != null && (read.validated || !(hasNewMark(leader, read) || hasDroppedTable(leader, read)));
        if (valid) {
            if (read != null) {
                collectedReads.recordValidation(read);
            }
            leader.replyAfterConfirmation(caller, Outcome.Final.COMMITTED.result());

            leader.awaitConfirmation(() -> collectedReads.removeRead(validate.readId()));
        } else {
            collectedReads.removeRead(validate.readId());
            if (validate.collectedAt().term() != leader.term) {
                leader.sendReply(caller, new Result.Unknown());
            } else if (read == null && collectedReads.mayHaveEvicted(validate.collectedAt())) {
                leader.sendReply(caller, new Result.Refused(services.policy.refuseEvictedRead()));
            } else {
                leader.sendReply(caller, new Result.Absent());
            }
        }
        collectedReads.resumeWrites(services.timers.getNowMillis());
    }

    private CollectedReads getCollectedReads(ShardLeader leader) {
        if (leader.collectedReads == null) {
            leader.collectedReads = new CollectedReads(services);
        }
        return leader.collectedReads;
    }

    /** Returns the result of a first pass, or its Sizes if they exceed {@code allowedBytes} or the limit of a transaction. */
    private static Result limitResult(Result result, int allowedBytes) {
        if (result instanceof Result.Page page) {
            int byteCount = sumValueBytes(page.rows());
            return byteCount <= allowedBytes ? page : new Result.Sizes(List.of(byteCount));
        }
        List<ItemVersions> versions = ((Result.Versions) result).items();
        int byteCount = 0;
        int valueBytes = 0;
        for (ItemVersions item : versions) {
            valueBytes += PayloadSizes.getItemBytes(item.value());
            byteCount += item.getMaxBytes();
        }
        return byteCount <= allowedBytes && valueBytes <= RequestMemory.MAX_TRANSACTION_BYTES
                ? result
                : new Result.Sizes(
                        versions.stream().map(ItemVersions::getMaxBytes).toList());
    }

    /** Passes on {@code result}, or discards it and runs {@code retry} when there is memory to hold it until its reply. */
    private void completeRead(Read read, Result result, Runnable retry) {

        if (!delayWithoutMemory(read, PayloadSizes.getResultBytes(result), retry)) {
            read.onResult.accept(result);
        }
    }

    /** Returns whether the read must wait for {@code resultBytes}. The sender of a first pass has reserved them. */
    private boolean delayWithoutMemory(Read read, int resultBytes, Runnable retry) {
        if (read.isFirstPass || memoryQueue.hasRoom(resultBytes)) {
            return false;
        }
        // The read is refused before its gateway resends it.
        long waitMillis = read.startMillis + services.settings.resendMillis() / 2 - services.timers.getNowMillis();
        memoryQueue.awaitRoom(resultBytes, read.selection, waitMillis, retry, refusal -> refuseRead(read, refusal));
        return true;
    }

    /** Charges the read until {@code mark} is resolved. */
    private void awaitMark(Read read, Mark mark, Runnable retry) {
        awaitCharged(read, 0, mark::addReader, retry);
    }

    /** Charges the read and {@code heldBytes} until the event for which {@code addListener} registers. */
    private void awaitCharged(Read read, int heldBytes, Consumer<Runnable> addListener, Runnable retry) {
        int byteCount = heldBytes + getWaitingBytes(read.selection);
        ByteBudget budget = services.memory.getReadBudget(byteCount);
        Refusal refusal = services.policy.checkMarkWait(budget);
        if (refusal != null) {
            refuseRead(read, refusal);
            return;
        }
        budget.addBytes(byteCount);
        addListener.accept(() -> {
            budget.addBytes(-byteCount);
            retry.run();
        });
    }

    private static void refuseRead(Read read, Refusal refusal) {
        read.leader.sendReply(read.caller, new Result.Refused(refusal));
    }

    private static void refuseRead(Read read, Result.Cause cause) {
        read.leader.sendReply(read.caller, new Result.Refused(cause));
    }

    /** Returns whether a write mark that the first pass did not return may belong to an attempt that has taken effect. */
    private boolean hasNewMark(ShardLeader leader, CollectedRead read) {
        return switch (read.selection) {
            case Request.Keys keys ->
                keys.keys().stream()
                        .anyMatch(key -> items.findWriteMark(leader, key) instanceof Vote vote
                                && !read.returnedMarks.contains(vote)
                                && vote.isDisclosed());
            case Request.Range range -> hasWriteMark(leader, range.range());
        };
    }

    private static boolean hasDroppedTable(ShardLeader leader, CollectedRead read) {
        return switch (read.selection) {
            case Request.Keys keys -> keys.keys().stream().anyMatch(leader::isTableDropped);
            case Request.Range range -> leader.isTableDropped(range.range().start());
        };
    }

    private boolean hasWriteMark(ShardLeader leader, KeyRange keys) {
        return items.listDifferences(leader, keys).stream().anyMatch(difference -> difference.writeMark() != null);
    }

    private void evaluateRead(Read read, Request.Range range) {
        if (!hasExpired(read)) {
            submitScan(read, range, Math.min(range.maxBytes(), SMALL_SCAN_BYTES), null);
        }
    }

    /** Waits for one mark. Several hot items may never be free of marks together, so they are then read in rounds. */
    private void readKeys(Read read, Request.Keys selection, boolean hasWaitedForMark) {
        List<byte[]> keys = selection.keys();
        Runnable retry = () -> readKeys(read, selection, hasWaitedForMark);
        int knownBytes = sumKnownBytes(read.leader, keys);
        if (knownBytes > 0 && !hasExpired(read) && delayWithoutMemory(read, knownBytes, retry)) {
            return;
        }
        List<byte @Nullable []> values = getValues(read, keys, retry);
        if (values == null) {
            return;
        }
        Mark mark = null;
        for (int index = 0; mark == null && index < keys.size(); index++) {
            mark = items.findWriteMark(read.leader, keys.get(index));
        }
        if (mark == null) {
            completeKeys(read, selection, values, retry);
        } else if (hasWaitedForMark && keys.size() > 1) {
            readInRounds(read.leader, read.caller, selection);
        } else {
            awaitMark(read, mark, () -> readKeys(read, selection, true));
        }
    }

    private int sumKnownBytes(ShardLeader leader, List<byte[]> keys) {
        int byteCount = 0;
        for (byte[] key : keys) {
            byteCount += items.getKnownBytes(leader, key);
        }
        return byteCount;
    }

    private void completeKeys(Read read, Request.Keys selection, List<byte @Nullable []> values, Runnable retry) {
        var result = new Result.Items(values, new BitSet());
        if (PayloadSizes.getResultBytes(result) > RequestMemory.MAX_TRANSACTION_BYTES) {
            if (!selection.allowSubset()) {
                refuseRead(read, Result.Cause.TOO_LARGE);
                return;
            }
            values.removeLast();
            result.unread().set(values.size(), selection.keys().size());
            while (values.size() < selection.keys().size()) {
                values.add(null);
            }
        }
        completeRead(read, result, retry);
    }

    private void collectKeys(Read read, List<byte[]> keys, List<Mark> returnedMarks) {
        List<byte @Nullable []> values = getValues(read, keys, () -> collectKeys(read, keys, returnedMarks));
        if (values == null) {
            return;
        }
        List<ItemVersions> versions = new ArrayList<>(keys.size());
        for (int index = 0; index < values.size(); index++) {
            ItemVersions.PendingWrite pending = null;
            if (items.findWriteMark(read.leader, keys.get(index)) instanceof Vote vote) {
                returnedMarks.add(vote);
                pending = createPendingWrite(read.leader, keys.get(index), vote);
            }
            versions.add(new ItemVersions(values.get(index), pending));
        }
        read.onEvaluation.run();
        read.onResult.accept(new Result.Versions(versions));
    }

    /**
     * Returns the values without pending writes, through the one with which they exceed the limit of a transaction; or
     * null if the read has ended, or continues with {@code onLoaded}.
     */
    @SuppressWarnings("ReferenceEquality")
    private @Nullable List<byte @Nullable []> getValues(Read read, List<byte[]> keys, Runnable onLoaded) {
        if (hasExpired(read)) {
            return null;
        }
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        for (int index = 0, byteCount = 0;
                index < keys.size() && byteCount <= RequestMemory.MAX_TRANSACTION_BYTES;
                index++) {
            if (read.leader.isTableDropped(keys.get(index))) {
                refuseRead(read, Result.Cause.TABLE_DELETED);
                return null;
            }
            byte[] value = items.getValue(read.leader, keys.get(index));
            if (value == ShardStore.NOT_CACHED) {
                items.loadItems(read.leader, keys, PayloadSizes.getKeyBytes(keys), onLoaded);
                return null;
            }
            values.add(value);
            byteCount += PayloadSizes.getItemBytes(value);
        }
        return values;
    }

    /** Reads at most {@code scanBytes} from the store, and runs {@code onScanEnd} when that has ended or is skipped.
     * {@code marks} has the votes that coordinators held before this moment, which is that of the page. */
    private void evaluateRange(
            Read read, Request.Range selection, int scanBytes, MarkOutcomes marks, Runnable onScanEnd) {
        ShardLeader leader = read.leader;
        if (leader.isTableDropped(selection.range().start())) {
            refuseRead(read, Result.Cause.TABLE_DELETED);
            onScanEnd.run();
            return;
        }
        List<RowWrite> writes = new ArrayList<>();
        List<PendingRow> pendingRows = new ArrayList<>();
        for (TailItems.Difference difference : items.listDifferences(leader, selection.range())) {
            if (difference.unappliedWrite() != null) {
                writes.add(new RowWrite(
                        difference.key(), difference.unappliedWrite().value()));
            }
            if (difference.writeMark() instanceof Vote disclosed && disclosed.isDisclosed()) {
                pendingRows.add(
                        new PendingRow(difference.key(), createPendingWrite(leader, difference.key(), disclosed)));
            }
        }
        read.onEvaluation.run();
        // Each difference can delete one stored row.
        int maxRows =
                (int) Math.min(Integer.MAX_VALUE, (long) selection.maxRows() + writes.size() + pendingRows.size());
        leader.store.scan(selection.range(), selection.descending(), maxRows, scanBytes, rows -> {
            onScanEnd.run();
            if (!leader.isServing()) {
                return;
            }
            long byteCount = sumValueBytes(rows);
            boolean belowLimits = rows.size() < maxRows && byteCount < selection.maxBytes();
            if (leader.isTableDropped(selection.range().start())) {
                evaluateRead(read, selection);
            } else if (belowLimits && byteCount >= scanBytes) {
                submitScan(read, selection, selection.maxBytes(), null);
            } else {
                resolveMarks(
                        read,
                        selection,
                        scanBytes,
                        new PageContents(selection, rows, belowLimits, writes, pendingRows),
                        marks);
            }
        });
    }

    /** With {@code inspectedKeys}, the scan first waits for the votes of the attempts that mark them. */
    private void submitScan(Read read, Request.Range selection, int scanBytes, @Nullable KeyRange inspectedKeys) {
        boolean isLarge = scanBytes > SMALL_SCAN_BYTES;
        (isLarge ? largeScans : smallScans).submitScan(read.caller, freeSlot -> {
            if (hasExpired(read)
                    || (isLarge
                            && delayWithoutMemory(
                                    read, scanBytes, () -> submitScan(read, selection, scanBytes, inspectedKeys)))) {
                freeSlot.run();
            } else if (inspectedKeys == null) {
                evaluateRange(read, selection, scanBytes, new MarkOutcomes(services, requests), freeSlot);
            } else {
                inspectMarks(read, selection, scanBytes, inspectedKeys, freeSlot);
            }
        });
    }

    /** Keeps the scan's slot, because a vote that is cast meanwhile stays undisclosed only until it is durable. */
    private void inspectMarks(
            Read read, Request.Range selection, int scanBytes, KeyRange inspectedKeys, Runnable freeSlot) {
        var marks = new MarkOutcomes(services, requests);
        for (TailItems.Difference difference : items.listDifferences(read.leader, inspectedKeys)) {
            if (difference.writeMark() instanceof Vote vote) {
                marks.addMark(new ItemVersions.PendingWrite(vote.getAttempt(), vote.getId(), null));
            }
        }
        boolean isStarving =
                services.timers.getNowMillis() - read.startMillis >= services.settings.markWaitMillis() / 2;
        Runnable resumeReports = getCollectedReads(read.leader).omitReports(selection, isStarving);
        marks.awaitVotes(() -> {
            if (hasExpired(read)) {
                freeSlot.run();
            } else {
                evaluateRange(read, selection, scanBytes, marks, freeSlot);
            }
            resumeReports.run();
        });
    }

    private void resolveMarks(
            Read read, Request.Range selection, int scanBytes, PageContents contents, MarkOutcomes marks) {
        List<PendingRow> pendingRows = contents.listPendingRows();
        Result.Page prefix = contents.createPrefixPage();
        if (pendingRows.isEmpty()) {
            completePage(read, selection, prefix);
        } else if (pendingRows.stream().allMatch(row -> marks.hasVotes(row.write()))) {
            marks.retainAttempts(
                    pendingRows.stream().map(row -> row.write().attempt()).collect(Collectors.toSet()));
            awaitCharged(read, contents.getByteCount(), marks::awaitOutcomes, () -> {
                var rowsByResolution =
                        pendingRows.stream().collect(Collectors.groupingBy(row -> marks.getResolution(row.write())));
                completePage(
                        read,
                        selection,
                        rowsByResolution.containsKey(Resolution.PENDING)
                                ? prefix
                                : contents.createPage(rowsByResolution.getOrDefault(Resolution.INSTALLED, List.of())));
            });
        } else {
            Mark firstMark =
                    items.findWriteMark(read.leader, pendingRows.getFirst().key());
            Mark oldMark = findOldMark(read.leader, pendingRows);
            if (!prefix.rows().isEmpty() && (!selection.waitForMarks() || hasWaited(read) || oldMark != null)) {
                completePage(read, selection, prefix);
            } else if (oldMark == null) {
                submitScan(read, selection, scanBytes, contents.getCoveredKeys());
            } else if (firstMark != null) {
                awaitMark(read, firstMark, () -> evaluateRead(read, selection));
            } else {
                evaluateRead(read, selection);
            }
        }
    }

    /** Returns a mark whose coordinator is unlikely to answer soon, and for which a read must not keep a scan's slot. */
    private @Nullable Mark findOldMark(ShardLeader leader, List<PendingRow> pendingRows) {
        long nowNanos = services.context.clock().getNanos();
        for (PendingRow row : pendingRows) {
            Mark mark = items.findWriteMark(leader, row.key());
            if (mark != null && (nowNanos - mark.createdNanos) / 1_000_000 > 2L * services.settings.markWaitMillis()) {
                return mark;
            }
        }
        return null;
    }

    private void completePage(Read read, Request.Range selection, Result.Page page) {
        if (!read.leader.isServing()) {
            return;
        }
        if (page.rows().isEmpty() && !page.exhausted()) {
            // Deletes cover every row that was read, or the first row's outcome is unknown.
            services.timers.scheduleTask(APPLY_POLL_MILLIS, () -> evaluateRead(read, selection));
        } else {
            completeRead(read, page, () -> evaluateRead(read, selection));
        }
    }

    private ItemVersions.PendingWrite createPendingWrite(ShardLeader leader, byte[] key, Vote vote) {
        return new ItemVersions.PendingWrite(vote.getAttempt(), vote.getId(), items.getPendingValue(leader, key));
    }

    private boolean hasExpired(Read read) {
        return !read.leader.isServing() || services.timers.getNowMillis() > read.caller.deadlineMillis();
    }

    private boolean hasWaited(Read read) {
        return services.timers.getNowMillis() - read.startMillis >= services.settings.markWaitMillis();
    }
}
