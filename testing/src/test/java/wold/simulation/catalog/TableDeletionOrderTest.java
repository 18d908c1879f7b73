package wold.simulation.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.NEIGHBOR_SHARD;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scheduler.MILLISECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import wold.item.TableDefinition;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.transaction.protocol.Result;

/** A request that uses a table precedes every write that starts after the deletion of that table. */
class TableDeletionOrderTest {
    private final Scenario scenario = new Scenario();
    private final TableDefinition deletedTable = scenario.simulation.createTable("deleted");
    private final String deletedKey = scenario.createKey(deletedTable, NEIGHBOR_SHARD);
    private final String key = scenario.createKey(REMOTE_SHARD);
    private final Write laterWrite = scenario.createPlainWrite(key);

    @Test
    void commitsAPendingTransactionBeforeTheDeletionEnds() {
        delayMessages(Scenario.PREPARE, 350);
        Write transaction = scenario.createTransaction(deletedKey, key);
        CompletableFuture<Result> laterResult = scheduleDeletionAndWrite();

        scenario.commitWrite(SITE_A, transaction);
        scenario.waitUntil("the later write is answered", laterResult::isDone);

        scenario.assertApplied(key, transaction, laterWrite);
    }

    @Test
    void returnsNoItemOfATableThatIsDeletedBetweenThePassesOfARead() {
        delayMessages(Scenario.CALL, 5);
        CompletableFuture<Result> laterResult = scheduleDeletionAndWrite();

        Result result = scenario.cluster.awaitResult(
                () -> "no answer to the read",
                callback -> scenario.cluster.connectClient(
                        0,
                        scenario.getLeader(NEIGHBOR_SHARD)::equals,
                        loop -> scenario.client.readItems(loop, List.of(deletedKey, key), false, callback)));

        assertThat(laterResult).isDone();
        assertThat(result)
                .isInstanceOfSatisfying(
                        Result.Refused.class,
                        refused -> assertThat(refused.cause()).hasToString("TABLE_DELETED"));
    }

    /** The scenario's client never refreshes its table, like a gateway with an old map. */
    @Test
    void reportsNoTableAsMissingThatCanStillBeWritten() {
        scenario.scheduler.runFor(3_000 * MILLISECOND);
        SimulatedMachine gateway = scenario.getLeader(REMOTE_SHARD);
        Runnable deliverCalls = scenario.cluster.network.addFilter((sender, _, type, _) ->
                sender.equals(gateway) && type == Scenario.CALL ? MessageFilter.DROP : MessageFilter.PASS);
        var api = new SimulatedApi(scenario.cluster);
        api.fixedLoop = gateway.getProcess().loops.getFirst();
        var _ = api.startRequest("DeleteTable", "{'TableName':'deleted'}", 0);
        scenario.waitUntil(
                "the table is deleting",
                () -> api.fixedLoop
                                .getNodeLoop()
                                .getCatalog()
                                .getTable("deleted")
                                .state()
                        == TableDefinition.State.DELETING);

        String errorType = SimulatedApi.getErrorType(api.sendRequest("Scan", "{'TableName':'deleted'}"));
        scenario.commitWrite(Scenario.SITE_B, scenario.createPlainWrite(deletedKey));
        assertThat(errorType).isEqualTo("ServiceUnavailable");
        assertThat(SimulatedApi.getErrorType(
                        api.sendRequest("UpdateTable", "{'TableName':'deleted','ConflictMode':'PIPELINED'}")))
                .isEqualTo("ResourceInUseException");

        deliverCalls.run();
        scenario.scheduler.runFor(10_000 * MILLISECOND);
        assertThat(SimulatedApi.getErrorType(api.sendRequest("Scan", "{'TableName':'deleted'}")))
                .isEqualTo("ResourceNotFoundException");
    }

    private void delayMessages(int delayedType, int durationMillis) {
        scenario.scheduler.runFor(3_000 * MILLISECOND);
        scenario.scheduler.scheduleTask(
                durationMillis * MILLISECOND,
                scenario.cluster.network.addFilter((_, _, type, address) ->
                        type == delayedType && address == REMOTE_SHARD ? 390 * MILLISECOND : MessageFilter.PASS));
    }

    private CompletableFuture<Result> scheduleDeletionAndWrite() {
        var result = new CompletableFuture<Result>();
        scenario.scheduler.scheduleTask(
                100 * MILLISECOND,
                () -> scenario.cluster.connectClient(
                        0,
                        Scenario.selectSite(SITE_A),
                        loop -> loop.getNodeLoop()
                                .getDatabase()
                                .dropTable(deletedTable.id(), NEIGHBOR_SHARD, dropped -> {
                                    assertThat(dropped).isInstanceOf(Result.Committed.class);
                                    scenario.startWrite(SITE_A, laterWrite, result::complete);
                                })));
        return result;
    }
}
