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
    private final List<Long> keyHashes;
    private final long nonce;
    private final long expiryNanos;
    private final Map<Integer, ResetReply> repliesByNodeId = new TreeMap<>();

    /** For the queries to non-members, of whose replies only the revocation counts. */
    private final long witnessNonce;

    private final Map<Integer, Long> revocationVersionByNodeId = new TreeMap<>();

    public ResetCheck(RaftGroup group, ResetOrder order, List<Long> keyHashes) {
        this.loop = group.loop;
        this.group = group;
        this.order = order;
        this.keyHashes = keyHashes;
        this.nonce = loop.context.random().nextLong();
        this.witnessNonce = ~nonce;
        this.expiryNanos = loop.context.clock().getNanos() + loop.settings.electionTimeoutNanos();
    }

    public static ResetReply createReply(RaftGroup group, long nonce, List<Long> keyHashes) {
        return new ResetReply(
                nonce,
                group.getHighestKnownTerm(),
                group.log.getLastTerm(),
                group.log.getLastIndex(),
                group.storage.getHardState().isIncomplete() || group.isObsolete(),
                group.getNewestKnownConfiguration(),
                group.loop.placement.getVersion(),
                keyHashes.stream()
                        .mapToLong(group.loop.witness::getRevocationVersion)
                        .max()
                        .orElse(0));
    }

    /** The source's replies expire, because a lost disk can return. */
    public boolean isValidFor(ResetOrder otherOrder, List<Long> otherKeyHashes) {
        return order.equals(otherOrder)
                && keyHashes.equals(otherKeyHashes)
                && (order.sourceId() != loop.nodeId || loop.context.clock().getNanos() - expiryNanos < 0);
    }

    public void handleReply(int senderId, ResetReply reply) {
        if (reply.nonce() == nonce) {
            repliesByNodeId.put(senderId, reply);
        }
        if (reply.nonce() == nonce || reply.nonce() == witnessNonce) {
            revocationVersionByNodeId.put(senderId, reply.revocationVersion());
        }
    }

    /** Queries the nodes whose replies are missing. Returns null once the order may be applied. */
    public @Nullable ResetResult pollObjection(Set<Integer> removedIds) {
        if (order.sourceId() == loop.nodeId) {
            return pollMembers(removedIds);
        }
        ResetReply source = repliesByNodeId.get(order.sourceId());
        if (source == null) {
            return sendQueries(List.of(order.sourceId()), nonce);
        }
        return Generations.getGeneration(source.lastTerm()) == order.generation() ? null : ResetResult.SOURCE_NOT_RESET;
    }

    private @Nullable ResetResult pollMembers(Set<Integer> removedIds) {
        handleReply(loop.nodeId, createReply(group, nonce, keyHashes));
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
        List<Integer> missingWitnessIds = Arrays.stream(loop.placement.getRevocationWitnessIds(group.shard))
                .boxed()
                .filter(nodeId -> !revocationVersionByNodeId.containsKey(nodeId) && !missingIds.contains(nodeId))
                .filter(hasLeft.negate())
                .toList();
        ResetResult witnessResult = sendQueries(missingWitnessIds, witnessNonce);
        if (!missingIds.isEmpty()) {
            return sendQueries(missingIds, nonce);
        }
        return missingWitnessIds.isEmpty() ? evaluateReplies(newest) : witnessResult;
    }

    private @Nullable ResetResult evaluateReplies(Configuration configuration) {
        if (repliesByNodeId.values().stream()
                .anyMatch(reply -> reply.placementVersion() > loop.placement.getVersion())) {
            // The newer map may lack the key that has signed the order.
            return ResetResult.PENDING;
        }
        if (revocationVersionByNodeId.values().stream().anyMatch(version -> version > loop.placement.getVersion())) {
            return ResetResult.REVOCATION_WITNESSED;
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

    private ResetResult sendQueries(Collection<Integer> nodeIds, long queryNonce) {
        nodeIds.forEach(nodeId -> group.sendMessage(nodeId, new RaftMessage.ResetQuery(queryNonce, keyHashes)));
        return nodeIds.stream().anyMatch(loop.peerStatus::isSuspected)
                ? ResetResult.MEMBER_UNREACHABLE
                : ResetResult.PENDING;
    }
}
