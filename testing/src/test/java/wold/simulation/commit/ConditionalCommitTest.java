package wold.simulation.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.CONDITIONAL_COMMIT;
import static wold.simulation.Scenario.NEIGHBOR_SHARD;
import static wold.simulation.Scenario.PREPARE;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scenario.RESOLVE;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scenario.VOTE_REPORT;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wold.history.Condition;
import wold.history.Mutation;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.transaction.protocol.Result;
import wold.transaction.support.TransactionStatistics;

/** A transaction with a hot item on another node than its coordinator. Its client is in site a, so it gets no notice. */
class ConditionalCommitTest {
    private static final String AFTER_SEND = "coordinator.afterConditionalCommit";

    private final Scenario scenario = new Scenario();
    private final String hotKey = scenario.createKey(REMOTE_SHARD);
    private final String coldKey = scenario.createKey(NEIGHBOR_SHARD);
    private final SimulatedMachine hotLeader = scenario.getLeader(REMOTE_SHARD);
    private final SimulatedMachine coordinator = scenario.getLeader(Scenario.COORDINATOR_SHARD);
    private final Write transaction = scenario.createTransaction(
            List.of(Scenario.createAppend(coldKey), Mutation.createAppend(hotKey, 1, new Condition.Absent())));

    @BeforeEach
    void makeItemHot() {
        scenario.cluster.network.inSiteDelayNanos = 4 * MILLISECOND;
        for (int count = 0; count < 8; count++) {
            Mutation check = Mutation.createCheck(hotKey, new Condition.Absent());
            scenario.startWrite(SITE_A, scenario.createTransaction(List.of(check)), _ -> {});
        }
        scenario.scheduler.runFor(SECOND);
    }

    @AfterEach
    void auditCluster() {
        scenario.finishScenario();
    }

    @Test
    void clearsTheHotMarkBeforeTheCoordinatorDecides() {

        scenario.sendUntilFault(SITE_A, transaction, AFTER_SEND, _ -> scenario.dropMessages(VOTE_REPORT, RESOLVE));
        scenario.scheduler.runFor(100 * MILLISECOND);

        assertThat(scenario.getMarkCount()).isEqualTo(1);
        scenario.assertApplied(hotKey, transaction);
    }

    @Test
    void commitsAfterTheCoordinatorCrashesBehindAnInstall() {
        scenario.sendUntilFault(SITE_A, transaction, AFTER_SEND, _ -> scenario.dropMessages(VOTE_REPORT));
        scenario.scheduler.runFor(100 * MILLISECOND);
        Scenario.killMachine(coordinator);

        scenario.assertApplied(hotKey, transaction);
        scenario.assertApplied(coldKey, transaction);
    }

    @Test
    void keepsEveryMarkUntilTheNamedVoteIsDurable() {
        Runnable passReplication = scenario.dropReplication(hotLeader, REMOTE_SHARD);
        scenario.sendUntilFault(SITE_A, transaction, AFTER_SEND, _ -> {});
        scenario.scheduler.runFor(SECOND);
        assertThat(scenario.getMarkCount()).isEqualTo(2);

        passReplication.run();
        scenario.commitWrite(SITE_A, transaction);
        assertThat(scenario.simulation.inspector.sumStatistic(TransactionStatistics::abandonedCount))
                .isZero();
    }

    /** The no vote could be overwritten, and the yes vote commit and be installed. */
    @Test
    void releasesOnlyOnADurableNo() {
        scenario.dropReplication(hotLeader, REMOTE_SHARD);
        scenario.sendUntilFault(SITE_A, transaction, AFTER_SEND, _ -> {});
        Runnable passReplication = voteTentativeNoAtNewLeader();
        assertThat(scenario.getMarkCount()).isEqualTo(1);

        passReplication.run();
        assertThat(scenario.resolveWrite(SITE_B, transaction)).isInstanceOf(Result.Cancelled.class);
        scenario.assertApplied(coldKey);
    }

    @Test
    void leavesAVoteUnderAnotherIdPending() {
        // A notice keeps the coordinator from timing out during the election.
        scenario.dropReplication(hotLeader, REMOTE_SHARD);
        Runnable passColdReplication = scenario.dropReplication(coordinator, NEIGHBOR_SHARD);
        scenario.sendUntilFault(SITE_B, transaction, "coordinator.afterNotice", _ -> {});
        Runnable passReports = scenario.dropMessages(VOTE_REPORT);
        Scenario.killMachine(hotLeader);
        scenario.waitUntil("the new leader votes", () -> scenario.getMarkCount() == 2);

        AtomicInteger commitCount = scenario.countMessages(CONDITIONAL_COMMIT);
        passColdReplication.run();
        scenario.waitUntil("the coordinator names the lost vote", () -> commitCount.get() > 0);
        scenario.scheduler.runFor(200 * MILLISECOND);
        assertThat(scenario.getMarkCount()).isEqualTo(2);

        passReports.run();
        scenario.commitWrite(SITE_B, transaction);
        scenario.assertApplied(hotKey, transaction);
    }

    /** A delayed report of the lost yes vote replaces the tentative no for which the coordinator has released. */
    @Test
    void sendsNoneAfterARelease() {
        scenario.dropReplication(hotLeader, REMOTE_SHARD);
        scenario.cluster.network.addFilter((sender, _, type, _) ->
                type == VOTE_REPORT && sender.equals(hotLeader) ? 650 * MILLISECOND : MessageFilter.PASS);
        AtomicInteger commitCount = scenario.countMessages(CONDITIONAL_COMMIT);
        scenario.sendUntilFault(SITE_A, transaction, "participant.afterVoteAppended", _ -> {});
        scenario.waitUntil("both items are marked", () -> scenario.getMarkCount() == 2);
        voteTentativeNoAtNewLeader();
        assertThat(scenario.getMarkCount()).isZero();

        scenario.scheduler.runFor(SECOND);
        assertThat(commitCount).hasValue(0);
    }

    /** Returns the action that lets the no vote replicate. */
    private Runnable voteTentativeNoAtNewLeader() {
        Runnable passPrepares = scenario.dropMessages(PREPARE);
        Scenario.killMachine(hotLeader);
        scenario.commitWrite(SITE_B, scenario.createPlainWrite(hotKey));
        Runnable passReplication = scenario.dropReplication(scenario.getLeader(REMOTE_SHARD), REMOTE_SHARD);
        AtomicInteger voteCount = scenario.countMessages(VOTE_REPORT);
        passPrepares.run();
        scenario.waitUntil("the new leader reports a tentative no", () -> voteCount.get() > 0);
        scenario.scheduler.runFor(100 * MILLISECOND);
        return passReplication;
    }
}
