package wold.raft.recovery;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wold.raft.RaftGroup;
import wold.raft.RaftLoop;
import wold.raft.RaftMessage;
import wold.raft.RaftMessage.ResetReply;
import wold.raft.log.Configuration;
import wold.runtime.Generations;

/**
 * Collects the proof that a {@link ResetOrder} needs. The source asks every member whether the shard has lost its
 * majority. Any other replica asks the source whether it has started the new generation.
 */
public final class ResetCheck {
    private final RaftLoop loop;
    private final RaftGroup group;
    private final ResetOrder order;
    private final long nonce;
    private final long expiryNanos;
    private final Map<Integer, ResetReply> repliesByNodeId = new TreeMap<>();

    public ResetCheck(RaftGroup group, ResetOrder order) {
        this.loop = group.loop;
        this.group = group;
        this.order = order;
        this.nonce = loop.context.random().nextLong();
        this.expiryNanos = loop.context.clock().getNanos() + loop.settings.electionTimeoutNanos();
    }

    public static ResetReply createReply(RaftGroup group, long nonce) {
        return new ResetReply(
                nonce,
                group.getHighestKnownTerm(),
                group.log.getLastTerm(),
                group.log.getLastIndex(),
                group.storage.getHardState().isIncomplete() || group.isObsolete(),
                group.getNewestKnownConfiguration(),
                group.loop.placement.getVersion());
    }

    /** The source's replies expire, because a lost disk can return. */
    public boolean isValidFor(ResetOrder otherOrder) {
        return order.equals(otherOrder)
                && (order.sourceId() != loop.nodeId || loop.context.clock().getNanos() - expiryNanos < 0);
    }

    public void handleReply(int senderId, ResetReply reply) {
        if (reply.nonce() == nonce) {
            repliesByNodeId.put(senderId, reply);
        }
    }

    /** Queries the nodes whose replies are missing. Returns null once the order may be applied. */
    public @Nullable ResetResult pollObjection(Set<Integer> removedIds) {
        if (order.sourceId() == loop.nodeId) {
            return pollMembers(removedIds);
        }
        ResetReply source = repliesByNodeId.get(order.sourceId());
        if (source == null) {
            return sendQueries(List.of(order.sourceId()));
        }
        return Generations.getGeneration(source.lastTerm()) == order.generation() ? null : ResetResult.SOURCE_NOT_RESET;
    }

    private @Nullable ResetResult pollMembers(Set<Integer> removedIds) {
        handleReply(loop.nodeId, createReply(group, nonce));
        Configuration newest = repliesByNodeId.values().stream()
                .map(ResetReply::configuration)
                .reduce((first, second) -> second.isNewerThan(first) ? second : first)
                .orElseThrow();
        var missingIds = new TreeSet<>(newest.getMembers());
        missingIds.removeIf(loop.placement::isRemoved);
        Arrays.stream(loop.placement.getDesiredVoters(group.shard)).forEach(missingIds::add);
        Predicate<Integer> hasLeft = nodeId -> removedIds.contains(nodeId) && loop.peerStatus.isSuspected(nodeId);
        missingIds.removeIf(hasLeft);
        missingIds.addAll(order.voters());
        missingIds.removeAll(repliesByNodeId.keySet());
        return missingIds.isEmpty() ? evaluateReplies(newest) : sendQueries(missingIds);
    }

    private @Nullable ResetResult evaluateReplies(Configuration configuration) {
        if (repliesByNodeId.values().stream()
                .anyMatch(reply -> reply.placementVersion() > loop.placement.getVersion())) {
            // The new generation starts from the newest surviving map.
            return ResetResult.PENDING;
        }
        long highestTerm = repliesByNodeId.values().stream()
                .mapToLong(ResetReply::term)
                .max()
                .orElseThrow();
        var lostIds = new TreeSet<>(configuration.voters());
        repliesByNodeId.forEach((nodeId, reply) -> {
            if (!reply.isIncomplete() && !Generations.isLaterGeneration(highestTerm, reply.term())) {
                lostIds.remove(nodeId);
            }
        });
        if (!configuration.canCommitAlone(lostIds, loop.placement::getSite)) {
            return ResetResult.MAJORITY_INTACT;
        }
        if (Generations.getGeneration(highestTerm) >= order.generation()) {
            return ResetResult.GENERATION_USED;
        }
        return repliesByNodeId.values().stream()
                        .anyMatch(reply -> group.log.compareEnd(reply.lastTerm(), reply.lastIndex()) < 0)
                ? ResetResult.SOURCE_BEHIND
                : null;
    }

    private ResetResult sendQueries(Collection<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> group.sendMessage(nodeId, new RaftMessage.ResetQuery(nonce)));
        return nodeIds.stream().anyMatch(loop.peerStatus::isSuspected)
                ? ResetResult.MEMBER_UNREACHABLE
                : ResetResult.PENDING;
    }
}
