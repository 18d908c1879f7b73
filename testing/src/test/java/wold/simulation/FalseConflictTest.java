package wold.simulation;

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
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.simulation.RecordingClient.Write;
import wold.simulation.SimulatedNetwork.MessageFilter;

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

    private void writeInSequence(int site, boolean isPlain) {
        for (int count = 0; count < 10; count++) {
            scenario.commitWrite(site, scenario.createTransaction(key));
            scenario.commitWrite(site, isPlain ? scenario.createPlainWrite(key) : scenario.createTransaction(key));
        }
    }
}
