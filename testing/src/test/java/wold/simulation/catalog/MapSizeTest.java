package wold.simulation.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedApi.getErrorType;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import wold.item.ConflictMode;
import wold.item.TableDefinition;
import wold.metadata.ClusterMap;
import wold.metadata.ClusterMapCodec;
import wold.metadata.DeletedTables;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;

class MapSizeTest {
    private static final String LIMIT_EXCEEDED = "LimitExceededException";

    private final Scenario scenario = new Scenario();
    private final SimulatedApi api = new SimulatedApi(scenario.cluster);
    private final Random random = new Random(1);

    @Test
    void refusesTablesWhileDeletedOnesFillTheMap() {
        List<String> tableIds = new ArrayList<>();
        JsonNode response = createLargeTable();
        for (; getErrorType(response).isEmpty(); response = createLargeTable()) {
            tableIds.add(api.sendSuccessfulRequest("DeleteTable", "{'TableName':'large'}")
                    .requiredAt("/TableDescription/TableId")
                    .asString());
            assertThat(tableIds).hasSizeLessThan(40);
        }

        assertThat(response.toString()).contains(LIMIT_EXCEEDED, "table purge");
        assertThat(listDeletedIds()).hasSizeGreaterThan(30).isEqualTo(tableIds);
        api.sendSuccessfulRequest("PurgeTable", formatTarget(tableIds.getFirst()));
        assertThat(getErrorType(createLargeTable())).isEmpty();
    }

    /** Release 0.4.0 wrote such a map. */
    @Test
    void readsAndShrinksAMapOfOver4MiB() {
        createLargeTable();
        scenario.scheduler.runFor(SECOND);
        ClusterMap map = getMap();
        TableDefinition template = map.tables().get("large");
        List<DeletedTables.Entry> entries = new ArrayList<>();
        for (int index = 0; index < 70; index++) {
            var table = template.withState(map.nextTableId() + index, TableDefinition.State.DELETING)
                    .withIndexes(List.of())
                    .withSettings(false, createName(60 << 10), ConflictMode.EXCLUSIVE);
            entries.add(new DeletedTables.Entry(table, 0, 1_000));
        }
        map = map.withoutTable("large")
                .withDeletedTables(new DeletedTables(entries))
                .withMinNextTableId(map.nextTableId() + entries.size())
                .withVersion(map.version() + 1);
        assertThat(ClusterMapCodec.encode(map).length).isGreaterThan(4 << 20);
        StoredMaps.writeMap(scenario, map);

        List<String> tableIds = listDeletedIds();
        assertThat(tableIds).hasSize(entries.size());
        assertThat(getErrorType(api.sendRequest("CreateAccessKey", "{}"))).isEqualTo(LIMIT_EXCEEDED);
        api.sendSuccessfulRequest("PurgeTable", formatTarget(tableIds.getFirst()));
        api.sendSuccessfulRequest("UndeleteTable", formatTarget(tableIds.getLast()));
        assertThat(listDeletedIds()).hasSize(entries.size() - 2);
    }

    /** The tables are so alike that 256 KiB would hold thousands. */
    @Test
    void boundsTheUncompressedMapAndTheWorkOfABurst() {
        var futures = IntStream.range(0, 1_000)
                .mapToObj(index -> api.startRequest(
                        "CreateTable", CatalogRequests.formatIndexedTable("table" + index, 1, _ -> "g".repeat(255)), 0))
                .toList();
        long maxStepBytes = 0;
        while (!futures.stream().allMatch(CompletableFuture::isDone)) {
            maxStepBytes = Math.max(
                    maxStepBytes,
                    CatalogRequests.measureAllocatedBytes(() -> scenario.scheduler.runFor(SECOND / 1_000)));
        }
        List<JsonNode> responses = futures.stream().map(CompletableFuture::join).toList();

        assertThat(responses).map(SimulatedApi::getErrorType).containsOnly("", LIMIT_EXCEEDED);
        assertThat(responses)
                .filteredOn(response -> getErrorType(response).isEmpty())
                .hasSizeBetween(650, (4 << 20) / (20 * 255));
        assertThat(maxStepBytes).isLessThan(1L << 30);
    }

    @Test
    void acceptsTheDefinitionsOfAllKeysOf20Indexes() {
        api.sendSuccessfulRequest("CreateTable", CatalogRequests.formatIndexedTable("wide", 8, number -> "a" + number));
    }

    private JsonNode createLargeTable() {
        return api.sendRequest("CreateTable", CatalogRequests.formatIndexedTable("large", 8, _ -> createName(189)));
    }

    private String createName(int entropyBytes) {
        byte[] bytes = new byte[entropyBytes];
        random.nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }

    private static String formatTarget(String tableId) {
        return "{'TableName':'large','TableId':'" + tableId + "'}";
    }

    private List<String> listDeletedIds() {
        return api.sendSuccessfulRequest("ListDeletedTables", "{}").findValuesAsString("TableId");
    }

    private ClusterMap getMap() {
        return scenario.cluster
                .listLoops()
                .getFirst()
                .getNodeLoop()
                .getMembership()
                .getMap();
    }
}
