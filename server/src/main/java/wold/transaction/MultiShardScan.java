package wold.transaction;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import wold.runtime.Row;

/**
 * Reads one page across consecutive shards, so that a small table does not take a page per shard. The page ends before
 * the first shard that a writer has touched between the passes.
 */
final class MultiShardScan {
    private static final int FIRST_WINDOW_SHARDS = 4;

    private final RequestRouter requests;
    private final Request.Range selection;
    private final RangeShards shards;
    private final Consumer<Result> callback;
    private final ReadRound round;
    private final List<ReadRound.Part> parts = new ArrayList<>();
    private int rowCount;
    private long byteCount;

    MultiShardScan(LoopServices services, RequestRouter requests, Request.Range selection, Consumer<Result> callback) {
        this.requests = requests;
        this.selection = selection;
        this.callback = callback;
        shards = new RangeShards(selection.range(), services.router.getShardCount());
        round = new ReadRound(services, requests);
    }

    /** Collects as many further shards as were collected so far. */
    void collectNextShards() {
        int windowShards = Math.max(FIRST_WINDOW_SHARDS, parts.size());
        // Twice the even share: a part that exceeds it ends the page, and all parts together stay bounded.
        int maxBytes = (int) Math.max(1, 2 * (selection.maxBytes() - byteCount) / windowShards);
        List<ReadRound.Part> window = new ArrayList<>();
        int shard = shards.getFirstShard() + parts.size();
        do {
            window.add(new ReadRound.Part(
                    shard,
                    new Request.Range(shards.getPart(shard), false, selection.maxRows() - rowCount, maxBytes, false)));
        } while (window.size() < windowShards && shards.continuesAfter(shard++));
        round.collectParts(window, refusal -> {
            if (refusal != null) {
                callback.accept(refusal);
            } else if (addParts(window)) {
                collectNextShards();
            } else {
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
            byteCount +=
                    page.rows().stream().mapToLong(row -> row.value().length).sum();
            if (!page.exhausted() || rowCount >= selection.maxRows() || byteCount >= selection.maxBytes()) {
                return false;
            }
        }
        return shards.continuesAfter(parts.getLast().shard);
    }

    private void readFromShard(RangeShards remainder) {
        new RangeRead(requests, selection.maxRows(), callback).readFirstShard(remainder, false);
    }

    private void completePage() {
        List<ReadRound.Part> validParts =
                parts.stream().takeWhile(part -> part.valid).toList();
        List<Row> rows = validParts.stream()
                .flatMap(part -> ((Result.Page) part.result).rows().stream())
                .limit(selection.maxRows())
                .toList();
        ReadRound.Part lastPart = parts.getLast();
        boolean exhausted = validParts.size() == parts.size()
                && rows.size() == rowCount
                && ((Result.Page) lastPart.result).exhausted()
                && !shards.continuesAfter(lastPart.shard);
        if (exhausted || !rows.isEmpty()) {
            callback.accept(new Result.Page(rows, exhausted));
        } else {
            // The shards before this one were empty, so a page of this shard alone is the next page.
            int shard = parts.get(validParts.size()).shard;
            readFromShard(shard == shards.getFirstShard() ? shards : shards.getRemainder(shard - 1));
        }
    }
}
