package wold.raft;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The log keeps syncing while another disk operation blocks. */
class StorageStallTest {
    private final TestCluster cluster = TestCluster.startCluster(3, 3, 2, RaftSettings.DEFAULT);

    @Test
    void replacesALeaderUntilItsStallEnds() {
        cluster.getNode(1).storage.stallNanos = SECONDS.toNanos(3);
        cluster.runUntil(7_000, () -> cluster.isEveryShardServedBy(2, 3));
        cluster.runFor(20_000);
        assertThat(cluster.isEveryShardServedBy(2, 3)).isTrue();

        cluster.getNode(1).storage.stallNanos = 0;
        cluster.runUntil(30_000, cluster::hasConverged);
    }

    @Test
    void replacesALeaderThatKeepsAppendingWhileAnotherVoterIsDown() {
        cluster.getNode(3).crash();
        cluster.runFor(6_000);
        cluster.getNode(1).storage.stallNanos = SECONDS.toNanos(3);
        cluster.runUnderLoad(40);
        cluster.runUntil(7_000, () -> cluster.isEveryShardServedBy(2));
        assertCommandsCommit();
    }

    @Test
    void electsALeaderWhileEveryVoterIsStalled() {
        cluster.nodes.forEach(node -> node.storage.stallNanos = SECONDS.toNanos(3));
        cluster.getNode(1).crash();
        cluster.runUntil(7_000, () -> cluster.isEveryShardServedBy(2, 3));
        assertCommandsCommit();
    }

    private void assertCommandsCommit() {
        Replica leader = cluster.findLeader(0).stateMachines.get(0).replica;
        long commitIndex = leader.getCommitIndex();
        cluster.runUnderLoad(1_000);
        assertThat(leader.getCommitIndex()).isGreaterThan(commitIndex);
    }

    @Test
    void dropsEntriesWhileTheWriteBuffersOfAFollowerAreFull() {
        TestNode follower = cluster.getNode(3);
        long lastIndex = follower.getStatus(0).lastIndex();
        follower.storage.canAcceptEntries = false;
        cluster.runUnderLoad(1_000);
        assertThat(follower.getStatus(0).lastIndex()).isEqualTo(lastIndex);

        follower.storage.canAcceptEntries = true;
        cluster.runUntil(30_000, cluster::hasConverged);
    }
}
