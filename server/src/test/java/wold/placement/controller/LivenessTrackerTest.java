package wold.placement.controller;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.placement.map.ControlMessage;
import wold.placement.map.PlacementSettings;
import wold.placement.map.Readiness;
import wold.routing.NodeEntry;
import wold.routing.Topologies;
import wold.routing.Topology;

/** Site a has the nodes 1 and 4. */
class LivenessTrackerTest {
    private LivenessTracker tracker = new LivenessTracker(PlacementSettings.DEFAULT, 0);
    private Topology topology = Topologies.createTopology(2, 4, 3);
    private Map<Integer, Integer> tickMillisByNodeId = Map.of();
    private long nowNanos;

    @Test
    void marksNodeDeadAfterDelayAndActiveOnItsNextHeartbeat() {
        runForSeconds(5, 1, 2, 3, 4, 5, 6);
        runForSeconds(28, 2, 3, 4, 5, 6);
        assertThat(listDeadIds()).isEmpty();
        runForSeconds(4, 2, 3, 4, 5, 6);
        assertThat(listDeadIds()).containsExactly(1);
        runForSeconds(1, 1, 2, 3, 4, 5, 6);
        assertThat(listDeadIds()).isEmpty();
    }

    @Test
    void startsDelayOnlyWhenSiteHasLiveNodeAgain() {
        runForSeconds(100, 2, 3, 5, 6);
        runForSeconds(25, 2, 3, 4, 5, 6);
        assertThat(listDeadIds()).isEmpty();
        runForSeconds(7, 2, 3, 4, 5, 6);
        assertThat(listDeadIds()).containsExactly(1);
    }

    @Test
    void pauseOfTrackerDoesNotCountAsSilence() {
        runForSeconds(5, 1, 2, 3, 4, 5, 6);
        nowNanos += SECONDS.toNanos(100);
        runForSeconds(1, 4);
        assertThat(listDeadIds()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "false, 200, 0, 60, false",
        "true, 30, 0, 10, false",
        "true, 30, 0, 15, true",
        "true, 200, 0, 4, false",
        "true, 200, 0, 6, true",
        "true, 200, 80, 60, false"
    })
    void avoidsALeaderThatStaysFarSlowerThanItsSite(
            boolean avoidsSlowNodes, int tickMillis, int otherTickMillis, int secondCount, boolean isAvoided) {
        tracker = new LivenessTracker(PlacementSettings.DEFAULT.withPolicies(SECONDS.toNanos(30), avoidsSlowNodes), 0);
        tickMillisByNodeId = Map.of(1, tickMillis, 4, otherTickMillis);
        runForSeconds(secondCount, 1, 2, 3, 4, 5, 6);
        tickMillisByNodeId = Map.of();
        runForSeconds(290, 1, 2, 3, 4, 5, 6);
        assertThat(tracker.getUnavailableFraction(topology, "a")).isEqualTo(isAvoided ? 0.6 : 0);
        runForSeconds(11, 1, 2, 3, 4, 5, 6);
        assertThat(tracker.getUnavailableFraction(topology, "a")).isZero();
    }

    @Test
    void avoidsASlowFollowerOnlyWhileItIsSlow() {
        tracker = new LivenessTracker(PlacementSettings.DEFAULT.withPolicies(SECONDS.toNanos(30), true), 0);
        tickMillisByNodeId = Map.of(2, 40);
        runForSeconds(60, 1, 2, 3, 4, 5, 6);
        assertThat(tracker.getUnavailableFraction(topology, "b")).isEqualTo(0.6);
        tickMillisByNodeId = Map.of();
        runForSeconds(1, 1, 2, 3, 4, 5, 6);
        assertThat(tracker.getUnavailableFraction(topology, "b")).isZero();
    }

    private void runForSeconds(int secondCount, int... liveIds) {
        for (int second = 0; second < secondCount; second++) {
            nowNanos += SECONDS.toNanos(1);
            for (int nodeId : liveIds) {
                tracker.recordHeartbeat(
                        nodeId,
                        new ControlMessage.Heartbeat(
                                List.of(0L, 0L, 0L),
                                new Readiness(List.of(0, 0, 0), tickMillisByNodeId.getOrDefault(nodeId, 0))),
                        nowNanos);
            }
            tracker.advanceTime(topology, nowNanos);
            topology = tracker.updateStates(topology);
        }
    }

    private List<Integer> listDeadIds() {
        return topology.getNodes().stream()
                .filter(node -> node.state() == NodeEntry.State.DEAD)
                .map(NodeEntry::getId)
                .toList();
    }
}
