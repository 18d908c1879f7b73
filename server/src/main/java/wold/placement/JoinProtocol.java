package wold.placement;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.metadata.ControlMessage.Join;
import wold.metadata.ControlMessage.JoinRefusal;
import wold.metadata.MapCommand;
import wold.metadata.MapStatus;
import wold.metadata.distribution.ControlContext;
import wold.metadata.distribution.MetadataClient;
import wold.routing.Member;
import wold.routing.NodeEntry;
import wold.routing.Topology;

/** A node that its map does not list as configured asks seeds to add it; any member can act as a seed. */
final class JoinProtocol {
    private static final Logger LOGGER = LoggerFactory.getLogger(JoinProtocol.class);

    private final ControlContext context;
    private final MetadataClient metadata;
    private final int[] seedIds;
    private int seedIndex;
    private @Nullable String refusal;

    JoinProtocol(ControlContext context, MetadataClient metadata, int[] seedIds) {
        this.context = context;
        this.metadata = metadata;
        this.seedIds = seedIds;
        context.schedulePeriodic(context.settings().heartbeatIntervalNanos(), this::requestJoin);
    }

    /** Returns why the last attempt to join was refused, or null. */
    @Nullable
    String getRefusal() {
        return refusal;
    }

    void handleJoin(Member member) {
        boolean wasMember = context.getTopology().hasMember(member);
        metadata.sendCommand(null, new MapCommand.AddNode(member), result -> {
            MapStatus status = result.status();
            if (!wasMember) {
                LOGGER.info(
                        "operation=JoinNode id={} name={} site={} status={}",
                        member.id(),
                        member.name(),
                        member.site(),
                        status);
            }
            switch (status) {
                case OK -> context.sendMessage(member.id(), context.cache().getEncodedMap(List.of()));
                case UNAUTHORIZED, REPEATED, UNAVAILABLE, THROTTLED -> {}
                case ALREADY_EXISTS, NOT_FOUND, PROTECTED, LIMIT_EXCEEDED, IN_TRANSITION, STREAM_UNCHANGED ->
                    refuseJoin(member);
            }
        });
    }

    void handleRefusal(JoinRefusal message) {
        // The refusal of a node that duplicates an id reaches the id's owner.
        if (!context.getTopology().hasMember(context.self())
                && !message.reason().equals(refusal)) {
            refusal = message.reason();
            LOGGER.error("cannot join the cluster: {}", refusal);
        }
    }

    private void refuseJoin(Member member) {
        String reason = Objects.requireNonNullElse(
                MembershipChanges.findJoinConflict(context.getTopology(), member), "the cluster map is full");
        LOGGER.warn("refused to add the node at address={}: {}", member.peerAddress(), reason);
        context.sendMessage(member.id(), new JoinRefusal(reason));
    }

    private void requestJoin() {
        if (context.getTopology().hasMember(context.self())) {
            refusal = null;
            return;
        }
        // The seeds may all have been removed.
        Topology topology = context.getTopology();
        int[] contactIds = IntStream.concat(
                        Arrays.stream(seedIds), Arrays.stream(topology.getCandidates(topology.getMetadataShard())))
                .filter(nodeId -> nodeId != context.self().id() && !topology.hasState(nodeId, NodeEntry.State.REMOVED))
                .distinct()
                .toArray();
        seedIndex %= contactIds.length;
        context.sendMessage(contactIds[seedIndex++], new Join(context.self()));
    }
}
