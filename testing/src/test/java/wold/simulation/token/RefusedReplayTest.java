package wold.simulation.token;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.Map;
import org.junit.jupiter.api.Test;
import wold.expression.ExpressionCompiler;
import wold.expression.ReturnValues;
import wold.expression.WriteAction;
import wold.item.Items;
import wold.item.KeySchema;
import wold.node.NodeSettings;
import wold.simulation.RecordingClient;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedNetwork;
import wold.simulation.Simulation;
import wold.simulation.SimulationSettings;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.WriteId;

/** A gateway resends a write whose large result still awaits its commit, and the leader lacks the memory to repeat that result. */
class RefusedReplayTest {
    private final Simulation simulation =
            new Simulation(new Scheduler(1, null), SimulationSettings.createStandard(1, 1));

    @Test
    void reportsTheAppliedWriteDespiteANoticeOfTheRefusal() {
        simulation.cluster.machines.forEach(machine -> machine.adjustSettings = settings -> new NodeSettings(
                settings.transport(),
                settings.forwarding(),
                settings.storage(),
                settings.raft(),
                settings.transaction().withMemoryLimits(settings.transaction().maxLedgerBytes(), 512 << 10),
                settings.placement()));
        var schema = new KeySchema(simulation.startCluster());
        simulation.scheduler.runFor(5 * SECOND);
        WriteAction put =
                WriteAction.createPut(Items.encode(Map.of("pk", "large", "sk", "0", "t", "x".repeat(100_000))));
        assertThat(sendWrite("first", schema, put)).isInstanceOf(Result.Written.class);
        simulation.scheduler.runFor(SECOND);

        simulation.cluster.network.addFilter(
                (_, receiver, type, _) -> Scenario.isRaftMessage(type) && receiver.site == Scenario.SITE_A
                        ? 600 * MILLISECOND
                        : SimulatedNetwork.MessageFilter.PASS);
        assertThat(sendWrite("second", schema, put.setReturnValues(ReturnValues.ALL_OLD)))
                .isInstanceOf(Result.Written.class);
    }

    private Result sendWrite(String id, KeySchema schema, WriteAction action) {
        var operation = new Operation(action.encodeKey(schema), new ExpressionCompiler().compileWrite(schema, action));
        return simulation.cluster.awaitResult(
                () -> "no answer for id=" + id,
                callback -> simulation.cluster.connectClient(
                        0,
                        Scenario.selectSite(Scenario.SITE_B),
                        loop -> loop.getDatabase()
                                .writeItem(new WriteId(RecordingClient.computeDigest(id), 0), operation, callback)));
    }
}
