package wold.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;
import wold.simulation.SimulatedMachine;
import wold.simulation.index.MemberTable;

/** Two sites lose their disks, and the third has every commit. */
class UniqueIndexRecoveryTest {
    private static final int MEMBER_COUNT = 300;

    private final Scenario scenario = new Scenario();
    private final MemberTable table = new MemberTable(scenario);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsNoDuplicateWhileTheIndexIsRebuilt(boolean isUndeleted) {
        table.createWithIndex(true);
        table.putMembers(MEMBER_COUNT);
        String tableId = table.getDefinition().computeUuid().toString();
        if (isUndeleted) {
            table.sendSuccessfulRequest("DeleteTable", "");
        }
        scenario.scheduler.runFor(3 * SECOND);
        eraseDisks(scenario.cluster.listMachines(machine -> machine.site != Scenario.SITE_C));
        resetShards();
        if (isUndeleted) {
            scenario.scheduler.runFor(10 * SECOND);
            var _ = table.startRequest("UndeleteTable", "'TableId':'" + tableId + "'");
        }

        List<CompletableFuture<JsonNode>> duplicates = new ArrayList<>();
        List<CompletableFuture<JsonNode>> otherUpdates = new ArrayList<>();
        for (int index = 0; index < MEMBER_COUNT; index++) {
            duplicates.add(startDuplicate(index));
            otherUpdates.add(table.startRequest("UpdateItem", MemberTable.formatUpdate("member-" + index, "a", "b")));
            scenario.scheduler.runFor(20 * MILLISECOND);
        }

        assertThat(table.awaitBackfill().get("IndexStatus").asString()).isEqualTo("ACTIVE");
        assertThat(table.readItems("Scan", "'Limit':1000")).hasSize(MEMBER_COUNT);
        assertThat(duplicates).anyMatch(UniqueIndexRecoveryTest::isRefusedByTheRebuild);
        assertThat(otherUpdates).noneMatch(UniqueIndexRecoveryTest::isRefusedByTheRebuild);
        table.putMember("new", "new");
    }

    /** The metadata group survives, so the reset shards serve before the map has the new index. */
    @Test
    void acceptsNoDuplicateThatIsInFlightDuringTheRecovery() {
        table.createWithIndex(true);
        table.putMembers(MEMBER_COUNT);
        scenario.scheduler.runFor(3 * SECOND);
        eraseDisks(List.of(Scenario.SITE_A, Scenario.SITE_B).stream()
                .map(site -> scenario.cluster.listSite(site).getFirst())
                .toList());
        for (int index = 0; index < MEMBER_COUNT; index++) {
            int memberIndex = index;
            scenario.scheduler.scheduleTask(index * 20L * MILLISECOND, () -> {
                var _ = startDuplicate(memberIndex);
            });
        }
        scenario.scheduler.runFor(SECOND);

        resetShards();
        scenario.scheduler.runFor(10 * SECOND);

        assertThat(table.awaitBackfill().get("IndexStatus").asString()).isEqualTo("ACTIVE");
        assertThat(table.readItems("Scan", "'Limit':1000")).hasSize(MEMBER_COUNT);
    }

    private static boolean isRefusedByTheRebuild(CompletableFuture<JsonNode> future) {
        JsonNode response = future.getNow(null);
        return response != null
                && SimulatedApi.getErrorType(response).equals("ServiceUnavailable")
                && response.toString().contains("being rebuilt");
    }

    private CompletableFuture<JsonNode> startDuplicate(int index) {
        String put = MemberTable.formatPut("duplicate-" + index, "email-" + index);
        return switch (index % 3) {
            case 0 -> table.startRequest("PutItem", put);
            case 1 ->
                table.startRequest(
                        "UpdateItem", MemberTable.formatUpdate("duplicate-" + index, "email", "email-" + index));
            default -> table.startTransaction(0, MemberTable.formatAction("Put", put));
        };
    }

    private void eraseDisks(List<SimulatedMachine> machines) {
        for (SimulatedMachine machine : machines) {
            machine.killProcess(SECOND);
            machine.disk.eraseContents();
        }
        scenario.scheduler.runFor(5 * SECOND);
    }

    private void resetShards() {
        var driver = new ResetDriver(scenario.cluster);
        driver.executePlan(driver.createPlan());
    }
}
