package wold.placement.controller;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.IntHashSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.catalog.TableMaintenance;
import wold.catalog.TableTransitions;
import wold.metadata.ClusterMap;
import wold.metadata.ClusterSettings;
import wold.metadata.ControlMessage.FinishedMoves;
import wold.metadata.MapChange;
import wold.metadata.distribution.ControlContext;
import wold.metadata.distribution.MapWriter;
import wold.metadata.distribution.MetadataClient;
import wold.routing.LeaderPlacement;
import wold.routing.Move;
import wold.routing.NodeEntry;
import wold.routing.NodeEntry.State;
import wold.routing.Site;
import wold.routing.Topology;

/**
 * Repairs, rebalances and finishes deletions during one term of the metadata group's leader. It keeps no durable state,
 * and changes the map by conditional writes, so a deposed controller can do no harm.
 */
public final class Controller {
    private static final Logger LOGGER = LoggerFactory.getLogger(Controller.class);

    /** Beyond this count the entries of the removed nodes with the lowest ids are forgotten. */
    private static final int MAX_REMOVED_NODES = 1000;

    /** Only a read finds a committed map whose writer stopped before it announced that version. */
    private static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(10);

    private final ControlContext context;
    private final MetadataClient metadata;
    private final MapWriter writer;
    private final TableMaintenance tables;
    private final long term;
    private final LivenessTracker liveness;
    private final LeaderSiteSelector siteSelector;
    private final Set<Move> finishedMoves = new HashSet<>();
    private long nextStepNanos = Long.MIN_VALUE;
    private long nextRefreshNanos;
    private boolean updating;

    public Controller(
            ControlContext context,
            MetadataClient metadata,
            MapWriter writer,
            TableTransitions transitions,
            LivenessTracker liveness,
            long term) {
        this.context = context;
        this.metadata = metadata;
        this.writer = writer;
        tables = new TableMaintenance(context, writer, transitions);
        this.term = term;
        this.liveness = liveness;
        // A report is valid until the next heartbeat, so one report alone must not outlast the delay.
        long heartbeatNanos = context.settings()
                .getHeartbeatIntervalNanos(context.getTopology().getNodes().size());
        siteSelector = new LeaderSiteSelector(context.settings().leaderSiteDelayNanos() + 2 * heartbeatNanos);
        nextRefreshNanos = context.getNanos() + REFRESH_INTERVAL_NANOS;
        // The last writer may have stopped before it told any node of its map.
        updateTopology();
    }

    public long getTerm() {
        return term;
    }

    public void handleFinishedMoves(FinishedMoves report) {
        finishedMoves.addAll(report.moves());
    }

    public void runStep() {
        if (context.getNanos() < nextStepNanos) {
            return;
        }
        nextStepNanos = context.getNanos()
                + context.settings()
                        .getMapIntervalNanos(context.getTopology().getNodes().size());
        if (context.getNanos() >= nextRefreshNanos) {
            nextRefreshNanos = context.getNanos() + REFRESH_INTERVAL_NANOS;
            metadata.refreshMap(_ -> {});
        }
        ClusterMap map = context.getMap();
        finishedMoves.retainAll(new HashSet<>(map.topology().getMoves()));
        if (!updating && !planTopology(map).equals(map.topology())) {
            updateTopology();
        }

        tables.runStep();
    }

    private void updateTopology() {
        updating = true;
        Topology before = context.getTopology();
        writer.updateMap(map -> MapChange.Outcome.accept(map.withTopology(planTopology(map))), _ -> {
            updating = false;
            logChanges(before, context.getTopology());
        });
    }

    private Topology planTopology(ClusterMap map) {
        Topology current = liveness.updateStates(removeFinishedMoves(map.topology()), map.settings());
        Topology topology = removeDrainedNodes(Rebalancer.startMoves(
                current,
                liveness::isLive,
                new DiskBudget(current, liveness::getHeartbeat)::getAvailableReplicaCount,
                context.settings().maxMovesPerNode(),
                map.version() + 1));

        topology = SplitPlanner.splitForNodes(
                topology,
                map.settings(),
                liveness::canHoldNewGroup,
                map.getSplitGeneration(),
                context.loop().clock().getWallMillis());
        LeaderPlacement leaders = planLeaders(topology);
        return leaders.equals(topology.getLeaderPlacement()) ? topology : topology.withLeaderPlacement(leaders);
    }

    private LeaderPlacement planLeaders(Topology topology) {
        LeaderPlacement current = topology.getLeaderPlacement();
        int siteCount = context.getMap()
                .settings()
                .getValue(
                        ClusterSettings.Setting.LEADER_SITES, context.settings().leaderSiteCount());
        List<Site> order = siteSelector.selectOrder(
                topology.getSiteEntries(),
                current.sites().stream().map(topology::getSiteEntry).toList(),
                (site, otherSite) -> liveness.getRoundTripNanos(topology, site.name(), otherSite.name()),
                context.getNanos());
        return LeaderPlacement.createFromSites(order, siteCount);
    }

    private Topology removeFinishedMoves(Topology topology) {
        List<Move> moves = new ArrayList<>(topology.getMoves());
        return moves.removeIf(finishedMoves::contains) ? topology.withMoves(moves) : topology;
    }

    private static Topology removeDrainedNodes(Topology topology) {
        IntHashSet holderIds = new IntHashSet();
        for (int shard = 0; shard < topology.getGroupCount(); shard++) {
            Arrays.stream(topology.getCandidates(shard)).forEach(holderIds::add);
        }
        List<NodeEntry> nodes = new ArrayList<>();
        int removedCount = 0;
        for (NodeEntry node : topology.getNodes().reversed()) {
            if (node.state() == State.DRAINING && !holderIds.contains(node.getId())) {
                nodes.add(node.withState(State.REMOVED));
            } else if (node.state() != State.REMOVED || ++removedCount <= MAX_REMOVED_NODES) {
                nodes.add(node);
            }
        }
        return nodes.reversed().equals(topology.getNodes()) ? topology : topology.withNodes(nodes);
    }

    private static void logChanges(Topology before, Topology after) {
        for (NodeEntry node : after.getNodes()) {
            if (!before.hasState(node.getId(), node.state())) {
                LOGGER.info("node={} is {}", node.member().name(), node.state());
            }
        }
        if (!before.getLeaderSites().equals(after.getLeaderSites())) {
            LOGGER.info("leader site order is {}", after.getLeaderSites());
        }
    }
}
