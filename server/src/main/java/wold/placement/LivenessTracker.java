package wold.placement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import wold.placement.ControlMessage.Heartbeat;
import wold.routing.Move;
import wold.routing.NodeEntry;
import wold.routing.NodeEntry.State;
import wold.routing.Topology;

/** The controller's view of which nodes run, from their heartbeats during one term of its leadership. */
final class LivenessTracker {
    /** A node counts as live until it has missed this many heartbeats. */
    private static final int MAX_MISSED_HEARTBEATS = 4;

    private record Arrival(long nanos, Heartbeat heartbeat) {}

    private final PlacementSettings settings;
    private final Map<Integer, Arrival> arrivalByNodeId = new HashMap<>();

    /** Since when a node has been silent while its site had a live node to take over. */
    private final Map<Integer, Long> replaceableSinceNanosByNodeId = new HashMap<>();

    private final long startNanos;
    private long liveThresholdNanos;

    LivenessTracker(PlacementSettings settings, long startNanos) {
        this.settings = settings;
        this.startNanos = startNanos;
    }

    /** Returns whether every running node has had the time to be heard. */
    boolean isComplete() {
        return liveThresholdNanos >= startNanos;
    }

    /** Returns the share of the shards that have no live voter in {@code site}. */
    double getUnavailableFraction(Topology topology, String site) {
        int[][] voterIdsByShard = topology.copyReplicas();
        for (Move move : topology.getMoves().reversed()) {
            voterIdsByShard[move.shard()][move.slot()] = move.sourceId();
        }
        int unavailableCount = 0;
        for (int[] voterIds : voterIdsByShard) {
            boolean available = false;
            for (int slot = 0; slot < voterIds.length; slot++) {
                available |= topology.getSlotSite(slot).equals(site) && isLive(voterIds[slot]);
            }
            unavailableCount += available ? 0 : 1;
        }
        return (double) unavailableCount / voterIdsByShard.length;
    }

    void recordHeartbeat(int nodeId, Heartbeat heartbeat, long nowNanos) {
        arrivalByNodeId.put(nodeId, new Arrival(nowNanos, heartbeat));
        replaceableSinceNanosByNodeId.remove(nodeId);
    }

    /** Answers as of the last call of {@link #updateStates}. */
    boolean isLive(int nodeId) {
        Arrival arrival = arrivalByNodeId.get(nodeId);
        return arrival != null && arrival.nanos() >= liveThresholdNanos;
    }

    /**
     * Marks silent nodes DEAD and returned nodes ACTIVE. The delay runs only while the site has a live node; otherwise
     * the first node of a site to return from an outage would receive the replicas of all the others.
     */
    Topology updateStates(Topology topology, long nowNanos) {
        long silenceNanos = MAX_MISSED_HEARTBEATS
                * settings.getHeartbeatIntervalNanos(topology.getNodes().size());
        liveThresholdNanos = nowNanos - silenceNanos;
        List<String> liveSites = topology.getNodes().stream()
                .filter(node -> node.state() == State.ACTIVE && isLive(node.getId()))
                .map(NodeEntry::getSite)
                .distinct()
                .toList();
        List<NodeEntry> nodes = new ArrayList<>();
        for (NodeEntry node : topology.getNodes()) {
            State state = node.state();
            if (isLive(node.getId())) {
                state = state == State.DEAD ? State.ACTIVE : state;
            } else if (state == State.ACTIVE && liveSites.contains(node.getSite())) {
                long sinceNanos = replaceableSinceNanosByNodeId.computeIfAbsent(node.getId(), _ -> nowNanos);
                if (nowNanos - sinceNanos >= Math.max(silenceNanos, settings.replacementDelayNanos() - silenceNanos)) {
                    state = State.DEAD;
                }
            } else {
                replaceableSinceNanosByNodeId.remove(node.getId());
            }
            nodes.add(node.withState(state));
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
