package wold.simulation.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedApi;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedHttpClient;
import wold.simulation.SimulatedHttpClient.Call;
import wold.simulation.SimulatedLoop;
import wold.simulation.Simulation;
import wold.simulation.SimulationSettings;

/** Every loop gets table calls that change nothing, and the most distant site creates a key in each second. */
class MapContentionTest {
    private static final String EXPIRY =
            "{'TableName':'orders','TimeToLiveSpecification':{'Enabled':false,'AttributeName':'t'}}";

    private record Response(int status, long latencyMillis) {}

    private final Scheduler scheduler = new Scheduler(1, null);
    private final List<Response> updateResponses = new ArrayList<>();
    private final List<Response> creationResponses = new ArrayList<>();

    @Test
    void changesTheMapDuringFrequentCalls() {
        sendLoad(2, 100);
        assertThat(creationResponses).hasSize(8).allSatisfy(response -> {
            assertThat(response.status()).isEqualTo(200);
            assertThat(response.latencyMillis()).isLessThan(2_000);
        });
    }

    @Test
    void doesNotDelayInfrequentCalls() {
        sendLoad(2, 3);
        assertThat(updateResponses).hasSize(24).map(Response::status).containsOnly(200);
        assertThat(updateResponses)
                .filteredOn(response -> response.latencyMillis() > 500)
                .hasSizeLessThan(3);
    }

    @Test
    void answersFrequentCallsAtEveryLoopOfALargerCluster() {
        sendLoad(8, 50);
        assertThat(updateResponses).map(Response::status).containsOnly(200);
    }

    private void sendLoad(int nodesPerSite, int callsPerSecond) {
        var simulation = new Simulation(scheduler, SimulationSettings.createStandard(nodesPerSite, 3));
        simulation.startCluster();
        SimulatedCluster cluster = simulation.cluster;
        new SimulatedApi(cluster).sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("orders"));
        scheduler.runFor(10 * SECOND);
        var client = new SimulatedHttpClient(cluster);
        List<SimulatedLoop> loops = cluster.listLoops();
        SimulatedLoop distantLoop =
                cluster.listSite(Scenario.SITE_C).getFirst().getProcess().loops.getFirst();
        for (int index = 0; index < 8 * callsPerSecond; index++) {
            SimulatedLoop loop = loops.get(index % loops.size());
            sendCall(client, loop, client.createCall("UpdateTimeToLive", EXPIRY), updateResponses);
            if (index % callsPerSecond == callsPerSecond / 2) {
                sendCall(client, distantLoop, client.createCall("CreateAccessKey", "{}"), creationResponses);
            }
            scheduler.runFor(SECOND / callsPerSecond);
        }
        scheduler.runFor(6 * SECOND);
    }

    private void sendCall(SimulatedHttpClient client, SimulatedLoop loop, Call call, List<Response> responses) {
        long startNanos = scheduler.getNanos();
        client.sendRequest(
                loop,
                call,
                client.encodeRequest(loop, call, 1),
                reply ->
                        responses.add(new Response(reply.status(), (scheduler.getNanos() - startNanos) / MILLISECOND)));
    }
}
