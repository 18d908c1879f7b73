package wold.placement.controller;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wold.metadata.ClusterSettings;
import wold.metadata.ControlMessage;
import wold.metadata.PlacementSettings;
import wold.routing.NodeEntry;
import wold.routing.Topologies;
import wold.routing.Topology;
import wold.runtime.ResourceMeter;

/** Site a has the nodes 1 and 4. */
class LivenessTrackerTest {
    private final LivenessTracker tracker = new LivenessTracker(PlacementSettings.DEFAULT, 0);
    private Topology topology = Topologies.createTopology(2, 4, 3);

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

    private void runForSeconds(int secondCount, int... liveIds) {
        for (int second = 0; second < secondCount; second++) {
            nowNanos += SECONDS.toNanos(1);
            for (int nodeId : liveIds) {
                tracker.recordHeartbeat(
                        nodeId,
                        new ControlMessage.Heartbeat(List.of(0L, 0L, 0L), ResourceMeter.NONE.getDiskUsage(), false),
                        nowNanos);
            }
            tracker.advanceTime(topology, nowNanos);
            topology = tracker.updateStates(topology, ClusterSettings.NONE);
        }
    }

    private List<Integer> listDeadIds() {
        return topology.getNodes().stream()
                .filter(node -> node.state() == NodeEntry.State.DEAD)
                .map(NodeEntry::getId)
                .toList();
    }
}
