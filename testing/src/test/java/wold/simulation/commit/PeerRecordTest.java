package wold.simulation.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.PEER_VOTE;
import static wold.simulation.Scenario.PREPARE;
import static wold.simulation.Scenario.RESOLVE;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.VOTE_REPORT;
import static wold.simulation.Scheduler.MILLISECOND;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import wold.history.Mutation;
import wold.item.TableDefinition;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;

/** Transactions with hot items on two shards, whose leaders and coordinator are three nodes. */
class PeerRecordTest {
    private static final int SHARD_COUNT = 12;

    private final Scenario scenario = new Scenario(SHARD_COUNT, 3);
    private final TableDefinition table = scenario.simulation.createTable("merchants");
    private final int firstShard = findShardApartFrom(Scenario.COORDINATOR_SHARD, Scenario.COORDINATOR_SHARD);
    private final int secondShard = findShardApartFrom(Scenario.COORDINATOR_SHARD, firstShard);
    private final SimulatedMachine firstLeader = scenario.getLeader(firstShard);
    private final String firstKey = scenario.createHotKey(table, firstShard);
    private final String secondKey = scenario.createHotKey(table, secondShard);
    private final Write transaction = scenario.createTransaction(firstKey, secondKey);

    @AfterEach
    void auditCluster() {
        scenario.finishScenario();
    }

    @Test
    void installsOnThePeersVotesWithoutTheCoordinator() {
        scenario.dropMessages(VOTE_REPORT, RESOLVE);
        scenario.startWrite(SITE_A, transaction, _ -> {});
        scenario.scheduler.runFor(100 * MILLISECOND);

        assertThat(scenario.getMarkCount()).isZero();
        scenario.assertApplied(firstKey, transaction);
        scenario.assertApplied(secondKey, transaction);
    }

    @Test
    void installsOnCommitIfThePeersVotesAreLost() {
        scenario.dropMessages(PEER_VOTE);

        scenario.commitWrite(SITE_A, transaction);

        scenario.assertApplied(firstKey, transaction);
        scenario.assertApplied(secondKey, transaction);
    }

    @Test
    void releasesOnThePeersNoWithoutTheCoordinator() {
        Write declined = scenario.createTransaction(
                List.of(Scenario.createAppend(firstKey), Mutation.createDebit(secondKey, 1)));
        Runnable passMessages = scenario.dropMessages(VOTE_REPORT, RESOLVE);
        scenario.startWrite(SITE_A, declined, _ -> {});
        scenario.scheduler.runFor(100 * MILLISECOND);

        assertThat(scenario.getMarkCount()).isZero();
        passMessages.run();
        assertReasons(declined, Reason.Code.NONE, Reason.Code.CONDITION_FAILED);
        scenario.assertApplied(firstKey);
    }

    /** The last two writes have not committed their records when the first successor is rejected. */
    @Test
    void rejectsARecordThatMeetsAMarkTogetherWithItsDependents() {
        String otherKey = scenario.createHotKey(table, firstShard);
        Write successor = scenario.createTransaction(firstKey, otherKey);
        Write dependent = scenario.createTransaction(otherKey);
        Write plainWrite = scenario.createPlainWrite(otherKey);
        Runnable passMessages = scenario.dropMessages(PEER_VOTE, RESOLVE);
        startWrites(transaction, successor, dependent);
        scenario.scheduler.scheduleTask(40 * MILLISECOND, () -> scenario.startWrite(SITE_A, plainWrite, _ -> {}));
        scenario.scheduler.runFor(200 * MILLISECOND);

        assertReasons(successor, Reason.Code.CONFLICT, Reason.Code.NONE);
        assertReasons(dependent, Reason.Code.CONFLICT);
        assertReasons(plainWrite, Reason.Code.CONFLICT);
        passMessages.run();
        scenario.assertApplied(firstKey, transaction);
        scenario.assertApplied(otherKey);
    }

    @Test
    void reportsNoRejectionThatAFailoverLoses() {
        Write successor = scenario.createTransaction(firstKey);
        Runnable passMessages = scenario.dropMessages(PEER_VOTE, RESOLVE);
        scenario.cluster.faultPoints.armFault(
                (_, name, _) -> name.equals("participant.afterRecordRejected"),
                _ -> scenario.dropReplication(firstLeader, firstShard));
        startWrites(transaction, successor);
        scenario.scheduler.runFor(200 * MILLISECOND);
        assertThat(scenario.cluster.faultPoints.isArmed()).isFalse();

        Scenario.killMachine(firstLeader);
        passMessages.run();

        scenario.commitWrite(SITE_A, successor);
        scenario.assertApplied(firstKey, transaction, successor);
    }

    @Test
    void reportsNoConflictWithTheMarkOfAReportedTransaction() {
        Runnable passMessages = scenario.dropMessages(PEER_VOTE, RESOLVE);
        scenario.commitWrite(SITE_A, transaction);
        Write successor = scenario.createTransaction(firstKey);
        scenario.sendUntilFault(SITE_A, successor, "participant.afterRecordRejected", _ -> passMessages.run());

        scenario.commitWrite(SITE_A, successor);
        scenario.assertApplied(firstKey, transaction, successor);
    }

    /** The audit checks the order of the timestamps.  */
    @Test
    void givesAnInheritedSuccessorATimestampAboveThatOfItsPredecessorsPeer() {
        Write successor = scenario.createTransaction(firstKey);
        dropAcknowledgements(firstShard);
        delayFinalPrepares(secondShard, 60);
        startWrites(transaction, successor);
        scenario.scheduler.runFor(150 * MILLISECOND);
        scenario.cluster.faultPoints.armFault((_, name, _) -> name.equals("participant.afterRecordRaised"), _ -> {});

        Scenario.killMachine(firstLeader);

        scenario.assertApplied(firstKey, transaction, successor);
        assertThat(scenario.cluster.faultPoints.isArmed()).isFalse();
    }

    /** Without order keys, each inherited record would wait for the other attempt's. */
    @Test
    void refusesARecordThatHasOvertakenAnotherAtOnePeer() {
        Write successor = scenario.createTransaction(firstKey, secondKey);
        dropAcknowledgements(firstShard);
        dropAcknowledgements(secondShard);
        SimulatedMachine secondLeader = scenario.getLeader(secondShard);
        scenario.scheduler.scheduleTask(
                30 * MILLISECOND,
                () -> scenario.scheduler.scheduleTask(
                        18 * MILLISECOND,
                        scenario.cluster.network.addFilter((_, _, type, address) ->
                                type == PREPARE && address == secondShard ? 40 * MILLISECOND : MessageFilter.PASS)));
        startWrites(transaction, successor);
        scenario.scheduler.runFor(150 * MILLISECOND);

        Scenario.killMachine(firstLeader);
        Scenario.killMachine(secondLeader);

        assertReasons(transaction, Reason.Code.NONE, Reason.Code.CONFLICT);
        scenario.commitWrite(SITE_A, successor);
        scenario.assertApplied(firstKey, successor);
    }

    @Test
    void readsAReportedCommitWhoseRecordWaitsForItsPredecessor() {
        Write successor = scenario.createTransaction(firstKey);
        scenario.cluster.faultPoints.armFault(
                (_, name, _) -> name.equals("participant.afterRecordMarked"),
                _ -> scenario.dropReplication(firstLeader, firstShard));
        startWrites(transaction, successor);
        scenario.commitWrite(SITE_A, successor);
        Runnable passMessages = scenario.dropMessages(PEER_VOTE, RESOLVE);
        Scenario.killMachine(firstLeader);
        scenario.waitUntil("the new leader marks the item", () -> scenario.getMarkCount() == 1);
        scenario.scheduler.scheduleTask(300 * MILLISECOND, passMessages);

        scenario.assertApplied(firstKey, transaction, successor);
    }

    /** The simulator compares the results that the two leaders append for the record. */
    @Test
    void releasesNoCommittedRecordAtADeposedLeader() {
        var releaseCount = new AtomicInteger();
        scenario.cluster.network.addFilter((_, receiver, type, _) -> {
            releaseCount.addAndGet(receiver.equals(firstLeader) && type == Scenario.ORPHAN_RELEASE ? 1 : 0);
            return receiver.equals(firstLeader) && (type == PEER_VOTE || type == RESOLVE)
                    ? MessageFilter.DROP
                    : MessageFilter.PASS;
        });
        scenario.commitWrite(SITE_A, transaction);

        scenario.electSuccessor(firstShard, scenario.getLeader(Scenario.COORDINATOR_SHARD));

        scenario.waitUntil("the deposed leader gets an OrphanRelease", () -> releaseCount.get() > 0);
        scenario.scheduler.runFor(100 * MILLISECOND);
        scenario.assertApplied(firstKey, transaction);
    }

    private int findShardApartFrom(int oneShard, int otherShard) {
        return IntStream.range(0, SHARD_COUNT)
                .filter(shard -> !List.of(scenario.getLeader(oneShard), scenario.getLeader(otherShard))
                        .contains(scenario.getLeader(shard)))
                .findFirst()
                .orElseThrow();
    }

    /** Each starts after the conflict window of the previous one. */
    private void startWrites(Write... writes) {
        for (Write write : writes) {
            scenario.startWrite(SITE_A, write, _ -> {});
            scenario.scheduler.runFor(15 * MILLISECOND);
        }
    }

    /** The leader's records reach its followers, but it evaluates none. */
    private void dropAcknowledgements(int shard) {
        SimulatedMachine leader = scenario.getLeader(shard);
        scenario.cluster.network.addFilter((_, receiver, type, address) ->
                receiver.equals(leader) && address == shard && Scenario.isRaftMessage(type)
                        ? MessageFilter.DROP
                        : MessageFilter.PASS);
    }

    private void delayFinalPrepares(int shard, int delayMillis) {
        scenario.scheduler.scheduleTask(
                30 * MILLISECOND,
                () -> scenario.cluster.network.addFilter((_, _, type, address) ->
                        type == PREPARE && address == shard ? delayMillis * MILLISECOND : MessageFilter.PASS));
    }

    private void assertReasons(Write write, Reason.Code... codes) {
        assertThat(scenario.resolveWrite(SITE_A, write))
                .isInstanceOfSatisfying(
                        Result.Cancelled.class,
                        cancelled -> assertThat(cancelled.reasons())
                                .extracting(Reason::code)
                                .containsExactly(codes));
    }
}
