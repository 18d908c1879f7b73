package wold.simulation.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedApi.getErrorType;

import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import wold.codec.ByteWriter;
import wold.item.ShardRanges;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;
import wold.transaction.replica.ShardState;

/** Tables, indexes and streams come and go beside the table {@code accounts}, which has one item. */
class CatalogChurnTest {
    private static final int SHARD_COUNT = 3;
    private static final int BATCH_SIZE = 100;
    private static final String STREAM = "'StreamSpecification':{'StreamEnabled':true,'StreamViewType':'KEYS_ONLY'}";
    private static final String STAGING_NAME = "next.restoring-0123456789abcdef";

    /** {@code stateBytes} encodes what the replicas keep in the heap. {@code startBytes} are allocated by a start of all nodes. */
    private record Usage(long stateBytes, long fileCount, long startBytes) {}

    private Scenario scenario;
    private SimulatedApi api;

    @Test
    void keepsStateFilesAndStartsFlat() {
        startCluster();
        purgeTables(1);
        disableStreams(1);
        Usage first = measureUsage();

        purgeTables(13);
        disableStreams(220);
        Usage last = measureUsage();

        assertThat(last.stateBytes).isLessThan(first.stateBytes * 5 / 4);
        assertThat(last.fileCount).isLessThan(first.fileCount * 2);
        assertThat(last.startBytes).isLessThan(first.startBytes * 5 / 4);
        assertItem("accounts");
    }

    @Test
    void keepsDeletedTablesStagingTablesIndexesAndUnexpiredStreams() {
        startCluster();
        api.sendSuccessfulRequest("UpdateStreamRetention", "{'RetentionSeconds':3600}");
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition(STAGING_NAME));
        putItem(STAGING_NAME);
        String streamArn = createTable("orders")
                .requiredAt("/TableDescription/LatestStreamArn")
                .asString();
        putItem("orders");
        String tableId = api.sendSuccessfulRequest("DeleteTable", "{'TableName':'orders'}")
                .requiredAt("/TableDescription/TableId")
                .asString();

        purgeTables(1);
        measureUsage();

        assertItem(STAGING_NAME);
        assertThat(countRecords(streamArn)).isOne();
        api.sendSuccessfulRequest("UndeleteTable", "{'TableName':'orders','TableId':'" + tableId + "'}");
        assertItem("orders");
        assertThat(api.sendSuccessfulRequest("Scan", "{'TableName':'orders','IndexName':'index19'}")
                        .path("Items"))
                .hasSize(1);
    }

    /** A follower with a full disk would get a snapshot for each deletion that it lacks. */
    @Test
    void discardsNothingAgainForTheRoundOfANewController() {
        startCluster();
        purgeTables(1);
        measureUsage();
        var machine = scenario.cluster.listSite(Scenario.SITE_C).getFirst();
        LongSupplier countDeletions = () -> machine.getProcess().loops.stream()
                .flatMap(loop -> IntStream.range(0, SHARD_COUNT)
                        .mapToObj(loop.getNodeLoop().getTransactions()::findState))
                .filter(Objects::nonNull)
                .mapToLong(state -> state.getStore().getDeletionCount())
                .sum();
        long deletionCount = countDeletions.getAsLong();

        scenario.getLeader(SHARD_COUNT).killProcess(SECOND);
        scenario.scheduler.runFor(30 * SECOND);

        assertThat(countDeletions.getAsLong()).isPositive().isEqualTo(deletionCount);
    }

    private int countRecords(String streamArn) {
        int count = 0;
        for (String shardId : api.sendSuccessfulRequest("DescribeStream", "{'StreamArn':'" + streamArn + "'}")
                .findValuesAsString("ShardId")) {
            String iterator = api.sendSuccessfulRequest(
                            "GetShardIterator",
                            "{'StreamArn':'%s','ShardId':'%s','ShardIteratorType':'TRIM_HORIZON'}"
                                    .formatted(streamArn, shardId))
                    .path("ShardIterator")
                    .asString();
            count += api.sendSuccessfulRequest("GetRecords", "{'ShardIterator':'" + iterator + "'}")
                    .path("Records")
                    .size();
        }
        return count;
    }

    private void startCluster() {
        scenario = new Scenario(ShardRanges.createEqual(SHARD_COUNT));
        api = new SimulatedApi(scenario.cluster);
        api.sendSuccessfulRequest("UpdateStreamRetention", "{'RetentionSeconds':60}");
        sendBatch("CreateTable", index -> SimulatedApi.formatDefinition("plain" + index));
        createTable("accounts");
        putItem("accounts");
    }

    private JsonNode createTable(String name) {
        return api.sendSuccessfulRequest("CreateTable", formatTable(name));
    }

    private static String formatTable(String name) {
        return "{" + STREAM + ","
                + CatalogRequests.formatIndexedTable(name, 1, _ -> "g").substring(1);
    }

    private void putItem(String tableName) {
        api.sendSuccessfulRequest("PutItem", "{'TableName':'" + tableName + "','Item':{'k':{'S':'a'},'g':{'S':'b'}}}");
    }

    private void assertItem(String tableName) {
        assertThat(api.sendSuccessfulRequest("Scan", "{'TableName':'" + tableName + "'}")
                        .path("Items"))
                .hasSize(1);
    }

    private void purgeTables(int batchCount) {
        for (int batch = 0; batch < batchCount; batch++) {
            List<JsonNode> tables = sendBatch("CreateTable", index -> formatTable("test" + index));
            IntFunction<String> formatTarget = index -> "{'TableName':'test%d','TableId':'%s'}"
                    .formatted(
                            index,
                            tables.get(index)
                                    .requiredAt("/TableDescription/TableId")
                                    .asString());
            sendBatch("DeleteTable", formatTarget);
            sendBatch("PurgeTable", formatTarget);
        }
    }

    private void disableStreams(int batchCount) {
        for (int batch = 0; batch < batchCount; batch++) {
            sendBatch("UpdateTable", index -> "{'TableName':'plain" + index + "'," + STREAM + "}");
            sendBatch(
                    "UpdateTable",
                    index -> "{'TableName':'plain" + index + "','StreamSpecification':{'StreamEnabled':false}}");
            scenario.scheduler.runFor(10 * SECOND);
        }
    }

    private List<JsonNode> sendBatch(String operation, IntFunction<String> createBody) {
        List<JsonNode> responses = CatalogRequests.sendRequests(api, operation, BATCH_SIZE, createBody);
        assertThat(responses)
                .allSatisfy(response -> assertThat(getErrorType(response))
                        .as("%s: %s", operation, response)
                        .isEmpty());
        return responses;
    }

    /** Waits for the expiry of streams and a checkpoint, and restarts all nodes. */
    private Usage measureUsage() {
        scenario.scheduler.runFor(150 * SECOND);
        long startBytes = CatalogRequests.measureAllocatedBytes(() -> {
            scenario.cluster.machines.forEach(machine -> machine.killProcess(SECOND));
            scenario.scheduler.runFor(10 * SECOND);
        });
        long stateBytes = 0;
        for (var loop : scenario.cluster.listLoops()) {
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                ShardState state = loop.getNodeLoop().getTransactions().findState(shard);
                if (state != null) {
                    var writer = new ByteWriter(0);
                    state.saveState(writer);
                    stateBytes += writer.getLength();
                }
            }
        }
        return new Usage(
                stateBytes,
                scenario.cluster.machines.stream()
                        .mapToLong(machine -> machine.disk.listFiles().size())
                        .sum(),
                startBytes);
    }
}
