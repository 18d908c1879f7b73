package wold.simulation.workload;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import wold.item.Items;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedHttpClient;
import wold.simulation.SimulationFailure;
import wold.transaction.replica.CommitListener;

/** Enables, reads and sometimes disables the streams of tables that another workload writes, and rebuilds those tables from them. */
public final class StreamWorkload implements HttpWorkload {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedHttpClient client;
    private final List<TableDefinition> tables;
    private final Map<TableDefinition, StreamConsumer> consumerByTable = new LinkedHashMap<>();
    private boolean startsEmpty;
    private boolean isActive = true;
    private int pendingChangeCount;

    public StreamWorkload(SimulatedCluster cluster, List<TableDefinition> tables) {
        this.cluster = cluster;
        this.tables = tables;
        scheduler = cluster.scheduler;
        client = new SimulatedHttpClient(cluster);
    }

    /** Must precede the first write. */
    @Override
    public void startClients() {
        startClients(scheduler.random.nextBoolean());
    }

    /** With {@code startsEmpty}, it returns once the streams are enabled. Otherwise each is enabled within 3 s. */
    public void startClients(boolean startsEmpty) {
        this.startsEmpty = startsEmpty;
        for (TableDefinition table : tables) {
            pendingChangeCount++;
            scheduler.scheduleTask(
                    startsEmpty ? 0 : scheduler.random.nextLong(3 * Scheduler.SECOND), () -> enableStream(table));
        }
        if (startsEmpty) {
            scheduler.runUntil(
                    SimulatedCluster.LIVENESS_TIMEOUT_NANOS,
                    () -> pendingChangeCount == 0,
                    () -> "a stream was not enabled");
        }
    }

    @Override
    public void stopClients() {
        isActive = false;
        consumerByTable.values().forEach(StreamConsumer::stopPolling);
    }

    @Override
    public boolean isIdle() {
        return pendingChangeCount == 0 && consumerByTable.values().stream().allMatch(StreamConsumer::isIdle);
    }

    @Override
    public void auditTable() {
        Map<JsonNode, Integer> recordCountByTransaction = new LinkedHashMap<>();
        consumerByTable.forEach((table, consumer) -> {
            Map<JsonNode, List<JsonNode>> recordsByKey = new LinkedHashMap<>();
            for (JsonNode record : consumer.drainStream()) {
                recordsByKey
                        .computeIfAbsent(record.at("/dynamodb/Keys"), _ -> new ArrayList<>())
                        .add(record);
                recordCountByTransaction.merge(record.path("transaction"), 1, Integer::sum);
            }
            JsonNode description = consumer.describeStream();
            recordsByKey.forEach((key, records) -> {
                checkChain(records);
                checkCoverage(table, description, key, records);
            });
            if (!description.has("EndTimestamp")) {
                compareTable(
                        table, recordsByKey.values().stream().map(List::getLast).toList());
            }
        });
        recordCountByTransaction.forEach((transaction, recordCount) -> {
            if (transaction.path("RecordCount").asInt() != recordCount) {
                throw new SimulationFailure("the streams have recordCount=" + recordCount + " of " + transaction);
            }
        });
        scheduler.recordEvent("stream.audited", recordCountByTransaction.size());
    }

    private void enableStream(TableDefinition table) {
        changeStream(table, "true,'StreamViewType':'NEW_AND_OLD_IMAGES'", arn -> {
            var consumer = new StreamConsumer(cluster, arn);
            consumerByTable.put(table, consumer);
            if (isActive) {
                consumer.startPolling();
            }
            scheduler.scheduleTask(scheduler.random.nextLong(Scheduler.SECOND, 8 * Scheduler.SECOND), () -> {
                if (isActive && scheduler.drawChance(0.3)) {
                    pendingChangeCount++;
                    changeStream(table, "false", _ -> scheduler.recordEvent("stream.disabled", arn));
                }
            });
        });
    }

    /** A ValidationException means that an earlier attempt has made the change. */
    private void changeStream(TableDefinition table, String specification, Consumer<String> onChanged) {
        String body =
                "{'TableName':'%s','StreamSpecification':{'StreamEnabled':%s}}".formatted(table.name(), specification);
        client.repeatCall("UpdateTable", body, _ -> false, reply -> {
            if (!reply.isSuccess() && !reply.hasErrorType("ValidationException")) {
                client.scheduleRetry(() -> changeStream(table, specification, onChanged));
                return;
            }
            client.repeatCall("ListStreams", "{'TableName':'" + table.name() + "'}", listed -> {
                pendingChangeCount--;
                // A delayed attempt can enable a further stream once this one is disabled.
                JsonNode streams = listed.body().path("Streams");
                onChanged.accept(
                        streams.path(streams.size() - 1).path("StreamArn").asString());
            });
        });
    }

    private void checkChain(List<JsonNode> records) {
        JsonNode item = startsEmpty ? MissingNode.getInstance() : getOldImage(records.getFirst());
        long timestamp = 0;
        for (JsonNode record : records) {
            String eventName =
                    item.isMissingNode() ? "INSERT" : getNewImage(record).isMissingNode() ? "REMOVE" : "MODIFY";
            if (!getOldImage(record).equals(item)
                    || getNewImage(record).equals(item)
                    || !record.path("eventName").asString().equals(eventName)
                    || StreamConsumer.getCommitTimestamp(record) <= timestamp) {
                throw new SimulationFailure("%s follows item=%s at timestamp=%d".formatted(record, item, timestamp));
            }
            item = getNewImage(record);
            timestamp = StreamConsumer.getCommitTimestamp(record);
        }
    }

    /** Within the stream's bounds, only the deletion of an absent item has no record. */
    private void checkCoverage(TableDefinition table, JsonNode description, JsonNode key, List<JsonNode> records) {
        long startTimestamp = Long.parseLong(description.path("StartTimestamp").asString());
        long endTimestamp = Long.parseLong(description.path("EndTimestamp").asString("" + Long.MAX_VALUE));
        var recordByTimestamp = new TreeMap<Long, JsonNode>();
        records.forEach(record -> recordByTimestamp.put(StreamConsumer.getCommitTimestamp(record), record));
        byte[] encodedKey = new KeySchema(table)
                .encodeKey(Items.encode(Map.of(
                        "pk", key.at("/pk/S").asString(), "sk", key.at("/sk/S").asString())));
        for (CommitListener.Commit write : cluster.timestamps.listWrites(encodedKey)) {
            Map.Entry<Long, JsonNode> next = recordByTimestamp.higherEntry(write.timestamp());
            JsonNode item = next == null ? getNewImage(records.getLast()) : getOldImage(next.getValue());
            if (write.timestamp() > startTimestamp
                    && write.timestamp() <= endTimestamp
                    && !recordByTimestamp.containsKey(write.timestamp())
                    && !item.isMissingNode()) {
                throw new SimulationFailure("the stream lacks " + write + " of key=" + key);
            }
        }
    }

    private void compareTable(TableDefinition table, List<JsonNode> lastRecords) {
        Set<String> recordedKeys = lastRecords.stream()
                .map(record -> formatKey(record.at("/dynamodb/Keys")))
                .collect(Collectors.toSet());
        Set<JsonNode> rebuiltItems = lastRecords.stream()
                .map(StreamWorkload::getNewImage)
                .filter(item -> !item.isMissingNode())
                .collect(Collectors.toSet());
        Set<JsonNode> storedItems = client.scanItems(table.name()).stream()
                .filter(item -> startsEmpty || recordedKeys.contains(formatKey(item)))
                .collect(Collectors.toSet());
        if (!rebuiltItems.equals(storedItems)) {
            throw new SimulationFailure(
                    "the stream of table=%s gives %s, expected %s".formatted(table.name(), rebuiltItems, storedItems));
        }
    }

    private static String formatKey(JsonNode item) {
        return item.path("pk") + "/" + item.path("sk");
    }

    private static JsonNode getOldImage(JsonNode record) {
        return record.at("/dynamodb/OldImage");
    }

    private static JsonNode getNewImage(JsonNode record) {
        return record.at("/dynamodb/NewImage");
    }
}
