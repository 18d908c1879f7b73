package wold.raft;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.raft.log.RaftLog;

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
    void resumesAFollowerWhoseEntriesWereCompactedDuringAStallOfTheLeader() {
        TestCluster cluster = TestCluster.startCluster(3, 3, 4, RaftSettings.DEFAULT.withMaxLogBytes(4_000));
        TestNode leader = cluster.getNode(1);
        long heartbeatMillis = NANOSECONDS.toMillis(cluster.settings.heartbeatNanos());
        // Node 3 misses three entries, and its rejections arrive only after the leader has stopped sending.
        cluster.isLost = envelope -> envelope.targetId() == 3;
        leader.runIteration(() -> IntStream.range(0, 3)
                .forEach(value -> leader.stateMachines.get(0).appendCommand(value, 500, true)));
        cluster.runFor(50);
        var rejections = new ArrayList<TestCluster.Envelope>();
        cluster.isLost = envelope -> envelope.type() == RaftMessage.REJECTION && rejections.add(envelope);
        cluster.runFor(3 * heartbeatMillis);
        leader.isDiskStalled = true;
        cluster.appendCommands(1);
        cluster.runFor(2 * heartbeatMillis + 200);
        cluster.isLost = _ -> false;
        rejections.forEach(cluster::sendMessage);
        cluster.runFor(100);

        // The first append compacts the log, and the second replaces its arrays.
        cluster.appendCommands(1, (int) cluster.settings.maxLogBytes());
        cluster.runFor(300);
        cluster.appendCommands(500);
        leader.isDiskStalled = false;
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
