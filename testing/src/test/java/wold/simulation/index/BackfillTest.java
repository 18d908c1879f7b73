package wold.simulation.index;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.COORDINATOR_SHARD;
import static wold.simulation.Scenario.NEIGHBOR_SHARD;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedApi.getErrorType;
import static wold.simulation.index.MemberTable.INDEX;
import static wold.simulation.index.MemberTable.formatAction;
import static wold.simulation.index.MemberTable.formatCreation;
import static wold.simulation.index.MemberTable.formatIncrement;
import static wold.simulation.index.MemberTable.formatKey;
import static wold.simulation.index.MemberTable.formatPut;
import static wold.simulation.index.MemberTable.formatQuery;
import static wold.simulation.index.MemberTable.formatTransaction;
import static wold.simulation.index.MemberTable.formatUpdate;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import wold.item.Items;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.simulation.fault.SplitDriver;

class BackfillTest {
    private static final String ENTRIES_APPENDED = "backfill.afterEntriesAppended";

    private final Scenario scenario = new Scenario();
    private final MemberTable table = new MemberTable(scenario);
    private final SimulatedApi api = table.api;

    @BeforeEach
    void createTable() {
        table.createWithoutIndex();
    }

    @Test
    void reportsIndexedAndSkippedItems() {
        table.putMembers(100);
        table.sendSuccessfulRequest("PutItem", "'Item':{'k':{'S':'numeric'},'email':{'N':'1'}}");
        table.putMember("empty", "");
        table.sendSuccessfulRequest("UpdateItem", formatUpdate("sparse", "tier", "gold"));
        table.startBackfill(false);
        assertThat(table.sendRequest("Scan", INDEX).toString()).contains("Cannot read from backfilling");
        assertThat(getErrorType(table.sendRequest("UpdateTable", formatCreation(false))))
                .isEqualTo("ResourceInUseException");

        assertThat(table.awaitBackfill().get("BackfillSummary"))
                .hasToString("{\"PercentComplete\":100,\"IndexedItemCount\":100,\"SkippedItemCount\":2}");
        table.sendSuccessfulRequest("UpdateItem", formatUpdate("numeric", "tier", "gold"));
        table.sendSuccessfulRequest("UpdateItem", formatUpdate("empty", "email", "x"));
        table.assertIndexMatchesTable();
    }

    @Test
    void failsAUniqueIndexWithDuplicatesAndKeepsAcceptingWrites() {
        table.putMembers(50);
        table.putMember("duplicate", "email-7");
        table.startBackfill(true);

        JsonNode index = table.awaitBackfill();
        assertThat(index.get("IndexStatus").asString()).isEqualTo("CREATION_FAILED");
        assertThat(index.at("/BackfillSummary/DuplicateKey/email/S").asString()).isEqualTo("email-7");
        assertThat(getErrorType(table.sendRequest("Scan", INDEX))).isEqualTo("ValidationException");
        assertThat(table.listStoredIndexIds()).isEmpty();

        table.putMember("duplicate", "email-8");
        table.sendSuccessfulRequest("DeleteItem", formatKey("duplicate"));
        table.deleteIndex();
        table.startBackfill(true);
        assertThat(table.awaitBackfill().get("IndexStatus").asString()).isEqualTo("ACTIVE");
        table.assertIndexMatchesTable();
    }

    @Test
    void indexesTheWritesOfAGatewayWithAnOldCatalog() {
        TableDefinition oldDefinition = table.getDefinition();
        table.startBackfill(false);
        table.awaitBackfill();

        api.staleTables.put("members", oldDefinition);
        table.putMember("a", "x");
        api.staleTables.put("members", oldDefinition);
        api.sendSuccessfulRequest("TransactWriteItems", formatTransaction(formatAction("Put", formatPut("b", "x"))));
        api.staleTables.put("members", oldDefinition);
        assertThat(table.queryKeys("x")).containsExactly("a", "b");
    }

    @Test
    void appliesAPlainRetryOnceAcrossIndexChanges() {
        table.putMember("a", "x");
        sendIncrement("before", "a");
        table.startBackfill(false);
        table.awaitBackfill();
        sendIncrement("before", "a");
        sendIncrement("during", "a");
        table.deleteIndex();
        sendIncrement("during", "a");

        assertThat(table.readItems("Scan", "").getFirst().at("/tier/N").asInt()).isEqualTo(2);
    }

    @Test
    void confirmsTheRetryOfAPutThatANewIndexWouldRefuse() {
        String put = "'Item':{'k':{'S':'a'},'email':{'N':'1'}}";
        api.invocationId = "call";
        table.sendSuccessfulRequest("PutItem", put);
        api.invocationId = null;
        table.startBackfill(false);
        table.awaitBackfill();

        api.invocationId = "call";
        assertThat(table.sendRequest("PutItem", put)).isEmpty();
        api.invocationId = "other";
        assertThat(getErrorType(table.sendRequest("PutItem", put))).isEqualTo("ValidationException");
    }

    @Test
    void keepsTheFenceAndThePlainRecordsThroughASplit() {
        TableDefinition oldDefinition = table.getDefinition();
        table.putMembers(50);
        table.startBackfill(false);
        table.awaitBackfill();
        IntStream.range(0, 50).forEach(index -> sendIncrement("call", "member-" + index));
        startSplits();
        SplitDriver.awaitSplits(scenario.cluster);
        assertThat(SplitDriver.findNewestRanges(scenario.cluster).getDataShardCount())
                .isEqualTo(6);

        for (int index = 0; index < 50; index++) {
            sendIncrement("call", "member-" + index);
            api.staleTables.put("members", oldDefinition);
            table.sendSuccessfulRequest("UpdateItem", formatUpdate("member-" + index, "email", "new"));
        }
        assertThat(table.readItems("Query", formatQuery("new")))
                .hasSize(50)
                .allMatch(item -> item.at("/tier/N").asInt() == 1);
        table.assertIndexMatchesTable();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 400, 800, 1200})
    void countsEachItemOnceDuringSplits(int delayMillis) {
        table.putMembers(500);
        startSplits();
        scenario.scheduler.runFor(delayMillis * MILLISECOND);
        table.startBackfill(true);

        assertThat(table.awaitBackfill().at("/BackfillSummary/IndexedItemCount").asInt())
                .isEqualTo(500);
        table.assertIndexMatchesTable();
    }

    @Test
    void resumesAfterAnUndeletion() {
        table.putMembers(500);
        table.startBackfill(false);
        String tableId = table.sendSuccessfulRequest("DeleteTable", "")
                .at("/TableDescription/TableId")
                .asString();
        scenario.scheduler.runFor(15 * SECOND);
        table.sendSuccessfulRequest("UndeleteTable", "'TableId':'" + tableId + "'");

        assertThat(table.awaitBackfill().at("/BackfillSummary/IndexedItemCount").asInt())
                .isEqualTo(500);
        table.assertIndexMatchesTable();
    }

    @Test
    void resumesAfterTheLossOfALeader() {
        table.putMembers(500);
        scenario.cluster.faultPoints.armFault(
                (_, name, _) -> name.equals(ENTRIES_APPENDED), machine -> machine.killProcess(SECOND));
        table.startBackfill(true);
        scenario.waitUntil("a leader appends entries", () -> !scenario.cluster.faultPoints.isArmed());
        scenario.scheduler.runFor(5 * SECOND);

        assertThat(table.awaitBackfill().at("/BackfillSummary/IndexedItemCount").asInt())
                .isEqualTo(500);
        table.assertIndexMatchesTable();
    }

    @Test
    void writesNoEntryOfAnItemThatHasChangedSinceItsPage() {
        table.putMembers(50);
        table.startBackfill(false);
        // Pages and writes cross on their way to the entries' leaders.
        var _ = scenario.cluster.network.addFilter((sender, target, type, _) ->
                type == Scenario.CALL && sender.site == target.site ? 150 * MILLISECOND : MessageFilter.PASS);
        List<CompletableFuture<JsonNode>> writes = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            writes.add(table.startRequest(
                    "UpdateItem", formatUpdate("member-" + index % 50, "email", "changed-" + index)));
            scenario.scheduler.runFor(10 * MILLISECOND);
        }
        scenario.cluster.network.filters.clear();

        assertThat(table.awaitBackfill().get("IndexStatus").asString()).isEqualTo("ACTIVE");
        // A write that is still being resent could apply between the two scans.
        scenario.waitUntil("every write has ended", () -> writes.stream().allMatch(CompletableFuture::isDone));
        table.assertIndexMatchesTable();
    }

    @Test
    void writesNoEntryThatWasDeletedBeforeItsLeaderRecordedChanges() {
        String key = findKey(REMOTE_SHARD);
        table.putMember(key, findKey(COORDINATOR_SHARD));
        SimulatedMachine controller = scenario.getLeader(REMOTE_SHARD);
        SimulatedMachine entryLeader = scenario.getLeader(COORDINATOR_SHARD);
        api.fixedLoop = scenario.cluster.listLoops().stream()
                .filter(loop -> loop.process.equals(controller.getProcess()))
                .findFirst()
                .orElseThrow();
        // The controller's poll and the page both reach the entry's leader after the deletion.
        Runnable resume = scenario.cluster.network.addFilter((sender, target, type, _) ->
                sender.equals(controller) && target.equals(entryLeader) && type == Scenario.CALL
                        ? 1500 * MILLISECOND
                        : MessageFilter.PASS);
        table.startBackfill(false);
        scenario.scheduler.runFor(SECOND);
        table.sendSuccessfulRequest("DeleteItem", formatKey(key));
        scenario.scheduler.runFor(3 * SECOND);
        resume.run();

        table.awaitBackfill();
        assertThat(table.readItems("Scan", INDEX)).isEmpty();
    }

    @Test
    void refusesAnOldGatewaysWriteFromTheFirstWriteWithTheIndex() {
        TableDefinition oldDefinition = table.getDefinition();
        String key = findKey(COORDINATOR_SHARD);
        Runnable resumeBackfill = startBackfillOfRemoteShard(false);
        table.putMember(key, "old");
        api.staleTables.put("members", oldDefinition);
        table.putMember(key, "new");
        resumeBackfill.run();

        table.awaitBackfill();
        table.assertIndexMatchesTable();
    }

    @Test
    void indexesTheVotesThatWerePendingAtItsStart() {
        Runnable resumeResolution = scenario.dropMessages(Scenario.RESOLVE, Scenario.ORPHAN_QUERY);
        table.putMembers(50);
        table.startBackfill(false);
        scenario.scheduler.runFor(5 * SECOND);
        resumeResolution.run();

        table.awaitBackfill();
        assertThat(table.readItems("Scan", INDEX)).hasSize(50);
    }

    @Test
    void findsADuplicateWhoseEntryIsStillMarked() {
        // An index partition hashes like a table's.
        String email = findKey(COORDINATOR_SHARD);
        table.putMember(findKey(NEIGHBOR_SHARD), email);
        Runnable resumeBackfill = startBackfillOfRemoteShard(true);
        Runnable resumeResolution = scenario.dropMessages(Scenario.RESOLVE, Scenario.ORPHAN_QUERY);
        table.putMember(findKey(REMOTE_SHARD), email);
        resumeBackfill.run();
        scenario.scheduler.runFor(8 * SECOND);
        resumeResolution.run();

        assertThat(table.awaitBackfill().get("IndexStatus").asString()).isEqualTo("CREATION_FAILED");
    }

    @Test
    void appliesAPlainRetryOnceWhileItsAttemptRuns() {
        table.startBackfill(false);
        table.awaitBackfill();
        table.putMember("a", "x");
        api.invocationId = "call";
        var responses = List.of(
                table.startRequest("UpdateItem", formatIncrement("a")),
                table.startRequest("UpdateItem", formatIncrement("a")));
        scenario.scheduler.runFor(SECOND);

        assertThat(responses).allMatch(response -> response.getNow(null).isEmpty());
        assertThat(table.readItems("Scan", "").getFirst().at("/tier/N").asInt()).isOne();
    }

    /** Keeps the controller's requests from the other node's shards, until the returned action runs. */
    private Runnable startBackfillOfRemoteShard(boolean isUnique) {
        SimulatedMachine controller = scenario.getLeader(REMOTE_SHARD);
        api.fixedLoop = scenario.cluster.listLoops().stream()
                .filter(loop -> loop.process.equals(
                        scenario.getLeader(COORDINATOR_SHARD).getProcess()))
                .findFirst()
                .orElseThrow();
        Runnable resume = scenario.cluster.network.addFilter((sender, _, type, _) ->
                sender.equals(controller) && type == Scenario.CALL ? MessageFilter.DROP : MessageFilter.PASS);
        table.startBackfill(isUnique);
        scenario.scheduler.runFor(2 * SECOND);
        return resume;
    }

    private String findKey(int shard) {
        var schema = new KeySchema(table.getDefinition());
        return IntStream.range(0, 100)
                .mapToObj(index -> "key-" + index)
                .filter(key -> scenario.cluster.ranges.getShardOfKey(schema.encodeKey(Items.encode(Map.of("k", key))))
                        == shard)
                .findFirst()
                .orElseThrow();
    }

    private void startSplits() {
        for (int shard : scenario.cluster.ranges.streamDataShards().toArray()) {
            SplitDriver.startSplit(scenario.cluster.listLoops().getFirst(), shard);
        }
        scenario.waitUntil(
                "the map has the splits",
                () -> SplitDriver.findNewestRanges(scenario.cluster).getSplits().size() == 3);
    }

    private void sendIncrement(String invocationId, String key) {
        api.invocationId = invocationId;
        table.sendSuccessfulRequest("UpdateItem", formatIncrement(key));
        api.invocationId = null;
    }
}
