package wold.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.codec.ByteReader;
import wold.runtime.LoopStorage.Pressure;
import wold.runtime.Outbox;

/**
 * The leader's messages to node 3 share one FIFO queue, in which only snapshot chunks and large appends take time. Those of
 * the probe connection bypass it.
 */
class SlowLinkTest {
    private static final RaftSettings SMALL = TestCluster.SMALL_SETTINGS;
    private static final RaftSettings SETTINGS = new RaftSettings(
            SMALL.lazyDelayNanos(),
            SMALL.applyIntervalNanos(),
            SMALL.retryNanos(),
            SMALL.heartbeatNanos(),
            SMALL.electionTimeoutNanos(),
            SMALL.maxLogBytes(),
            SMALL.maxUncommittedBytes(),
            SMALL.maxAppendBytes(),
            SMALL.catchUpWindowBytes(),
            /* snapshotChunkBytes= */ 1,
            /* snapshotWindowChunks= */ 8,
            /* maxSnapshotCount= */ 4);

    private record ChunkId(int shard, int sequence) {}

    private final List<ChunkId> sentChunks = new ArrayList<>();
    private final Set<Integer> sequencesToDrop = new TreeSet<>();
    private int largeAppendCount;
    private long queueEndNanos;
    private long delayNanos;

    @ParameterizedTest
    @CsvSource({"1,1000", "1,1800", "4,200", "4,1800"})
    void sendsEachChunkOnce(int shardCount, int chunkMillis) {
        TestCluster cluster = startTransfer(shardCount, chunkMillis);

        cluster.runUntil(10_000 + 40L * shardCount * chunkMillis, cluster::hasConverged);

        assertThat(cluster.countSnapshots()).isEqualTo(shardCount);
        assertThat(sentChunks).doesNotHaveDuplicates();
    }

    @Test
    void completesIfEachChunkTakesThreeSeconds() {
        TestCluster cluster = startTransfer(1, 3_000);

        cluster.runUntil(130_000, cluster::hasConverged);
    }

    @Test
    void continuesAfterAShortSuspicionOfTheReceiver() {
        TestCluster cluster = startTransfer(1, 300);
        cluster.runUntil(10_000, () -> sentChunks.size() > 10);

        TestNode leader = cluster.getNode(1);
        leader.falseSuspicionEndNanos = leader.getNanos() + MILLISECONDS.toNanos(100);
        cluster.runUntil(30_000, cluster::hasConverged);

        assertThat(sentChunks).doesNotHaveDuplicates();
    }

    @Test
    void resendsLostChunksWithinTheTransfer() {
        sequencesToDrop.addAll(List.of(0, 11));
        TestCluster cluster = startTransfer(1, 10);

        cluster.runUntil(8_000, cluster::hasConverged);

        assertThat(sequencesToDrop).isEmpty();
        assertThat(cluster.getNode(1).host.getStatistics().sentSnapshotCount()).isOne();
    }

    @Test
    void sendsALogBacklogOnce() {
        sendLogBacklog(1_000, 120_000);

        assertThat(largeAppendCount).isEqualTo(4 * 10);
    }

    @Test
    void completesALogBacklogIfEachAppendTakesThreeSeconds() {
        sendLogBacklog(3_000, 360_000);
    }

    private void sendLogBacklog(int appendMillis, int timeoutMillis) {
        TestCluster cluster = TestCluster.startCluster(3, 3, 4, RaftSettings.DEFAULT);
        cluster.getNode(3).crash();
        cluster.runFor(1_000);
        cluster.appendCommands(10, RaftSettings.DEFAULT.maxAppendBytes());
        cluster.runFor(1_000);
        cluster.getNode(2).crash();
        limitLinkRate(cluster, appendMillis);

        cluster.getNode(3).start();
        cluster.runFor(1_000);
        cluster.runUntil(
                timeoutMillis,
                () -> cluster.getNode(3).stateMachines.values().stream()
                        .allMatch(stateMachine -> stateMachine.commandCount == 10));
    }

    @Test
    void sendsNoSnapshotWhileTheBacklogOfAFullFollowerIsQueued() {
        TestCluster cluster = TestCluster.startCluster(3, 3, 32, RaftSettings.DEFAULT);
        cluster.getNode(3).storage.reservePercent = 20;
        cluster.getNode(3).storage.pressure = Pressure.DISK_FULL;
        cluster.runFor(2_000);
        cluster.appendCommands(10, RaftSettings.DEFAULT.maxAppendBytes());
        cluster.runFor(1_000);
        limitLinkRate(cluster, 80);

        cluster.getNode(2).crash();
        cluster.runUntil(
                120_000,
                () -> cluster.getNode(3).stateMachines.values().stream()
                        .allMatch(stateMachine -> stateMachine.commandCount == 10));

        assertThat(cluster.getNode(1).host.getStatistics().sentSnapshotCount()).isZero();
    }

    private TestCluster startTransfer(int shardCount, int chunkMillis) {
        TestCluster cluster = TestCluster.startCluster(3, 3, shardCount, SETTINGS);
        cluster.getNode(1).storage.scratchFile.freeDiskBytes = 0;
        cluster.getNode(3).crash();
        cluster.runUnderLoad(8_000);
        limitLinkRate(cluster, chunkMillis);
        cluster.getNode(3).start();
        return cluster;
    }

    private void limitLinkRate(TestCluster cluster, int messageMillis) {
        cluster.isLost = envelope -> {
            delayNanos = 0;
            if (envelope.senderId() != 1 || envelope.targetId() != 3 || envelope.type() == Outbox.CONTACT_TYPE) {
                return false;
            }
            queueEndNanos = Math.max(queueEndNanos, cluster.nowNanos);
            if (envelope.type() == RaftMessage.SNAPSHOT_CHUNK
                    && RaftMessage.readFrom(envelope.type(), new ByteReader(envelope.body()))
                            instanceof RaftMessage.SnapshotChunk chunk
                    && chunk.rows().length > 0) {
                if (sequencesToDrop.remove(chunk.sequence())) {
                    return true;
                }
                sentChunks.add(new ChunkId(envelope.shard(), chunk.sequence()));
                queueEndNanos += MILLISECONDS.toNanos(messageMillis);
            } else if (envelope.body().length > RaftSettings.DEFAULT.maxAppendBytes()) {
                largeAppendCount++;
                queueEndNanos += MILLISECONDS.toNanos(messageMillis);
            }
            delayNanos = queueEndNanos - cluster.nowNanos;
            return false;
        };
        cluster.jitterNanos = () -> delayNanos;
    }
}
