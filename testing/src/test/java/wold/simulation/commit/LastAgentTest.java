package wold.simulation.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.NEIGHBOR_SHARD;
import static wold.simulation.Scenario.PREPARE;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scenario.VOTE_REPORT;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import wold.history.Condition;
import wold.history.Mutation;
import wold.item.ConflictMode;
import wold.item.TableDefinition;
import wold.simulation.FaultPoints;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;
import wold.transaction.support.TransactionStatistics;

/** A transaction with a hot pipelined item on another node than its coordinator. Its client is in site a, so it gets no notice. */
class LastAgentTest {
    private static final String AFTER_SEND = "coordinator.afterFinalPrepare";
    private static final String AFTER_INSTALL = "participant.afterFinalInstall";

    private final Scenario scenario = new Scenario();
    private final TableDefinition table = scenario.createPipelinedTable();
    private final String hotKey = scenario.createHotKey(table, REMOTE_SHARD);
    private final String coldKey = scenario.createKey(NEIGHBOR_SHARD);
    private final SimulatedMachine hotLeader = scenario.getLeader(REMOTE_SHARD);
    private final SimulatedMachine coordinator = scenario.getLeader(Scenario.COORDINATOR_SHARD);
    private final Write transaction = scenario.createTransaction(coldKey, hotKey);

    @AfterEach
    void auditCluster() {
        scenario.finishScenario();
    }

    @Test
    void commitsTwoTransactionsThatAreUndecidedTogether() {
        Runnable passReplication = scenario.dropReplication(hotLeader, REMOTE_SHARD);
        Write successor = createSuccessor(transaction);
        scenario.sendUntilFault(SITE_A, transaction, AFTER_INSTALL, _ -> {});
        scenario.sendUntilFault(SITE_A, successor, AFTER_INSTALL, _ -> {});
        assertThat(scenario.getMarkCount()).isEqualTo(1);

        passReplication.run();
        scenario.assertApplied(hotKey, transaction, successor);
    }

    @Test
    void evaluatesAConditionAgainAfterAFailoverLosesTheValueThatItSaw() {
        scenario.dropReplication(hotLeader, REMOTE_SHARD);
        Write creation = scenario.createTransaction(List.of(Mutation.createAppend(hotKey, 1, new Condition.Absent())));
        Write successor = createSuccessor(creation);
        scenario.sendUntilFault(SITE_A, creation, AFTER_INSTALL, _ -> {});
        scenario.sendUntilFault(SITE_A, successor, AFTER_INSTALL, _ -> {});
        Runnable passPrepares = scenario.dropMessages(PREPARE);
        Scenario.killMachine(hotLeader);
        Write plainWrite = scenario.createPlainWrite(hotKey);
        scenario.commitWrite(SITE_B, plainWrite);
        passPrepares.run();

        assertThat(scenario.resolveWrite(SITE_B, creation)).isInstanceOf(Result.Cancelled.class);
        assertThat(scenario.resolveWrite(SITE_B, successor)).isInstanceOf(Result.Cancelled.class);
        scenario.assertApplied(hotKey, plainWrite);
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
    void waitsForTheFinalVoteWithoutATimeout() {
        Runnable passReports = scenario.dropMessages(VOTE_REPORT);
        scenario.sendUntilFault(SITE_A, transaction, AFTER_SEND, _ -> {});
        scenario.scheduler.runFor(5 * SECOND);
        assertThat(scenario.getMarkCount()).isEqualTo(1);

        passReports.run();
        scenario.commitWrite(SITE_A, transaction);
        assertThat(scenario.simulation.inspector.sumStatistic(TransactionStatistics::abandonedCount))
                .isZero();
    }

    @Test
    void installsNoLateCopyAfterTheVoteIsDropped() {
        scenario.sendUntilFault(SITE_A, transaction, AFTER_SEND, _ -> delayNextPrepare(hotLeader));
        scenario.commitWrite(SITE_A, transaction);
        waitForLateCopy();

        scenario.assertApplied(hotKey, transaction);
    }

    /** The Deferral names an index of a lost log suffix, which is above the index of the new leader's vote. */
    @Test
    void installsNoLateCopyInALaterTerm() {
        scenario.dropReplication(hotLeader, REMOTE_SHARD);
        for (int count = 0; count < 50; count++) {
            Write write = scenario.createPlainWrite(scenario.createKey(REMOTE_SHARD));
            scenario.cluster.connectClient(
                    0, hotLeader::equals, loop -> scenario.client.sendWrite(loop, write, _ -> {}));
        }
        scenario.scheduler.runFor(30 * MILLISECOND);
        scenario.sendUntilFault(SITE_A, transaction, "coordinator.afterDelegationRequest", _ -> {});
        Runnable passPrepares = scenario.dropMessages(PREPARE);
        Scenario.killMachine(hotLeader);
        scenario.waitUntil(
                "the shard has a new leader", () -> scenario.simulation.inspector.findLeader(REMOTE_SHARD) != null);
        passPrepares.run();
        delayNextPrepare(scenario.getLeader(REMOTE_SHARD));
        scenario.commitWrite(SITE_A, transaction);
        waitForLateCopy();

        scenario.assertApplied(hotKey, transaction);
    }

    @Test
    void keepsTheItemHotWithoutConflicts() {
        List<Result> results = new ArrayList<>();
        for (int count = 0; count < 60; count++) {
            scenario.startWrite(SITE_A, scenario.createTransaction(hotKey), results::add);
            scenario.scheduler.runFor(count % 2 * SECOND);
        }
        assertThat(results).hasSize(60).hasOnlyElementsOfType(Result.Committed.class);
    }

    @Test
    void rejectsWritersOfAnExclusiveItemAtTheLastAgentUntilItsVoteCommits() {
        String exclusiveKey = scenario.createKey(REMOTE_SHARD);
        String checkedKey = scenario.createKey(REMOTE_SHARD);
        Mutation check = Mutation.createCheck(checkedKey, new Condition.Absent());
        Write mixed = scenario.createTransaction(
                List.of(Scenario.createAppend(exclusiveKey), Scenario.createAppend(hotKey), check));
        List<Write> losers = List.of(
                scenario.createTransaction(exclusiveKey),
                scenario.createTransaction(exclusiveKey, hotKey),
                scenario.createTransaction(List.of(check)),
                scenario.createPlainWrite(exclusiveKey));
        Runnable passReplication = scenario.dropReplication(hotLeader, REMOTE_SHARD);
        scenario.sendUntilFault(SITE_A, mixed, AFTER_INSTALL, _ -> {});
        losers.forEach(loser -> scenario.startWrite(SITE_A, loser, _ -> {}));
        scenario.sendUntilFault(SITE_A, transaction, AFTER_INSTALL, _ -> {});

        passReplication.run();
        losers.forEach(this::assertConflict);
        scenario.assertApplied(exclusiveKey, mixed);
        scenario.assertApplied(hotKey, mixed, transaction);
        scenario.commitWrite(SITE_A, scenario.createTransaction(exclusiveKey));
    }

    @Test
    void commitsOneOfTwoDelegatedTransactionsThatShareAnExclusiveItem() {
        String exclusiveKey = scenario.createKey(REMOTE_SHARD);
        List<Result> results = new ArrayList<>();
        for (int count = 0; count < 2; count++) {
            scenario.startWrite(SITE_A, scenario.createTransaction(exclusiveKey, hotKey), results::add);
        }
        scenario.scheduler.runFor(SECOND);

        assertThat(results)
                .hasSize(2)
                .filteredOn(Result.Committed.class::isInstance)
                .hasSize(1);
    }

    @Test
    void rejectsTheSecondWriterAfterAChangeToExclusive() {
        scenario.simulation.setConflictMode(table, ConflictMode.EXCLUSIVE);
        scenario.startWrite(SITE_A, transaction, _ -> {});
        scenario.scheduler.runFor(5 * MILLISECOND);

        Write loser = scenario.createTransaction(hotKey);
        scenario.startWrite(SITE_A, loser, _ -> {});

        assertConflict(loser);
        scenario.commitWrite(SITE_A, transaction);
        scenario.assertApplied(hotKey, transaction);
    }

    @Test
    void cancelsWithEveryReasonAfterAnotherParticipantVotesNo() {
        Write declined =
                scenario.createTransaction(List.of(Mutation.createDebit(coldKey, 1), Mutation.createDebit(hotKey, 1)));

        assertThat(scenario.resolveWrite(SITE_A, declined))
                .isInstanceOfSatisfying(
                        Result.Cancelled.class,
                        cancelled -> assertThat(cancelled.reasons())
                                .extracting(Reason::code)
                                .containsExactly(Reason.Code.CONDITION_FAILED, Reason.Code.CONDITION_FAILED));
    }

    @Test
    void commitsConcurrentChecksAndLetsARetryingWriterPassThem() {
        String checkedKey = scenario.createKey(table, REMOTE_SHARD);
        List<Result> results = new ArrayList<>();
        for (int count = 0; count < 200; count++) {
            Write check = scenario.createTransaction(List.of(Mutation.createCheck(checkedKey, new Condition.Absent())));
            scenario.scheduler.scheduleTask(
                    5L * count * MILLISECOND, () -> scenario.startWrite(SITE_A, check, results::add));
        }
        scenario.scheduler.runFor(300 * MILLISECOND);
        assertThat(results).hasSizeGreaterThan(40).hasOnlyElementsOfType(Result.Committed.class);

        assertConflict(scenario.createTransaction(checkedKey));
        scenario.commitWrite(SITE_A, scenario.createTransaction(checkedKey));
        scenario.waitUntil("every check has a result", () -> results.size() == 200);
    }

    private void assertConflict(Write write) {
        assertThat(scenario.resolveWrite(SITE_A, write))
                .isInstanceOfSatisfying(
                        Result.Cancelled.class,
                        cancelled -> assertThat(cancelled.hasConflict()).isTrue());
    }

    /** Its condition holds only directly after {@code predecessor}. */
    private Write createSuccessor(Write predecessor) {
        var condition = new Condition.LastWriteIs(predecessor.request().id());
        return scenario.createTransaction(List.of(Mutation.createAppend(hotKey, 1, condition)));
    }

    /** Its resend overtakes the delayed Prepare. */
    private void delayNextPrepare(SimulatedMachine participant) {
        var prepareCount = new AtomicInteger();
        scenario.cluster.network.addFilter((_, receiver, type, _) ->
                type == PREPARE && receiver.equals(participant) && prepareCount.incrementAndGet() == 1
                        ? SimulatedNetwork.MAX_FRAME_AGE_NANOS - 100 * MILLISECOND
                        : MessageFilter.PASS);
    }

    private void waitForLateCopy() {
        FaultPoints faultPoints = scenario.cluster.faultPoints;
        faultPoints.armFault((_, name, _) -> name.equals("participant.afterStaleFinalPrepare"), _ -> {});
        scenario.waitUntil("the late copy is recognized", () -> !faultPoints.isArmed());
    }
}
