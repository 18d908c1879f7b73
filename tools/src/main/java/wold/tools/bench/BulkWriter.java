package wold.tools.bench;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.LongStream;
import wold.item.KeyLayout;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.workload.Dataset;
import wold.tools.bench.workload.Dataset.Entity;
import wold.tools.bench.workload.RequestWriter;

/** Writes the items of one generator's shards. A batch has items of one shard, and a shard is written in key order. */
final class BulkWriter {
    private static final int BATCH_ITEMS = 25;

    private final ShardClients shards;
    private final Dataset dataset;
    private final int concurrency;
    private final ConcurrentLinkedQueue<RequestWriter> idleWriters = new ConcurrentLinkedQueue<>();

    /** Writes every {@code laneCount}th batch of a shard, whose items have {@code indexes}. */
    private interface Lane {
        void writeBatches(BlockingClient client, int[] indexes, int firstBatch, int laneCount);
    }

    BulkWriter(ShardClients shards, Dataset dataset, int concurrency) {
        this.shards = shards;
        this.dataset = dataset;
        this.concurrency = concurrency;
    }

    void writeOpeningState(Entity entity, ProgressPrinter.Step step) {
        runLanes(entity, concurrency, (client, indexes, firstBatch, laneCount) -> {
            for (int start = firstBatch * BATCH_ITEMS; start < indexes.length; start += laneCount * BATCH_ITEMS) {
                int[] batch = Arrays.copyOfRange(indexes, start, Math.min(start + BATCH_ITEMS, indexes.length));
                writeBatch(client, writer -> writer.writeOpeningState(entity, batch, ThreadLocalRandom.current()));
                step.addItems(batch.length);
            }
        });
    }

    /**
     * Adds this generator's part of {@code totalCount} history rows, spread over the members, and stops early after
     * {@code timeoutSeconds}. Returns the number of rows written.
     */
    long writeHistory(long totalCount, int timeoutSeconds, ProgressPrinter.Step step) {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
        long batchCount = Math.ceilDiv(totalCount, (long) shards.getShardCount() * BATCH_ITEMS);
        var writtenCount = new LongAdder();
        // With a lane for every shard, all have rows when the timeout ends the step.
        int laneLimit = Math.max(concurrency, shards.getOwnedShards().size());
        runLanes(Entity.ACCOUNT, laneLimit, (client, members, firstBatch, laneCount) -> {
            for (long batch = firstBatch;
                    batch < batchCount && members.length > 0 && System.nanoTime() - deadlineNanos < 0;
                    batch += laneCount) {
                int member = members[(int) (batch * members.length / batchCount)];
                writeBatch(client, writer -> writer.writeHistory(member, BATCH_ITEMS, ThreadLocalRandom.current()));
                writtenCount.add(BATCH_ITEMS);
                step.addItems(BATCH_ITEMS);
            }
        });
        return writtenCount.sum();
    }

    /** A shard has its own lanes, so that a slow node does not hold up the others. */
    private void runLanes(Entity entity, int laneLimit, Lane lane) {
        List<Integer> ownedShards = shards.getOwnedShards();
        int[][] indexesByShard = groupByShard(entity);
        int laneCount = Math.max(1, laneLimit / Math.max(1, ownedShards.size()));
        Parallel.runTasks((long) ownedShards.size() * laneCount, laneLimit, task -> {
            int shard = ownedShards.get((int) (task % ownedShards.size()));
            lane.writeBatches(
                    shards.getClient(shard), indexesByShard[shard], (int) (task / ownedShards.size()), laneCount);
        });
    }

    /** Returns, for each owned shard, the indexes of its items in the order of their hashes. */
    private int[][] groupByShard(Entity entity) {
        var writer = new RequestWriter(dataset);
        var builders = new LongStream.Builder[shards.getShardCount()];
        shards.getOwnedShards().forEach(shard -> builders[shard] = LongStream.builder());
        int itemCount = entity == Entity.ACCOUNT ? dataset.memberCount() : dataset.merchantCount();
        for (int index = 0; index < itemCount; index++) {
            int hash = writer.hashPartitionKey(entity, index);
            LongStream.Builder builder = builders[KeyLayout.getShardOfHash(hash, builders.length)];
            if (builder != null) {
                builder.add(Integer.toUnsignedLong(hash) << (Integer.SIZE - 1) | index);
            }
        }
        int[][] indexesByShard = new int[builders.length][];
        for (int shard : shards.getOwnedShards()) {
            indexesByShard[shard] = builders[shard]
                    .build()
                    .sorted()
                    .mapToInt(entry -> (int) entry & Integer.MAX_VALUE)
                    .toArray();
        }
        return indexesByShard;
    }

    private void writeBatch(BlockingClient client, Function<RequestWriter, byte[]> writeBody) {
        RequestWriter writer = Objects.requireNonNullElseGet(idleWriters.poll(), () -> new RequestWriter(dataset));
        byte[] body = writeBody.apply(writer);
        idleWriters.add(writer);
        TableSetup.writeBatch(client, body);
    }
}
