package wold.simulation.commit;

import static org.assertj.core.api.Assertions.assertThat;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.history.Condition;
import wold.history.Mutation;
import wold.item.TableDefinition;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.SimulatedMachine;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;

/** A transaction with a hot item on another node than its coordinator. */
class RecordTest {
    private static final String AFTER_APPEND = "participant.afterRecordAppended";
    private static final String AFTER_EVALUATION = "participant.afterRecordEvaluated";

    private final Scenario scenario = new Scenario();
    private final TableDefinition table = scenario.simulation.createTable("merchants");
    private final String hotKey = scenario.createHotKey(table, REMOTE_SHARD);
    private final String coldKey = scenario.createKey(NEIGHBOR_SHARD);
    private final SimulatedMachine hotLeader = scenario.getLeader(REMOTE_SHARD);
    private final SimulatedMachine coordinator = scenario.getLeader(Scenario.COORDINATOR_SHARD);
    private final Write transaction = scenario.createTransaction(
            List.of(Scenario.createAppend(coldKey), Mutation.createAppend(hotKey, 1, new Condition.Absent())));

    @AfterEach
    void auditCluster() {
        scenario.finishScenario();
    }

    @Test
    void marksNothingAndInstallsBeforeTheCoordinatorDecides() {
        scenario.sendUntilFault(SITE_A, transaction, AFTER_APPEND, _ -> scenario.dropMessages(VOTE_REPORT, RESOLVE));
        assertThat(scenario.getMarkCount()).isEqualTo(1);
        scenario.scheduler.runFor(100 * MILLISECOND);

        assertThat(scenario.getMarkCount()).isEqualTo(1);
        scenario.assertApplied(hotKey, transaction);
    }

    @Test
    void commitsAfterTheCoordinatorCrashesBehindAnInstall() {
        scenario.sendUntilFault(SITE_A, transaction, AFTER_APPEND, _ -> scenario.dropMessages(VOTE_REPORT));
        scenario.scheduler.runFor(100 * MILLISECOND);
        Scenario.killMachine(coordinator);

        scenario.assertApplied(hotKey, transaction);
        scenario.assertApplied(coldKey, transaction);
    }

    /** A client in another site makes the participants report their tentative votes. */
    @Test
    void recordsNothingUntilTheOtherVoteIsDurable() {
        Runnable passReplication = scenario.dropReplication(scenario.getLeader(NEIGHBOR_SHARD), NEIGHBOR_SHARD);
        scenario.sendUntilFault(Scenario.SITE_B, transaction, "coordinator.afterDelegationRequest", _ -> {});
        scenario.scheduler.runFor(200 * MILLISECOND);

        scenario.assertApplied(hotKey);
        passReplication.run();
        scenario.commitWrite(SITE_A, transaction);
    }

    @Test
    void neitherVotesNorTimesOutUntilTheRecordHasCommitted() {
        Runnable passReplication = scenario.dropReplication(hotLeader, REMOTE_SHARD);
        scenario.sendUntilFault(SITE_A, transaction, AFTER_APPEND, _ -> {});
        AtomicInteger voteCount = scenario.countMessages(VOTE_REPORT);
        scenario.scheduler.runFor(SECOND);

        assertThat(voteCount).hasValue(0);
        assertThat(scenario.getMarkCount()).isEqualTo(1);
        passReplication.run();
        scenario.commitWrite(SITE_A, transaction);
        assertThat(scenario.countAbandonedAttempts()).isZero();
    }

    /** The no vote could be overwritten, and the record commit and be installed. */
    @Test
    void releasesOnlyOnADurableNo() {
        scenario.dropReplication(hotLeader, REMOTE_SHARD);
        scenario.sendUntilFault(SITE_A, transaction, AFTER_APPEND, _ -> {});
        Runnable passPrepares = scenario.dropMessages(PREPARE);
        Scenario.killMachine(hotLeader);
        scenario.commitWrite(SITE_B, scenario.createPlainWrite(hotKey));
        Runnable passReplication = scenario.dropReplication(scenario.getLeader(REMOTE_SHARD), REMOTE_SHARD);
        AtomicInteger voteCount = scenario.countMessages(VOTE_REPORT);
        passPrepares.run();
        scenario.waitUntil("the new leader reports a tentative no", () -> voteCount.get() > 0);
        scenario.scheduler.runFor(100 * MILLISECOND);

        assertThat(scenario.getMarkCount()).isEqualTo(1);
        passReplication.run();
        assertThat(scenario.resolveWrite(SITE_B, transaction)).isInstanceOf(Result.Cancelled.class);
        scenario.assertApplied(coldKey);
    }

    @ParameterizedTest
    @CsvSource({"3, false", "7, false", "7, true"})
    void rejectsAWriterInsideTheWindowWithAReasonForEachItem(int delayMillis, boolean isPlain) {
        Write loser = isPlain
                ? scenario.createPlainWrite(hotKey)
                : scenario.createTransaction(scenario.createKey(NEIGHBOR_SHARD), hotKey);
        scenario.startWrite(SITE_A, transaction, _ -> {});
        scenario.scheduler.runFor(delayMillis * MILLISECOND);

        var cancelled = (Result.Cancelled) scenario.sendOnce(SITE_A, loser);

        assertThat(cancelled.reasons())
                .isEqualTo(isPlain ? List.of(Reason.CONFLICT) : List.of(Reason.NONE, Reason.CONFLICT));
        assertThat(cancelled.retryAfterMillis()).isNotNegative();
        scenario.commitWrite(SITE_A, transaction);
        scenario.assertApplied(hotKey, transaction);
    }

    @Test
    void evaluatesEachRecordOfAnItemAfterItsPredecessor() {
        Write successor = createSuccessor(transaction);
        Write plainWrite = scenario.createPlainWrite(hotKey);
        Write declined = createSuccessor(transaction);
        Runnable passReplication = appendRecords(transaction, successor, plainWrite, declined);

        passReplication.run();

        assertThat(((Result.Cancelled) scenario.resolveWrite(SITE_A, declined)).reasons())
                .extracting(Reason::code)
                .containsExactly(Reason.Code.CONDITION_FAILED);
        scenario.commitWrite(SITE_A, plainWrite);
        scenario.assertApplied(hotKey, transaction, successor, plainWrite);
    }

    @Test
    void appliesAPlainWriteOnceIfItIsResentWhileItsRecordIsUnresolved() {
        Write plainWrite = scenario.createPlainWrite(hotKey);
        Runnable passReplication = appendRecords(transaction, plainWrite);
        scenario.startWrite(SITE_A, plainWrite, _ -> {});
        scenario.scheduler.runFor(20 * MILLISECOND);

        passReplication.run();

        scenario.commitWrite(SITE_A, plainWrite);
        scenario.assertApplied(hotKey, transaction, plainWrite);
    }

    @Test
    void repeatsTheReportedResultsOfInheritedRecords() {
        Write successor = createSuccessor(transaction);
        Write plainWrite = scenario.createPlainWrite(hotKey);
        Runnable passReplication = appendRecords(transaction, successor, plainWrite);
        scenario.cluster.faultPoints.armFault(
                (_, name, _) -> name.equals(AFTER_EVALUATION), _ -> scenario.dropReplication(hotLeader, REMOTE_SHARD));
        passReplication.run();
        scenario.commitWrite(SITE_A, successor);

        scenario.cluster.faultPoints.armFault((_, name, _) -> name.equals("participant.afterInheritedRecord"), _ -> {});
        Scenario.killMachine(hotLeader);

        scenario.assertApplied(hotKey, transaction, successor, plainWrite);
        assertThat(scenario.cluster.faultPoints.isArmed()).isFalse();
        scenario.commitWrite(SITE_B, plainWrite);
        scenario.assertApplied(hotKey, transaction, successor, plainWrite);
    }

    @Test
    void reportsNoConflictWithARecordToATransactionThatIsDeclinedElsewhere() {
        Runnable passReplication = appendRecords(transaction);
        Write declined = scenario.createTransaction(
                List.of(Mutation.createDebit(scenario.createKey(NEIGHBOR_SHARD), 1), Scenario.createAppend(hotKey)));
        scenario.startWrite(SITE_A, declined, _ -> {});
        scenario.scheduler.runFor(20 * MILLISECOND);

        passReplication.run();

        assertThat(((Result.Cancelled) scenario.resolveWrite(SITE_A, declined)).reasons())
                .extracting(Reason::code)
                .containsExactly(Reason.Code.CONDITION_FAILED, Reason.Code.NONE);
        scenario.assertApplied(hotKey, transaction);
    }

    /** Appends a record for each of {@code writes}, and returns the action that lets them replicate. */
    private Runnable appendRecords(Write... writes) {
        Runnable passReplication = scenario.dropReplication(hotLeader, REMOTE_SHARD);
        for (Write write : writes) {
            scenario.sendUntilFault(
                    SITE_A, write, write.isPlain() ? "writer.afterRecordAppended" : AFTER_APPEND, _ -> {});
        }
        return passReplication;
    }

    /** Its condition holds only directly after {@code predecessor}. */
    private Write createSuccessor(Write predecessor) {
        return scenario.createTransaction(List.of(Mutation.createAppend(
                hotKey, 1, new Condition.LastWriteIs(predecessor.request().id()))));
    }
}
