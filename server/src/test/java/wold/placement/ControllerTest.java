package wold.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.routing.Topologies.createMember;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.metadata.MapCommand;
import wold.metadata.Seed;
import wold.placement.health.HeartbeatCollector;
import wold.routing.Member;
import wold.routing.NodeEntry;
import wold.routing.NodeEntry.State;
import wold.routing.Topologies;
import wold.routing.Topology;

class ControllerTest {
    private ControlPlaneCluster cluster = new ControlPlaneCluster(2, 255);

    @Test
    void deadNodeWithEmptyDiskRejoinsAfterItsSeedsWereRemoved() {
        cluster = new ControlPlaneCluster(1, 255);
        Topologies.SITES.forEach(site -> cluster.startNode(createMember(site, 1)));
        Member returning = createMember("a", 2);
        cluster.startNode(returning);
        cluster.runFor(3_000);
        for (Member founder : Topologies.createMembers(1)) {
            cluster.awaitStatus(callback -> cluster.getHost(4).removeNode(null, founder.name(), callback));
            cluster.runUntil(
                    60_000, () -> cluster.getHost(4).getMap().topology().hasState(founder.id(), State.REMOVED));
            cluster.stopNode(founder.id());
        }
        cluster.stopNode(returning.id());
        cluster.diskByNodeId.remove(returning.id());
        cluster.runUntil(60_000, () -> cluster.getHost(4).getMap().topology().hasState(returning.id(), State.DEAD));
        cluster.runFor(5_000);
        cluster.startNode(returning);
        cluster.runUntil(30_000, () -> cluster.getHost(4).getMap().topology().hasState(returning.id(), State.ACTIVE));
    }

    @Test
    void healthyClusterNeverWritesMap() {
        cluster.runFor(60_000);
        assertThat(cluster.listMaps()).allMatch(map -> map.version() == 0);
    }

    @Test
    void movesLeadersToNearestPairOfSites() {
        cluster.roundTripMillisByPair = Map.of("ab", 80, "ac", 60, "bc", 40);
        cluster.runFor(10_000);
        assertThat(getTopology().getLeaderSites()).containsExactly("b", "c", "a");
    }

    @Test
    void putsThePreferredSiteFirst() {
        cluster.awaitStatus(
                callback -> cluster.getHost(2).sendCommand(null, new MapCommand.UpdateSite("c", 1, null), callback));
        cluster.runUntil(10_000, () -> getTopology().getLeaderSites().equals(List.of("c", "a", "b")));
        assertThat(getTopology().getSites()).containsExactly("a", "b", "c");
    }

    @Test
    void followsLongerRoundTripOnlyAfterMinutes() {
        cluster.runFor(2_000);
        cluster.roundTripMillisByPair = Map.of("ab", 400, "ac", 400, "bc", 80);
        cluster.runFor(240_000);
        assertThat(getTopology().getLeaderSites()).containsExactly("a", "b", "c");
        cluster.runUntil(400_000, () -> getTopology().getLeaderSites().equals(List.of("b", "c", "a")));
    }

    @Test
    void replacesDeadNodeAndRebalancesWhenItReturns() {
        cluster.stopNode(4);
        cluster.runFor(25_000);
        assertThat(countReplicas(4)).isEqualTo(128);
        cluster.runFor(10_000);
        assertThat(countReplicas(1)).isEqualTo(256);
        cluster.startNode(createMember("a", 1));
        cluster.runFor(20_000);
        assertThat(countReplicas(4)).isEqualTo(128);
        assertThat(getTopology().getMoves()).isEmpty();
    }

    @Test
    void keepsTheMapUntilADeadNodeIsReplaced() {
        cluster.stopNode(1);
        cluster.runFor(24_000);
        assertThat(cluster.getHost(2).getMap().version()).isZero();
        cluster.runUntil(20_000, () -> countReplicas(4) == 256);
        assertThat(getTopology().getLeaderSites()).containsExactly("a", "b", "c");
    }

    @Test
    void newControllerContinuesReplacementDelay() {
        cluster.runFor(2_000);
        cluster.stopNode(3);
        cluster.runFor(25_000);
        cluster.stopNode(4);
        cluster.runUntil(7_000, () -> getTopology().hasState(3, State.DEAD));
    }

    @Test
    void newReplicaOfMetadataGroupContinuesReplacementDelay() {
        cluster.runFor(2_000);
        cluster.stopNode(4);
        cluster.runFor(10_000);
        cluster.stopNode(3);
        cluster.runUntil(25_000, () -> getTopology().getReplicas(255)[0] == 1);
        assertThat(getTopology().hasState(3, State.ACTIVE)).isTrue();
        cluster.runUntil(12_000, () -> getTopology().hasState(3, State.DEAD));
    }

    @Test
    void rebuildsDestroyedSiteOnNewNodes() {
        cluster.stopNode(1);
        cluster.stopNode(4);
        cluster.runFor(60_000);
        cluster.startNode(createMember("a", 2));
        cluster.startNode(createMember("a", 3));
        cluster.runFor(40_000);
        assertThat(List.of(countReplicas(7), countReplicas(10))).containsExactly(128L, 128L);
        cluster.awaitStatus(callback -> cluster.getHost(2).removeNode(null, "a0", callback));
        cluster.runUntil(2_000, () -> getTopology().hasState(1, State.REMOVED));
    }

    @Test
    void replacesDeadNodeSoonAfterItsSuccessorJoins() {
        cluster.runFor(2_000);
        cluster.stopNode(1);
        cluster.runFor(5_000);
        cluster.startNode(createMember("a", 2));
        cluster.runUntil(7_000, () -> getTopology().hasState(1, State.DEAD));
        cluster.runFor(5_000);
        assertThat(List.of(countReplicas(4), countReplicas(7))).containsExactly(128L, 128L);
    }

    @Test
    void joinsThroughSeedAfterAllFoundersWereRemoved() {
        cluster = new ControlPlaneCluster(1, 255);
        Topologies.SITES.forEach(site -> cluster.startNode(createMember(site, 1)));
        cluster.runFor(3_000);
        for (Member founder : Topologies.createMembers(1)) {
            cluster.awaitStatus(callback -> cluster.getHost(4).removeNode(null, founder.name(), callback));
            cluster.runUntil(
                    40_000,
                    () -> cluster.getHost(founder.id()).getMap().topology().hasState(founder.id(), State.REMOVED));
            cluster.stopNode(founder.id());
        }
        cluster.startNode(createMember("b", 2), new Seed(6, "127.0.0.1:1"));
        cluster.runFor(20_000);
        assertThat(countReplicas(8)).isEqualTo(128);
    }

    @Test
    void spreadsMapWhoseWriterStoppedBeforeAnnouncingIt() {
        cluster.runFor(5_000);
        cluster.getHost(6).removeNode(null, "a1", _ -> cluster.stopNode(6));
        cluster.runUntil(12_000, () -> !cluster.getHost(2).getMap().topology().hasState(4, State.ACTIVE));
    }

    @Test
    void tellsNodeWhyItCannotJoin() {
        cluster.startNode(new Member(50, "a0", "a", "127.0.0.1:1", "http://127.0.0.1:2"));
        cluster.runFor(2_000);
        assertThat(cluster.getHost(50).getJoinRefusal()).contains("name=a0 conflicts");
        assertThat(getTopology().getNode(50)).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 30})
    void messagesPerNodeDoNotGrowWithClusterOrWithLossOfSite(int nodesPerSite) {
        cluster = new ControlPlaneCluster(nodesPerSite, 255);
        cluster.runFor(5_000);
        assertThat(measureMessagesPerSecond(10) / (3L * nodesPerSite)).isBetween(10L, 12L);
        for (int index = 0; index < nodesPerSite; index++) {
            cluster.stopNode(createMember("a", index).id());
        }
        assertThat(measureMessagesPerSecond(40) / (2L * nodesPerSite)).isBetween(10L, 12L);
    }

    @Test
    void collectsHeartbeatsAndMarksOnlyTheStoppedCollectorsDead() {
        cluster = new ControlPlaneCluster(150, 255);
        cluster.runFor(5_000);
        assertThat(cluster.metadataSenderIds).hasSizeLessThan(100);
        List<Integer> stoppedIds = HeartbeatCollector.selectCollectors(getTopology(), createMember("b", 1))
                .subList(0, 2);
        stoppedIds.forEach(cluster::stopNode);
        cluster.runFor(40_000);
        assertThat(getTopology().getNodes())
                .filteredOn(node -> node.state() != State.ACTIVE)
                .extracting(NodeEntry::getId)
                .isEqualTo(stoppedIds);
        assertThat(getTopology().getLeaderSites()).containsExactly("a", "b", "c");
    }

    @Test
    void groupReportsDirectlyAfterLosingAllCollectors() {
        cluster = new ControlPlaneCluster(150, 255);
        cluster.runFor(5_000);
        HeartbeatCollector.selectCollectors(getTopology(), createMember("c", 1)).forEach(cluster::stopNode);
        cluster.runFor(45_000);
        assertThat(getTopology().getActiveNodeIds("c")).hasSize(147);
    }

    private long measureMessagesPerSecond(int secondCount) {
        cluster.messageCount = 0;
        cluster.runFor(secondCount * 1000L);
        return cluster.messageCount / secondCount;
    }

    private Topology getTopology() {
        return cluster.listMaps().getFirst().topology();
    }

    private long countReplicas(int nodeId) {
        return Arrays.stream(getTopology().copyReplicas())
                .flatMapToInt(Arrays::stream)
                .filter(id -> id == nodeId)
                .count();
    }
}
