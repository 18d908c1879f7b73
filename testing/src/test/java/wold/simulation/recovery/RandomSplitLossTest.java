package wold.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wold.item.HashRange;
import wold.item.KeyLayout;
import wold.item.ShardRanges;
import wold.node.NodeLoop;
import wold.raft.ReplicaStatus;
import wold.runtime.Row;
import wold.simulation.Scenario;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedDisk;
import wold.simulation.SimulatedLoop;
import wold.simulation.SimulatedMachine;
import wold.simulation.fault.SplitDriver;
import wold.transaction.protocol.CommandCodec;
import wold.transaction.replica.AppliedRange.PastSplit;
import wold.transaction.replica.ShardState;

/**
 * Shards split and move. Each node then keeps its disk, loses it, or gets an image from a random phase, and the recovery must serve
 * every row of each shard's longest surviving log. It must also serve the first items that any replica of the first shard still has.
 */
class RandomSplitLossTest {
    private static final int METADATA_SHARD = 1;
    private static final int STEP_COUNT = 4;
    private static final List<String> FAULT_POINTS = List.of(
            "split.afterBatchAppended",
            "split.afterDrainStart",
            "split.afterSplitAppended",
            "split.afterSplitApplied",
            "split.afterActivation",
            "split.beforeFinish",
            "raft.beforeSnapshotInstall",
            "raft.beforeReplicaErase");

    /** {@code keys} are those that the replica stores, and that no entry of its log discards. */
    private record ReplicaRows(ReplicaStatus status, boolean hasRange, List<ByteBuffer> keys) {}

    private record DiskState(SimulatedDisk.Image image, List<ReplicaRows> replicas) {}

    private final SplitLossFixture fixture = new SplitLossFixture(1);
    private final Scenario scenario = fixture.scenario;
    private final SimulatedCluster cluster = fixture.cluster;
    private final Map<SimulatedMachine, List<DiskState>> statesByMachine = new LinkedHashMap<>();

    static LongStream listSeeds() {
        // The last two need a copy from a shorter log.
        return LongStream.concat(
                LongStream.rangeClosed(Long.getLong("wold.firstSeed", 1), Long.getLong("wold.seedCount", 24)),
                LongStream.of(39, 47));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void servesTheRowsOfTheLongestSurvivingLogs(long seed) {
        var random = new SplittableRandom(seed);
        // The first map that each disk has names the added nodes, which get shards only after splits.
        fixture.addNodes(random.nextInt(3));
        List<String> firstKeys = fixture.writeItems(12);
        recordDiskStates();
        for (int step = 0, stepCount = random.nextInt(1, STEP_COUNT + 1); step < stepCount; step++) {
            runStep(random);
        }

        List<ReplicaRows> survivors = loseDisks(random, (int) (seed % 8));
        scenario.scheduler.runFor(20 * SECOND);
        // An intact shard has caught its old replicas up by now.
        long retainedHash = findRetainedHash();
        fixture.recoverCluster();

        Set<ByteBuffer> expectedKeys = selectExpectedKeys(survivors);
        firstKeys.stream()
                .map(scenario.client.model::getEncodedKey)
                .filter(key -> Integer.toUnsignedLong((int) KeyLayout.getPrefix(key)) < retainedHash)
                .forEach(key -> expectedKeys.add(ByteBuffer.wrap(key)));
        fixture.assertServed(fixture.writeByKey.keySet().stream()
                .filter(key -> expectedKeys.contains(ByteBuffer.wrap(scenario.client.model.getEncodedKey(key))))
                .toList());
        assertThat(fixture.getRanges().listUnfinishedSplits()).isEmpty();
    }

    /** Starts a split while a replica may lag, and records the disks at a fault point and at a random later time. */
    private void runStep(SplittableRandom random) {
        ShardRanges ranges = fixture.getRanges();
        Runnable resumeReplication =
                fixture.dropReplication(random.nextInt(1, 5), random.nextInt(ranges.getGroupCount() + 1));
        fixture.writeItems(6);
        String faultPoint = FAULT_POINTS.get(random.nextInt(FAULT_POINTS.size()));
        boolean[] isReached = {false};
        cluster.faultPoints.armFault((_, name, _) -> name.equals(faultPoint), _ -> isReached[0] = true);
        SplitDriver.startSplit(
                cluster.listLoops().getFirst(), ranges.getShardOfOrdinal(random.nextInt(ranges.getDataShardCount())));
        for (int millis = 0; !isReached[0] && millis < 5_000; millis += 5) {
            scenario.scheduler.runFor(5 * MILLISECOND);
        }
        recordDiskStates();
        scenario.scheduler.runFor(random.nextLong(random.nextBoolean() ? SECOND : 8 * SECOND));
        recordDiskStates();
        resumeReplication.run();
    }

    /** The sites in {@code siteMask} have no current disk. Without any, the nodes of some shards have none. */
    private List<ReplicaRows> loseDisks(SplittableRandom random, int siteMask) {
        Set<SimulatedMachine> lostMachines =
                new HashSet<>(cluster.listMachines(machine -> (siteMask >> machine.site & 1) != 0));
        if (Integer.bitCount(siteMask) < 2) {
            for (int count = 0; count < 2; count++) {
                lostMachines.addAll(
                        fixture.listHolders(random.nextInt(fixture.getRanges().getGroupCount())));
            }
        }
        int imageSite = random.nextInt(3);
        boolean hasOldMapFiles = random.nextInt(3) == 0;
        List<ReplicaRows> survivors = new ArrayList<>();
        cluster.machines.forEach(Scenario::killMachine);
        statesByMachine.forEach((machine, states) -> {
            DiskState state = states.getLast();
            if (lostMachines.contains(machine)) {
                var _ = machine.unmountDisk(true, SimulatedMachine.UNTIL_STARTED);
                boolean hasMap = states.getFirst().replicas().stream()
                        .anyMatch(replica -> replica.status().shard() == METADATA_SHARD);
                if (machine.site != imageSite || (random.nextInt(4) == 0 && !hasMap)) {
                    return;
                }
                state = states.get(hasMap && hasOldMapFiles ? 0 : random.nextInt(states.size()));
            }
            SimulatedDisk.Image image = lostMachines.contains(machine) ? state.image() : machine.disk.createImage();
            if (hasOldMapFiles) {
                SplitLossFixture.replaceMapFiles(image, states.getFirst().image());
            }
            machine.disk.restoreImage(image);
            survivors.addAll(state.replicas());
        });
        scenario.scheduler.runFor(SECOND);
        cluster.machines.forEach(SimulatedMachine::startProcess);
        return survivors;
    }

    /** A child without a range has only a copy, which its parent replaces. */
    private static Set<ByteBuffer> selectExpectedKeys(List<ReplicaRows> survivors) {
        Map<Integer, List<ReplicaRows>> replicasByShard = new TreeMap<>();
        survivors.forEach(replica -> replicasByShard
                .computeIfAbsent(replica.status().shard(), _ -> new ArrayList<>())
                .add(replica));
        Set<ByteBuffer> keys = new HashSet<>();
        for (List<ReplicaRows> replicas : replicasByShard.values()) {
            ReplicaRows longest = Collections.max(
                    replicas,
                    Comparator.<ReplicaRows>comparingLong(
                                    replica -> replica.status().lastTerm())
                            .thenComparingLong(replica -> replica.status().lastIndex()));
            if (longest.hasRange()) {
                keys.addAll(longest.keys());
            }
        }
        return keys;
    }

    /** Returns the hash below which a replica of the first shard has the first items, in its store or its log. */
    private long findRetainedHash() {
        return scenario.simulation.inspector.listReplicas(0).stream()
                .filter(replica -> replica.status().lastIndex() > 0)
                .map(replica -> replica.loop().getNodeLoop().getTransactions().findState(0))
                .mapToLong(state -> state.getSplits().copyState().findDiscardedHash())
                .max()
                .orElse(0);
    }

    private void recordDiskStates() {
        Map<ShardState, List<Row>> rowsByState = new LinkedHashMap<>();
        for (SimulatedLoop loop : cluster.listLoops()) {
            loop.execute(() -> loop.getNodeLoop().getRaft().listStatuses().forEach(status -> {
                ShardState state = loop.getNodeLoop().getTransactions().findState(status.shard());
                if (state != null) {
                    state.getStore()
                            .scan(
                                    HashRange.ALL_KEYS,
                                    false,
                                    Integer.MAX_VALUE,
                                    Integer.MAX_VALUE,
                                    rows -> rowsByState.put(state, rows));
                }
            }));
        }
        scenario.scheduler.runFor(10 * MILLISECOND);

        for (SimulatedMachine machine : cluster.machines) {
            List<ReplicaRows> replicas = new ArrayList<>();
            cluster.listLoops().stream()
                    .filter(loop -> loop.process == machine.getProcess())
                    .map(SimulatedLoop::getNodeLoop)
                    .forEach(loop -> loop.getRaft()
                            .listStatuses()
                            .forEach(status -> replicas.add(describeReplica(loop, status, rowsByState))));
            statesByMachine
                    .computeIfAbsent(machine, _ -> new ArrayList<>())
                    .add(new DiskState(machine.disk.createImage(), replicas));
        }
    }

    private static ReplicaRows describeReplica(
            NodeLoop loop, ReplicaStatus status, Map<ShardState, List<Row>> rowsByState) {
        ShardState state = loop.getTransactions().findState(status.shard());
        if (state == null || state.getRange() == null) {
            return new ReplicaRows(status, false, List.of());
        }
        List<PastSplit> pastSplits = state.getSplits().getPastSplits();
        boolean[] discardsAllSplits = {state.getSplits().getHandover() == null};
        long[] endHash = {HashRange.HASH_COUNT};
        var _ = loop.getRaft().visitCommands(status.shard(), (_, index, command) -> {
            CommandCodec.Type type = CommandCodec.readType(command);
            if (index > status.appliedIndex() && type == CommandCodec.Type.SPLIT) {
                endHash[0] = CommandCodec.readSplit(command).childRange().start();
                discardsAllSplits[0] = false;
            } else if (index > status.appliedIndex() && type == CommandCodec.Type.FINISH_SPLIT) {
                discardsAllSplits[0] |= command.readVarint() != status.shard();
            }
        });
        List<Long> splitHashes =
                new ArrayList<>(pastSplits.stream().map(PastSplit::splitHash).toList());
        if (endHash[0] < HashRange.HASH_COUNT) {
            splitHashes.add(endHash[0]);
        }
        long discardedHash = splitHashes.stream()
                .limit(splitHashes.size() - (discardsAllSplits[0] ? 0L : 1L))
                .reduce(HashRange.HASH_COUNT, Math::min);

        return new ReplicaRows(
                status,
                true,
                rowsByState.getOrDefault(state, List.of()).stream()
                        .filter(row -> Integer.toUnsignedLong((int) KeyLayout.getPrefix(row.key())) < discardedHash)
                        .map(row -> ByteBuffer.wrap(row.key()))
                        .toList());
    }
}
