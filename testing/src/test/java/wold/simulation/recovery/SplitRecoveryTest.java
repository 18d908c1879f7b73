package wold.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wold.item.ShardRanges;
import wold.item.ShardSplit;
import wold.node.recovery.ResetPlan;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.simulation.fault.SplitDriver;
import wold.transaction.replica.AppliedRange;

/** {@code cluster recover} after two sites lose their disks at a random moment of concurrent splits. */
class SplitRecoveryTest {
    private static final int SHARD_COUNT = 3;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("wold.seedCount", 40));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsTheItemsAndTokensThatEverySiteHadBeforeTheSplits(long seed) {
        var random = new SplittableRandom(seed);
        var scenario = new Scenario(SHARD_COUNT);
        SimulatedCluster cluster = scenario.cluster;
        Map<String, Write> writeByKey = new LinkedHashMap<>();
        for (int index = 0; index < 8 * SHARD_COUNT; index++) {
            String key = scenario.createKey(index % SHARD_COUNT);
            writeByKey.put(key, scenario.createTransaction(key));
            scenario.commitWrite(SITE_A, writeByKey.get(key));
        }
        scenario.simulation.waitUntilQuiescent();

        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            SplitDriver.startSplit(cluster.listLoops().getFirst(), shard);
        }
        scenario.scheduler.runFor(random.nextLong(2_500 * MILLISECOND));
        loseTwoSites(scenario, random);

        var driver = new ResetDriver(cluster);
        ResetPlan plan = driver.createPlan();
        assertThat(plan.orders()).isNotEmpty();
        assertThat(driver.auditTransactions(plan).transactions()).isEmpty();
        driver.executePlan(plan);
        scenario.simulation.waitUntilQuiescent();

        writeByKey.forEach((key, write) -> {
            scenario.assertApplied(key, write);
            scenario.commitWrite(SITE_A, write);
            scenario.assertApplied(key, write);
        });
        assertThat(driver.createPlan().orders()).isEmpty();
        assertEachReplicaHasItsSplits(scenario);
    }

    /** A stream shard ends where the replica's list says, and starts where the map's does. */
    private static void assertEachReplicaHasItsSplits(Scenario scenario) {
        ShardRanges ranges = SplitDriver.findNewestRanges(scenario.cluster);
        ranges.streamDataShards()
                .forEach(shard -> assertThat(scenario.simulation.inspector.listReplicas(shard))
                        .allSatisfy(replica -> assertThat(replica.loop()
                                        .getNodeLoop()
                                        .getTransactions()
                                        .findState(shard)
                                        .getSplits()
                                        .getPastSplits())
                                .extracting(AppliedRange.PastSplit::timestamp)
                                .isEqualTo(ranges.getSplits().stream()
                                        .filter(split -> split.parent() == shard && split.isPublished())
                                        .map(ShardSplit::timestamp)
                                        .toList())));
    }

    /** The surviving site has lagged, so its replicas and maps can be in different phases of a split. */
    private static void loseTwoSites(Scenario scenario, SplittableRandom random) {
        SimulatedCluster cluster = scenario.cluster;
        int survivingSite = random.nextInt(3);
        int laggingShard = random.nextInt(2 * SHARD_COUNT + 1);
        Runnable repair = random.nextBoolean()
                ? cluster.isolateSite(survivingSite)
                : cluster.network.addFilter((_, receiver, type, address) ->
                        receiver.site == survivingSite && address == laggingShard && Scenario.isRaftMessage(type)
                                ? MessageFilter.DROP
                                : MessageFilter.PASS);
        scenario.scheduler.runFor(random.nextLong(3 * SECOND));

        int sparedIndex = random.nextInt(4);
        for (int offset = 1; offset < 3; offset++) {
            List<SimulatedMachine> machines = cluster.listSite((survivingSite + offset) % 3);
            for (int index = 0; index < machines.size(); index++) {
                if (index != sparedIndex) {
                    var _ = machines.get(index).unmountDisk(true, MILLISECOND);
                }
            }
        }
        repair.run();
        scenario.scheduler.runFor(5 * SECOND);
    }
}
