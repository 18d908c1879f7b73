package wold.placement.controller;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import wold.metadata.ClusterSettings;
import wold.metadata.ControlMessage.Heartbeat;
import wold.metadata.ControlMessage.ReplacementTimers;
import wold.metadata.PlacementSettings;
import wold.routing.NodeEntry;
import wold.routing.NodeEntry.State;
import wold.routing.Topology;

/**
 * Runs the replacement delay of the nodes whose heartbeats have stopped. Every replica of the metadata group tracks that,
 * and a new replica adopts the others' timers, so that neither an election nor a move restarts a delay.
 */
public final class LivenessTracker {
    /** A node counts as live until it has missed this many heartbeats. */
    private static final int MAX_MISSED_HEARTBEATS = 4;

    /** Shortens the delay for a node after whose last heartbeat a new one has joined its site, presumably to replace it. */
    private static final int SUCCESSOR_SPEEDUP = 6;

    private record Arrival(long firstNanos, long nanos, Heartbeat heartbeat) {}

    private final PlacementSettings settings;

    private final Map<Integer, Arrival> arrivalByNodeId = new HashMap<>();

    /** For how long a node has been silent while its site had a live node to take over. */
    private final Map<Integer, Long> replaceableNanosByNodeId = new HashMap<>();

    private long lastAdvanceNanos;
    private long observedNanos;
    private long heartbeatTimeoutNanos;
    private long liveThresholdNanos = Long.MIN_VALUE;

    public LivenessTracker(PlacementSettings settings, long startNanos) {
        this.settings = settings;
        this.lastAdvanceNanos = startNanos;
    }

    public void recordHeartbeat(int nodeId, Heartbeat heartbeat, long nowNanos) {
        Arrival previous = arrivalByNodeId.get(nodeId);
        arrivalByNodeId.put(
                nodeId, new Arrival(previous == null ? nowNanos : previous.firstNanos(), nowNanos, heartbeat));
        replaceableNanosByNodeId.remove(nodeId);
    }

    public ReplacementTimers getTimers() {
        return new ReplacementTimers(replaceableNanosByNodeId);
    }

    /** Adopts the timers of the nodes that have sent no heartbeat to this tracker although they had time to. */
    public void mergeTimers(ReplacementTimers timers) {
        timers.elapsedNanosByNodeId().forEach((nodeId, elapsedNanos) -> {
            if (observedNanos > heartbeatTimeoutNanos && !arrivalByNodeId.containsKey(nodeId)) {
                replaceableNanosByNodeId.merge(nodeId, elapsedNanos, Math::max);
            }
        });
    }

    /** Returns whether the node can take part in the first election of a split's child, and store its copy. */
    public boolean canHoldNewGroup(int nodeId) {
        Heartbeat heartbeat = getHeartbeat(nodeId);
        return heartbeat != null && !heartbeat.isDiskNearlyFull();
    }

    /** Answers as of the last call of {@link #advanceTime}. */
    public boolean isLive(int nodeId) {
        Arrival arrival = arrivalByNodeId.get(nodeId);
        return arrival != null && arrival.nanos() >= liveThresholdNanos;
    }

    /**
     * Counts silence only while the node's site has a live node. Otherwise the first node of a site to return from an
     * outage would receive the replicas of all the others, and a tracker that was cut off would find every node dead.
     */
    public void advanceTime(Topology topology, long nowNanos) {
        heartbeatTimeoutNanos = MAX_MISSED_HEARTBEATS
                * settings.getHeartbeatIntervalNanos(topology.getNodes().size());
        liveThresholdNanos = nowNanos - heartbeatTimeoutNanos;
        // After a pause of this process, the heartbeats that would end the silence may still be unread.
        long elapsedNanos = Math.min(nowNanos - lastAdvanceNanos, heartbeatTimeoutNanos / 2);
        lastAdvanceNanos = nowNanos;
        observedNanos += elapsedNanos;

        replaceableNanosByNodeId.keySet().removeIf(nodeId -> !topology.hasState(nodeId, State.ACTIVE));
        for (String site : topology.getSites()) {
            Arrays.stream(topology.getHolderIds(site))
                    .filter(this::isLive)
                    .mapToLong(nodeId ->
                            Objects.requireNonNull(arrivalByNodeId.get(nodeId)).firstNanos())
                    .max()
                    .ifPresent(joinNanos -> addSilence(topology.getActiveNodeIds(site), joinNanos, elapsedNanos));
        }
    }

    /** {@code joinNanos} is the time of the first heartbeat of the site's newest live node. */
    private void addSilence(int[] nodeIds, long joinNanos, long elapsedNanos) {
        for (int nodeId : nodeIds) {
            if (!isLive(nodeId)) {
                Arrival arrival = arrivalByNodeId.get(nodeId);
                int speedup = arrival != null && arrival.nanos() < joinNanos ? SUCCESSOR_SPEEDUP : 1;
                replaceableNanosByNodeId.merge(nodeId, speedup * elapsedNanos, Long::sum);
            }
        }
    }

    /** Returns null unless the node is live. */
    @Nullable
    Heartbeat getHeartbeat(int nodeId) {
        Arrival arrival = arrivalByNodeId.get(nodeId);
        return arrival != null && isLive(nodeId) ? arrival.heartbeat() : null;
    }

    /** Marks silent nodes DEAD and returned nodes ACTIVE. Returns {@code topology} itself if no state changes. */
    Topology updateStates(Topology topology, ClusterSettings clusterSettings) {
        int delaySeconds = clusterSettings.getValue(ClusterSettings.Setting.REPLACEMENT_DELAY_SECONDS, 0);
        long replacementNanos =
                delaySeconds == 0 ? settings.replacementDelayNanos() : TimeUnit.SECONDS.toNanos(delaySeconds);
        long delayNanos = Math.max(heartbeatTimeoutNanos, replacementNanos - heartbeatTimeoutNanos);
        List<NodeEntry> nodes = new ArrayList<>();
        for (NodeEntry node : topology.getNodes()) {
            if (node.state() == State.DEAD && isLive(node.getId())) {
                nodes.add(node.withState(State.ACTIVE));
            } else if (node.state() == State.ACTIVE
                    && replaceableNanosByNodeId.getOrDefault(node.getId(), 0L) > delayNanos) {
                nodes.add(node.withState(State.DEAD));
            } else {
                nodes.add(node);
            }
        }
        return nodes.equals(topology.getNodes()) ? topology : topology.withNodes(nodes);
    }

    /** Returns the median round trip between two sites that their live nodes report, or 0 if there is none. */
    long getRoundTripNanos(Topology topology, String site, String otherSite) {
        List<Long> samples = new ArrayList<>();
        for (NodeEntry node : topology.getNodes()) {
            Arrival arrival = arrivalByNodeId.get(node.getId());
            boolean inPair = node.getSite().equals(site) || node.getSite().equals(otherSite);
            if (arrival != null && inPair && isLive(node.getId())) {
                int siteIndex = topology.getSites().indexOf(node.getSite().equals(site) ? otherSite : site);
                samples.add(arrival.heartbeat().roundTripNanosBySite().get(siteIndex));
            }
        }
        List<Long> known = samples.stream().filter(nanos -> nanos > 0).sorted().toList();
        return known.isEmpty() ? 0 : known.get((known.size() - 1) / 2);
    }
}
