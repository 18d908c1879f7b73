package wold.tools.bench;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import wold.item.KeyLayout;
import wold.tools.bench.workload.Dataset;
import wold.tools.bench.workload.Dataset.Entity;
import wold.tools.bench.workload.RequestWriter;

/** Writes the items of one generator's shards. A batch has items of one shard, and a shard is written in key order. */
final class BulkWriter {
    private static final int BATCH_ITEMS = 25;

    /** A shard's progress is saved after this many history rows. */
    private static final int CHUNK_ROW_COUNT = 250_000;

    private final ShardClients shards;
    private final Dataset dataset;
    private final int concurrency;
    private final ConcurrentLinkedQueue<RequestWriter> idleWriters = new ConcurrentLinkedQueue<>();

    /** Writes the items with {@code indexes}, which belong to {@code shard}. */
    private interface ShardWriter {
        void writeShard(int shard, int[] indexes);
    }

    /** Returns the body of the batch with a shard's items from {@code startOrdinal} to {@code endOrdinal}, exclusive. */
    private interface BodyWriter {
        byte[] writeBody(RequestWriter writer, long startOrdinal, long endOrdinal);
    }

    BulkWriter(ShardClients shards, Dataset dataset, int concurrency) {
        this.shards = shards;
        this.dataset = dataset;
        this.concurrency = concurrency;
    }

    void writeOpeningState(Entity entity, ProgressPrinter.Step step) {
        writeShards(
                entity,
                (shard, indexes) -> writeBatches(
                        shard,
                        0,
                        indexes.length,
                        step,
                        (writer, start, end) -> writer.writeOpeningState(
                                entity,
                                Arrays.copyOfRange(indexes, (int) start, (int) end),
                                ThreadLocalRandom.current())));
    }

    /** Writes the history rows that {@code controlTable} does not record as written. */
    void writeHistory(ControlTable controlTable, ProgressPrinter.Step step) {
        writeShards(Entity.ACCOUNT, (shard, members) -> {
            String topic = "history/" + shard;
            String part = dataset.getTable(Entity.EVENT).name();
            long rowCount = (long) members.length * dataset.historyRowsPerMember();
            long writtenCount =
                    controlTable.findValue(topic, part).map(Long::parseLong).orElse(0L);
            while (writtenCount < rowCount) {
                long chunkEnd = Math.min(rowCount, writtenCount + CHUNK_ROW_COUNT);
                writeBatches(
                        shard,
                        writtenCount,
                        chunkEnd,
                        step,
                        (writer, start, end) -> writer.writeHistory(members, start, end));
                controlTable.putValue(topic, part, Long.toString(chunkEnd));
                writtenCount = chunkEnd;
            }
        });
    }

    private void writeShards(Entity entity, ShardWriter writer) {
        List<Integer> ownedShards = shards.getOwnedShards();
        int[][] indexesByShard = groupByShard(entity);
        Parallel.runTasks(ownedShards.size(), concurrency, task -> {
            int shard = ownedShards.get((int) task);
            writer.writeShard(shard, indexesByShard[shard]);
        });
    }

    /** A shard has its own share of {@code concurrency}, so that a slow node does not delay the others. */
    private void writeBatches(
            int shard, long startOrdinal, long endOrdinal, ProgressPrinter.Step step, BodyWriter bodyWriter) {
        int shardConcurrency = Math.max(1, concurrency / shards.getOwnedShards().size());
        Parallel.runTasks(Math.ceilDiv(endOrdinal - startOrdinal, BATCH_ITEMS), shardConcurrency, batch -> {
            long start = startOrdinal + batch * BATCH_ITEMS;
            long end = Math.min(endOrdinal, start + BATCH_ITEMS);
            RequestWriter writer = Objects.requireNonNullElseGet(idleWriters.poll(), () -> new RequestWriter(dataset));
            byte[] body = bodyWriter.writeBody(writer, start, end);
            idleWriters.add(writer);
            TableSetup.writeBatch(shards.getClient(shard), body);
            step.addItems(end - start);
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
            LongStream.Builder builder = builders[KeyLayout.getPartIndex(hash, builders.length)];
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
}
