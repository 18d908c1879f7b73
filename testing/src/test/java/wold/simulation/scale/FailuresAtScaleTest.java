package wold.simulation.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.COORDINATOR_SHARD;
import static wold.simulation.Scenario.NEIGHBOR_SHARD;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedMachine;
import wold.transaction.protocol.Result;

/** Conflict storms, token expiry and coordinator crashes. Times are virtual. */
class FailuresAtScaleTest {
    private static final long MINUTE = 60 * SECOND;

    private final Scenario scenario = new Scenario();
    private final Scheduler scheduler = scenario.scheduler;
    private final String key = scenario.createKey(REMOTE_SHARD);
    private final Write write = scenario.createTransaction(key, scenario.createKey(NEIGHBOR_SHARD));

    @AfterEach
    void auditCluster() {
        scenario.finishScenario();
    }

    @Test
    void commitsInEverySecondOfAConflictStormWithoutJitter() {
        int[] commitCountBySecond = new int[8];
        long startNanos = scheduler.getNanos();
        String otherHotKey = scenario.createKey(NEIGHBOR_SHARD);
        for (int clientIndex = 0; clientIndex < 90; clientIndex++) {
            retryAtOnce(clientIndex % 3, otherHotKey, startNanos, commitCountBySecond);
        }
        scheduler.runFor(commitCountBySecond.length * SECOND);
        assertThat(commitCountBySecond).doesNotContain(0);
    }

    @Test
    void keepsUndecidedEntryPastTheWindowAndAcrossFailover() {
        Runnable passQueries = scenario.dropMessages(Scenario.QUERY);
        scenario.sendUntilFault(SITE_C, write, "coordinator.afterVotesDurable", Scenario::killMachine);
        scheduler.runFor(11 * MINUTE);
        assertThat(scenario.getMarkCount()).isPositive();
        var prepareCount = scenario.countMessages(Scenario.PREPARE);
        // The first coordinator's notice may have reported the commit.
        assertThat(scenario.sendOnce(SITE_C, write)).isEqualTo(new Result.Unknown());
        assertThat(prepareCount).as("Prepares of a second attempt").hasValue(0);
        passQueries.run();
        scenario.commitWrite(SITE_B, write);
        scheduler.runFor(9 * MINUTE);
        scenario.commitWrite(SITE_C, write);
        scenario.assertApplied(key, write);
    }

    @Test
    void keepsUnfinishedEntryPastTheWindowAndAcrossFailover() {
        Runnable passResolves = scenario.dropMessages(Scenario.RESOLVE);
        scenario.commitWrite(SITE_A, write);
        scheduler.runFor(11 * MINUTE);
        assertThat(scenario.getMarkCount()).isPositive();
        Scenario.killMachine(scenario.getLeader(COORDINATOR_SHARD));
        scenario.commitWrite(SITE_B, write);
        passResolves.run();
        scenario.assertApplied(key, write);
    }

    @Test
    void replaysLateRetryAcrossFailoverAndClockJumpsThenExpiresIt() {
        scenario.commitWrite(SITE_A, write);
        scenario.cluster.machines.forEach(machine -> machine.wallOffsetMillis = (machine.site - 1) * 3_600_000L);
        scheduler.runFor(5 * MINUTE);
        scenario.cluster.listSite(SITE_A).forEach(machine -> machine.cutPower(MINUTE));
        scheduler.runFor(4 * MINUTE + 55 * SECOND);
        scenario.commitWrite(SITE_C, write);
        scenario.assertApplied(key, write);
        scheduler.runFor(2 * MINUTE);
        assertThat(scenario.describeToken(write)).isEqualTo(new Result.Absent());
    }

    @Test
    void clearsThousandsOfPendingItemsAfterCoordinatorCrash() {
        List<Write> writes = Stream.generate(
                        () -> scenario.createTransaction(Stream.generate(() -> scenario.createKey(REMOTE_SHARD))
                                .limit(25)
                                .toArray(String[]::new)))
                .limit(120)
                .toList();
        Runnable passVotes = scenario.dropMessages(Scenario.VOTE_REPORT);
        writes.forEach(pending -> scenario.startWrite(SITE_B, pending, _ -> {}));
        scheduler.runFor(300 * MILLISECOND);
        assertThat(scenario.getMarkCount()).isEqualTo(3_000);
        scenario.getLeader(COORDINATOR_SHARD).cutPower(SimulatedMachine.UNTIL_STARTED);
        passVotes.run();
        scheduler.runFor(1_500 * MILLISECOND);
        assertThat(scenario.getMarkCount()).isZero();
        writes.forEach(pending -> scenario.commitWrite(SITE_C, pending));
    }

    private void retryAtOnce(int site, String otherHotKey, long startNanos, int[] commitCountBySecond) {
        scenario.startWrite(site, scenario.createTransaction(key, otherHotKey), result -> {
            int second = (int) ((scheduler.getNanos() - startNanos) / SECOND);
            if (second < commitCountBySecond.length) {
                commitCountBySecond[second] += result instanceof Result.Committed ? 1 : 0;
                retryAtOnce(site, otherHotKey, startNanos, commitCountBySecond);
            }
        });
    }
}
