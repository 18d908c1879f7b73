package wold.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.runtime.ManualClock;
import wold.runtime.SendSchedule;

class ForwardingTableTest {
    private final ManualClock clock = new ManualClock();
    private long nextCycleIndex;
    private int defaultDelayMillis = 10;
    private final Map<Integer, Integer> delayMillisByNodeId = new HashMap<>();
    private final Set<Integer> decliningIds = new HashSet<>();
    private final Set<Integer> suspectedIds = new HashSet<>();
    private final Map<Integer, ForwardingTable> tableByNodeId = new HashMap<>();

    @ParameterizedTest
    @CsvSource({"3, 1, 8", "8, 2, 17", "100, 3, 20", "250, 4, 20"})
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
    void forwardsThroughADecliningNodeOnlyIfNoOtherEntryNodeIsUsable() {
        createTables(Topologies.createMembers(4));
        assertThat(findPath(2, 10)).containsExactly(1, 10);
        decliningIds.add(1);
        assertThat(findPath(2, 10)).containsExactly(4, 10);
        assertThat(findPath(2, 1)).containsExactly(1);
        assertThat(findPath(5, 1)).containsExactly(4, 1);
        decliningIds.add(4);
        suspectedIds.add(7);
        assertThat(findPath(2, 10)).containsExactly(1, 10);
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
    void entersSiteAroundASlowNodeUnlessTheOthersAreSlowToo() {
        createTables(Topologies.createMembers(10));
        assertThat(findPath(1, 29)).containsExactly(2, 29);

        delayMillisByNodeId.put(2, 150);
        assertThat(findPath(1, 29)).hasSize(2).doesNotContain(2);
        assertThat(findPath(1, 2)).containsExactly(2);

        defaultDelayMillis = 60;
        assertThat(findPath(1, 29)).containsExactly(2, 29);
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
    void crossesIncompleteGridAroundAnyTwoSuspectedRelays() {
        createTables(Topologies.createMembers(23));
        List<Integer> nodeIds =
                IntStream.range(0, 23).mapToObj(index -> 3 * index + 1).toList();
        assertThat(findPath(1, 22)).containsExactly(7, 22);
        for (int firstId : nodeIds) {
            for (int secondId : nodeIds) {
                suspectedIds.clear();
                suspectedIds.addAll(List.of(firstId, secondId));
                List<Integer> liveIds = nodeIds.stream()
                        .filter(nodeId -> !suspectedIds.contains(nodeId))
                        .toList();
                for (int sourceId : liveIds) {
                    for (int destinationId : liveIds) {
                        List<Integer> path = findPath(sourceId, destinationId);
                        assertThat(path.size() <= 2 && Collections.disjoint(path, suspectedIds))
                                .as("path=%s", path)
                                .isTrue();
                    }
                }
            }
        }
    }

    @Test
    void takesDimensionWhoseLinkSendsNext() {
        createTables(Topologies.createMembers(25));
        nextCycleIndex = 1;
        assertThat(findPath(1, 22)).containsExactly(16, 22);
        nextCycleIndex = 2;
        assertThat(findPath(1, 22)).containsExactly(7, 22);
    }

    @Test
    void avoidsSlowRelayUnlessOtherDimensionIsSlower() {
        createTables(Topologies.createMembers(25));
        delayMillisByNodeId.put(7, 90);
        assertThat(findPath(1, 22)).containsExactly(7, 22);
        delayMillisByNodeId.put(7, 200);
        assertThat(findPath(1, 22)).containsExactly(16, 22);
        defaultDelayMillis = 220;
        assertThat(findPath(1, 22)).containsExactly(7, 22);
    }

    @Test
    void linksMachinesThroughTheirFirstNodesWithShards() {
        List<Member> members = Topologies.createMembers(18);
        members.add(new Member(101, "g", "a", "shared:7000", "http://shared:8000", true));
        members.add(new Member(102, "first", "a", "shared:7001", "http://shared:8001"));
        members.add(new Member(103, "second", "a", "shared:7002", "http://shared:8002"));
        createTables(members);
        assertThat(findPath(1, 103)).containsExactly(102, 103);
        assertThat(findPath(101, 1)).containsExactly(102, 1);
        assertThat(findPath(101, 103)).containsExactly(103);
        assertThat(tableByNodeId.get(101).getSendSchedule(102)).isEqualTo(SendSchedule.EVERY_CYCLE);

        suspectedIds.add(102);
        assertThat(findPath(101, 1)).containsExactly(103, 1);
        delayMillisByNodeId.put(103, -1);
        assertThat(tableByNodeId.get(1).getNextHop(103)).isEqualTo(102);
        delayMillisByNodeId.clear();
        assertThat(findPath(1, 103)).containsExactly(103);
    }

    @Test
    void leavesFollowerSiteFromReplicaPeerOfDestination() {
        createTables(Topologies.createMembers(25));
        assertThat(tableByNodeId.get(2).getExit(22)).isEqualTo(23);
        assertThat(tableByNodeId.get(23).getExit(22)).isZero();
        assertThat(tableByNodeId.get(22).getExit(2)).isZero();
        assertThat(findPath(22, 2)).containsExactly(23, 17, 2);
    }

    @Test
    void sendsInOneDimensionPerCycleAndBetweenSitesInEvery() {
        createTables(Topologies.createMembers(25));
        assertThat(tableByNodeId.get(1).getSendSchedule(7)).isEqualTo(new SendSchedule(2, 0));
        assertThat(tableByNodeId.get(1).getSendSchedule(16)).isEqualTo(new SendSchedule(2, 1));
        assertThat(tableByNodeId.get(1).getSendSchedule(2)).isEqualTo(SendSchedule.EVERY_CYCLE);
    }

    private void createTables(List<Member> members) {
        Topology topology = Topology.createBootstrap(members, 1024, 3);
        for (Member member : members) {
            tableByNodeId.put(
                    member.id(),
                    new ForwardingTable(
                            member,
                            topology,
                            new ForwardingSettings(4, 18),
                            clock,
                            new LinkStates(
                                    nodeId -> nodeId != member.id() && suspectedIds.contains(nodeId),
                                    decliningIds::contains,
                                    nodeId -> nodeId == member.id()
                                            ? 0
                                            : delayMillisByNodeId.getOrDefault(nodeId, defaultDelayMillis) * 1_000_000L,
                                    () -> nextCycleIndex)));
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
