package wold.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.routing.Topologies.createMember;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.metadata.PlacementSettings;
import wold.routing.NodeEntry;
import wold.routing.Topologies;
import wold.routing.Topology;

/** Leader shedding and weights in a closed loop. Site a has the nodes 1, 4, 7 and 10, with 64 shards each. */
class LoadBalancingTest {
    private ControlPlaneCluster cluster = new ControlPlaneCluster(4, 255);

    @Test
    void nodeWithHalfOfItsCpuShedsLeadersWithinSecondsAndKeepsNoneUntilItRecovers() {
        halveCpuOfFirstLeader();
        cluster.runUntil(4_000, () -> cluster.getUtilization(1) < 1);
        assertThat(getTopology().getLeaderPlacement().shedShards().stream())
                .hasSize(64)
                .allMatch(shard -> getTopology().getCandidates(shard)[0] == 2);
        for (int second = 0; second < 180; second++) {
            cluster.runFor(1_000);
            assertThat(getTopology().getNodes()).allMatch(node -> cluster.getUtilization(node.getId()) < 1);
        }
        assertMapIsStable();
        cluster.cpuShareByNodeId.clear();
        cluster.runUntil(8_000, () -> countShedShards() == 0);
    }

    @Test
    void nodeWithHalfOfItsCpuShedsLeadersWithinThreeSeconds() {
        halveCpuOfFirstLeader();
        cluster.runUntil(3_000, () -> cluster.getUtilization(1) < 1);
    }

    @Test
    void shedLeadersReturnToTheirSiteWithinThreeMinutes() {
        halveCpuOfFirstLeader();
        cluster.runFor(183_000);
        assertThat(countShedShards()).isZero();
        assertMapIsStable();
    }

    @Test
    void substituteAtTheThirdSiteKeepsItsWeight() {
        setLeaderUtilization(0.82);
        IntStream.of(2, 5, 8, 11).forEach(cluster::stopNode);
        cluster.runFor(5_000);
        cluster.cpuShareByNodeId.put(1, 0.5);
        cluster.runUntil(10_000, () -> countShedShards() == 64);

        for (int second = 0; second < 150; second++) {
            cluster.runFor(1_000);
            assertThat(getTopology().getNode(3).weight()).isEqualTo(NodeEntry.DEFAULT_WEIGHT);
        }
    }

    @Test
    void noiseThatMovesBetweenMachinesChangesNothing() {
        setLeaderUtilization(0.7);
        for (int round = 0; round < 12; round++) {
            cluster.cpuShareByNodeId.clear();
            cluster.cpuShareByNodeId.put(1 + 3 * (round % 4), 0.75);
            cluster.runFor(30_000);
        }
        assertThat(cluster.getHost(3).getMap().version()).isZero();
    }

    @Test
    void weightsRelieveTheSlowestOfMachinesThatDifferTwofold() {
        createUnequalMachines();
        cluster.runFor(700_000);
        getTopology().getNodes().forEach(node -> {
            assertThat(cluster.getUtilization(node.getId())).isLessThan(0.85);
            assertThat(node.weight()).isLessThanOrEqualTo(NodeEntry.DEFAULT_WEIGHT);
        });
        double meanPeerCount = getTopology().getNodes().stream()
                .mapToLong(node -> countReplicaPeers(node.getId()))
                .average()
                .orElseThrow();
        assertThat(meanPeerCount).isLessThan(6);
        assertMapIsStable();
    }

    @Test
    void weightsEqualizeMachinesWithinTwoMinutesAndAddFewReplicaPeers() {
        createUnequalMachines();
        cluster.runFor(120_000);
        getTopology().getNodes().forEach(node -> {
            assertThat(cluster.getUtilization(node.getId())).isLessThan(0.75);
            assertThat(countReplicaPeers(node.getId())).isLessThanOrEqualTo(6);
        });
        assertMapIsStable();
    }

    @Test
    void generalOverloadMovesNothingAlthoughOnlyTheSlowestNodeIsSaturated() {
        cluster.cpuShareByNodeId.put(1, 0.9);
        setLeaderUtilization(0.95);
        assertMapIsStable();
        setLeaderUtilization(1.5);
        assertMapIsStable();
    }

    @Test
    void onlyNodeOfItsSiteShedsIfItIsStarvedButNotIfItIsOverloaded() {
        cluster = new ControlPlaneCluster(1, 255);
        setLeaderUtilization(1.5);
        assertMapIsStable();
        setLeaderUtilization(0.6);
        IntStream.rangeClosed(1, 3).forEach(nodeId -> cluster.cpuShareByNodeId.put(nodeId, 0.5));
        assertMapIsStable();
        cluster.cpuShareByNodeId.keySet().removeIf(nodeId -> nodeId > 1);
        cluster.runUntil(3_000, () -> countShedShards() == 256);
        assertMapIsStable();
        cluster.cpuShareByNodeId.clear();
        cluster.runUntil(3_000, () -> countShedShards() < 256);
        cluster.runUntil(3_000, () -> countShedShards() == 0);
    }

    @Test
    void shedsNothingToASaturatedFollower() {
        setLeaderUtilization(0.6);
        cluster.cpuShareByNodeId.put(1, 0.5);
        cluster.cpuShareByNodeId.put(2, 0.25);
        cluster.runFor(15_000);
        assertThat(cluster.getHost(3).getMap().version()).isZero();
    }

    @Test
    void spreadsLeadersOverTwoSitesAndKeepsThemThereWhileANodeIsDown() {
        cluster.settings = PlacementSettings.DEFAULT.withPolicies(PlacementSettings.DEFAULT.replacementDelayNanos(), 2);
        Topologies.createMembers(4).forEach(cluster::startNode);
        cluster.runFor(3_000);
        assertThat(IntStream.range(0, 256).filter(shard -> getTopology().getCandidates(shard)[0] % 3 == 2))
                .hasSize(128);
        long mapVersion = cluster.getHost(3).getMap().version();
        cluster.stopNode(1);
        cluster.runFor(20_000);
        assertThat(cluster.getHost(3).getMap().version()).isEqualTo(mapVersion);
    }

    @Test
    void nodeWithSmallDiskGivesUpReplicasOneAtATimeAndRegainsThemWithALargerDisk() {
        setLeaderUtilization(0.7);
        cluster.diskCapacityByNodeId.put(1, 80L);
        cluster.runUntil(360_000, () -> {
            assertThat(getTopology().getMoves()).hasSizeLessThanOrEqualTo(1);
            return cluster.countReplicas(1) == 54;
        });
        cluster.diskCapacityByNodeId.clear();
        cluster.runUntil(360_000, () -> cluster.countReplicas(1) > 54);
    }

    @Test
    void nodeWithSmallDiskGetsSmallerShareWithinTwoMinutes() {
        cluster.diskCapacityByNodeId.put(1, 80L);
        cluster.runFor(120_000);
        assertThat(cluster.countReplicas(1)).isLessThan(48);
        assertMapIsStable();
    }

    @Test
    void repairsOnlyOntoDisksWithRoomAndFinishesWhenANodeJoins() {
        Topologies.createMembers(4).forEach(member -> cluster.diskCapacityByNodeId.put(member.id(), 90L));
        cluster.stopNode(3);
        cluster.runFor(60_000);
        assertThat(IntStream.of(3, 6, 9, 12).map(cluster::countReplicas)).containsExactly(40, 72, 72, 72);
        cluster.startNode(createMember("c", 4));
        cluster.runUntil(10_000, () -> cluster.countReplicas(3) == 0);
        assertThat(getTopology().hasState(3, NodeEntry.State.DEAD)).isTrue();
    }

    private void halveCpuOfFirstLeader() {
        setLeaderUtilization(0.6);
        cluster.runFor(5_000);
        cluster.cpuShareByNodeId.put(1, 0.5);
    }

    private void createUnequalMachines() {
        cluster = new ControlPlaneCluster(10, 255);
        IntStream.range(0, 10).forEach(index -> cluster.cpuShareByNodeId.put(3 * index + 1, 0.5 + index / 18.0));
        setLeaderUtilization(0.48);
    }

    private void setLeaderUtilization(double utilization) {
        cluster.cpuPerReplica = utilization / 2 / cluster.countReplicas(1);
    }

    private void assertMapIsStable() {
        cluster.runFor(200);
        long mapVersion = cluster.getHost(3).getMap().version();
        cluster.runFor(60_000);
        assertThat(cluster.getHost(3).getMap().version()).isEqualTo(mapVersion);
    }

    private int countShedShards() {
        return getTopology().getLeaderPlacement().shedShards().cardinality();
    }

    private long countReplicaPeers(int nodeId) {
        return IntStream.range(0, 256)
                .filter(shard -> getTopology().isCandidate(shard, nodeId))
                .flatMap(shard -> Arrays.stream(getTopology().getReplicas(shard)))
                .filter(peerId -> peerId != nodeId)
                .distinct()
                .count();
    }

    private Topology getTopology() {
        return cluster.listMaps().getFirst().topology();
    }
}
