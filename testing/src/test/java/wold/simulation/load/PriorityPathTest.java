package wold.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.history.Condition;
import wold.history.Mutation;
import wold.simulation.Scenario;

/** Times are virtual. The followers' round trips are 40 and 60 ms. */
class PriorityPathTest {
    private final Scenario scenario = new Scenario();
    private final List<Mutation> checks =
            List.of(Mutation.createCheck(scenario.createKey(REMOTE_SHARD), new Condition.Absent()));

    @ParameterizedTest
    @CsvSource({"8, 0, 40", "18, 0, 40", "18, 100, 60"})
    void commitsAHotVoteInOneRoundTripAtAnyPeriod(int periodMillis, int leaderSyncMillis, int roundTripMillis) {
        for (int count = 0; count < 8; count++) {
            scenario.startWrite(SITE_A, scenario.createTransaction(checks), _ -> {});
        }
        scenario.scheduler.runFor(SECOND);
        scenario.cluster.machines.forEach(machine -> machine.periodNanos = periodMillis * MILLISECOND);
        scenario.getLeader(REMOTE_SHARD).extraDiskLatencyNanos = leaderSyncMillis * MILLISECOND;
        scenario.commitWrite(SITE_A, scenario.createTransaction(scenario.createKey(REMOTE_SHARD)));

        var markNanos = new AtomicLong();
        var commitNanos = new AtomicLong();
        scenario.sendUntilFault(
                SITE_A,
                scenario.createTransaction(checks),
                "participant.afterVoteAppended",
                _ -> markNanos.set(scenario.scheduler.getNanos()));
        scenario.cluster.faultPoints.armFault(
                (_, name, _) -> name.equals("participant.afterVoteCommitted"),
                _ -> commitNanos.set(scenario.scheduler.getNanos()));
        scenario.waitUntil("the vote commits", () -> commitNanos.get() > 0);

        assertThat(commitNanos.get() - markNanos.get())
                .isBetween(roundTripMillis * MILLISECOND, (roundTripMillis + 5) * MILLISECOND);
    }
}
