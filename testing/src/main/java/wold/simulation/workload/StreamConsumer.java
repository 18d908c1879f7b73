package wold.simulation.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedHttpClient;
import wold.simulation.SimulationFailure;

/** Reads all shards of one stream through random nodes, and checks the order of each shard's records. */
public final class StreamConsumer {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedHttpClient client;
    private final String arn;
    private final List<Shard> shards = new ArrayList<>();
    private final List<JsonNode> records = new ArrayList<>();
    private int pendingCallCount;
    private boolean isPolling;

    private static final class Shard {
        final String id;
        String iterator = "";
        String sequenceNumber = "";
        long resolvedTimestamp;
        boolean isEnded;

        Shard(String id) {
            this.id = id;
        }
    }

    public StreamConsumer(SimulatedCluster cluster, String arn) {
        this.cluster = cluster;
        this.arn = arn;
        scheduler = cluster.scheduler;
        client = new SimulatedHttpClient(cluster);
    }

    void startPolling() {
        isPolling = true;
        sendCall("DescribeStream", "{'StreamArn':'" + arn + "'}", reply -> {
            SimulatedHttpClient.checkSuccess(reply, arn);
            addShards(reply.body().path("StreamDescription"));
            shards.forEach(this::pollShard);
        });
    }

    void stopPolling() {
        isPolling = false;
    }

    boolean isIdle() {
        return pendingCallCount == 0;
    }

    public JsonNode describeStream() {
        return client.awaitSuccess("DescribeStream", "{'StreamArn':'" + arn + "'}")
                .path("StreamDescription");
    }

    /** Runs the simulation until the consumer has every commit so far, and returns all its records. */
    public List<JsonNode> drainStream() {
        long highestTimestamp = cluster.timestamps.getHighestTimestamp();
        addShards(describeStream());
        for (int index = 0; index < shards.size(); index++) {
            Shard shard = shards.get(index);
            long deadlineNanos = scheduler.getNanos() + SimulatedCluster.LIVENESS_TIMEOUT_NANOS;
            while (!shard.isEnded && shard.resolvedTimestamp < highestTimestamp) {
                int recordCount = records.size();
                readPage(shard, 1000, () -> {});
                scheduler.runUntil(
                        SimulatedCluster.LIVENESS_TIMEOUT_NANOS, this::isIdle, () -> shard.id + " returns no page");
                if (scheduler.getNanos() > deadlineNanos) {
                    throw new SimulationFailure(shard.id + " stays at resolvedTimestamp=" + shard.resolvedTimestamp);
                }
                scheduler.runFor(recordCount == records.size() ? 100 * Scheduler.MILLISECOND : 0);
            }
            if (shard.isEnded) {
                addShards(describeStream());
            }
        }
        return records;
    }

    static long getCommitTimestamp(JsonNode record) {
        return Long.parseLong(record.at("/transaction/CommitTimestamp").asString());
    }

    private void addShards(JsonNode description) {
        List<String> listedIds = description.path("Shards").findValuesAsString("ShardId");
        for (JsonNode listed : description.path("Shards")) {
            var shard = new Shard(listed.path("ShardId").asString());
            String parentId = listed.path("ParentShardId").asString("");
            Shard parent = shards.stream()
                    .filter(other -> other.id.equals(parentId) && other.isEnded)
                    .findFirst()
                    .orElse(null);
            if ((parent != null || !listedIds.contains(parentId))
                    && shards.stream().noneMatch(other -> other.id.equals(shard.id))) {
                shard.resolvedTimestamp = parent == null ? 0 : parent.resolvedTimestamp;
                shards.add(shard);
            }
        }
    }

    private void pollShard(Shard shard) {
        if (isPolling && !shard.isEnded) {
            readPage(
                    shard,
                    (int) scheduler.drawLogUniform(1, 1000),
                    () -> scheduler.scheduleTask(
                            scheduler.drawLogUniform(50 * Scheduler.MILLISECOND, 3 * Scheduler.SECOND),
                            () -> pollShard(shard)));
        }
    }

    private void readPage(Shard shard, int limit, Runnable onRead) {
        if (shard.iterator.isEmpty()) {
            String type = shard.sequenceNumber.isEmpty()
                    ? "'TRIM_HORIZON'"
                    : "'AFTER_SEQUENCE_NUMBER','SequenceNumber':'" + shard.sequenceNumber + "'";
            String body = "{'StreamArn':'%s','ShardId':'%s','ShardIteratorType':%s}".formatted(arn, shard.id, type);
            sendCall("GetShardIterator", body, reply -> {
                SimulatedHttpClient.checkSuccess(reply, body);
                shard.iterator = reply.body().path("ShardIterator").asString();
                readPage(shard, limit, onRead);
            });
            return;
        }
        sendCall("GetRecords", "{'ShardIterator':'%s','Limit':%d}".formatted(shard.iterator, limit), reply -> {
            shard.iterator = "";
            if (!reply.hasErrorType("ExpiredIteratorException")) {
                SimulatedHttpClient.checkSuccess(reply, shard.id);
                addPage(shard, reply.body());
            }
            onRead.run();
        });
    }

    private void addPage(Shard shard, JsonNode page) {
        for (JsonNode record : page.path("Records")) {
            String sequenceNumber = record.at("/dynamodb/SequenceNumber").asString();
            if (sequenceNumber.compareTo(shard.sequenceNumber) <= 0
                    || getCommitTimestamp(record) <= shard.resolvedTimestamp) {
                throw new SimulationFailure("%s follows sequenceNumber=%s and resolvedTimestamp=%d"
                        .formatted(record, shard.sequenceNumber, shard.resolvedTimestamp));
            }
            shard.sequenceNumber = sequenceNumber;
            records.add(record);
        }
        shard.resolvedTimestamp = Math.max(
                shard.resolvedTimestamp,
                Long.parseLong(page.path("ResolvedTimestamp").asString()));
        shard.isEnded = !page.has("NextShardIterator");
        // A restarted consumer has only its sequence number.
        shard.iterator =
                scheduler.drawChance(0.1) ? "" : page.path("NextShardIterator").asString("");
    }

    private void sendCall(String operation, String body, Consumer<SimulatedHttpClient.Reply> callback) {
        pendingCallCount++;
        client.repeatCall(operation, body, reply -> {
            pendingCallCount--;
            callback.accept(reply);
        });
    }
}
