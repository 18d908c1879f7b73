package wold.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.SimulatedNetwork.MessageFilter.DROP;
import static wold.simulation.SimulatedNetwork.MessageFilter.PASS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import wold.item.Items;
import wold.item.KeySchema;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedApi;
import wold.simulation.Simulation;
import wold.simulation.SimulationSettings;

class SparseScanTest {
    @Test
    void endsAPageAfter4096ShardsAndReturnsEachItemOnce() {
        var simulation = new Simulation(new Scheduler(1, null), SimulationSettings.createLarge(1, 0, 4200));
        simulation.startCluster();
        var api = new SimulatedApi(simulation.cluster);
        api.sendRequest("CreateTable", """
                {'TableName': 'sparse', 'BillingMode': 'PAY_PER_REQUEST',
                 'KeySchema': [{'AttributeName': 'k', 'KeyType': 'HASH'}, {'AttributeName': 'b', 'KeyType': 'RANGE'}],
                 'AttributeDefinitions': [
                   {'AttributeName': 'k', 'AttributeType': 'S'}, {'AttributeName': 'b', 'AttributeType': 'N'}]}""");
        JsonNode emptyPage = api.sendRequest("Scan", "{'TableName': 'sparse'}");
        assertThat(emptyPage.path("LastEvaluatedKey").path("b").path("N").asInt(-1))
                .isBetween(0, 19);

        for (int number = 0; number < 20; number++) {
            api.sendRequest(
                    "PutItem",
                    "{'TableName': 'sparse', 'Item': {'k': {'S': '%1$d'}, 'b': {'N': '%1$d'}}}".formatted(number));
        }
        JsonNode firstPage = api.sendRequest("Scan", "{'TableName': 'sparse'}");
        JsonNode secondPage = api.sendRequest(
                "Scan",
                "{'TableName': 'sparse', 'ExclusiveStartKey': %s}".formatted(firstPage.get("LastEvaluatedKey")));

        List<Integer> numbers = new ArrayList<>();
        for (JsonNode page : List.of(firstPage, secondPage)) {
            page.get("Items").forEach(item -> numbers.add(item.get("b").get("N").asInt()));
        }
        assertThat(numbers)
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, 20).boxed().toList());
        assertThat(secondPage.has("LastEvaluatedKey")).isFalse();
    }

    @Test
    void scansASmallTableWhileLoopIterationsTakeUpTo200Millis() {
        assertThat(SimulatedApi.getErrorType(
                        startSlowCluster(1024, List.of(50, 100, 200)).sendRequest("Scan", "{'TableName': 'sparse'}")))
                .isEmpty();
    }

    @Test
    void scansASmallTableWhileLoopIterationsTakeUpTo400Millis() {
        SimulatedApi api = startSlowCluster(1024, List.of(50, 100, 200, 400));

        for (int count = 0; count < 10; count++) {
            assertThat(SimulatedApi.getErrorType(api.sendRequest("Scan", "{'TableName': 'sparse'}")))
                    .isEmpty();
        }
    }

    /** The first pass of about one page in 100 precedes its second pass by more than the request's timeout. */
    @Test
    void refusesNoneOfManyPagesWhileLoopIterationsTakeUpTo400Millis() {
        SimulatedApi api = startSlowCluster(16, List.of(50, 100, 200, 400));

        for (int count = 0; count < 300; count++) {
            api.sendSuccessfulRequest("Scan", "{'TableName': 'sparse'}");
        }
    }

    @Test
    void timesOutAPageWhoseLeaderDoesNotAnswerBeforeADrainWouldEnd() {
        var scenario = new Scenario();
        var api = new SimulatedApi(scenario.cluster);
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("sparse"));
        scenario.scheduler.runFor(Scheduler.SECOND);
        scenario.cluster.network.addFilter((_, _, type, _) -> type == Scenario.CALL ? DROP : PASS);
        long startNanos = scenario.scheduler.getNanos();

        assertThat(SimulatedApi.getErrorType(api.sendRequest("Scan", "{'TableName': 'sparse'}")))
                .isEqualTo("ServiceUnavailable");
        assertThat(scenario.scheduler.getNanos() - startNanos).isLessThan(5 * Scheduler.SECOND);
    }

    /** Creates the table {@code sparse}, lengthens the loop iterations in steps, and checks that a GetItem still succeeds. */
    private static SimulatedApi startSlowCluster(int shardCount, List<Integer> iterationMillis) {
        var simulation = new Simulation(new Scheduler(1, null), SimulationSettings.createLarge(1, 0, shardCount));
        simulation.startCluster();
        var api = new SimulatedApi(simulation.cluster);
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("sparse"));
        for (long millis : iterationMillis) {
            simulation.cluster.machines.forEach(machine -> machine.maxIterationNanos = millis * Scheduler.MILLISECOND);
            simulation.cluster.scheduler.runFor(3 * Scheduler.SECOND);
        }
        api.sendSuccessfulRequest("GetItem", "{'TableName': 'sparse', 'Key': {'k': {'S': 'a'}}}");
        return api;
    }

    /** The page ends for a lack of time, or after 4,096 shards. */
    @ParameterizedTest
    @CsvSource({"1024, 150", "4200, 0"})
    void leavesAGrowingPartitionInAPageThatEndsEarly(int shardCount, long iterationMillis) {
        var simulation = new Simulation(new Scheduler(1, null), SimulationSettings.createLarge(1, 0, shardCount));
        simulation.startCluster();
        var api = new SimulatedApi(simulation.cluster);
        api.sendSuccessfulRequest("CreateTable", """
                {'TableName': 'sparse', 'BillingMode': 'PAY_PER_REQUEST',
                 'KeySchema': [{'AttributeName': 'k', 'KeyType': 'HASH'}, {'AttributeName': 'b', 'KeyType': 'RANGE'}],
                 'AttributeDefinitions': [
                   {'AttributeName': 'k', 'AttributeType': 'S'}, {'AttributeName': 'b', 'AttributeType': 'N'}]}""");
        simulation.cluster.scheduler.runFor(Scheduler.SECOND);
        var schema = new KeySchema(simulation
                .cluster
                .listLoops()
                .getFirst()
                .getNodeLoop()
                .getCatalog()
                .getTable("sparse"));
        String partition = IntStream.iterate(0, number -> number + 1)
                .mapToObj(Integer::toString)
                .filter(name -> simulation.cluster.ranges.getShardOfKey(
                                schema.encodeKey(Items.encode(Map.of("k", name, "b", 0))))
                        < shardCount / 64)
                .findFirst()
                .orElseThrow();
        String key = "{'k': {'S': '" + partition + "'}, 'b': {'N': '%d'}}";
        api.sendSuccessfulRequest("PutItem", "{'TableName': 'sparse', 'Item': %s}".formatted(key.formatted(1)));
        for (int step = 1; step <= 3 && iterationMillis > 0; step++) {
            long iterationNanos = step * iterationMillis * Scheduler.MILLISECOND / 3;
            simulation.cluster.machines.forEach(machine -> machine.maxIterationNanos = iterationNanos);
            simulation.cluster.scheduler.runFor(3 * Scheduler.SECOND);
        }
        String scan = "{'TableName': 'sparse', 'ExclusiveStartKey': %s}";

        JsonNode page = api.sendSuccessfulRequest("Scan", scan.formatted(key.formatted(0)));
        api.sendSuccessfulRequest("PutItem", "{'TableName': 'sparse', 'Item': %s}".formatted(key.formatted(2)));

        assertThat(page.get("Items")).hasSize(1);
        assertThat(api.sendSuccessfulRequest("Scan", scan.formatted(page.required("LastEvaluatedKey")))
                        .get("Items"))
                .isEmpty();
    }

    /** The random durations of iterations decide where a page ends, and give an empty one in about a fifth of the seeds. */
    @Test
    void returnsEachItemOnceInPagesThatEndForALackOfTime() {
        assertThat(IntStream.rangeClosed(1, 30)
                        .mapToObj(SparseScanTest::scanOnSlowLoops)
                        .toList())
                .anyMatch(pages ->
                        pages.stream().anyMatch(page -> page.get("Items").isEmpty() && page.has("LastEvaluatedKey")));
    }

    private static List<JsonNode> scanOnSlowLoops(int seed) {
        var simulation = new Simulation(new Scheduler(seed, null), SimulationSettings.createLarge(1, 0, 64));
        simulation.startCluster();
        var api = new SimulatedApi(simulation.cluster);
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("sparse"));
        List<String> keys = List.of("a", "b", "c", "d", "e", "f");
        keys.forEach(key -> api.sendSuccessfulRequest(
                "PutItem", "{'TableName': 'sparse', 'Item': {'k': {'S': '%s'}}}".formatted(key)));
        for (long millis : new long[] {50, 100, 150}) {
            simulation.cluster.machines.forEach(machine -> machine.maxIterationNanos = millis * Scheduler.MILLISECOND);
            simulation.cluster.scheduler.runFor(3 * Scheduler.SECOND);
        }

        List<JsonNode> pages = new ArrayList<>(List.of(api.sendSuccessfulRequest("Scan", "{'TableName': 'sparse'}")));
        while (pages.getLast().has("LastEvaluatedKey") && pages.size() < 64) {
            pages.add(api.sendSuccessfulRequest(
                    "Scan",
                    "{'TableName': 'sparse', 'ExclusiveStartKey': %s}"
                            .formatted(pages.getLast().get("LastEvaluatedKey"))));
        }

        assertThat(pages).hasSizeLessThan(64);
        assertThat(pages.stream().flatMap(page -> page.get("Items").valueStream()))
                .map(item -> item.at("/k/S").asString())
                .containsExactlyInAnyOrderElementsOf(keys);
        return pages;
    }
}
