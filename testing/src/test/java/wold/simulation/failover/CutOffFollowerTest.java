package wold.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedApi;
import wold.simulation.Simulation;
import wold.simulation.SimulationSettings;

class CutOffFollowerTest {
    /** With five replicas, two nodes of the leader site follow each other's leaders. */
    @Test
    void commitsWhileACoordinatorsNodeIsCutOffFromTheLeadersThatItFollows() {
        var scheduler = new Scheduler(1, null);
        var simulation = new Simulation(scheduler, createSettings());
        simulation.startCluster();
        var api = new SimulatedApi(simulation.cluster);
        api.sendRequest("CreateTable", """
                {'TableName': 'orders', 'BillingMode': 'PAY_PER_REQUEST',
                 'KeySchema': [{'AttributeName': 'k', 'KeyType': 'HASH'}],
                 'AttributeDefinitions': [{'AttributeName': 'k', 'AttributeType': 'S'}]}""");
        scheduler.runFor(10 * SECOND);
        simulation.cluster.network.partitions.add(
                (sender, receiver) -> !sender.equals(receiver) && sender.site == SITE_A && receiver.site == SITE_A);
        sendTransactions(api, 0);
        scheduler.runFor(5 * SECOND);

        assertThat(sendTransactions(api, 100)).containsOnly("");
    }

    /** Returns the error types. */
    private static List<String> sendTransactions(SimulatedApi api, int firstNumber) {
        return IntStream.range(firstNumber, firstNumber + 40)
                .mapToObj(number -> api.sendRequest("TransactWriteItems", """
                        {'ClientRequestToken': 'token-%1$d', 'TransactItems': [
                          {'Put': {'TableName': 'orders', 'Item': {'k': {'S': 'a%1$d'}}}},
                          {'Put': {'TableName': 'orders', 'Item': {'k': {'S': 'b%1$d'}}}}]}""".formatted(number)))
                .map(SimulatedApi::getErrorType)
                .toList();
    }

    private static SimulationSettings createSettings() {
        SimulationSettings standard = SimulationSettings.createStandard(4, 11);
        return new SimulationSettings(
                standard.nodeCountBySite(),
                0,
                standard.shardCount(),
                5,
                1,
                standard.siteDelayNanos(),
                standard.tickNanos(),
                standard.maxLoopDelayNanos(),
                0,
                false,
                standard.transaction(),
                standard.forwarding(),
                standard.replacementDelayNanos());
    }
}
