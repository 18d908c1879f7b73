package wold.catalog;

import java.util.LongSummaryStatistics;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import wold.metadata.MapStatus;
import wold.metadata.distribution.ControlContext;
import wold.time.TimestampClock;
import wold.transaction.changelog.StreamRequest;
import wold.transaction.changelog.StreamResult;
import wold.transaction.changelog.StreamShards;
import wold.transaction.protocol.Result;

/** Sends requests that return timestamps to every data shard. Each call ends with one of its two callbacks. */
record TimestampRounds(ControlContext context, StreamShards shards, Consumer<MapStatus> onFailure) {
    /** The lowest and the highest of the timestamps of one round's {@link StreamResult.Changed}. */
    record Round(long minChangeTimestamp, long maxLastTimestamp) {}

    /** Finds a timestamp that no write from before this call exceeds, and that every write from after {@code onFenced} does. */
    void fenceTimestamps(LongConsumer onFenced) {
        runRound(
                new StreamRequest.Fence(TimestampClock.NO_TIMESTAMP),
                first -> runRound(
                        new StreamRequest.Fence(first.maxLastTimestamp), _ -> onFenced.accept(first.maxLastTimestamp)));
    }

    void runRound(StreamRequest request, Consumer<Round> onFinished) {
        var timestamps = new LongSummaryStatistics();
        BiConsumer<Integer, Consumer<Result>> sendRequest =
                (shard, onResult) -> shards.sendRequest(shard, request, result -> {
                    if (result instanceof StreamResult.Changed changed
                            && changed.range()
                                    .equals(context.getTopology().getRanges().getRange(shard))) {
                        timestamps.accept(changed.changeTimestamp());
                        timestamps.accept(changed.lastTimestamp());
                        onResult.accept(new Result.Committed());
                    } else {
                        onResult.accept(new Result.Unknown());
                    }
                });
        new ShardBroadcast(context, sendRequest, status -> {
                    if (status == MapStatus.OK) {
                        onFinished.accept(new Round(timestamps.getMin(), timestamps.getMax()));
                    } else {
                        onFailure.accept(status);
                    }
                })
                .startRequests();
    }
}
