package wold.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Seeded schedules of faults. {@code -Draft.firstSeed} and {@code -Draft.seedCount} select other or more seeds. */
class RandomScheduleTest {
    private static final int CLUSTER_SIZE = 6;
    private static final int SHARD_COUNT = 2;
    private static final int STEP_COUNT = 1_500;

    @Test
    void keepsCommittedEntriesUnderFaultsAndConvergesAfterThem() {
        long firstSeed = Long.getLong("raft.firstSeed", 0);
        List<Outcome> outcomes = LongStream.range(firstSeed, firstSeed + Long.getLong("raft.seedCount", 100))
                .parallel()
                .mapToObj(RandomScheduleTest::runSchedule)
                .toList();

        assertThat(outcomes).anyMatch(outcome -> outcome.snapshotCount() > 0 && outcome.confirmedReadCount() > 0);
    }

    @Test
    void repeatsScheduleForTheSameSeed() {
        assertThat(runSchedule(7)).isEqualTo(runSchedule(7));
    }

    private record Outcome(long hash, long endNanos, long snapshotCount, long confirmedReadCount) {}

    private static Outcome runSchedule(long seed) {
        try {
            return new Schedule(seed).run();
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError("seed=" + seed + ": " + failure.getMessage(), failure);
        }
    }

    private static final class Schedule {
        private final TestCluster cluster;
        private final SplittableRandom random;
        private final int[] faultWeights = new int[11];
        private final List<List<FakeStorage.Disk>> diskImagesByNode = new ArrayList<>();
        /** At most one node at a time has lost synced state and not recovered. */
        private TestNode damagedNode;

        Schedule(long seed) {
            RaftSettings settings = seed % 3 == 0 ? RaftSettings.DEFAULT : TestCluster.SMALL_SETTINGS;
            cluster = new TestCluster(seed, seed % 4 == 3 ? 5 : 3, CLUSTER_SIZE, SHARD_COUNT, settings);
            random = cluster.random;
            for (int fault = 0; fault < faultWeights.length; fault++) {
                faultWeights[fault] = random.nextInt(4) == 0 ? 0 : 1 + random.nextInt(20);
            }
            cluster.nodes.forEach(_ -> diskImagesByNode.add(new ArrayList<>(List.of(new FakeStorage.Disk()))));
        }

        Outcome run() {
            double lossProbability = random.nextInt(3) * random.nextDouble(0.1);
            long maxJitterNanos = MILLISECONDS.toNanos(1L << random.nextInt(7));
            long maxDiskNanos = MILLISECONDS.toNanos(1L << random.nextInt(7));
            cluster.roundTripMillis = random.nextInt(2, 100);
            cluster.isLost = _ -> random.nextDouble() < lossProbability;
            cluster.duplicateProbability = random.nextDouble(0.05);
            cluster.jitterNanos =
                    () -> random.nextLong(random.nextInt(50) == 0 ? MILLISECONDS.toNanos(4_000) : maxJitterNanos);
            cluster.diskDelayNanos = () -> random.nextLong(maxDiskNanos);
            cluster.nodes.forEach(TestNode::start);
            for (int step = 0; step < STEP_COUNT; step++) {
                cluster.nodes.forEach(this::submitWork);
                for (int fault = 0; fault < faultWeights.length; fault++) {
                    if (random.nextInt(1_000) < faultWeights[fault]) {
                        injectFault(fault, cluster.nodes.get(random.nextInt(CLUSTER_SIZE)));
                    }
                }
                repairFaults(40);
                cluster.runFor(random.nextInt(40));
                checkSites();
            }
            cluster.isLost = _ -> false;
            cluster.jitterNanos = () -> 0;
            repairFaults(1);
            cluster.runFor(4_500);
            cluster.runUntil(30_000, cluster::hasConverged);
            cluster.appendCommands(1);
            cluster.runUntil(1_000, cluster::hasConverged);
            return new Outcome(
                    cluster.findLeader(0).stateMachines.get(0).hash,
                    cluster.nowNanos,
                    cluster.countSnapshots(),
                    cluster.getHistory(0).confirmedReadCount);
        }

        private void submitWork(TestNode node) {
            CheckedStateMachine stateMachine = node.stateMachines.get(random.nextInt(SHARD_COUNT));
            if (stateMachine != null && stateMachine.isServing) {
                node.runIteration(() -> {
                    for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
                        stateMachine.appendCommand(random.nextLong(), random.nextInt(20), random.nextBoolean());
                    }
                    if (random.nextInt(3) == 0) {
                        stateMachine.startRead();
                    }
                });
            }
        }

        private void injectFault(int fault, TestNode node) {
            List<FakeStorage.Disk> diskImages = diskImagesByNode.get(node.nodeId - 1);
            switch (fault) {
                case 0 -> node.crash();
                case 1 -> node.replaceDisk(node.disk);
                case 2 -> cluster.isolatedNodeIds.add(node.nodeId);
                case 3 -> node.remainingFaultPointsBeforeCrash = random.nextInt(4);
                case 4 -> node.falseSuspicionEndNanos = cluster.nowNanos + MILLISECONDS.toNanos(random.nextInt(500));
                case 5 -> node.isDiskStalled = true;
                case 6 -> diskImages.add(node.disk.copy());
                case 7 ->
                    restoreDisk(
                            node,
                            diskImages.get(random.nextInt(diskImages.size())).copy());
                case 8 -> cluster.leaderPreference = shuffleNodeIds();
                case 9 ->
                    cluster.desiredVoters = random.nextInt(4) == 0
                            ? shuffleNodeIds().stream()
                                    .limit(5)
                                    .mapToInt(nodeId -> nodeId)
                                    .toArray()
                            : IntStream.rangeClosed(1, 3)
                                    .map(site -> site + 3 * random.nextInt(2))
                                    .toArray();
                default -> cluster.nodes.forEach(each -> each.runIteration(each.storage::startCheckpoint));
            }
        }

        private void restoreDisk(TestNode node, FakeStorage.Disk image) {
            if (damagedNode != null && !hasRecovered(damagedNode)) {
                return;
            }
            if (random.nextInt(4) == 0) {
                image.records.removeIf(_ -> random.nextInt(20) == 0);
                image.rowsByShard.remove(random.nextInt(2 * SHARD_COUNT));
            }
            damagedNode = node;
            node.replaceDisk(image);
        }

        private boolean hasRecovered(TestNode node) {
            return IntStream.range(0, SHARD_COUNT).allMatch(shard -> {
                TestNode leader = cluster.findLeader(shard);
                ReplicaStatus status = node.getStatus(shard);
                if (status != null) {
                    return !status.isRecovering();
                }
                return leader != null
                        && leader.getStatus(shard).appliedIndex() >= cluster.getHistory(shard).maxCommittedIndex
                        && leader.getStatus(shard).isConfigurationCommitted()
                        && !leader.getStatus(shard).configuration().isMember(node.nodeId);
            });
        }

        /** Repairs each fault with a probability of one in {@code odds}. */
        private void repairFaults(int odds) {
            for (TestNode node : cluster.nodes) {
                if (random.nextInt(odds) == 0) {
                    cluster.isolatedNodeIds.remove(node.nodeId);
                    node.isDiskStalled = false;
                    node.remainingFaultPointsBeforeCrash = -1;
                    if (node.host == null) {
                        node.start();
                    }
                }
            }
        }

        private void checkSites() {
            for (TestNode node : cluster.nodes) {
                ReplicaStatus status = node.getStatus(0);
                List<Integer> voters =
                        status == null ? List.of() : status.configuration().voters();
                for (long voterCount : voters.stream()
                        .collect(Collectors.groupingBy(cluster::getSite, Collectors.counting()))
                        .values()) {
                    if (2 * voterCount > voters.size()) {
                        throw new AssertionError("one site has a majority of voters=" + voters);
                    }
                }
            }
        }

        private List<Integer> shuffleNodeIds() {
            var nodeIds = new ArrayList<>(cluster.leaderPreference);
            Collections.shuffle(nodeIds, random);
            return nodeIds;
        }
    }
}
