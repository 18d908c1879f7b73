package wold.simulation.index;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.COORDINATOR_SHARD;
import static wold.simulation.Scenario.NEIGHBOR_SHARD;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedNetwork.MessageFilter.DROP;
import static wold.simulation.SimulatedNetwork.MessageFilter.PASS;
import static wold.simulation.index.MemberTable.formatCreation;
import static wold.simulation.index.MemberTable.formatPut;
import static wold.simulation.index.MemberTable.formatUpdate;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;
import wold.simulation.SimulatedMachine;

/** Backfills that must end while writes or other backfills continue. Times are virtual. */
class BusyBackfillTest {
    private final Scenario scenario = new Scenario();
    private final MemberTable table = new MemberTable(scenario);
    private final SimulatedApi api = table.api;
    private boolean isWriting = true;

    @BeforeEach
    void createTable() {
        table.createWithoutIndex();
        table.putMembers(50);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsWhileTheIndexKeyOfAnItemChanges(boolean isUnique) {
        startUpdates(count -> formatUpdate("member-7", "email", "changed-" + count), 0);
        table.startBackfill(isUnique);

        assertThat(awaitBackfillAndStopWrites()
                        .at("/BackfillSummary/IndexedItemCount")
                        .asInt())
                .isEqualTo(50);
        table.assertIndexMatchesTable();
    }

    @Test
    void failsWhileTheOwnerOfADuplicateKeyIsUpdated() {
        table.putMember("duplicate", "email-7");
        startUpdates(count -> formatUpdate("member-7", "tier", "tier-" + count), 0);
        table.startBackfill(true);

        assertThat(awaitBackfillAndStopWrites()
                        .at("/BackfillSummary/DuplicateKey/email/S")
                        .asString())
                .isEqualTo("email-7");
    }

    @Test
    void endsWhileAnotherItemTakesAndReleasesAUniqueKey() {
        table.putMember("holder", "contested");
        startUpdates(count -> formatUpdate("member-7", "email", count % 2 == 0 ? "contested" : "email-7"), 0);
        table.startBackfill(true);

        // The result depends on whether the other item has the key when the holder's entry arrives.
        if (awaitBackfillAndStopWrites().get("IndexStatus").asString().equals("ACTIVE")) {
            assertThat(table.queryKeys("contested")).containsExactly("holder");
            table.assertIndexMatchesTable();
        }
    }

    @Test
    void isNotDelayedByTheBackfillsOfDeletedTables() {
        for (int number = 0; number < 100; number++) {
            String name = "'TableName':'deleted-" + number + "'";
            api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("deleted-" + number));
            api.sendSuccessfulRequest("PutItem", "{" + name + "," + formatPut("key", "email") + "}");
            api.sendSuccessfulRequest("UpdateTable", "{" + name + "," + formatCreation(false) + "}");
            api.sendSuccessfulRequest("DeleteTable", "{" + name + "}");
        }
        long startNanos = scenario.scheduler.getNanos();
        table.startBackfill(false);

        assertThat(table.awaitBackfill().get("IndexStatus").asString()).isEqualTo("ACTIVE");
        assertThat(scenario.scheduler.getNanos() - startNanos).isLessThan(5 * SECOND);
    }

    /** Each page of the other tables holds one of the loop's four slots for 2 s, so a pass over its queue takes over 10 s. */
    @Test
    void endsAlthoughItsPagesAreRarerThanTheExpiryOfRecordedChanges() {
        SimulatedMachine leader = scenario.simulation.inspector.findLeader(COORDINATOR_SHARD);
        api.sendSuccessfulRequest("DeleteTable", "{'TableName':'members'}");
        table.createWithoutIndex();
        String key = table.findKey(COORDINATOR_SHARD);
        table.putMember(key, table.findKey(NEIGHBOR_SHARD));
        String blockedPut = formatPut(key, table.findKey(REMOTE_SHARD));
        List<String> names =
                IntStream.range(0, 30).mapToObj(number -> "blocked-" + number).toList();
        for (String name : names) {
            api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition(name));
            api.sendSuccessfulRequest("PutItem", "{'TableName':'%s',%s}".formatted(name, blockedPut));
        }
        scenario.cluster.network.addFilter((sender, _, type, address) ->
                sender.equals(leader) && type == Scenario.CALL && address == REMOTE_SHARD ? DROP : PASS);
        names.forEach(name -> api.sendSuccessfulRequest(
                "UpdateTable", "{'TableName':'%s',%s}".formatted(name, formatCreation(false))));
        String busyKey = table.findKey(NEIGHBOR_SHARD);
        startUpdates(count -> formatUpdate(busyKey, "tier", "tier-" + count), 0);
        table.startBackfill(false);

        assertThat(awaitBackfillAndStopWrites().get("IndexStatus").asString()).isEqualTo("ACTIVE");
        assertThat(api.sendSuccessfulRequest("DescribeTable", "{'TableName':'blocked-0'}")
                        .at("/Table/GlobalSecondaryIndexes/0/IndexStatus")
                        .asString())
                .isEqualTo("CREATING");
    }

    /** Sends each update when the previous one is answered. */
    private void startUpdates(IntFunction<String> formatMembers, int count) {
        var _ = table.startRequest("UpdateItem", formatMembers.apply(count)).thenRun(() -> {
            if (isWriting) {
                scenario.scheduler.scheduleTask(0, () -> startUpdates(formatMembers, count + 1));
            }
        });
    }

    private JsonNode awaitBackfillAndStopWrites() {
        JsonNode index = table.awaitBackfill();
        isWriting = false;
        scenario.scheduler.runFor(3 * SECOND);
        return index;
    }
}
