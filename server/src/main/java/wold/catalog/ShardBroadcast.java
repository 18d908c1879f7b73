package wold.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import wold.item.ShardRanges;
import wold.metadata.MapStatus;
import wold.metadata.distribution.ControlContext;
import wold.transaction.protocol.Result;

/** Commits an idempotent request on every data shard. Answers UNAVAILABLE if no shard answers for the update timeout. */
final class ShardBroadcast {
    private static final int MAX_CONCURRENT_SHARDS = 256;
    private static final long MAX_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private final ControlContext context;
    private final BiConsumer<Integer, Consumer<Result>> request;
    private final Consumer<MapStatus> callback;
    private int[] shards;
    private long lastProgressNanos;
    private int nextIndex;
    private int committedCount;
    private boolean failed;

    ShardBroadcast(
            ControlContext context, BiConsumer<Integer, Consumer<Result>> request, Consumer<MapStatus> callback) {
        this.context = context;
        this.request = request;
        this.callback = callback;
        shards = context.getTopology().getRanges().streamDataShards().toArray();
        lastProgressNanos = context.getNanos();
    }

    void startRequests() {
        for (int count = 0; count < MAX_CONCURRENT_SHARDS; count++) {
            sendToNextShard();
        }
    }

    /** A parent answers only a sender that knows its new range, and so its child. */
    private void addNewShards() {
        ShardRanges ranges = context.getTopology().getRanges();
        int newCount = ranges.getDataShardCount() - shards.length;
        if (newCount > 0) {
            shards = IntStream.concat(IntStream.of(shards), ranges.streamDataShards())
                    .distinct()
                    .toArray();
            IntStream.range(0, newCount).forEach(_ -> sendToNextShard());
        }
    }

    private void sendToNextShard() {
        if (nextIndex < shards.length) {
            sendRequest(shards[nextIndex++]);
        }
    }

    private void sendRequest(int shard) {
        request.accept(shard, result -> handleResult(shard, result));
    }

    private void handleResult(int shard, Result result) {
        if (failed) {
            return;
        }
        if (result instanceof Result.Committed) {
            lastProgressNanos = context.getNanos();
            addNewShards();
            sendToNextShard();
            if (++committedCount == shards.length) {
                callback.accept(MapStatus.OK);
            }
        } else if (context.getNanos() - lastProgressNanos < context.settings().updateTimeoutNanos()) {
            context.scheduleWithJitter(MAX_RETRY_DELAY_NANOS, () -> sendRequest(shard));
        } else {
            failed = true;
            callback.accept(MapStatus.UNAVAILABLE);
        }
    }
}
