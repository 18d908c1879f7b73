package wold.simulation.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedApi;
import wold.simulation.SimulatedNetwork;
import wold.simulation.Simulation;
import wold.simulation.SimulationSettings;

class WatermarkScaleTest {
    /** The exchange sends every shard's watermark from each leading loop to the leader of shard 0, and back. */
    @Test
    void reportsOnlyToTheWaitingNodesWithOver8192Shards() {
        var scheduler = new Scheduler(1, null);
        var simulation = new Simulation(scheduler, SimulationSettings.createLarge(18, 0, 8200));
        simulation.startCluster();
        var api = new SimulatedApi(simulation.cluster);
        api.sendRequest("CreateTable", """
                {'TableName': 'orders', 'BillingMode': 'PAY_PER_REQUEST',
                 'KeySchema': [{'AttributeName': 'k', 'KeyType': 'HASH'}],
                 'AttributeDefinitions': [{'AttributeName': 'k', 'AttributeType': 'S'}]}""");
        var reportCount = new AtomicInteger();
        simulation.cluster.network.addFilter((_, _, type, _) -> {
            reportCount.addAndGet(type == Scenario.WATERMARK_REPORT ? 1 : 0);
            return SimulatedNetwork.MessageFilter.PASS;
        });

        api.sendRequest(
                "TransactWriteItems",
                "{'TransactItems': [{'Put': {'TableName': 'orders', 'Item': {'k': {'S': 'a'}}}}]}");
        scheduler.runFor(SECOND);

        assertThat(reportCount.get()).isLessThanOrEqualTo(2);
        assertThat(simulation.inspector.sumStatistic(statistics -> statistics.voteCount() + statistics.attemptCount()))
                .isZero();
    }
}
