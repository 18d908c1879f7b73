package wold.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.runtime.PeerStatus.NO_NODE;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import wold.runtime.ManualClock;

/** The router is on node 1. Shard 0 is on the nodes 1, 2 and 3; shard 3 is on 4, 5 and 6. */
class ShardRouterTest implements LocalReplicas {
    private final ManualClock clock = new ManualClock(1);
    private final Set<Integer> suspectedIds = new HashSet<>();
    private final Map<Integer, Integer> localLeaderByShard = new HashMap<>();
    private final Topology topology = Topologies.createTopology(2, 4, 3);
    private final ShardRouter router =
            new ShardRouter(Topologies.createMember("a", 0), topology, clock, suspectedIds::contains, _ -> 0, this);

    @Test
    void drainingVoterCountsForMajority() {
        router.setTopology(Topologies.setState(topology, 2, NodeEntry.State.DRAINING));
        suspectedIds.addAll(List.of(3, 5, 6));
        router.tick();
        assertThat(router.canReachMajority()).isTrue();
        suspectedIds.add(2);
        router.tick();
        assertThat(router.canReachMajority()).isFalse();
    }

    @Test
    void prefersLocalReplicaThenHintThenMap() {
        assertThat(router.getTarget(0)).isEqualTo(1);
        router.recordLeader(0, 3);
        assertThat(router.getTarget(0)).isEqualTo(3);
        localLeaderByShard.put(0, 2);
        assertThat(router.getTarget(0)).isEqualTo(2);
    }

    @Test
    void fallsBackToSecondSiteWhenLeaderIsSuspected() {
        suspectedIds.add(4);
        assertThat(router.getTarget(3)).isEqualTo(5);
        assertThat(router.isLeaderless(3)).isTrue();
        router.recordLeader(3, 5);
        assertThat(router.isLeaderless(3)).isFalse();
        suspectedIds.addAll(List.of(5, 6));
        assertThat(router.getTarget(3)).isEqualTo(NO_NODE);
    }

    @Test
    void remoteShardStopsBeingLeaderlessWithoutAnyReply() {
        suspectedIds.add(4);
        assertThat(router.isLeaderless(3)).isTrue();
        clock.nowNanos += Duration.ofSeconds(1).toNanos();
        assertThat(router.isLeaderless(3)).isFalse();
        assertThat(router.isLeaderless(4)).isFalse();
        suspectedIds.clear();
        assertThat(router.getTarget(3)).isEqualTo(5);
    }

    @Test
    void onlyAssignedReplicaMakesShardLeaderless() {
        localLeaderByShard.putAll(Map.of(0, NO_NODE, 3, NO_NODE));
        assertThat(router.isLeaderless(0)).isTrue();
        assertThat(router.isLeaderless(3)).isFalse();
    }

    @Test
    void advancesOnceForManyTimeoutsOfOneNode() {
        router.recordTimeout(3, 4);
        router.recordTimeout(3, 4);
        assertThat(router.getTarget(3)).isEqualTo(5);
        router.recordTimeout(3, 5);
        router.recordTimeout(3, 6);
        assertThat(router.getTarget(3)).isEqualTo(4);
    }

    @Test
    void redirectOutweighsStaleLocalReplicaForShortTime() {
        localLeaderByShard.put(0, 2);
        router.recordRedirect(0, 2, 3);
        assertThat(router.getTarget(0)).isEqualTo(3);
        clock.nowNanos += Duration.ofSeconds(1).toNanos();
        assertThat(router.getTarget(0)).isEqualTo(2);
    }

    @Test
    void usesNewLocalLeaderAtOnceAfterItRedirectedAsCandidate() {
        localLeaderByShard.put(0, 3);
        suspectedIds.add(3);
        router.recordLeader(0, 2);
        router.recordRedirect(0, 2, NO_NODE);
        localLeaderByShard.put(0, 2);
        assertThat(router.getTarget(0)).isEqualTo(2);
        assertThat(router.isLeaderless(0)).isFalse();
    }

    @Test
    void redirectWithoutLeaderMarksShardLeaderlessForShortTime() {
        router.recordRedirect(3, 4, NO_NODE);
        assertThat(router.isLeaderless(3)).isTrue();
        clock.nowNanos += Duration.ofSeconds(1).toNanos();
        assertThat(router.isLeaderless(3)).isFalse();
    }

    @Test
    void siteReplicaIsSourceUntilMoveFinishes() {
        int[][] replicas = topology.copyReplicas();
        replicas[3][0] = 1;
        Topology moving = topology.withAssignment(replicas, List.of(new Move(3, 0, 4, 1)));
        router.setTopology(moving);
        assertThat(router.getSiteReplica(3)).isEqualTo(4);
        router.setTopology(moving.withMoves(List.of()));
        assertThat(router.getSiteReplica(3)).isEqualTo(1);
        assertThat(router.getTarget(3)).isEqualTo(1);
    }

    @Test
    void losesMajorityOnlyWhenEveryProbeIsSuspected() {
        suspectedIds.addAll(List.of(2, 3, 5));
        router.tick();
        assertThat(router.canReachMajority()).isTrue();
        suspectedIds.add(6);
        router.tick();
        assertThat(router.canReachMajority()).isFalse();
    }

    @Override
    public int getLeaderId(int shard) {
        return localLeaderByShard.getOrDefault(shard, NO_NODE);
    }

    @Override
    public boolean hasReplica(int shard) {
        return localLeaderByShard.containsKey(shard);
    }
}
