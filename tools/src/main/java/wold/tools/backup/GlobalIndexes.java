package wold.tools.backup;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.CommandException;

/** A backup has only the definitions of global indexes. A restore adds them after the load, since a table can have items that a backfill has skipped. */
final class GlobalIndexes {
    static final String LIST_NAME = "GlobalSecondaryIndexes";

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final int POLLS_PER_PROGRESS_LINE = 20;

    private GlobalIndexes() {}

    /** Returns an UpdateTable request for each global index that is active or being built, and removes the attributes that only those define from {@code table}. */
    static ArrayNode extractRequests(JsonNode table) {
        var attributes = (ArrayNode) table.get("AttributeDefinitions");
        ArrayNode requests = attributes.arrayNode();
        for (JsonNode index : table.get(LIST_NAME)) {
            if (List.of("ACTIVE", "CREATING").contains(index.path("IndexStatus").asString())) {
                ObjectNode creation = ((ObjectNode) index)
                        .deepCopy()
                        .retain("IndexName", "KeySchema", "Projection", "Unique")
                        .setAll(TableSchema.readThroughputs(index));
                if (creation.at("/ProvisionedThroughput/ReadCapacityUnits").asInt(0) == 0) {
                    // A table can have become provisioned without its index, but a new index needs capacity units then.
                    creation.set("ProvisionedThroughput", table.get("ProvisionedThroughput"));
                }
                requests.addObject()
                        .set("AttributeDefinitions", attributes.deepCopy())
                        .putArray("GlobalSecondaryIndexUpdates")
                        .addObject()
                        .set("Create", creation);
            }
        }
        List<JsonNode> usedNames = new ArrayList<>(table.path("KeySchema").findValues("AttributeName"));
        usedNames.addAll(table.path(TableSchema.LOCAL_INDEXES).findValues("AttributeName"));
        attributes.removeIf(attribute -> !usedNames.contains(attribute.get("AttributeName")));
        return requests;
    }

    /** Starts the backfills of the indexes that the table lacks. */
    static void addIndexes(ClusterClient cluster, TableSchema schema, String tableName) {
        for (JsonNode creation : schema.listIndexCreations()) {
            AdminClient.Response response = cluster.sendRequest(
                    "UpdateTable", ((ObjectNode) creation).deepCopy().put("TableName", tableName), cluster.getNodes());
            JsonNode indexName = creation.findValue("IndexName");
            // An earlier copy of the request, or an earlier run, may have created it.
            if (!fetchIndexes(cluster, tableName).findValues("IndexName").contains(indexName)) {
                throw new CommandException(
                        "cannot add index " + indexName + " to table " + tableName + ": " + response.describeError());
            }
        }
    }

    /** Prints the progress of the table's backfills until they have ended, and then the indexes that have failed. */
    static void awaitBackfills(ClusterClient cluster, String tableName, PrintWriter log) {
        JsonNode indexes = fetchIndexes(cluster, tableName);
        for (int pollCount = 1; indexes.findValue("Backfilling") != null; pollCount++) {
            if (pollCount % POLLS_PER_PROGRESS_LINE == 0) {
                log.printf(
                                "Building the global indexes of %s: %s%%%n",
                                tableName, String.join("%, ", indexes.findValuesAsString("PercentComplete")))
                        .flush();
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            indexes = fetchIndexes(cluster, tableName);
        }
        indexes.valueStream()
                .filter(index -> !index.path("IndexStatus").asString().equals("ACTIVE"))
                .forEach(index -> log.printf(
                                "The unique index %s of table %s has failed, because two items share a key.%n",
                                index.path("IndexName").asString(), tableName)
                        .flush());
    }

    private static JsonNode fetchIndexes(ClusterClient cluster, String tableName) {
        return cluster.callOperation("DescribeTable", Map.of("TableName", tableName))
                .path("Table")
                .path(LIST_NAME);
    }
}
