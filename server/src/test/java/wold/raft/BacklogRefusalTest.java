package wold.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wold.codec.ByteReader;
import wold.runtime.LoopStorage.Pressure;

class BacklogRefusalTest {
    @Test
    void retainsTheBacklogDuringASnapshotThatFails() {
        TestCluster cluster = TestCluster.startCluster(3, 3, 1, RaftSettings.DEFAULT);
        TestNode leader = cluster.getNode(1);
        TestNode follower = cluster.getNode(3);
        follower.storage.reservePercent = 5;
        follower.storage.pressure = Pressure.DISK_FULL;
        cluster.runFor(2_000);
        cluster.appendCommands(100, 10_000);
        cluster.runFor(2_000);
        long commitIndex = leader.getStatus(0).appliedIndex();
        cluster.isLost = envelope -> envelope.type() == RaftMessage.SNAPSHOT_CHUNK
                && RaftMessage.readFrom(envelope.type(), new ByteReader(envelope.body()))
                        instanceof RaftMessage.SnapshotChunk;
        cluster.getNode(2).crash();
        cluster.runUntil(20_000, () -> leader.host.getStatistics().sentSnapshotCount() == 1);

        follower.storage.reservePercent = 20;
        cluster.runFor(60_000);

        assertThat(follower.getStatus(0).appliedIndex()).isEqualTo(commitIndex);
        assertThat(leader.host.getStatistics().sentSnapshotCount()).isOne();
    }
}
