package wold.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.raft.log.RaftLog;

/** The heap that a log takes after a replay and during a catch-up. */
class LogHeapTest {
    private static final int MAX_LOG_BYTES = 64 << 10;

    @Test
    void replaysALogOfManyTimesItsShareOfTheHeap() throws Exception {
        TestCluster cluster = TestCluster.startCluster(3, 3, 1, RaftSettings.DEFAULT.withMaxLogBytes(MAX_LOG_BYTES));
        cluster.appendCommands(200, 10_000);
        cluster.runUntil(30_000, cluster::hasConverged);
        List.of(1, 2, 3).forEach(nodeId -> cluster.getNode(nodeId).crash());

        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            cluster.getNode(nodeId).start();
            var loop = (RaftLoop) ReflectionSupport.tryToReadFieldValue(
                            RaftHost.class.getDeclaredField("loop"), cluster.getNode(nodeId).host)
                    .get();
            RaftLog log = loop.groupsByShard[0].log;
            assertThat(log.getByteCount(log.getBaseIndex(), log.getLastIndex())).isGreaterThan(20 * MAX_LOG_BYTES);
            assertThat(log.prefetchArrays()).isLessThan(2 * MAX_LOG_BYTES);
        }
        cluster.runUntil(30_000, cluster::hasConverged);
    }

    @Test
    void boundsTheUnappliedEntriesOfASlowFollower() {
        TestCluster cluster = TestCluster.startCluster(3, 3, 1, RaftSettings.DEFAULT.withMaxLogBytes(MAX_LOG_BYTES));
        TestNode follower = cluster.getNode(3);
        follower.taskDelayNanos = MILLISECONDS.toNanos(500);
        long maxBacklog = 0;
        for (int count = 0; count < 20; count++) {
            cluster.appendCommands(3_000, 20);
            cluster.runFor(50);
            maxBacklog = Math.max(
                    maxBacklog,
                    follower.getStatus(0).lastIndex() - follower.getStatus(0).appliedIndex());
        }
        assertThat(follower.getStatus(0).lastIndex()).isGreaterThan(50_000);
        assertThat(maxBacklog).isLessThan(10_000);
    }

    @Test
    void readsEvictedEntriesLikeThoseOnTheHeap() {
        var random = new Random(1);
        var evicting = new RaftLog();
        var expected = new RaftLog();
        for (int step = 0; step < 20_000; step++) {
            long index = random.nextLong(expected.getBaseIndex(), expected.getLastIndex() + 1);
            byte[] body = new byte[random.nextInt(random.nextBoolean() ? 50 : 20_000)];
            random.nextBytes(body);
            int action = random.nextInt(20);
            for (RaftLog log : List.of(evicting, expected)) {
                switch (action) {
                    case 0 -> log.truncateAfter(index);
                    case 1 -> log.compactThrough(index);
                    case 2 -> log.trimCapacity(1_000);
                    default -> log.appendEntry(1 + step / 30, RaftLog.COMMAND, new ByteWriter(0).writeBytes(body));
                }
            }
            if (step / 200 % 2 == 0) {
                evicting.evictEntries(random.nextInt(40_000));
            }
            if (index < expected.getLastIndex()) {
                assertThat(readEntry(evicting, index + 1)).isEqualTo(readEntry(expected, index + 1));
                assertThat(encodeSpan(evicting, index)).isEqualTo(encodeSpan(expected, index));
            }
        }
    }

    private static byte[] readEntry(RaftLog log, long index) {
        var reader = new ByteReader(new byte[0]);
        assertThat(log.readEntry(index, reader)).isEqualTo(RaftLog.COMMAND);
        return reader.readRaw(reader.getRemaining());
    }

    private static byte[] encodeSpan(RaftLog log, long previousIndex) {
        var writer = new ByteWriter(0);
        log.writeSpan(writer, previousIndex, log.getLastIndex());
        return writer.toByteArray();
    }

    /** A node with a large heap and one busy shard can replay that much. The entries are outside the heap. */
    @Test
    void readsEntriesBeyondOffsetOfTwoGibibytes() {
        var log = new RaftLog();
        var body = new ByteWriter(0).writeRaw(new byte[1 << 20], 0, 1 << 20);
        int entryCount = 2060;
        try {
            for (int index = 1; index <= entryCount; index++) {
                body.overwriteInt(0, index);
                log.appendEntry(1, RaftLog.COMMAND, body);
                log.evictEntries(index < entryCount - 2 ? 0 : Long.MAX_VALUE);
            }
            assertThat(1.0 * log.getByteCount(0, entryCount)).isEqualTo(entryCount * (body.getLength() + 4.0));
            assertThat(log.exceedsByteCount(0, entryCount, 1 << 20)).isTrue();
            assertThat(log.findSpanEnd(2046, entryCount, 5 << 20)).isEqualTo(2050);
            assertThat(log.findSpanStart(2050, 5 << 20)).isEqualTo(2046);
            assertThat(encodeSpan(log, 2046).length).isBetween(14 << 20, 15 << 20);
            for (int index = 2040; index <= entryCount; index++) {
                assertThat(new ByteReader(readEntry(log, index)).readInt()).isEqualTo(index);
                log.compactThrough(index);
            }
        } finally {
            log.reset(0, 0);
        }
    }
}
