package wold.transaction;

import java.util.function.Consumer;

/** Reads the next page of a range. A full page comes from one shard in one pass; sparse shards are read together. */
final class RangeRead {
    private static final int PAGE_BYTES = 1 << 20;
    /** A shard with fewer rows than this is not worth a page, and a round trip, of its own. */
    private static final int SPARSE_ROW_COUNT = 256;

    private final RequestRouter requests;
    private final int maxRows;
    private final Consumer<Result> callback;
    private int emptyShardCount;

    RangeRead(RequestRouter requests, int maxRows, Consumer<Result> callback) {
        this.requests = requests;
        this.maxRows = maxRows;
        this.callback = callback;
    }

    void readQueryPage(RangeShards shards, boolean descending) {
        requests.sendRequest(
                shards.getFirstShard(),
                new Request.Read(new Request.Range(shards.range(), descending, maxRows, PAGE_BYTES, true)),
                callback);
    }

    /** With {@code mayExtend}, the rows of a sparse shard are read again together with those of the next shards. */
    void readFirstShard(RangeShards shards, boolean mayExtend) {
        int shard = shards.getFirstShard();
        requests.sendRequest(
                shard,
                new Request.Read(createSelection(new RangeShards(shards.getPart(shard), shards.shardCount()))),
                result -> {
                    if (!(result instanceof Result.Page page && page.exhausted() && shards.continuesAfter(shard))) {
                        callback.accept(result);
                    } else if (page.rows().isEmpty() && emptyShardCount++ == 0) {
                        // The previous page usually ended with its shard's last row.
                        readFirstShard(shards.getRemainder(shard), mayExtend);
                    } else if (page.rows().isEmpty()) {
                        readShards(shards.getRemainder(shard));
                    } else if (mayExtend && page.rows().size() < Math.min(maxRows, SPARSE_ROW_COUNT)) {
                        readShards(shards);
                    } else {
                        callback.accept(new Result.Page(page.rows(), false));
                    }
                });
    }

    private void readShards(RangeShards shards) {
        requests.sendRequest(shards.getFirstShard(), new Request.ReadShards(createSelection(shards)), callback);
    }

    private Request.Range createSelection(RangeShards shards) {
        return new Request.Range(shards.range(), false, maxRows, PAGE_BYTES, false);
    }
}
