package wold.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.raft.RaftMessage;
import wold.raft.RaftSettings;
import wold.raft.Replica;
import wold.raft.TestCluster;
import wold.raft.TestNode;

/** A machine resumes a memory snapshot of its running process. Node 1 leads at the time of the snapshot. */
class MemorySnapshotTest {
    private final TestCluster cluster = TestCluster.startCluster(3, 3, 1, RaftSettings.DEFAULT);

    @BeforeEach
    void exchangeClockStamps() {
        cluster.runFor(13_000);
    }

    @Test
    void pausedFollowerRefusesARestoredLeader() {
        assertRestoredLeaderCommitsNothing(false);
    }

    @Test
    @ExpectedToFail(
            value = "L3: a suspended follower has no evidence that time has passed",
            withExceptions = AssertionError.class)
    void suspendedFollowerRefusesARestoredLeader() {
        assertRestoredLeaderCommitsNothing(true);
    }

    /** The loops of a node have separate connections, so another loop's stamps can overtake the append. */
    @Test
    void followerRefusesAnAppendThatTheRestoredLeadersEchoHasOvertaken() {
        List<TestCluster.Envelope> appends = new ArrayList<>();
        long term = getReplica(1).getTerm();
        cluster.isLost = envelope -> envelope.targetId() == 3
                && envelope.type() != RaftMessage.CLOCK_STAMP
                && (envelope.type() != RaftMessage.APPEND || appends.add(envelope));
        assertRestoredLeaderCommitsNothing(false);
        long expectedIndex = getReplica(3).getLastIndex();
        assertThat(appends).isNotEmpty();
        assertThat(getReplica(3).getTerm()).isEqualTo(term);

        appends.forEach(cluster.getNode(3)::deliverMessage);
        assertThat(getReplica(3).getLastIndex()).isEqualTo(expectedIndex);
    }

    @Test
    void restartedPeerRecognizesASnapshotOfAnIdleShard() {
        assertRestoredFollowerElectsNoLeader(10_000);
    }

    @Test
    @ExpectedToFail(
            value = "L3: a restarted peer has no evidence against a snapshot from its own absence",
            withExceptions = AssertionError.class)
    void restartedPeerRecognizesASnapshotFromItsOwnAbsence() {
        assertRestoredFollowerElectsNoLeader(0);
    }

    @Test
    @ExpectedToFail(
            value = "L3: a restored process completes the sync that its crash had prevented",
            withExceptions = AssertionError.class)
    void restoredFollowerDoesNotCommitAReplacedEntry() {
        TestNode restoredNode = cluster.getNode(2);
        Replica replica = getReplica(2);
        long index = replica.getLastIndex() + 1;
        long term = replica.getTerm();
        cluster.isLost = envelope -> envelope.senderId() == 1 && envelope.targetId() == 3;
        restoredNode.isDiskStalled = true;
        cluster.appendCommands(1);
        cluster.runFor(100);
        Runnable restoreProcess = restoredNode.saveAndCrashProcess();
        restoredNode.isDiskStalled = false;
        cluster.getNode(1).crash();
        restoredNode.start();
        cluster.runFor(5_000);
        boolean isCommitted = getReplica(3).isCommitted(term, index);

        cluster.isolatedNodeIds.add(2);
        cluster.runFor(100);
        restoreProcess.run();
        cluster.runFor(20);

        assertThat(replica.isCommitted(term, index)).isEqualTo(isCommitted);
    }

    /** With {@code syncDelayMillis}, the voter detects its restore before the vote is durable. */
    @ParameterizedTest
    @ValueSource(ints = {0, 500})
    void voteThatACrashHasPreventedElectsNoLeader(int syncDelayMillis) {
        TestNode voter = cluster.getNode(2);
        long term = getReplica(2).getTerm();
        cluster.isLost = envelope -> envelope.targetId() == 1 && envelope.type() == RaftMessage.VOTE_REQUEST;
        cluster.leaderPreference = List.of(3, 1, 2);
        cluster.runUntil(10_000, () -> getReplica(3).getTerm() > term);
        voter.isDiskStalled = true;
        cluster.runUntil(1_000, () -> getReplica(2).getTerm() > term);
        cluster.isolatedNodeIds.add(3);
        Runnable restoreProcess = voter.saveAndCrashProcess();
        voter.isDiskStalled = false;
        voter.start();
        cluster.runFor(2_000);
        cluster.appendCommands(1);
        cluster.runFor(1_000);
        assertThat(getReplica(1).getCommitIndex()).isGreaterThan(getReplica(3).getLastIndex());

        cluster.getNode(1).crash();
        cluster.runFor(100);
        cluster.isolatedNodeIds.clear();
        cluster.isLost = envelope -> envelope.type() == RaftMessage.TERM_QUERY;
        voter.isDiskStalled = true;
        restoreProcess.run();
        cluster.runFor(syncDelayMillis);
        voter.isDiskStalled = false;
        cluster.runFor(2_000);

        assertThat(cluster.getNode(3).getStatus(0).lastTerm()).isEqualTo(term);
    }

    private void assertRestoredFollowerElectsNoLeader(int snapshotAgeMillis) {
        Runnable restoreSnapshot = cluster.getNode(2).takeSnapshot();
        cluster.runFor(snapshotAgeMillis);
        cluster.getNode(3).crash();
        cluster.appendCommands(1);
        cluster.runFor(1_000);
        cluster.nodes.forEach(TestNode::crash);
        cluster.runFor(1_000);

        restoreSnapshot.run();
        cluster.getNode(3).start();
        cluster.runFor(20_000);

        assertThat(cluster.findLeader(0)).isNull();
    }

    private void assertRestoredLeaderCommitsNothing(boolean stopsFollowerClock) {
        cluster.isolatedNodeIds.add(3);
        Runnable resumeFollower = cluster.getNode(3).pauseProcess(stopsFollowerClock);
        Runnable restoreLeader = cluster.getNode(1).saveAndCrashProcess();
        cluster.getNode(1).start();
        cluster.runFor(5_000);
        cluster.appendCommands(1);
        cluster.runFor(1_000);
        cluster.getNode(2).crash();
        cluster.runFor(100);

        cluster.isolatedNodeIds.clear();
        restoreLeader.run();
        long expectedIndex = getReplica(3).getCommitIndex();
        cluster.appendCommands(1);
        resumeFollower.run();
        cluster.runFor(2_000);

        assertThat(getReplica(3).getCommitIndex()).isEqualTo(expectedIndex);
        assertThat(getReplica(1).getCommitIndex()).isEqualTo(expectedIndex);
    }

    private Replica getReplica(int nodeId) {
        return cluster.getNode(nodeId).stateMachines.get(0).replica;
    }
}
