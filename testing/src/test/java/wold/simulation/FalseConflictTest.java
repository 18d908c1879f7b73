package wold.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.COORDINATOR_SHARD;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.commons.support.ReflectionSupport;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.node.NodeLoop;
import wold.routing.LeaderPlacement;
import wold.routing.ShardRouter;
import wold.routing.Topology;
import wold.simulation.RecordingClient.Write;
import wold.simulation.SimulatedNetwork.MessageFilter;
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
        scenario.cluster.network.addFilter(
                (_, _, type, _) -> type == Scenario.RESOLVE ? 50 * MILLISECOND : MessageFilter.PASS);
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
    @ExpectedToFail("L25: the marks of a reported transaction reject writers until a lost Resolve is repeated")
    void appliesWriteAfterThePreviousCommitWasLost() {
        scenario.scheduler.scheduleTask(300 * MILLISECOND, scenario.dropMessages(Scenario.RESOLVE));
        writeInSequence(SITE_A, true);
    }

    /** A durable vote then does not imply that the other votes were cast. */
    @Test
    void rejectsWriterAtOnceWhileTwoSitesHaveLeaders() throws Exception {
        for (SimulatedLoop loop : scenario.cluster.listLoops()) {
            Topology topology = loop.getNodeLoop().getMembership().getMap().topology();
            var router = (ShardRouter)
                    ReflectionSupport.tryToReadFieldValue(NodeLoop.class.getDeclaredField("router"), loop.getNodeLoop())
                            .get();
            router.setTopology(topology.withLeaderPlacement(new LeaderPlacement(topology.getLeaderSites(), 2)));
        }
        String nearKey = scenario.createKey(COORDINATOR_SHARD);
        scenario.cluster.network.addFilter(
                (_, _, type, _) -> type == Scenario.PREPARE ? 40 * MILLISECOND : MessageFilter.PASS);
        scenario.startWrite(SITE_A, scenario.createTransaction(nearKey, key), _ -> {});
        scenario.scheduler.runFor(55 * MILLISECOND);

        assertThat(scenario.sendOnce(SITE_A, scenario.createTransaction(nearKey)))
                .isInstanceOf(Result.Cancelled.class);
    }

    private void writeInSequence(int site, boolean isPlain) {
        for (int count = 0; count < 10; count++) {
            scenario.commitWrite(site, scenario.createTransaction(key));
            scenario.commitWrite(site, isPlain ? scenario.createPlainWrite(key) : scenario.createTransaction(key));
        }
    }
}
