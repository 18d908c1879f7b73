package wold.placement;

import wold.routing.Member;
import wold.routing.Topology;
import wold.runtime.LoopContext;
import wold.runtime.Outbox;

/** What the control plane's components on one loop share. */
record ControlContext(
        Member self, LoopContext loop, Outbox outbox, MapCache cache, TimerQueue timers, PlacementSettings settings) {

    ClusterMap getMap() {
        return cache.getMap();
    }

    Topology getTopology() {
        return cache.getMap().topology();
    }

    long getNanos() {
        return loop.clock().getNanos();
    }

    void sendToMetadataGroup(ControlMessage message) {
        Topology topology = getTopology();
        for (int nodeId : topology.getCandidates(topology.getShardCount())) {
            sendMessage(nodeId, message);
        }
    }

    /** Sends to the node's control loop, the one that would own the metadata group. */
    void sendMessage(int nodeId, ControlMessage message) {
        ClusterMap map = getMap();
        message.writeTo(outbox.beginMessage(nodeId, map.topology().getShardCount(), message.getType())
                .writeLong(map.clusterId()));
        outbox.endMessage();
    }
}
