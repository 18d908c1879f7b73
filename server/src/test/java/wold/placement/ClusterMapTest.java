package wold.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.routing.Topologies.createMember;
import static wold.routing.Topologies.createTopology;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import wold.codec.DecodingException;
import wold.item.ConflictMode;
import wold.item.ShardRanges;
import wold.item.TableDefinition;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;
import wold.metadata.AccessKey;
import wold.metadata.ClusterMap;
import wold.metadata.ClusterMapCodec;
import wold.metadata.MapChange;
import wold.metadata.MapSections;
import wold.metadata.MapStatus;
import wold.metadata.distribution.MapGossip;
import wold.routing.LeaderPlacement;
import wold.routing.Member;
import wold.routing.Move;
import wold.routing.NodeEntry;
import wold.routing.NodeEntry.State;
import wold.routing.Site;
import wold.routing.Topologies;
import wold.routing.Topology;

class ClusterMapTest {
    private static final AccessKey KEY = new AccessKey("key", "secret", true, true);

    private final ClusterMap map = ClusterMap.createBootstrap(createTopology(2, 8, 3), KEY);

    @Test
    void failureChangesGossipNeighborsOfFewNodes() {
        Topology before = Topology.createBootstrap(Topologies.createMembers(300), 1024, 3);
        Topology after = before.withNode(before.getNode(301).withState(NodeEntry.State.DEAD));
        assertThat(before.getNodes().stream()
                        .map(NodeEntry::member)
                        .filter(member -> !Arrays.equals(
                                MapGossip.selectNeighbors(before, member), MapGossip.selectNeighbors(after, member))))
                .hasSizeBetween(2, 10);
    }

    @Test
    void decodesWhatItEncoded() {
        KeyAttribute id = new KeyAttribute("id", KeyType.S);
        ClusterMap changed = map.withVersion(9)
                .withTable(new TableDefinition(2, "plain", id, null, 5, false, null, true, ConflictMode.EXCLUSIVE))
                .withTable(new TableDefinition(
                        7, "full", id, new KeyAttribute("é", KeyType.B), 6, true, "ttl", false, ConflictMode.PIPELINED))
                .withTopology(Topologies.setState(map.topology(), 5, State.DRAINING)
                        .withMoves(List.of(new Move(0, 1, 5, 8)))
                        .withSite(new Site("c", 3, 250))
                        .withRanges(new ShardRanges(
                                new long[] {0, 1, 9, 500, 501, 1L << 20, 1L << 31, 3L << 30},
                                new int[] {8, 2, 0, 7, 1, 6, 4, 5},
                                3))
                        .withLeaderPlacement(new LeaderPlacement(List.of("b", "c", "a"), 2, 29)));
        assertThat(ClusterMapCodec.decode(ClusterMapCodec.encode(changed)))
                .usingRecursiveComparison()
                .isEqualTo(changed);
    }

    @Test
    void failureAmongThreeThousandNodesIsSentAsSmallDifference() {
        ClusterMap before = ClusterMap.createBootstrap(createTopology(1000, 1024, 3), KEY);
        byte[] encoded = ClusterMapCodec.encode(
                before.withVersion(1).withTopology(Topologies.setState(before.topology(), 5, State.DEAD)));
        MapSections known = MapSections.splitMap(ClusterMapCodec.encode(before));
        MapSections difference = MapSections.splitMap(encoded).omitSections(known.hashes());
        assertThat(difference.sections().stream()
                        .mapToInt(section -> section.length)
                        .sum())
                .isLessThan(encoded.length / 100);
        assertThat(difference.assembleMap(known)).isEqualTo(encoded);
        assertThat(difference.assembleMap(MapSections.splitMap(ClusterMapCodec.encode(map))))
                .isNull();
    }

    @Test
    void rejectsDamagedEncoding() {
        byte[] encoded = ClusterMapCodec.encode(map);
        int rejectedCount = 0;
        for (int index = 0; index < encoded.length; index++) {
            byte[] damaged = encoded.clone();
            damaged[index] ^= 1;
            try {
                // A gzip header has bytes without a meaning.
                assertThat(ClusterMapCodec.encode(ClusterMapCodec.decode(damaged)))
                        .isEqualTo(encoded);
            } catch (DecodingException _) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isGreaterThan(encoded.length * 3 / 4);
    }

    @Test
    void threeThousandNodesTakeLessThanQuarterOfOneItem() {
        byte[] encoded = ClusterMapCodec.encode(ClusterMap.createBootstrap(createTopology(1000, 1024, 5), KEY));
        assertThat(encoded.length).isLessThan(100 << 10);
    }

    @Test
    void gossipReachesThreeThousandNodesInFewHopsWithFewNeighbors() {
        Topology topology = createTopology(1000, 1024, 3);
        Set<Integer> reachedIds = new HashSet<>(Set.of(1));
        Set<Integer> frontierIds = Set.of(1);
        for (int hop = 0; hop < 16; hop++) {
            Set<Integer> nextIds = new HashSet<>();
            for (int nodeId : frontierIds) {
                int[] neighborIds = MapGossip.selectNeighbors(
                        topology, topology.getNode(nodeId).member());
                assertThat(neighborIds).hasSizeLessThanOrEqualTo(8);
                for (int neighborId : neighborIds) {
                    if (reachedIds.add(neighborId)) {
                        nextIds.add(neighborId);
                    }
                }
            }
            frontierIds = nextIds;
        }
        assertThat(reachedIds).hasSize(3000);
    }

    @Test
    void joinUpdatesAddressesButRefusesTakenIdOrNameAndRemovedId() {
        Member moved = new Member(1, "a0", "a", "127.0.0.1:1", "http://127.0.0.1:2");
        assertThat(MembershipChanges.addNode(map, moved).map().topology().hasMember(moved))
                .isTrue();
        Topology topology = Topologies.setState(map.topology(), 4, State.REMOVED);
        assertThat(MembershipChanges.findJoinConflict(topology, new Member(1, "a9", "a", "x", "y")))
                .contains("conflicts with the node that has id=1");
        assertThat(MembershipChanges.findJoinConflict(topology, new Member(99, "a0", "a", "x", "y")))
                .contains("conflicts with the node that has id=1");
        assertThat(MembershipChanges.findJoinConflict(topology, createMember("a", 1)))
                .contains("was removed");
        assertThat(MembershipChanges.findJoinConflict(topology, new Member(99, "a1", "a", "x", "y")))
                .isNull();
    }

    @Test
    void drainsAnyNodeButTheLastOfItsSite() {
        MapChange.Outcome first = MembershipChanges.drainNode(map, "a0");
        assertThat(first.map().topology().hasState(1, State.DRAINING)).isTrue();
        assertThat(MembershipChanges.drainNode(first.map(), "a0").status()).isEqualTo(MapStatus.OK);
        assertThat(MembershipChanges.drainNode(first.map(), "a1").status()).isEqualTo(MapStatus.PROTECTED);
        assertThat(MembershipChanges.drainNode(map, "a7").status()).isEqualTo(MapStatus.NOT_FOUND);
    }
}
