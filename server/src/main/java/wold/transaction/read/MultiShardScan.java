package wold.transaction.read;

import java.util.ArrayList;
import java.util.List;
import wold.item.KeyLayout;
import wold.load.Refusal;
import wold.runtime.Row;
import wold.time.TimerWheel;
import wold.transaction.client.RangeShards;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;

/**
 * Reads one atomic page across consecutive shards. A concurrent write ends it before the first shard that fails the
 * second pass. So does a lack of time for further shards.
 *
 * <p>A shard that is collected alone and last fixes the page's moment, so later writes to it do not matter. One busy
 * shard is therefore read last, and a page that passes no row despite that reports the {@link Result.Page#endKey} of its valid shards.
 * So a scan makes progress under any write load.
 */
final class MultiShardScan {
    /** How far the last row may exceed the share of a part that is collected together with others. */
    private static final int LAST_ROW_BYTES = 1024;

    private static final int NO_SHARD = -1;

    /** These let each of two written shards be collected last. */
    private static final int MAX_EMPTY_ROUNDS = 3;

    /** All windows and the second pass of a sparse page take about this multiple of the first window's time. */
    private static final int WINDOWS_TIME_FACTOR = 8;

    /** Exceeds the error of a timer. */
    private static final int PERIOD_MARGIN_MILLIS = 10;

    /** The rows and item bytes that a page can still take. */
    private record Capacity(int rowCount, long byteCount) {
        boolean isExhausted() {
            return rowCount <= 0 || byteCount <= 0;
        }

        Capacity subtractResult(Result result) {
            if (result instanceof Result.Page page) {
                return new Capacity(rowCount - page.rows().size(), byteCount - Request.Range.sumItemBytes(page.rows()));
            }
            return result instanceof Result.Sizes sizes
                    ? new Capacity(rowCount - 1, byteCount - sizes.byteCounts().getFirst())
                    : this;
        }
    }

    private final ReadContext context;
    private final TimerWheel timers;
    private final long startMillis;
    private final Request.Range selection;
    private final RangeShards shards;
    private final Caller caller;
    private final ReadReservation reservation;
    private final List<ReadRound.Part> parts = new ArrayList<>();
    private int busyShard = NO_SHARD;
    /** Whether the round takes only one row from the shards after the first, and delays the writers that would prevent it. */
    private boolean isLeavingPartition;

    private int emptyRoundCount;

    /** The most leading parts that one round has found empty. */
    private int emptyPartCount;

    MultiShardScan(ReadContext context, Request.Range selection, Caller caller, ReadReservation reservation) {

        this.context = context;
        timers = context.timers();
        startMillis = timers.getNowMillis();
        this.selection = selection;
        this.caller = caller;
        this.reservation = reservation;
        shards = new RangeShards(selection.range(), context.router().getRanges());
    }

    void startScan(boolean isFirstShardBusy) {
        busyShard = isFirstShardBusy ? shards.getShard(0) : NO_SHARD;
        startRound();
    }

    private void startRound() {
        int windowSize = Math.max(1, parts.size());
        parts.clear();
        // The shares of the parts add up to twice the page, and their last rows to less than another.
        reservation.reserveBytes(3L * selection.maxBytes(), () -> {
            addParts(windowSize);
            collectParts(new ReadRound(context.loop(), context.requests(), caller.mapVersion(), isLeavingPartition));
        });
    }

    private void addParts(int maxCount) {
        int endIndex = parts.size() + maxCount;
        while (parts.size() < endIndex && shards.hasPart(parts.size())) {
            parts.add(new ReadRound.Part(shards.getShard(parts.size()), selection, 0));
        }
    }

    /** Collects the parts that the page can reach, until it is full or has no further shard. */
    private void collectParts(ReadRound round) {
        var capacity = new Capacity(isLeavingPartition ? 1 : selection.maxRows(), selection.maxBytes());
        Capacity sharedCapacity = capacity;
        List<ReadRound.Part> incompleteParts = new ArrayList<>();
        boolean hasEnded = false;
        for (int index = 0; index < parts.size(); index++) {
            ReadRound.Part part = parts.get(index);
            if (incompleteParts.isEmpty()) {
                sharedCapacity = capacity;
            }
            capacity = capacity.subtractResult(part.result);
            hasEnded = capacity.isExhausted();
            if (!(part.result instanceof Result.Page page)) {
                if (part.shard != busyShard) {
                    incompleteParts.add(part);
                }
            } else if (!page.exhausted() && !hasEnded) {
                // The part has filled its share, or ends before a write mark.
                hasEnded = !((Request.Range) part.selection).isFilledBy(page.rows());
                if (!hasEnded) {
                    incompleteParts.add(part);
                }
            }
            if (hasEnded) {
                parts.subList(index + 1, parts.size()).clear();
            }
        }
        if (!incompleteParts.isEmpty()) {
            requestParts(round, incompleteParts, sharedCapacity, () -> collectParts(round));
        } else if (!hasEnded && shards.hasPart(parts.size()) && mayAddParts()) {
            addParts(estimateWindowSize(capacity));
            collectParts(round);
        } else {
            collectBusyShard(round);
        }
    }

    /** A page that ends within its first part may be no progress. */
    private boolean mayAddParts() {
        return parts.size() == 1 || hasTimeForRound();
    }

    /** Returns how many further shards should fill {@code capacity}, judging by the collected ones. */
    private int estimateWindowSize(Capacity capacity) {
        long collectedBytes = Math.max(1, selection.maxBytes() - capacity.byteCount());
        // The previous page has often exhausted the first shard, which then says nothing about the others.
        return parts.size() == 1 && hasTimeFor(WINDOWS_TIME_FACTOR)
                ? 1
                : Math.clamp(Math.ceilDiv(capacity.byteCount() * parts.size(), collectedBytes), 1, 3 * parts.size());
    }

    private void collectBusyShard(ReadRound round) {
        Runnable validateParts = () -> {
            reservation.chargeResults(parts);
            round.validateParts(parts, false, this::completePage);
        };
        var capacity = new Capacity(selection.maxRows(), selection.maxBytes());
        for (ReadRound.Part part : parts) {
            if (part.shard == busyShard) {
                requestParts(round, List.of(part), capacity, validateParts);
                return;
            }
            capacity = capacity.subtractResult(part.result);
        }
        validateParts.run();
    }

    /** Replaces {@code oldParts} by new first passes, which share {@code capacity}. */
    private void requestParts(ReadRound round, List<ReadRound.Part> oldParts, Capacity capacity, Runnable onCollected) {
        boolean isAlone = oldParts.size() == 1;
        // With twice the even share, the page reaches at most half of the parts that fill theirs.
        int shareBytes = (int) Math.ceilDiv((isAlone ? 1 : 2) * capacity.byteCount(), oldParts.size());
        parts.forEach(part -> part.collectedLast = false);
        List<ReadRound.Part> newParts = new ArrayList<>();
        for (ReadRound.Part oldPart : oldParts) {
            int shard = oldPart.shard;
            int partIndex = shards.getPartIndex(shard);
            int knownBytes = oldPart.result instanceof Result.Sizes sizes
                    ? sizes.byteCounts().getFirst()
                    : 0;
            var part = new ReadRound.Part(
                    shard,
                    new Request.Range(
                            shards.getPart(partIndex),
                            false,
                            capacity.rowCount(),
                            shareBytes,
                            shard == busyShard,
                            selection.fetchedIndex()),
                    isAlone ? Integer.MAX_VALUE : shareBytes + knownBytes + LAST_ROW_BYTES);
            part.collectedLast = isAlone;
            parts.set(partIndex, part);
            newParts.add(part);
        }
        round.collectParts(newParts, refusal -> {
            if (refusal == null) {
                onCollected.run();
            } else {
                reservation.finishRead(refusal);
            }
        });
    }

    private void completePage() {
        List<ReadRound.Part> validParts =
                parts.stream().takeWhile(part -> part.valid).toList();
        List<Row> validRows = new ArrayList<>();
        int exhaustedCount = 0;
        for (ReadRound.Part part : validParts) {
            Result.Page page = (Result.Page) part.result;
            validRows.addAll(page.rows());
            if (!page.exhausted()) {
                break;
            }
            exhaustedCount++;
        }
        List<Row> rows = selection.limitRows(validRows);
        if (exhaustedCount == parts.size()) {
            boolean exhausted = rows.size() == validRows.size() && !shards.hasPart(parts.size());
            if (!exhausted
                    && (rows.isEmpty()
                            || (!selection.isFilledBy(rows)
                                    && RangeShards.staysInPartition(selection.range(), rows)))) {
                finishBeforePart(parts.size(), rows);
            } else {
                reservation.finishRead(new Result.Page(rows, exhausted));
            }
        } else if (selection.isFilledBy(rows)) {
            reservation.finishRead(new Result.Page(rows, false));
        } else if (rows.isEmpty()) {
            finishEmptyRound(exhaustedCount);
        } else {
            finishShortRound(exhaustedCount, rows);
        }
    }

    private void finishEmptyRound(int exhaustedCount) {
        emptyPartCount = Math.max(emptyPartCount, exhaustedCount);
        emptyRoundCount++;
        // An end key within the first part may be no progress, so the shard after it is first read as the busy one.
        boolean isOutOfTime = !hasTimeForRound() && (emptyPartCount > 1 || emptyRoundCount > 1);
        if (emptyPartCount > 0 && (emptyRoundCount >= MAX_EMPTY_ROUNDS || isOutOfTime)) {
            finishBeforePart(emptyPartCount, List.of());
        } else if (hasFailedWithoutWrite(parts.get(exhaustedCount))) {
            retryRound();
        } else {
            retryWithBusyShard(parts.get(exhaustedCount).shard);
        }
    }

    /** The part after the {@code exhaustedCount} first ones has ended the page of {@code rows} early. */
    private void finishShortRound(int exhaustedCount, List<Row> rows) {
        ReadRound.Part failedPart = parts.get(exhaustedCount);
        // With writes in a second shard, another round would end early too.
        boolean isOnlyWrittenPart = parts.stream().allMatch(part -> part.shard == failedPart.shard || part.valid);
        // A client that has passed a start key reads further pages, and gets their rows sooner without another round.
        boolean isFirstPage = selection.range().start().length <= KeyLayout.PREFIX_BYTES;
        boolean staysInPartition = exhaustedCount > 0 && RangeShards.staysInPartition(selection.range(), rows);
        if (hasFailedWithoutWrite(failedPart)) {
            retryRound();
        } else if (isFirstPage && busyShard == NO_SHARD && isOnlyWrittenPart) {
            retryWithBusyShard(failedPart.shard);
        } else if (staysInPartition && (isLeavingPartition || !hasTimeForRound())) {
            finishBeforePart(exhaustedCount, rows);
        } else if (staysInPartition && !isLeavingPartition) {
            startLeavingRound();
        } else {
            reservation.finishRead(new Result.Page(rows, false));
        }
    }

    /** The cause is then a new leader or an eviction. */
    private static boolean hasFailedWithoutWrite(ReadRound.Part part) {
        return !part.valid && !(part.validation instanceof Result.Absent);
    }

    private boolean hasTimeForRound() {
        return hasTimeFor(2);
    }

    /** Returns whether the time until the deadline exceeds {@code factor} times the time since the start. */
    private boolean hasTimeFor(int factor) {
        long nowMillis = timers.getNowMillis();
        return caller.deadlineMillis() - nowMillis > factor * (nowMillis - startMillis);
    }

    private void finishBeforePart(int partIndex, List<Row> rows) {
        reservation.finishRead(
                new Result.Page(rows, false, shards.getPart(partIndex).start()));
    }

    private void retryWithBusyShard(int shard) {
        busyShard = shard;
        isLeavingPartition = false;
        retryRound();
    }

    /** Writers wait only until the end of a period of cluster time, so the round starts with the next period. */
    private void startLeavingRound() {
        busyShard = shards.getShard(0);
        isLeavingPartition = true;
        int periodMillis = context.settings().get().markWaitMillis();
        timers.scheduleTask(
                Math.floorMod(PERIOD_MARGIN_MILLIS - context.clusterTime().getAsLong(), periodMillis),
                this::retryRound);
    }

    private void retryRound() {
        Refusal refusal = context.policy().checkScanRetry(caller.deadlineMillis() - timers.getNowMillis());
        if (refusal != null) {
            reservation.finishRead(new Result.Refused(refusal));
        } else {
            startRound();
        }
    }
}
