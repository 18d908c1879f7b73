package wold.simulation.commit;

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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.history.Condition;
import wold.history.Mutation;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;

/** A request that overlaps no other client's write gets no conflict. */
class FalseConflictTest {
    private final Scenario scenario = new Scenario();
    private final String key = scenario.createKey(REMOTE_SHARD);

    @AfterEach
    void auditCluster() {
        scenario.finishScenario();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesWriteThatOvertakesThePreviousCommit(boolean isPlain) {
        delayResolves(50);
        writeInSequence(SITE_A, isPlain);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesWriteThatOvertakesTheAcknowledgementOfThePreviousVote(boolean isPlain) {
        scenario.cluster.network.addFilter((_, receiver, type, _) ->
                receiver.site == SITE_A && Scenario.isRaftMessage(type) ? 25 * MILLISECOND : MessageFilter.PASS);
        writeInSequence(SITE_B, isPlain);
    }

    @Test
    void commitsTokenWhoseFirstAttemptLostItsBeginAndLeftAMark() {
        SimulatedMachine coordinator = scenario.getLeader(COORDINATOR_SHARD);
        scenario.dropReplication(coordinator, COORDINATOR_SHARD);
        scenario.scheduler.scheduleTask(2 * SECOND, scenario.dropMessages(Scenario.ORPHAN_QUERY));
        Write write = scenario.createTransaction(key);
        scenario.sendUntilFault(
                SITE_B, write, "participant.afterVoteCommitted", _ -> Scenario.killMachine(coordinator));

        scenario.commitWrite(SITE_B, write);
        scenario.assertApplied(key, write);
    }

    @Test
    void appliesWriteAfterSeveralReportedChecks() {
        String sharedKey = scenario.createKey(scenario.createPipelinedTable(), REMOTE_SHARD);
        Runnable deliverResolves = scenario.dropMessages(Scenario.RESOLVE);
        for (int count = 0; count < 3; count++) {
            scenario.commitWrite(
                    SITE_A,
                    scenario.createTransaction(List.of(Mutation.createCheck(sharedKey, new Condition.Absent()))));
        }
        scenario.scheduler.runFor(5 * MILLISECOND);
        deliverResolves.run();
        assertThat(scenario.getMarkCount()).isEqualTo(3);

        scenario.commitWrite(SITE_A, scenario.createPlainWrite(sharedKey));
    }

    @Test
    void appliesWriteAfterThePreviousCommitWasLost() {
        commitWithoutResolve();
        scenario.commitWrite(SITE_A, scenario.createPlainWrite(key));
    }

    @Test
    void appliesWriteOfAHotItemWhileOtherWritersHaveRetrySlots() {
        delayResolves(150);
        var isCommitted = new AtomicBoolean();
        for (int count = 0; count < 8; count++) {
            scenario.startWrite(
                    SITE_A,
                    scenario.createTransaction(key),
                    result -> isCommitted.compareAndSet(false, result instanceof Result.Committed));
        }
        scenario.waitUntil("one write commits", isCommitted::get);

        scenario.commitWrite(SITE_A, scenario.createPlainWrite(key));
    }

    @Test
    void appliesWriteThatOvertakesACommitFromAnotherSite() {
        moveCoordinatorToSiteB();
        delayResolves(150);

        scenario.commitWrite(SITE_B, scenario.createTransaction(key));
        scenario.commitWrite(SITE_A, scenario.createPlainWrite(key));
        assertThat(scenario.getLeader(REMOTE_SHARD).site).isEqualTo(SITE_A);
    }

    @Test
    void appliesWriteAfterADelayedCopyOfThePreviousPrepare() {
        assertWriteAppliesAfterDelayedPrepare(100);
    }

    @Test
    void appliesWriteAfterADelayedPrepareOfAnAbandonedAttemptWithoutAWatermark() {
        scenario.dropMessages(Scenario.WATERMARK_REPORT);
        assertWriteAppliesAfterDelayedPrepare(700);
        assertThat(scenario.countAbandonedAttempts()).isOne();
    }

    @Test
    void appliesWriteAfterAPrepareThatWasDelayedAcrossTwoLeaderChanges() {
        assertWriteAppliesAfterLeaderChanges(15 * SECOND, _ -> {});
    }

    @Test
    void appliesWriteAfterAPrepareThatWasDelayedAcrossACheckpointAndARestart() {
        // Only about two of three schedules have the conflict.
        for (int startMillis : new int[] {0, 7, 33, 120, 410}) {
            var test = new FalseConflictTest();
            test.scenario.scheduler.runFor(startMillis * MILLISECOND);
            test.assertWriteAppliesAfterLeaderChanges(90 * SECOND, participant -> {
                test.scenario.scheduler.runFor(70 * SECOND);
                participant.killProcess(SECOND);
            });
            test.auditCluster();
        }
    }

    private void assertWriteAppliesAfterLeaderChanges(long delayNanos, Consumer<SimulatedMachine> onReconnected) {
        SimulatedMachine participant = scenario.getLeader(REMOTE_SHARD);
        scenario.dropMessages(Scenario.WATERMARK_REPORT);
        scenario.cluster.network.maxFrameAgeNanos = 2 * delayNanos;
        Runnable passPrepares = scenario.delayPreparesAndAnswers(delayNanos);
        long fallbackNanos = scenario.scheduler.getNanos() + delayNanos + 2 * SECOND;
        Write first = scenario.createTransaction(key);
        scenario.startWrite(SITE_A, first, _ -> {});
        scenario.scheduler.runFor(20 * MILLISECOND);
        passPrepares.run();
        Runnable reconnect = scenario.cluster.network.addFilter((sender, receiver, _, _) ->
                sender.equals(participant) || receiver.equals(participant) ? MessageFilter.DROP : MessageFilter.PASS);
        scenario.commitWrite(SITE_A, first);
        scenario.scheduler.runFor(3 * SECOND);
        reconnect.run();
        onReconnected.accept(participant);
        scenario.waitUntil(
                "the leader returns", () -> participant.equals(scenario.simulation.inspector.findLeader(REMOTE_SHARD)));
        Write second = scenario.createPlainWrite(key);
        var result = new AtomicReference<Result>();
        var isStarted = new AtomicBoolean();
        Runnable startSecondWrite = () -> {
            if (!isStarted.getAndSet(true)) {
                scenario.startWrite(SITE_A, second, result::set);
            }
        };
        scenario.cluster.faultPoints.armFault(
                (_, name, _) -> name.equals("participant.afterVoteAppended"), _ -> startSecondWrite.run());
        // A leader that ignores the delayed Prepare appends no vote.
        scenario.scheduler.scheduleTask(fallbackNanos - scenario.scheduler.getNanos(), startSecondWrite);
        scenario.waitUntil("the second write ends", () -> result.get() != null);

        assertThat(result.get()).isInstanceOf(Result.Written.class);
    }

    private void assertWriteAppliesAfterDelayedPrepare(int faultMillis) {
        scenario.scheduler.scheduleTask(
                faultMillis * MILLISECOND, scenario.delayPreparesAndAnswers(1_400 * MILLISECOND));
        Write first = scenario.createTransaction(key);
        Write second = scenario.createPlainWrite(key);
        scenario.commitWrite(SITE_A, first);
        scenario.cluster.faultPoints.armFault(
                (_, name, _) -> name.equals("participant.afterVoteAppended"),
                _ -> scenario.startWrite(SITE_A, second, _ -> {}));
        scenario.scheduler.runFor(2 * SECOND);

        scenario.assertApplied(key, first, second);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesWriteAfterAReportedCommitWhoseCoordinatorHasFailed(boolean isPlain) {
        Write first = commitWithoutResolve();
        Scenario.killMachine(scenario.getLeader(COORDINATOR_SHARD));
        Write second = createWrite(isPlain);

        assertThat(scenario.sendOnce(SITE_A, second)).isInstanceOfAny(Result.Written.class, Result.Committed.class);
        scenario.assertApplied(key, first, second);
    }

    @Test
    @ExpectedToFail(
            value = "N19: without its coordinator, an undecided holder is identical to a reported one",
            withExceptions = AssertionError.class)
    void rejectsWriterAtOnceWhileTheCoordinatorOfAnUndecidedHolderIsSilent() {
        scenario.dropMessages(Scenario.VOTE_REPORT, Scenario.OUTCOME_QUERY);
        scenario.startWrite(SITE_A, scenario.createTransaction(key), _ -> {});
        scenario.scheduler.runFor(55 * MILLISECOND);
        long startNanos = scenario.scheduler.getNanos();

        assertThat(scenario.sendOnce(SITE_A, scenario.createPlainWrite(key))).isInstanceOf(Result.Cancelled.class);
        assertThat(scenario.scheduler.getNanos() - startNanos).isLessThan(55 * MILLISECOND);
    }

    /** With round trips of over 100 ms, the successor's recovery takes longer than the writer's query. */
    @Test
    void appliesWriteAfterAReportedCommitWhoseCoordinatorHasTransferredLeadership() {
        SimulatedMachine coordinator = scenario.getLeader(COORDINATOR_SHARD);
        scenario.cluster.network.addFilter(
                (sender, receiver, _, _) -> sender.site == receiver.site ? MessageFilter.PASS : 38 * MILLISECOND);
        commitWithoutResolve();
        scenario.cluster.listLoops().stream()
                .filter(loop -> loop.process.equals(coordinator.getProcess()))
                .forEach(loop -> loop.execute(() -> loop.getNodeLoop().getRaft().beginShutdown()));
        scenario.waitUntil(
                "the transfer starts",
                () -> !coordinator.equals(scenario.simulation.inspector.findLeader(COORDINATOR_SHARD)));

        assertThat(scenario.sendOnce(SITE_A, scenario.createPlainWrite(key))).isInstanceOf(Result.Written.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void givesAWriterNoOutcomeUntilAReportedHolderIsResolved(boolean isPlain) {
        Runnable deliverResolves = scenario.dropMessages(Scenario.RESOLVE);
        Write first = scenario.createTransaction(key);
        scenario.commitWrite(SITE_A, first);
        Write second = createWrite(isPlain);

        assertThat(scenario.sendOnce(SITE_A, second))
                .isEqualTo(isPlain ? new Result.Refused(Result.Cause.TIMEOUT) : new Result.InProgress());

        deliverResolves.run();
        scenario.commitWrite(SITE_A, second);
        scenario.assertApplied(key, first, second);
    }

    /** The write from site c arrives second, but was sent before the notice could arrive. */
    @Test
    void takesTheAnswerForAnEarlierWriteAsNoProofOfAConflict() {
        String heldKey = scenario.createKey(NEIGHBOR_SHARD);
        scenario.cluster.network.addFilter(
                (_, _, type, _) -> type == Scenario.PREPARE ? 100 * MILLISECOND : MessageFilter.PASS);
        var earlierResult = new AtomicReference<Result>();
        var laterResult = new AtomicReference<Result>();
        scenario.cluster.faultPoints.armFault((_, name, _) -> name.equals("coordinator.afterNotice"), _ -> {
            scenario.scheduler.scheduleTask(100 * MILLISECOND, scenario.dropMessages(Scenario.VOTE_REPORT));
            scenario.startWrite(SITE_C, scenario.createPlainWrite(heldKey), earlierResult::set);
        });

        scenario.startWrite(
                SITE_B,
                scenario.createTransaction(heldKey, key),
                _ -> scenario.startWrite(SITE_A, scenario.createPlainWrite(heldKey), laterResult::set));
        scenario.waitUntil("the later write is answered", () -> laterResult.get() != null);

        assertThat(earlierResult.get()).isInstanceOf(Result.Cancelled.class);
        assertThat(laterResult.get()).isInstanceOf(Result.Written.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 55, 300})
    void rejectsWriterAtOnceWhileAnotherVoteIsMissing(int offsetMillis) {
        scenario.dropReplication(scenario.getLeader(NEIGHBOR_SHARD), NEIGHBOR_SHARD);
        scenario.startWrite(SITE_A, scenario.createTransaction(scenario.createKey(NEIGHBOR_SHARD), key), _ -> {});
        scenario.scheduler.runFor(offsetMillis * MILLISECOND);

        assertWritersAreCancelledWithin(55);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 100})
    void reportsNoConflictWithAReportedTransactionBesideAPendingOne(int offsetMillis) {
        String pendingKey = scenario.createKey(REMOTE_SHARD);
        commitWithoutResolve();
        scenario.dropReplication(scenario.getLeader(NEIGHBOR_SHARD), NEIGHBOR_SHARD);
        scenario.startWrite(
                SITE_A, scenario.createTransaction(scenario.createKey(NEIGHBOR_SHARD), pendingKey), _ -> {});
        scenario.scheduler.runFor(offsetMillis * MILLISECOND);

        Result result = scenario.sendOnce(SITE_A, scenario.createTransaction(key, pendingKey));

        assertThat(((Result.Cancelled) result).reasons()).containsExactly(Reason.NONE, Reason.CONFLICT);
    }

    /** The query takes one round trip to the gateway, and the cancellation another. */
    @Test
    void rejectsWriterWhileTheGatewayCannotConfirmItsNotice() {
        scenario.dropReplication(scenario.getLeader(NEIGHBOR_SHARD), NEIGHBOR_SHARD);
        scenario.startWrite(SITE_B, scenario.createTransaction(scenario.createKey(NEIGHBOR_SHARD), key), _ -> {});
        scenario.scheduler.runFor(100 * MILLISECOND);

        assertWritersAreCancelledWithin(100);
    }

    @Test
    void rejectsWriterAtOnceBeforeANoticeCanHaveArrived() {
        assertWriterIsCancelledAfter(SITE_C, "coordinator.afterNotice", 21, SITE_A);
    }

    @Test
    void rejectsWriterAtOnceBeforeTheVoteCanHaveReachedAnotherSite() {
        moveCoordinatorToSiteB();
        assertWriterIsCancelledAfter(SITE_B, "participant.afterVoteCommitted", 5, SITE_A);
        assertThat(scenario.getLeader(REMOTE_SHARD).site).isEqualTo(SITE_A);
    }

    @Test
    void rejectsWriterThatLeftItsSiteBeforeTheReply() {
        assertWriterIsCancelledAfter(SITE_B, "coordinator.afterNotice", 5, SITE_C);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesWriteThatAnySiteSendsAtTheMomentOfTheReply(boolean isPlain) {
        delayResolves(50);
        for (int sitePair = 0; sitePair < 9; sitePair++) {
            int nextSite = sitePair % 3;
            Write nextWrite = isPlain ? scenario.createPlainWrite(key) : scenario.createTransaction(key);
            var result = new AtomicReference<Result>();
            scenario.startWrite(
                    sitePair / 3,
                    scenario.createTransaction(key),
                    _ -> scenario.startWrite(nextSite, nextWrite, result::set));
            scenario.waitUntil("the write is answered", () -> result.get() != null);
            assertThat(result.get()).isInstanceOfAny(Result.Committed.class, Result.Written.class);
        }
    }

    /** Sends a plain write {@code delayMillis} after a transaction from {@code site} has reached {@code faultPoint}. */
    private void assertWriterIsCancelledAfter(int site, String faultPoint, int delayMillis, int writerSite) {
        var result = new AtomicReference<Result>();
        Runnable sendWrite = () -> scenario.startWrite(writerSite, scenario.createPlainWrite(key), result::set);
        scenario.sendUntilFault(
                site,
                scenario.createTransaction(key),
                faultPoint,
                _ -> scenario.scheduler.scheduleTask(delayMillis * MILLISECOND, sendWrite));
        scenario.waitUntil("the write is answered", () -> result.get() != null);
        assertThat(result.get()).isInstanceOf(Result.Cancelled.class);
    }

    private void assertWritersAreCancelledWithin(int timeoutMillis) {
        for (Write write : List.of(scenario.createTransaction(key), scenario.createPlainWrite(key))) {
            long startNanos = scenario.scheduler.getNanos();
            assertThat(scenario.sendOnce(SITE_A, write)).isInstanceOf(Result.Cancelled.class);
            assertThat(scenario.scheduler.getNanos() - startNanos).isLessThan(timeoutMillis * MILLISECOND);
        }
    }

    /** The token of a transaction belongs to the item's shard, so it is independent of the holder's coordinator. */
    private Write createWrite(boolean isPlain) {
        return isPlain
                ? scenario.createPlainWrite(key)
                : scenario.createTransaction(REMOTE_SHARD, List.of(Scenario.createAppend(key)));
    }

    private void moveCoordinatorToSiteB() {
        scenario.scheduler.runFor(3 * SECOND);
        Scenario.killMachine(scenario.getLeader(COORDINATOR_SHARD));
        scenario.commitWrite(SITE_B, scenario.createTransaction(scenario.createKey(REMOTE_SHARD)));
    }

    private Write commitWithoutResolve() {
        Write write = scenario.createTransaction(key);
        Runnable deliverResolves = scenario.dropMessages(Scenario.RESOLVE);
        scenario.commitWrite(SITE_A, write);
        scenario.scheduler.runFor(5 * MILLISECOND);
        deliverResolves.run();
        assertThat(scenario.getMarkCount()).isEqualTo(1);
        return write;
    }

    private void delayResolves(int delayMillis) {
        scenario.cluster.network.addFilter(
                (_, _, type, _) -> type == Scenario.RESOLVE ? delayMillis * MILLISECOND : MessageFilter.PASS);
    }

    private void writeInSequence(int site, boolean isPlain) {
        for (int count = 0; count < 10; count++) {
            scenario.commitWrite(site, scenario.createTransaction(key));
            scenario.commitWrite(site, isPlain ? scenario.createPlainWrite(key) : scenario.createTransaction(key));
        }
    }
}
