package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.raft.ReplicaStatus;
import wold.raft.ReplicaStatus.WaitReason;
import wold.runtime.PeerStatus;

class QuarantineCleanerTest {
    @Test
    void requiresALeaderForEveryAssignedShard() {
        ReplicaStatus current = createStatus(0, 2, WaitReason.NONE);
        assertThat(permitsDeletion(current, createStatus(1, 2, WaitReason.SNAPSHOT)))
                .isTrue();
        assertThat(permitsDeletion(current)).isFalse();
        assertThat(permitsDeletion(current, createStatus(1, PeerStatus.NO_NODE, WaitReason.CATCH_UP)))
                .isFalse();
        assertThat(permitsDeletion(current, createStatus(1, 2, WaitReason.TERM_OF_MEMBER)))
                .isFalse();
    }

    private static boolean permitsDeletion(ReplicaStatus... replicas) {
        return QuarantineCleaner.hasLeaderForEveryShard(IntStream.of(0, 1), List.of(replicas));
    }

    private static ReplicaStatus createStatus(int shard, int leaderId, WaitReason waitReason) {
        return new ReplicaStatus(
                shard,
                ReplicaStatus.Role.FOLLOWER,
                1,
                leaderId,
                false,
                true,
                true,
                null,
                true,
                0,
                0,
                0,
                0,
                waitReason,
                PeerStatus.NO_NODE,
                false);
    }
}
