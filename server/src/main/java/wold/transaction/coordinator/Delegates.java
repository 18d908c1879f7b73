package wold.transaction.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Peers;
import wold.transaction.protocol.Position;

/**
 * Chooses the participants that vote last and decide an attempt, among those that have requested it. Several do so only as peers
 * that record it. Otherwise it is the one that is clearly the busiest, or none.
 */
final class Delegates {
    /** The other participants hold their marks twice as long, so a single delegate must be this much busier than each. */
    private static final int MIN_WEIGHT_RATIO = 4;

    private final List<Part> parts = new ArrayList<>(2);
    private boolean acceptsPeers;
    private int highestWeight;

    /** The highest epoch and timestamp of the other participants' votes, their stream records, and the attempt's {@link Peers#orderKey}. */
    private record Inputs(int epoch, long timestamp, int recordCount, long orderKey) {}

    /** Null until the final Prepares are sent. */
    private @Nullable Inputs inputs;

    /** Adds {@code candidate} as a peer if it and the present delegates accept that. Otherwise it declines it, them or both. */
    void addCandidate(Part candidate, int weight, boolean candidateAcceptsPeers) {
        boolean isPeer = acceptsPeers && candidateAcceptsPeers && !parts.isEmpty();
        if (!isPeer && highestWeight < (long) MIN_WEIGHT_RATIO * weight) {
            parts.forEach(Delegates::declinePart);
            parts.clear();
        }
        if (isPeer || weight >= (long) MIN_WEIGHT_RATIO * highestWeight) {
            parts.add(candidate);
            acceptsPeers = candidateAcceptsPeers;
        } else {
            declinePart(candidate);
        }
        highestWeight = Math.max(highestWeight, weight);
    }

    boolean containsPart(Part part) {
        return parts.contains(part);
    }

    boolean isFinal() {
        return inputs != null;
    }

    int getPartCount() {
        return parts.size();
    }

    /** Returns the request of a delegate without a vote. */
    @Nullable
    Position findOpenRequest() {
        return parts.stream()
                .filter(part -> part.voteIndex == 0)
                .findFirst()
                .map(part -> part.requestPosition)
                .orElse(null);
    }

    boolean awaitsFinalPrepare(Part part) {
        return !isFinal() && part.voteIndex == 0 && parts.contains(part);
    }

    /** Fixes the delegates, which are those without a vote, and returns them. The votes of all other parts of {@code attempt} must be durable. */
    List<Part> finalizeParts(Attempt attempt) {
        parts.removeIf(part -> part.voteIndex != 0);
        inputs = new Inputs(
                attempt.getEpoch(),
                attempt.getTimestamp(),
                attempt.getRecordCount(),
                attempt.leader.timestamps.readClock());
        return parts;
    }

    /** Returns the same for each copy of a final Prepare, apart from the position; or null if {@code part} gets none. */
    Message.@Nullable Delegation createDelegation(Part part) {
        if (inputs == null || !parts.contains(part)) {
            return null;
        }
        List<Integer> peerShards = parts.stream()
                .map(peer -> peer.shard)
                .filter(shard -> shard != part.shard)
                .toList();
        return new Message.Delegation(
                Objects.requireNonNull(part.requestPosition),
                inputs.epoch,
                inputs.timestamp,
                inputs.recordCount,
                peerShards.isEmpty() ? Peers.NONE : new Peers(peerShards, inputs.orderKey));
    }

    private static void declinePart(Part declined) {
        declined.delegationDeclined = true;
        declined.hot = true;
        if (declined.voteIndex == 0) {
            declined.state = Part.State.WITHHELD;
        }
    }
}
