package wold.metadata.distribution;

import wold.metadata.ClusterMap;
import wold.metadata.ControlMessage;
import wold.metadata.PlacementSettings;
import wold.routing.Member;
import wold.routing.Topology;
import wold.runtime.LoopContext;
import wold.runtime.Outbox;
import wold.time.TimerWheel;

/** What the control plane's components on one loop share. */
public record ControlContext(
        Member self, LoopContext loop, Outbox outbox, MapCache cache, TimerWheel timers, PlacementSettings settings) {

    public ClusterMap getMap() {
        return cache.getMap();
    }

    public Topology getTopology() {
        return cache.getMap().topology();
    }

    public long getNanos() {
        return loop.clock().getNanos();
    }

    public void sendToMetadataGroup(ControlMessage message) {
        Topology topology = getTopology();
        for (int nodeId : topology.getCandidates(topology.getMetadataShard())) {
            sendMessage(nodeId, message);
        }
    }

    /** Sends to the node's control loop, the one that would own the metadata group. */
    public void sendMessage(int nodeId, ControlMessage message) {
        sendToAddress(nodeId, getTopology().getMetadataShard(), message);
    }

    /** Sends to the node's loop that would own shard {@code address}. */
    public void sendToAddress(int nodeId, int address, ControlMessage message) {
        message.writeTo(outbox.beginMessage(nodeId, address, message.getType()).writeLong(getMap().clusterId()));
        outbox.endMessage();
    }

    /** Runs {@code task} after a random delay of at most {@code maxDelayNanos}. */
    public void scheduleWithJitter(long maxDelayNanos, Runnable task) {
        scheduleOnce(1 + loop.random().nextLong(maxDelayNanos), task);
    }

    /** Runs {@code task} repeatedly, at a random phase so that nodes that start together do not stay in step. */
    public void schedulePeriodic(long intervalNanos, Runnable task) {
        scheduleWithJitter(intervalNanos, () -> {
            timers.repeatUntil(intervalNanos / 1_000_000, () -> {
                task.run();
                return false;
            });
            task.run();
        });
    }

    public void scheduleOnce(long delayNanos, Runnable task) {
        timers.scheduleTask(delayNanos / 1_000_000, task);
    }
}
