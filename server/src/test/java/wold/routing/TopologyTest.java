package wold.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static wold.routing.Topologies.createMember;
import static wold.routing.Topologies.createMembers;
import static wold.routing.Topologies.createTopology;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TopologyTest {
    @Test
    void bootstrapLayoutIgnoresOrderOfFounders() {
        Topology reversed = Topology.createBootstrap(createMembers(4).reversed(), 64, 3);
        assertThat(reversed.copyReplicas())
                .isDeepEqualTo(createTopology(4, 64, 3).copyReplicas());
    }

    @Test
    void founderHasOneContiguousRangeAndTwoReplicaPeers() {
        Topology topology = createTopology(8, 1024, 3);
        int[] shards = IntStream.rangeClosed(0, 1024)
                .filter(shard -> topology.getReplicas(shard)[0] == 4)
                .toArray();
        assertThat(shards).isEqualTo(IntStream.range(129, 257).toArray());
        assertThat(Arrays.stream(shards).flatMap(shard -> Arrays.stream(topology.getReplicas(shard))))
                .containsOnly(4, 5, 6);
    }

    @Test
    void fiveReplicasAreTwoPlusTwoPlusOneOnDistinctNodes() {
        Topology topology = createTopology(2, 16, 5);
        for (int shard = 0; shard <= 16; shard++) {
            assertThat(topology.getReplicas(shard)).doesNotHaveDuplicates();
            assertThat(Arrays.stream(topology.getCandidates(shard))
                            .mapToObj(id -> topology.getNode(id).getSite()))
                    .containsExactly("a", "a", "b", "b", "c");
        }
    }

    @Test
    void candidatesFollowLeaderSitesWithSourceAfterTarget() {
        Topology topology = createTopology(2, 4, 3).withLeaderPlacement(new LeaderPlacement(List.of("c", "a", "b"), 1));
        int[][] replicas = topology.copyReplicas();
        replicas[0][0] = 4;
        assertThat(topology.withAssignment(replicas, List.of(new Move(0, 0, 1, 1)))
                        .getCandidates(0))
                .containsExactly(3, 4, 1, 2);
    }

    @Test
    void twoLeaderSitesDivideTheShardsOfEachLoopEvenly() {
        Topology topology = createTopology(2, 1024, 3).withLeaderPlacement(new LeaderPlacement(Topologies.SITES, 2));
        for (int loopCount : List.of(1, 2, 3, 4, 5, 8)) {
            for (int nodeId : List.of(1, 2, 4, 5)) {
                assertThat(IntStream.range(0, 1024)
                                .filter(shard -> shard % loopCount == 0 && topology.getCandidates(shard)[0] == nodeId))
                        .hasSizeBetween(256 / loopCount - 4, 256 / loopCount + 4);
            }
        }
    }

    @Test
    void sitesOfUnequalSizeHaveEvenSharesAndFewReplicaPeers() {
        List<Member> members = createMembers(10);
        members.removeIf(member -> member.site().equals("c") && member.id() > 12);
        Topology topology = Topology.createBootstrap(members, 1024, 3);
        for (Member member : members) {
            boolean isSmallSite = member.site().equals("c");
            List<int[]> replicaSets = IntStream.rangeClosed(0, 1024)
                    .filter(shard -> topology.isCandidate(shard, member.id()))
                    .mapToObj(topology::getReplicas)
                    .toList();
            assertThat(replicaSets).hasSizeBetween(isSmallSite ? 256 : 102, isSmallSite ? 257 : 103);
            assertThat(replicaSets.stream()
                                    .flatMapToInt(Arrays::stream)
                                    .distinct()
                                    .count()
                            - 1)
                    .isLessThanOrEqualTo(isSmallSite ? 6 : 3);
        }
    }

    @Test
    void rejectsInvalidCreationSettingsByName() {
        List<Member> members = createMembers(1);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Topology.createBootstrap(members.subList(0, 2), 8, 3))
                .withMessageContaining("exactly 3 sites");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Topology.createBootstrap(members, 8, 5))
                .withMessageContaining("2 founders that hold shards in site=a");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Topology.createBootstrap(members, 65_535, 3))
                .withMessageContaining("shardCount=65535");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Topology.createBootstrap(List.of(createMember("a", 0), createMember("a", 0)), 8, 3))
                .withMessageContaining("repeats");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Member(1, "a 0", "a", "127.0.0.1:1", "http://127.0.0.1:2"))
                .withMessageContaining("name='a 0'");
    }

    @Test
    void dividesLeadersBetweenTwoSitesByCapacity() {
        List<Site> sites = List.of(new Site("c", 0, 300), Site.createDefault("a"), Site.createDefault("b"));
        LeaderPlacement unequal = LeaderPlacement.createFromSites(sites, 2);
        LeaderPlacement gathered = LeaderPlacement.createFromSites(sites, 1);
        LeaderPlacement equal = LeaderPlacement.createFromSites(Topology.createDefaultSites(List.of("a", "b", "c")), 2);

        assertThat(IntStream.range(0, 1000)
                        .filter(shard -> unequal.getSiteOrder(shard).getFirst().equals("c")))
                .hasSizeBetween(745, 755);
        assertThat(IntStream.range(0, 1000).mapToObj(gathered::getSiteOrder)).containsOnly(List.of("c", "a", "b"));
        // An upgrade moves no leader.
        assertThat(IntStream.range(0, 1000))
                .allMatch(shard -> equal.getSiteOrder(shard).getFirst().equals(shard * 0x9E3779B9 < 0 ? "b" : "a"));
    }
}
