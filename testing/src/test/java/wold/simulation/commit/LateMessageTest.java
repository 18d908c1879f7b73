package wold.simulation.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.COORDINATOR_SHARD;
import static wold.simulation.Scenario.PREPARE;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scenario.RESOLVE;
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
import wold.history.Mutation;
import wold.item.KeyLayout;
import wold.runtime.KeyRange;
import wold.simulation.ItemModel;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.transaction.protocol.Result;
import wold.transaction.support.TransactionStatistics;

/** Rules against messages that arrive late or come from a deposed coordinator. Random schedules rarely reach them. */
class LateMessageTest {
    private static final long LATE_NANOS = SimulatedNetwork.MAX_FRAME_AGE_NANOS - 100 * MILLISECOND;

    private final Scenario scenario = new Scenario();
    private final Scheduler scheduler = scenario.scheduler;
    private final String key = scenario.createKey(REMOTE_SHARD);
    private final SimulatedMachine coordinator = scenario.getLeader(COORDINATOR_SHARD);
    private final Write transaction = scenario.createTransaction(key);

    @AfterEach
    void auditCluster() {
        scenario.finishScenario();
    }

    /** A vote would let the deposed coordinator report a commit of the attempt that its successor has abandoned. */
    @Test
    void ignoresAPrepareThatArrivesAfterTheSuccessorsQuery() {
        delayMessages(PREPARE, Integer.MAX_VALUE, LATE_NANOS);
        scenario.cluster.connectClient(
                0, coordinator::equals, loop -> scenario.client.sendWrite(loop, transaction, _ -> {}));
        scheduler.runFor(100 * MILLISECOND);
        scenario.cluster.addPartition((sender, receiver) ->
                sender.site != receiver.site && (sender.equals(coordinator) || receiver.equals(coordinator)));
        AtomicInteger voteCount = scenario.countMessages(VOTE_REPORT);
        AtomicInteger queryCount = scenario.countMessages(Scenario.QUERY);
        scheduler.runFor(3 * SECOND);

        assertThat(queryCount).hasPositiveValue();
        assertThat(voteCount).hasValue(0);
    }

    @Test
    void releasesTheVoteOfALatePrepareOnALateCommit() {
        delayMessages(PREPARE, 1, LATE_NANOS);
        scenario.sendUntilFault(SITE_A, transaction, "coordinator.afterBeginAppended", _ -> {});
        long lateCommitNanos = scheduler.getNanos() + LATE_NANOS + 50 * MILLISECOND;
        scenario.waitUntil("the resent Prepare gets a vote", () -> scenario.getMarkCount() == 1);
        delayMessages(RESOLVE, 1, lateCommitNanos - scheduler.getNanos());
        scenario.waitUntil("the vote is applied", () -> getVoteCount() > 0);
        scenario.waitUntil("the vote is dropped", () -> getVoteCount() == 0);
        scenario.waitUntil("the late Prepare gets a vote", () -> scenario.getMarkCount() == 1);

        scenario.assertApplied(key, transaction);
    }

    /** Without the no vote, a successor would abandon the attempt, and a resend could commit a cancelled token. */
    @Test
    void keepsAnOrphanNoVoteUntilTheDecisionHasCommitted() {
        Write debit = scenario.createTransaction(List.of(Mutation.createDebit(key, 1)));
        scenario.sendUntilFault(
                SITE_A,
                debit,
                "coordinator.afterVotesDurable",
                _ -> scenario.dropReplication(coordinator, COORDINATOR_SHARD));
        AtomicInteger queryCount = scenario.countMessages(Scenario.ORPHAN_QUERY);
        scenario.waitUntil("the participant asks about its vote", () -> queryCount.get() > 0);
        scheduler.runFor(200 * MILLISECOND);
        Scenario.killMachine(coordinator);
        scenario.commitWrite(SITE_B, scenario.createPlainWrite(key));

        assertThat(scenario.resolveWrite(SITE_B, debit)).isInstanceOf(Result.Cancelled.class);
    }

    /** The participant still routes to the deposed coordinator, which does not know its successor's attempt. */
    @Test
    void getsNoOrphanReleaseFromADeposedCoordinator() {
        scenario.cluster.addPartition((sender, receiver) -> sender.equals(coordinator) && receiver.site != SITE_A);
        scenario.cluster.network.addFilter((_, receiver, type, _) ->
                receiver.equals(coordinator) && Scenario.isRaftMessage(type) ? MessageFilter.DROP : MessageFilter.PASS);
        scenario.waitUntil("site b elects a leader", () -> scenario.getLeader(COORDINATOR_SHARD).site == SITE_B);
        scenario.dropMessages(RESOLVE);
        var queryCount = new AtomicInteger();
        scenario.cluster.network.addFilter((_, receiver, type, _) -> {
            queryCount.addAndGet(type == Scenario.ORPHAN_QUERY && receiver.equals(coordinator) ? 1 : 0);
            return MessageFilter.PASS;
        });
        scenario.simulation.repeatUntil(
                Result.Committed.class,
                scenario.getLeader(COORDINATOR_SHARD)::equals,
                (loop, answer) -> scenario.client.sendWrite(loop, transaction, answer));
        scenario.waitUntil("the participant asks the deposed coordinator", () -> queryCount.get() > 0);
        scheduler.runFor(100 * MILLISECOND);

        assertThat(scenario.getMarkCount()).isEqualTo(1);
    }

    /** The first shard is empty when the scan collects it, and the transaction commits before the last one is collected. */
    @Test
    void returnsNoPartOfATransactionInAPageThatSpansAnEmptyShard() {
        String firstKey = scenario.createKey(COORDINATOR_SHARD);
        KeyRange range = ItemModel.createTableRange(KeyLayout.getTableId(scenario.client.model.getEncodedKey(key)));
        scenario.cluster.network.addFilter((_, _, type, address) ->
                type == Scenario.CALL && address == REMOTE_SHARD ? 150 * MILLISECOND : MessageFilter.PASS);
        List<Result> results = new ArrayList<>();
        scenario.cluster.connectClient(
                0, coordinator::equals, loop -> scenario.client.readRange(loop, range, false, 10, results::add));
        scheduler.runFor(30 * MILLISECOND);
        scenario.commitWrite(SITE_A, scenario.createTransaction(firstKey, key));
        scenario.waitUntil("the scan has a result", () -> !results.isEmpty());

        assertThat(results.getFirst())
                .isInstanceOfSatisfying(
                        Result.Page.class,
                        page -> assertThat(page.rows().getFirst().key())
                                .isEqualTo(scenario.client.model.getEncodedKey(firstKey)));
    }

    private void delayMessages(int delayedType, int messageCount, long delayNanos) {
        var count = new AtomicInteger();
        scenario.cluster.network.addFilter((_, _, type, _) ->
                type == delayedType && count.incrementAndGet() <= messageCount ? delayNanos : MessageFilter.PASS);
    }

    private long getVoteCount() {
        return scenario.simulation.inspector.sumStatistic(TransactionStatistics::voteCount);
    }
}
