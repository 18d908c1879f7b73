package wold.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wold.raft.log.RaftLog;
import wold.runtime.ByteReader;
import wold.runtime.ByteWriter;

class LogMemoryTest {
    @Test
    void dropsEntriesWhileTheDiskOfAFollowerIsStalled() {
        TestCluster cluster = TestCluster.startCluster(3, 3, 2, TestCluster.SMALL_SETTINGS);
        TestNode follower = cluster.getNode(3);
        long maxBytes = Math.max(cluster.settings.maxLogBytes(), cluster.settings.maxUncommittedBytes());
        follower.isDiskStalled = true;
        for (int index = 0; index < 40; index++) {
            cluster.appendCommands(1, (int) (maxBytes / 8));
            cluster.runFor(100);
        }
        assertThat(follower.storage.getUnsyncedBytes()).isBetween(1L, 2 * maxBytes);

        follower.isDiskStalled = false;
        cluster.runUntil(30_000, cluster::hasConverged);
    }

    @Test
    void shrinksTheArrayOfAnIdleLogAfterALargeEntry() {
        var log = new RaftLog();
        log.compactThrough(log.appendEntry(1, RaftLog.COMMAND, new ByteWriter(0).writeBytes(new byte[400_000])));
        long index = log.appendEntry(1, RaftLog.COMMAND, new ByteWriter(0).writeLong(7));

        log.trimCapacity(50_000);

        var reader = new ByteReader(new byte[0]);
        log.readEntry(index, reader);
        assertThat(reader.readLong()).isEqualTo(7);
        assertThat(reader.getArray().length).isLessThan(50_000);
    }
}
