package wold.transaction.read;

import java.util.ArrayList;
import java.util.List;
import wold.load.Refusal;
import wold.runtime.Row;
import wold.transaction.client.RangeShards;
import wold.transaction.client.RequestRouter;
import wold.transaction.loop.LoopServices;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;

/**
 * Reads one atomic page across consecutive shards, so that a small table does not take a page per shard. The page ends
 * before the first shard that a writer has touched between the passes.
 *
 * <p>A shard that is collected alone and last fixes the page's moment, so later writes to it do not matter. A busy
 * shard is therefore read last, and a scan makes progress under any write load.
 */
public final class MultiShardScan {
    /** A page with this many rows is worth its round trip without further shards. */
    private static final int SUFFICIENT_ROW_COUNT = 256;
    /** How far the last row may exceed the share of a part that is collected together with others. */
    private static final int LAST_ROW_BYTES = 1024;

    private final LoopServices services;
    private final RequestRouter requests;
    private final Request.Range selection;
    private final RangeShards shards;
    private final Caller caller;
    private final ReadReservation reservation;
    private final List<ReadRound.Part> parts = new ArrayList<>();
    /** The index of the part that is collected alone. At first the second, since the previous page has often exhausted the first. */
    private int separateIndex = 1;

    private int sufficientRowCount = SUFFICIENT_ROW_COUNT;
    private int rowCount;
    private long byteCount;

    public MultiShardScan(
            LoopServices services,
            RequestRouter requests,
            Request.Range selection,
            Caller caller,
            ReadReservation reservation) {
        this.services = services;
        this.requests = requests;
        this.selection = selection;
        this.caller = caller;
        this.reservation = reservation;
        shards = new RangeShards(selection.range(), services.router.getShardCount());
    }

    /** Returns whether the first shard's {@code page} completes the page of {@code selection}. */
    static boolean isSufficient(Request.Range selection, Result.Page page) {
        return !page.exhausted()
                || page.rows().size() >= Math.min(selection.maxRows(), SUFFICIENT_ROW_COUNT)
                || ShardReader.sumValueBytes(page.rows()) >= selection.maxBytes();
    }

    public void startRound() {
        parts.clear();
        rowCount = 0;
        byteCount = 0;
        // The shares of a window add up to twice the page, and its last rows to less than another.
        reservation.reserveBytes(
                3L * selection.maxBytes(),
                () -> collectWindow(new ReadRound(services, requests, caller.mapVersion(), false)));
    }

    private void collectWindow(ReadRound round) {
        int windowSize = parts.size() < separateIndex
                ? separateIndex - parts.size()
                : parts.size() == separateIndex ? 1 : 3 * parts.size();
        // Twice the even share: a part that exceeds it ends the page, and all parts together stay bounded.
        int maxBytes = (int) Math.max(1, Math.min(2, windowSize) * (selection.maxBytes() - byteCount) / windowSize);
        List<ReadRound.Part> window = new ArrayList<>();
        int shard = shards.getFirstShard() + parts.size();
        do {
            window.add(new ReadRound.Part(
                    shard,
                    new Request.Range(shards.getPart(shard), false, selection.maxRows() - rowCount, maxBytes, false),
                    windowSize == 1 ? Integer.MAX_VALUE : maxBytes + LAST_ROW_BYTES));
        } while (window.size() < windowSize && shards.continuesAfter(shard++));
        collectParts(round, window, window);
    }

    /** Collects again, with a sufficient {@code allowedBytes}, the parts that answered Sizes and that the page reaches. */
    private void collectLargeParts(ReadRound round, List<ReadRound.Part> window) {
        List<ReadRound.Part> largeParts = new ArrayList<>();
        int partCount = 0;
        for (long pageBytes = byteCount;
                partCount < window.size() && (pageBytes < selection.maxBytes() || largeParts.isEmpty());
                partCount++) {
            ReadRound.Part part = window.get(partCount);
            if (part.result instanceof Result.Sizes sizes) {
                part.allowedBytes = sizes.byteCounts().getFirst() + LAST_ROW_BYTES;
                pageBytes += sizes.byteCounts().getFirst();
                largeParts.add(part);
            } else {
                pageBytes += ShardReader.sumValueBytes(((Result.Page) part.result).rows());
            }
        }
        collectParts(round, List.copyOf(window.subList(0, partCount)), largeParts);
    }

    /** Collects {@code missingParts} of {@code window}, and continues with the next window or the second pass. */
    private void collectParts(ReadRound round, List<ReadRound.Part> window, List<ReadRound.Part> missingParts) {
        round.collectParts(missingParts, refusal -> {
            if (refusal != null) {
                reservation.finishRead(refusal);
            } else if (window.stream().anyMatch(part -> part.result instanceof Result.Sizes)) {
                collectLargeParts(round, window);
            } else if (addParts(window) && (window.size() > 1 || rowCount < sufficientRowCount)) {
                collectWindow(round);
            } else {
                parts.getLast().collectedLast = window.size() == 1;
                reservation.chargeResults(parts);
                round.validateParts(parts, false, this::completePage);
            }
        });
    }

    /** Returns whether the page can take more shards. */
    private boolean addParts(List<ReadRound.Part> window) {
        for (ReadRound.Part part : window) {
            Result.Page page = (Result.Page) part.result;
            parts.add(part);
            rowCount += page.rows().size();
            byteCount += ShardReader.sumValueBytes(page.rows());
            if (!page.exhausted() || rowCount >= selection.maxRows() || byteCount >= selection.maxBytes()) {
                return false;
            }
        }
        return shards.continuesAfter(parts.getLast().shard);
    }

    private void completePage() {
        List<ReadRound.Part> validParts =
                parts.stream().takeWhile(part -> part.valid).toList();
        List<Row> rows = selection.limitRows(validParts.stream()
                .flatMap(part -> ((Result.Page) part.result).rows().stream())
                .toList());
        ReadRound.Part lastPart = parts.getLast();
        boolean exhausted = validParts.size() == parts.size()
                && rows.size() == rowCount
                && ((Result.Page) lastPart.result).exhausted()
                && !shards.continuesAfter(lastPart.shard);
        if (exhausted || !rows.isEmpty()) {
            reservation.finishRead(new Result.Page(rows, exhausted));
            return;
        }
        Refusal refusal = services.policy.checkScanRetry(caller.deadlineMillis() - services.timers.getNowMillis());
        if (refusal != null) {
            reservation.finishRead(new Result.Refused(refusal));
        } else {
            separateIndex = validParts.size();
            sufficientRowCount = 1;
            startRound();
        }
    }
}
