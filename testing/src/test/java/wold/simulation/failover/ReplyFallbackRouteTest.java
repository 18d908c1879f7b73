package wold.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.item.Digest;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedMachine;
import wold.simulation.Simulation;
import wold.simulation.SimulationSettings;
import wold.transaction.protocol.Result;

/** From four nodes per site on, a reply takes another path than its request. */
class ReplyFallbackRouteTest {
    private static final int SHARD_COUNT = 8;

    private final Scheduler scheduler = new Scheduler(1, null);
    private final Simulation simulation = new Simulation(scheduler, SimulationSettings.createLarge(4, 0, SHARD_COUNT));
    private final SimulatedCluster cluster = simulation.cluster;

    /** In the leaders' site that fails the reply's first hop, and in the caller's site its last. */
    @ParameterizedTest
    @ValueSource(ints = {SITE_A, SITE_B})
    void answersWhileOneNodeIsCutOffFromTheCallersSite(int site) {
        simulation.startCluster();
        scheduler.runFor(10 * SECOND);
        SimulatedMachine isolated = cluster.listSite(site).getFirst();
        cluster.network.partitions.add((sender, receiver) -> !sender.equals(receiver)
                && ((sender.equals(isolated) && receiver.site == SITE_B)
                        || (receiver.equals(isolated) && sender.site == SITE_B)));

        sendLookups(25);

        assertThat(sendLookups(5)).hasSize(5 * SHARD_COUNT).containsOnly(new Result.Absent());
    }

    private List<Result> sendLookups(int roundCount) {
        SimulatedMachine caller = cluster.listSite(SITE_B).getLast();
        List<Result> results = new ArrayList<>();
        for (int round = 0; round < roundCount; round++) {
            cluster.connectClient(0, caller::equals, loop -> {
                for (long shard = 0; shard < SHARD_COUNT; shard++) {
                    loop.getNodeLoop().getDatabase().describeTransaction(new Digest(shard << 61, 1), results::add);
                }
            });
            scheduler.runFor(200 * MILLISECOND);
        }
        scheduler.runUntil(
                10 * SECOND, () -> results.size() == roundCount * SHARD_COUNT, () -> "a lookup has no result");
        return results;
    }
}
