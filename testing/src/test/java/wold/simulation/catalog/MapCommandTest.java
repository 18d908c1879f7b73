package wold.simulation.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.Test;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;

/** A gateway of site c transmits a command without an invocation id several times. */
class MapCommandTest {
    private final Scenario scenario = new Scenario();
    private final SimulatedApi api = new SimulatedApi(scenario.cluster);
    private final SimulatedMachine gateway =
            scenario.cluster.listSite(Scenario.SITE_C).getFirst();

    @Test
    void reportsACreationWhoseLeaderFailedAfterTheCommit() {
        api.fixedLoop = gateway.getProcess().loops.getFirst();
        scenario.cluster.network.addFilter((sender, receiver, type, _) ->
                type == Scenario.REPLY && sender.site == Scenario.SITE_A && receiver.equals(gateway)
                        ? MessageFilter.DROP
                        : MessageFilter.PASS);
        var response = api.startRequest("CreateTable", SimulatedApi.formatDefinition("orders"), 0);
        scenario.scheduler.runUntil(
                SECOND,
                () -> api.fixedLoop.getNodeLoop().getCatalog().getTable("orders") != null,
                () -> "the table was not created");

        scenario.cluster.listSite(Scenario.SITE_A).forEach(Scenario::killMachine);

        assertThat(api.awaitResponse("CreateTable", response).toString()).contains("TableDescription");
    }

    @Test
    void ignoresATransmissionThatArrivesAfterALaterChange() {
        api.fixedLoop = gateway.getProcess().loops.getFirst();
        long endNanos = scenario.scheduler.getNanos() + 20 * MILLISECOND;
        scenario.cluster.network.addFilter(
                (_, _, type, _) -> type == Scenario.CALL && scenario.scheduler.getNanos() < endNanos
                        ? 1_900 * MILLISECOND
                        : MessageFilter.PASS);
        String key = "{'AccessKeyId':'WOLDFFFFFFFFFFFFFFFF'}";
        api.sendSuccessfulRequest("CreateAccessKey", key);
        api.sendSuccessfulRequest("DeleteAccessKey", key);
        assertThat(scenario.scheduler.getNanos()).isLessThan(endNanos + 1_800 * MILLISECOND);

        scenario.scheduler.runFor(3 * SECOND);

        assertThat(api.sendRequest("ListAccessKeys", "{}").path("AccessKeys").size())
                .isOne();
    }
}
