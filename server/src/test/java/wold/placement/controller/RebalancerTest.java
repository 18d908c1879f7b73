package wold.placement.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.routing.Topologies.createMember;
import static wold.routing.Topologies.createTopology;
import static wold.routing.Topologies.setState;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.routing.Move;
import wold.routing.NodeEntry;
import wold.routing.NodeEntry.State;
import wold.routing.Topologies;
import wold.routing.Topology;

class RebalancerTest {
    private static final int MAX_MOVES_PER_NODE = 64;

    private long mapVersion;
    private int finishedMoveCount;

    @Test
    void leavesBootstrapLayoutAlone() {
        for (int nodesPerSite : List.of(2, 3, 7, 1000, 1500)) {
            Topology topology = createTopology(nodesPerSite, 1024, 5);
            assertThat(startMoves(topology)).isSameAs(topology);
        }
    }

    @Test
    void doublingMovesHalfOfReplicasAndKeepsRangesContiguous() {
        Topology topology = createTopology(4, 1024, 3);
        for (int index = 4; index < 8; index++) {
            for (String site : Topologies.SITES) {
                topology = addNode(topology, site, index);
            }
        }
        Topology result = finishAllMoves(topology);
        assertThat(finishedMoveCount).isEqualTo(3 * 512);
        for (NodeEntry node : result.getNodes()) {
            assertThat(countPeers(result, node.getId())).isEqualTo(2);
        }
    }

    @Test
    void repairsSecondSlotAlthoughFirstSlotCouldTakeTheOnlyTarget() {
        Topology topology = addNode(addNode(createTopology(2, 2, 5), "a", 2), "a", 3);
        int[] siteIds = topology.getActiveNodeIds("a");
        int[][] replicas = topology.copyReplicas();
        for (int[] nodeIds : replicas) {
            nodeIds[0] = siteIds[2];
            nodeIds[3] = siteIds[3];
        }
        replicas[2][3] = siteIds[1];
        topology = topology.withAssignment(replicas, List.of(new Move(2, 3, siteIds[0], 0)));
        topology = setState(setState(topology, siteIds[0], State.DEAD), siteIds[1], State.DEAD);
        assertThat(startMoves(topology).getReplicas(2)[3]).isEqualTo(siteIds[3]);
    }

    /** Each move waits for the replacement of its shard's dead replica, whose only target is that of the other move. */
    @Test
    void repairsMovingShardsWhoseTargetsHaveReachedTheirLimit() {
        Topology topology = addNode(addNode(createTopology(2, 1, 5), "a", 2), "a", 3);
        int[] siteIds = topology.getActiveNodeIds("a");
        int drainingId = siteIds[0];
        int deadId = siteIds[1];
        int[][] replicas = topology.copyReplicas();
        for (int shard = 0; shard < 2; shard++) {
            replicas[shard][0] = siteIds[2 + shard];
            replicas[shard][3] = deadId;
        }
        topology = topology.withAssignment(
                replicas, List.of(new Move(0, 0, drainingId, 0), new Move(1, 0, drainingId, 0)));
        topology = setState(setState(topology, drainingId, State.DRAINING), deadId, State.DEAD);

        Topology result = Rebalancer.startMoves(topology, id -> id != deadId, _ -> Integer.MAX_VALUE, 1, 1);

        assertThat(List.of(result.getReplicas(0)[3], result.getReplicas(1)[3])).containsExactly(siteIds[3], siteIds[2]);
    }

    @Test
    void limitsMovesPerTargetAndRepairsFirst() {
        Topology topology = setState(addNode(addNode(createTopology(2, 1024, 3), "a", 2), "a", 3), 1, State.DEAD);
        Topology moving = startMoves(topology);
        assertThat(moving.getMoves()).hasSize(2 * MAX_MOVES_PER_NODE).allMatch(move -> move.sourceId() == 1);
        assertThat(startMoves(moving)).isSameAs(moving);
    }

    @Test
    void startsFewerMovesFromLiveSourceThanFromSilentSource() {
        Topology topology = setState(createTopology(2, 1024, 3), 1, State.DRAINING);
        assertThat(startMoves(topology).getMoves()).hasSize(4);
        assertThat(Rebalancer.startMoves(topology, id -> id != 1, _ -> Integer.MAX_VALUE, MAX_MOVES_PER_NODE, 1)
                        .getMoves())
                .hasSize(MAX_MOVES_PER_NODE);
    }

    @Test
    void startsNoMoveTowardSilentNodeOrAnotherSite() {
        Topology topology = addNode(setState(createTopology(1, 16, 3), 2, State.DEAD), "a", 1);
        assertThat(Rebalancer.startMoves(topology, id -> id != 4, _ -> Integer.MAX_VALUE, MAX_MOVES_PER_NODE, 1))
                .isSameAs(topology);
    }

    @Test
    void revertsMoveWhoseTargetDied() {
        Topology moving = startMoves(addNode(createTopology(1, 1, 3), "a", 1));
        assertThat(moving.getMoves()).containsExactly(new Move(1, 0, 1, 1));
        Topology reverting = startMoves(setState(moving, 4, State.DEAD));
        assertThat(reverting.getReplicas(1)).containsExactly(1, 2, 3);
        assertThat(reverting.getMoves()).containsExactly(new Move(1, 0, 4, 2));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void convergesAfterRandomChangesDuringMoves(int replicaCount) {
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            Topology topology = createTopology(2 + random.nextInt(3), 1 + random.nextInt(200), replicaCount);
            for (int index = 5; index < 20; index++) {
                String site = Topologies.SITES.get(random.nextInt(3));
                int[] activeIds = topology.getActiveNodeIds(site);
                topology = activeIds.length > 2 && random.nextBoolean()
                        ? setState(topology, activeIds[random.nextInt(activeIds.length)], State.DRAINING)
                        : addNode(topology, site, index);
                topology = startMoves(topology);
                List<Move> unfinished = new ArrayList<>(topology.getMoves());
                unfinished.removeIf(_ -> random.nextBoolean());
                topology = topology.withMoves(unfinished);
            }
            Topology result = finishAllMoves(topology);
            for (int slot = 0; slot < replicaCount; slot++) {
                IntSummaryStatistics shares = computeShares(result, slot);
                assertThat(shares.getSum()).as("seed=%d", seed).isEqualTo(result.getGroupCount());
                // A site's second slot must avoid the node of its first, which can cost a little balance.
                assertThat(shares.getMax() - shares.getMin())
                        .as("seed=%d, slot=%d", seed, slot)
                        .isLessThanOrEqualTo(slot < 3 ? 1 : 2);
            }
        }
    }

    private Topology startMoves(Topology topology) {
        Topology result = Rebalancer.startMoves(
                topology,
                id -> !topology.hasState(id, State.DEAD),
                _ -> Integer.MAX_VALUE,
                MAX_MOVES_PER_NODE,
                ++mapVersion);
        for (int shard = 0; shard < result.getGroupCount(); shard++) {
            int[] replicas = result.getReplicas(shard);
            assertThat(replicas).doesNotHaveDuplicates();
            for (int slot = 0; slot < replicas.length; slot++) {
                assertThat(result.getNode(replicas[slot]).getSite()).isEqualTo(result.getSlotSite(slot));
            }
        }
        for (Move move : result.getMoves()) {
            assertThat(result.getReplicas(move.shard())).doesNotContain(move.sourceId());
        }
        return result;
    }

    private Topology finishAllMoves(Topology initial) {
        Topology topology = initial.withMoves(List.of());
        for (int stepCount = 0; stepCount < 200; stepCount++) {
            Topology next = startMoves(topology);
            if (next.equals(topology)) {
                return topology;
            }
            finishedMoveCount += next.getMoves().size();
            topology = next.withMoves(List.of());
        }
        throw new AssertionError("the assignment still changes after 200 steps");
    }

    private static Topology addNode(Topology topology, String site, int index) {
        return topology.withNode(new NodeEntry(createMember(site, index), State.ACTIVE));
    }

    private static IntSummaryStatistics computeShares(Topology topology, int slot) {
        int[][] replicas = topology.copyReplicas();
        return Arrays.stream(topology.getActiveNodeIds(topology.getSlotSite(slot)))
                .map(id -> (int)
                        Arrays.stream(replicas).filter(ids -> ids[slot] == id).count())
                .summaryStatistics();
    }

    private static long countPeers(Topology topology, int nodeId) {
        return IntStream.range(0, topology.getGroupCount())
                .mapToObj(topology::getReplicas)
                .filter(ids -> Arrays.stream(ids).anyMatch(id -> id == nodeId))
                .flatMapToInt(Arrays::stream)
                .filter(id -> id != nodeId)
                .distinct()
                .count();
    }
}
