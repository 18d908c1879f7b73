package wold.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.runtime.ManualClock;

class ForwardingTableTest {
    private final ManualClock clock = new ManualClock();
    private int defaultDelayMillis = 10;
    private final Map<Integer, Integer> delayMillisByNodeId = new HashMap<>();
    private final Set<Integer> suspectedIds = new HashSet<>();
    private final Map<Integer, ForwardingTable> tableByNodeId = new HashMap<>();

    @ParameterizedTest
    @CsvSource({"3, 1, 8", "8, 2, 17", "100, 4, 29", "300, 5, 33"})
    void boundsHopsAndLinks(int nodesPerSite, int maxHopCount, int maxLinkCount) {
        createTables(Topologies.createMembers(nodesPerSite));
        tableByNodeId.forEach((sourceId, table) -> {
            Set<Integer> linkIds = new HashSet<>();
            for (int destinationId : tableByNodeId.keySet()) {
                assertThat(findPath(sourceId, destinationId).size()).isLessThanOrEqualTo(maxHopCount);
                linkIds.add(table.getNextHop(destinationId));
            }
            linkIds.remove(sourceId);
            assertThat(linkIds.size()).isLessThanOrEqualTo(maxLinkCount);
        });
    }

    @Test
    void reachesEveryLiveNodeAroundEachSuspectedOne() {
        createTables(Topologies.createMembers(20));
        for (int suspectedId : tableByNodeId.keySet()) {
            suspectedIds.clear();
            suspectedIds.add(suspectedId);
            List<Integer> liveIds = tableByNodeId.keySet().stream()
                    .filter(nodeId -> nodeId != suspectedId)
                    .toList();
            for (int sourceId : liveIds) {
                for (int destinationId : liveIds) {
                    assertThat(findPath(sourceId, destinationId).contains(suspectedId))
                            .isFalse();
                }
            }
        }
    }

    @Test
    void entersSiteThroughItsLastLiveNodeOnceThatHasAnswered() {
        createTables(Topologies.createMembers(10));
        IntStream.range(0, 9).forEach(index -> suspectedIds.add(3 * index + 2));
        delayMillisByNodeId.put(29, -1);
        for (int probeCount = 0; probeCount < 7; probeCount++) {
            assertThat(tableByNodeId.get(1).getNextHop(29)).isEqualTo(2);
            clock.nowNanos += 500_000_000;
        }
        delayMillisByNodeId.clear();
        assertThat(findPath(1, 29)).containsExactly(29);
    }

    @Test
    void nodeOfSmallSiteSpreadsItsMessagesOverItsReplicaPeers() {
        List<Member> members = Topologies.createMembers(10);
        members.removeIf(member -> member.site().equals("c") && member.id() > 12);
        createTables(members);
        assertThat(IntStream.range(0, 10).mapToObj(index -> findPath(3, 3 * index + 1)))
                .filteredOn(path -> path.size() == 2)
                .extracting(List::getFirst)
                .containsExactly(1, 1, 1, 4, 4, 4, 7);
    }

    @Test
    void crossesGridOfRelaysAroundAnyTwoSuspectedOnes() {
        List<Member> members = Topologies.createMembers(24);
        List<Integer> relayIds = IntStream.range(101, 124).boxed().toList();
        relayIds.forEach(id -> members.add(new Member(id, "r" + id, "a", "h" + id + ":7000", "http://h:" + id, true)));
        createTables(members);
        assertThat(findPath(1, 22)).containsExactly(101, 102, 107, 22);
        for (int firstId : relayIds) {
            for (int secondId : relayIds) {
                suspectedIds.clear();
                suspectedIds.addAll(List.of(firstId, secondId));
                for (int sourceId = 1; sourceId < 72; sourceId += 3) {
                    for (int destinationId = 1; destinationId < 72; destinationId += 3) {
                        List<Integer> path = findPath(sourceId, destinationId);
                        assertThat(path.size() <= 4 && Collections.disjoint(path, suspectedIds))
                                .as("path=%s", path)
                                .isTrue();
                    }
                }
            }
        }
    }

    @Test
    void spreadsNodesOfSlowRelayInProportionToItsDelay() {
        createTables(Topologies.createMembers(100));
        List<Integer> leafIds = tableByNodeId.keySet().stream()
                .filter(nodeId -> nodeId % 3 == 1
                        && nodeId > 1
                        && nodeId < 298
                        && findPath(nodeId, 298).getFirst() == 1)
                .toList();
        Supplier<List<Integer>> listRelays = () ->
                leafIds.stream().map(nodeId -> findPath(nodeId, 298).getFirst()).toList();
        delayMillisByNodeId.put(1, 100);
        assertThat(Collections.frequency(listRelays.get(), 1)).isBetween(1, leafIds.size() - 1);
        delayMillisByNodeId.put(1, 200);
        assertThat(listRelays.get()).doesNotContain(1).doesNotHaveDuplicates();
        leafIds.forEach(nodeId -> assertThat(findPath(298, nodeId)).doesNotContain(1));
        defaultDelayMillis = 120;
        assertThat(listRelays.get()).containsOnly(1);
    }

    @Test
    void relaysThroughOneGatewayOnlyNodePerHost() {
        List<Member> members = Topologies.createMembers(6);
        members.add(new Member(101, "r0", "a", "first:7000", "http://first:8000", true));
        members.add(new Member(102, "r1", "a", "first:7001", "http://first:8001", true));
        members.add(new Member(103, "r2", "a", "second:7000", "http://second:8000", true));
        createTables(members);
        assertThat(findPath(1, 10)).containsExactly(101, 103, 10);
        assertThat(findPath(1, 7)).containsExactly(101, 7);
        assertThat(findPath(2, 10)).containsExactly(1, 101, 103, 10);
        suspectedIds.addAll(List.of(101, 103));
        assertThat(findPath(1, 4)).containsExactly(4);
    }

    private void createTables(List<Member> members) {
        Topology topology = Topology.createFounding(members, 1024, 3);
        for (Member member : members) {
            tableByNodeId.put(
                    member.id(),
                    new ForwardingTable(
                            member,
                            topology,
                            new ForwardingSettings(4, 17),
                            clock,
                            nodeId -> nodeId != member.id() && suspectedIds.contains(nodeId),
                            nodeId -> nodeId == member.id()
                                    ? 0
                                    : delayMillisByNodeId.getOrDefault(nodeId, defaultDelayMillis) * 1_000_000L));
        }
    }

    private List<Integer> findPath(int sourceId, int destinationId) {
        List<Integer> path = new ArrayList<>();
        for (int nodeId = sourceId; nodeId != destinationId; path.add(nodeId)) {
            nodeId = tableByNodeId.get(nodeId).getNextHop(destinationId);
            assertThat(path.contains(nodeId)).as("cycle in path=%s", path).isFalse();
        }
        return path;
    }
}
