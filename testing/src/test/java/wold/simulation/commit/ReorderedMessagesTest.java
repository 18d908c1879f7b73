package wold.simulation.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.history.WriteRequest;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;

/** Each message between sites is delayed separately, so followers keep rejecting appends that overtook others. */
class ReorderedMessagesTest {
    private static final int SHARD_COUNT = 12;

    private final Scenario scenario = new Scenario(SHARD_COUNT);
    private final Scheduler scheduler = scenario.scheduler;
    private long lastRequestId;

    @Test
    void returnsLeadersToARestartedNodeUnderLoad() {
        scenario.cluster.network.addFilter(
                (sender, receiver, _, _) -> sender.site == receiver.site ? MessageFilter.PASS : 38 * MILLISECOND);
        scheduler.runFor(10 * SECOND);
        SimulatedMachine machine = scenario.cluster.listSite(SITE_A).getFirst();
        long leaderCount = IntStream.range(0, SHARD_COUNT)
                .filter(shard -> scenario.getLeader(shard).equals(machine))
                .count();
        assertThat(leaderCount).isPositive();
        Scenario.killMachine(machine);
        scheduler.runFor(10 * SECOND);
        for (int index = 0; index < 500; index++) {
            repeatWrites(scenario.createKey(index % SHARD_COUNT));
            scheduler.runFor(10 * MILLISECOND);
        }
        assertThat(countLeadersInSiteA()).isEqualTo(SHARD_COUNT - leaderCount);

        machine.startProcess();
        scheduler.runUntil(
                20 * SECOND,
                () -> countLeadersInSiteA() == SHARD_COUNT,
                () -> "site a has leaderCount=" + countLeadersInSiteA());
    }

    private long countLeadersInSiteA() {
        return IntStream.range(0, SHARD_COUNT)
                .mapToObj(scenario.simulation.inspector::findLeader)
                .filter(leader -> leader != null && leader.site == SITE_A)
                .count();
    }

    private void repeatWrites(String key) {
        long requestId = ++lastRequestId;
        var request = new WriteRequest(requestId, "token-" + requestId, List.of(Scenario.createAppend(key)));
        scenario.startWrite(
                SITE_A,
                scenario.client.compileWrite(request, false),
                _ -> scheduler.scheduleTask(200 * MILLISECOND, () -> repeatWrites(key)));
    }
}
