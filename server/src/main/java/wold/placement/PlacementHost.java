package wold.placement;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wold.catalog.Catalog;
import wold.catalog.GlobalIndexChanges;
import wold.catalog.ItemExpiry;
import wold.catalog.MapCatalog;
import wold.catalog.SiteClocks;
import wold.catalog.TableTransitions;
import wold.codec.ByteReader;
import wold.expression.ExpressionCompiler;
import wold.metadata.ClusterMap;
import wold.metadata.ControlMessage;
import wold.metadata.MapCommand;
import wold.metadata.MapStatus;
import wold.metadata.PlacementSettings;
import wold.metadata.Requester;
import wold.metadata.Seed;
import wold.metadata.distribution.ControlContext;
import wold.metadata.distribution.MapCache;
import wold.metadata.distribution.MapCommandServer;
import wold.metadata.distribution.MapGossip;
import wold.metadata.distribution.MapWriter;
import wold.metadata.distribution.MetadataClient;
import wold.placement.controller.Controller;
import wold.placement.controller.LivenessTracker;
import wold.placement.health.HeartbeatCollector;
import wold.placement.health.HeartbeatReporter;
import wold.raft.ReplicaStatus;
import wold.routing.Member;
import wold.routing.NodeEntry;
import wold.routing.ShardRouter;
import wold.routing.Topology;
import wold.runtime.LoopContext;
import wold.runtime.MessageHandler;
import wold.runtime.Outbox;
import wold.runtime.PeerStatus;
import wold.runtime.ResourceMeter;
import wold.time.TimerWheel;
import wold.transaction.client.Database;
import wold.transaction.split.SplitMap;

/**
 * The control plane of one loop. Every loop has a catalog, reports its finished moves and expires items. The control
 * loop, which would own the metadata group, also gossips, joins, sends heartbeats, and runs the controller while it
 * leads that group.
 */
public final class PlacementHost implements MessageHandler, Membership {
    public static final int FIRST_MESSAGE_TYPE = 80;

    /**
     * The other components of the loop.
     *
     * @param getLeaderStatus returns null unless this loop has the serving leader of the shard
     */
    public record Collaborators(
            Outbox outbox,
            PeerStatus peers,
            ShardRouter router,
            Database database,
            IntFunction<@Nullable ReplicaStatus> getLeaderStatus,
            BooleanSupplier isClusterTimeSynchronized,
            BooleanSupplier isDiskFull,
            BooleanSupplier isLightlyLoaded) {}

    private final ControlContext context;
    private final Collaborators collaborators;
    private final MetadataClient metadata;
    private final MapWriter mapWriter;
    private final MapCommandServer commandServer;
    private final TableTransitions transitions;
    private final Catalog catalog;
    private final SiteClocks siteClocks;
    private final ItemExpiry expiry;
    private final HeartbeatCollector collector;
    private ResourceMeter resourceMeter = ResourceMeter.NONE;
    private @Nullable MapGossip gossip;
    private @Nullable JoinProtocol join;
    private @Nullable LivenessTracker liveness;
    private @Nullable Controller controller;
    private long appliedVersion = -1;
    private boolean isRefreshingRoutes;
    private boolean isRequestingRebuild;

    public PlacementHost(
            Member self,
            List<Seed> seeds,
            LoopContext loop,
            MapCache cache,
            Collaborators collaborators,
            PlacementSettings settings) {
        this.collaborators = collaborators;
        context = new ControlContext(self, loop, collaborators.outbox(), cache, new TimerWheel(loop.clock()), settings);
        Database database = collaborators.database();
        ExpressionCompiler compiler = new ExpressionCompiler();
        metadata = new MetadataClient(context, database, this::applyRanges);
        siteClocks = new SiteClocks(context, collaborators.peers());
        mapWriter = new MapWriter(context, database, compiler, metadata, siteClocks::getMedianWallMillis);
        commandServer = new MapCommandServer(
                context,
                mapWriter,
                new MapCommandExecutor(
                        context,
                        database::getClusterMillis,
                        () -> database.getStreams().getTimestamp(),
                        nodeId -> liveness != null && liveness.canHoldNewGroup(nodeId))::executeCommand);
        transitions = new TableTransitions(context, database, metadata);
        catalog = new MapCatalog(context, database, metadata, transitions, siteClocks, null);
        expiry = new ItemExpiry(
                context,
                siteClocks,
                database,
                compiler,
                shard -> collaborators.getLeaderStatus().apply(shard) != null,
                collaborators.isLightlyLoaded(),
                collaborators.isClusterTimeSynchronized());
        collector = new HeartbeatCollector(context);
        HeartbeatReporter reporter = new HeartbeatReporter(
                context, collaborators.peers(), collaborators.router(), collaborators.getLeaderStatus());
        if (context.getTopology().getMetadataShard() % loop.loopCount() == loop.loopIndex()) {
            int[] seedIds = IntStream.concat(
                            seeds.stream().mapToInt(Seed::nodeId),
                            cache.getBootstrapMap().topology().getNodes().stream()
                                    .mapToInt(NodeEntry::getId))
                    .filter(id -> id != self.id())
                    .distinct()
                    .toArray();
            gossip = new MapGossip(context, seedIds);
            join = new JoinProtocol(context, metadata, seedIds);
            if (!self.gatewayOnly()) {
                metadata.confirmMap();
            }
            reporter.startHeartbeats(collector, () -> resourceMeter.getDiskUsage(), collaborators.isDiskFull());
            context.schedulePeriodic(settings.controlIntervalNanos(), this::runController);
            context.schedulePeriodic(2 * settings.heartbeatIntervalNanos(), () -> {
                sendReplacementTimers();
                cache.retrySave();
            });
        }
    }

    public MapCommandServer getCommandServer() {
        return commandServer;
    }

    public SplitMap getSplitMap() {
        return new SplitCommands(context, metadata);
    }

    public boolean isVersion6Active() {
        return context.getMap().versions().isVersion6Active();
    }

    /** Returns whether the map has rebuilt the global indexes since the recovery of {@code generation}, and otherwise requests that. */
    public boolean requestIndexRebuild(int generation) {
        boolean isRebuilt = context.getMap().nextTableId() >= GlobalIndexChanges.getFirstId(generation);
        if (!isRebuilt && !isRequestingRebuild) {
            isRequestingRebuild = true;
            metadata.sendCommand(null, new MapCommand.RebuildIndexes(generation), _ -> isRequestingRebuild = false);
        }
        return isRebuilt;
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public long getExpiredItemCount() {
        return expiry.getDeletedCount();
    }

    /** Returns why the cluster refuses this node, or null. Always null outside the control loop. */
    public @Nullable String getJoinRefusal() {
        return join == null ? null : join.getRefusal();
    }

    @Override
    public ClusterMap getMap() {
        return context.getMap();
    }

    @Override
    public void removeNode(
            @Nullable Requester requester, String name, @Nullable Member member, Consumer<MapStatus> callback) {
        metadata.sendCommand(
                requester, new MapCommand.RemoveNode(name, member), result -> callback.accept(result.status()));
    }

    @Override
    public void sendCommand(@Nullable Requester requester, MapCommand command, Consumer<MapStatus> callback) {
        metadata.sendCommand(requester, command, result -> callback.accept(result.status()));
    }

    /** The caller of a refresh must see the splits of the map that it has read. */
    private void applyRanges() {
        if (!collaborators
                .router()
                .getPublishedRanges()
                .equals(context.getTopology().getRanges())) {
            collaborators.router().setTopology(context.getTopology());
        }
    }

    /** Reads the current map, and routes by it without waiting for gossip. */
    public void refreshRoutes() {
        if (!isRefreshingRoutes) {
            isRefreshingRoutes = true;
            metadata.refreshMap(_ -> {
                isRefreshingRoutes = false;
                collaborators.router().setTopology(context.getTopology());
            });
        }
    }

    public void setResourceMeter(ResourceMeter meter) {
        resourceMeter = meter;
    }

    public void tick() {
        ClusterMap map = context.getMap();
        if (map.version() != appliedVersion) {
            appliedVersion = map.version();
            collaborators.router().setTopology(map.topology());
            if (gossip != null) {
                gossip.handleMapChange(map);
                collector.handleMapChange(map);
            }
        }
        collaborators.router().setHandedOverChildren(context.cache().getHandedOverChildren());
        collaborators.router().tick();
        context.timers().tick();
        expiry.tick();
    }

    @Override
    public void handleMessage(int senderId, int address, int type, ByteReader body) {
        if (body.readLong() != context.getMap().clusterId()) {
            return;
        }
        ControlMessage message = ControlMessage.readFrom(type, body);
        if (gossip == null || join == null) {
            return;
        }
        switch (message) {
            case ControlMessage.MapVersion version -> gossip.handleVersion(senderId, version);
            case ControlMessage.EncodedMap map -> gossip.handleMap(map);
            case ControlMessage.Handover handover -> context.cache().addHandover(handover);
            case ControlMessage.Join request -> join.handleJoin(request.member());
            case ControlMessage.JoinRefusal refusal -> join.handleRefusal(refusal);
            case ControlMessage.Heartbeat heartbeat -> collector.handleHeartbeat(senderId, heartbeat);
            case ControlMessage.CollectedHeartbeats collected -> {
                if (liveness != null) {
                    for (var entry : collected.heartbeatByNodeId().entrySet()) {
                        liveness.recordHeartbeat(entry.getKey(), entry.getValue(), context.getNanos());
                    }
                }
            }
            case ControlMessage.ReplacementTimers timers -> {
                if (liveness != null) {
                    liveness.mergeTimers(timers);
                }
            }
            case ControlMessage.FinishedMoves report -> {
                if (controller != null) {
                    controller.handleFinishedMoves(report);
                }
            }
        }
    }

    private void sendReplacementTimers() {
        if (liveness != null && !liveness.getTimers().elapsedNanosByNodeId().isEmpty()) {
            context.sendToMetadataGroup(liveness.getTimers());
        }
    }

    private void runController() {
        Topology topology = context.getTopology();
        int metadataShard = topology.getMetadataShard();
        if (!topology.isCandidate(metadataShard, context.self().id())) {
            liveness = null;
            controller = null;
            return;
        }
        if (liveness == null) {
            liveness = new LivenessTracker(context.settings(), context.getNanos());
        }
        liveness.advanceTime(topology, context.getNanos());
        ReplicaStatus status = collaborators.getLeaderStatus().apply(metadataShard);
        if (status == null) {
            controller = null;
        } else if (controller == null || controller.getTerm() != status.term()) {
            controller = new Controller(context, metadata, mapWriter, transitions, liveness, status.term());
        } else {
            controller.runStep();
        }
    }
}
