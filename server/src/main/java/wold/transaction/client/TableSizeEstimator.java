package wold.transaction.client;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import wold.item.ShardRanges;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.Result.TableSize;

/** Takes a small sample of a table in every shard, and then a larger one in the shards that hold much of it. */
final class TableSizeEstimator {
    private static final int TABLE_SAMPLE_COUNT = 256;
    private static final int MIN_SHARD_SAMPLE_COUNT = 2;
    private static final int MAX_CONCURRENT_REQUESTS = 256;

    /** The estimate fails if no shard answers for this long, so that an unavailable shard does not delay its caller further. */
    private static final int STALL_TIMEOUT_MILLIS = 400;

    private record ShardSample(int ordinal, int sampleCount) {}

    private final RoutedDatabase database;
    private final int tableId;
    private final ShardRanges ranges;
    private final Consumer<Result> callback;
    private final TableSize[] sizeByOrdinal;
    private final int firstSampleCount;
    private final ArrayDeque<ShardSample> unsentSamples = new ArrayDeque<>();
    private int sentCount;
    private int answeredCount;
    private boolean isFinished;

    TableSizeEstimator(RoutedDatabase database, int tableId, ShardRanges ranges, Consumer<Result> callback) {
        this.database = database;
        this.tableId = tableId;
        this.callback = callback;
        this.ranges = ranges;
        sizeByOrdinal = new TableSize[ranges.getDataShardCount()];
        firstSampleCount = Math.max(MIN_SHARD_SAMPLE_COUNT, TABLE_SAMPLE_COUNT / ranges.getDataShardCount());
    }

    void startEstimate() {
        for (int ordinal = 0; ordinal < sizeByOrdinal.length; ordinal++) {
            unsentSamples.add(new ShardSample(ordinal, firstSampleCount));
        }
        sendRequests();
        scheduleTimeout();
    }

    private void scheduleTimeout() {
        int previousCount = answeredCount;
        database.scheduleResend(STALL_TIMEOUT_MILLIS, () -> {
            if (answeredCount == previousCount) {
                finishEstimate(new Result.Refused(Result.Cause.TIMEOUT));
            } else if (!isFinished) {
                scheduleTimeout();
            }
        });
    }

    private void sendRequests() {
        while (!isFinished && !unsentSamples.isEmpty() && sentCount - answeredCount < MAX_CONCURRENT_REQUESTS) {
            ShardSample sample = unsentSamples.remove();
            sentCount++;
            database.sendRequest(
                    ranges.getShardOfOrdinal(sample.ordinal),
                    new Request.EstimateSize(tableId, sample.sampleCount),
                    result -> handleResult(sample.ordinal, result));
        }
    }

    private void handleResult(int ordinal, Result result) {
        if (!(result instanceof TableSize size)) {
            finishEstimate(result);
            return;
        }
        sizeByOrdinal[ordinal] = size;
        if (++answeredCount == sizeByOrdinal.length) {
            queueLargerSamples();
        }
        sendRequests();
        if (answeredCount == sentCount && !isFinished) {
            finishEstimate(new TableSize(
                    sumShards(TableSize::itemCount),
                    sumShards(TableSize::byteCount),
                    sumShards(TableSize::versionCount)));
        }
    }

    private void queueLargerSamples() {
        long versionCount = Math.max(1, sumShards(TableSize::versionCount));
        for (int ordinal = 0; ordinal < sizeByOrdinal.length; ordinal++) {
            int sampleCount = (int) (TABLE_SAMPLE_COUNT * sizeByOrdinal[ordinal].versionCount() / versionCount);
            if (sampleCount > 2 * firstSampleCount) {
                unsentSamples.add(new ShardSample(ordinal, sampleCount));
            }
        }
    }

    private long sumShards(ToLongFunction<TableSize> getCount) {
        return Arrays.stream(sizeByOrdinal).mapToLong(getCount).sum();
    }

    private void finishEstimate(Result result) {
        if (!isFinished) {
            isFinished = true;
            callback.accept(result);
        }
    }
}
