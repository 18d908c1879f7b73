package wold.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wold.raft.ReplicaStatus.WaitReason;

/** A rolling restart stops the next node once no replica of the previous one waits. */
class CatchUpStatusTest {
    @Test
    void waitsAfterARestartUntilItHasTheMissedEntries() {
        TestCluster cluster = TestCluster.startCluster(3, 3, 1, TestCluster.SMALL_SETTINGS);
        TestNode follower = cluster.getNode(3);
        follower.crash();
        cluster.runUnderLoad(2_000);
        long missedIndex = cluster.getNode(1).getStatus(0).appliedIndex();

        follower.start();
        cluster.runUntil(10_000, () -> follower.getStatus(0).waitReason() == WaitReason.NONE);
        assertThat(follower.getStatus(0).lastIndex()).isGreaterThanOrEqualTo(missedIndex);
    }

    @Test
    void leaderWaitsWhileItsOnlyReachableFollowerCannotCatchUp() {
        TestCluster cluster = TestCluster.startCluster(3, 3, 1, TestCluster.SMALL_SETTINGS);
        TestNode leader = cluster.getNode(1);
        cluster.getNode(3).crash();
        cluster.runUnderLoad(2_000);
        assertThat(leader.getStatus(0).waitReason()).isEqualTo(WaitReason.NONE);

        cluster.isLost = envelope -> envelope.targetId() == 3 && envelope.body().length > 100;
        cluster.getNode(3).start();
        cluster.runFor(2_000);
        cluster.getNode(2).crash();
        cluster.runFor(10_000);
        assertThat(leader.getStatus(0).isServing()).isTrue();
        assertThat(leader.getStatus(0).waitReason()).isNotEqualTo(WaitReason.NONE);

        cluster.isLost = _ -> false;
        cluster.runUntil(10_000, () -> leader.getStatus(0).waitReason() == WaitReason.NONE);
    }
}
