package wold.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import wold.raft.FakeStorage;
import wold.raft.RaftSettings;
import wold.raft.TestCluster;
import wold.raft.TestNode;
import wold.raft.log.CommitWitness;

/**
 * Seeded schedules in which any number of nodes lose their disks and witnesses while the shard moves. The shard may stop,
 * but {@link CheckedStateMachine} fails a leader that lacks a commit. {@code -Draft.seedCount} selects more seeds.
 */
class RandomDiskLossTest {
    private static final int ROUND_COUNT = 6;

    @Test
    void stopsOrKeepsEveryCommit() {
        List<Boolean> isServingBySeed = LongStream.range(0, Long.getLong("raft.seedCount", 1_000))
                .parallel()
                .mapToObj(seed -> {
                    try {
                        return runSchedule(seed);
                    } catch (RuntimeException | AssertionError failure) {
                        throw new AssertionError("seed=" + seed + ": " + failure.getMessage(), failure);
                    }
                })
                .toList();
        assertThat(isServingBySeed).contains(false, true);
    }

    /** Returns whether the shard has a leader in the end. */
    private static boolean runSchedule(long seed) {
        int voterCount = seed % 4 == 3 ? 5 : 3;
        var cluster = new TestCluster(seed, voterCount, 9, 1, RaftSettings.DEFAULT);
        cluster.nodes.forEach(TestNode::start);
        cluster.runUntil(2_000, cluster::hasConverged);
        cluster.runFor(200);
        for (int round = 0; round < ROUND_COUNT; round++) {
            TestNode replacedNode = moveReplica(cluster);
            if (cluster.random.nextBoolean()) {
                replacedNode.crash();
            }
            runWithCommands(cluster, cluster.random.nextInt(1_200));
            cluster.getNode(cluster.desiredVoters[cluster.random.nextInt(voterCount)])
                    .crash();
            runWithCommands(cluster, cluster.random.nextInt(1_500));
            for (TestNode node : cluster.nodes) {
                if (node.host != null && cluster.random.nextInt(10) <= seed % 10) {
                    node.replaceDisk(new FakeStorage.Disk());
                    node.witness = new CommitWitness(1);
                }
                if (node.host == null) {
                    node.start();
                }
            }
            runWithCommands(cluster, cluster.random.nextInt(3_000));
        }
        return cluster.findLeader(0) != null;
    }

    /** Moves a replica within its site, and returns the node that it leaves. */
    private static TestNode moveReplica(TestCluster cluster) {
        List<Integer> voters = Arrays.stream(cluster.desiredVoters).boxed().toList();
        int sourceId = voters.get(cluster.random.nextInt(voters.size()));
        int targetId = IntStream.of(sourceId + 2, sourceId + 5)
                .map(index -> index % cluster.nodes.size() + 1)
                .filter(nodeId -> !voters.contains(nodeId))
                .findFirst()
                .orElseThrow();
        cluster.desiredVoters = voters.stream()
                .mapToInt(nodeId -> nodeId == sourceId ? targetId : nodeId)
                .toArray();
        return cluster.getNode(sourceId);
    }

    private static void runWithCommands(TestCluster cluster, int millis) {
        for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 50) {
            if (cluster.findLeader(0) != null) {
                cluster.appendCommands(1);
            }
            cluster.runFor(50);
        }
    }
}
