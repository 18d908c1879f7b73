package wold.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.routing.Topologies.createMember;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.metadata.PlacementSettings;
import wold.routing.NodeEntry;
import wold.routing.Topologies;
import wold.routing.Topology;

/** The shares of leaders and replicas in a closed loop. Site a has the nodes 1, 4, 7 and 10, with 64 shards each. */
class LoadBalancingTest {
    private final ControlPlaneCluster cluster = new ControlPlaneCluster(4, 255);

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
    void nodeWithSmallDiskGivesUpReplicasAndRegainsThemWithALargerDisk() {
        cluster.diskCapacityByNodeId.put(1, 60L);
        cluster.runFor(30_000);
        assertThat(cluster.countReplicas(1)).isEqualTo(48);
        assertMapIsStable();
        cluster.diskCapacityByNodeId.clear();
        cluster.runUntil(30_000, () -> cluster.countReplicas(1) == 64);
    }

    @Test
    void movesNothingIfEveryDiskOfTheSiteIsNearlyFull() {
        IntStream.of(1, 4, 7, 10).forEach(nodeId -> cluster.diskCapacityByNodeId.put(nodeId, 65L + nodeId));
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

    private void assertMapIsStable() {
        cluster.runFor(200);
        long mapVersion = cluster.getHost(3).getMap().version();
        cluster.runFor(60_000);
        assertThat(cluster.getHost(3).getMap().version()).isEqualTo(mapVersion);
    }

    private Topology getTopology() {
        return cluster.listMaps().getFirst().topology();
    }
}
