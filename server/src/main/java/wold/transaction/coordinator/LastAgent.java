package wold.transaction.coordinator;

import org.jspecify.annotations.Nullable;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Position;

/** Chooses the participant that votes last and decides an attempt, among those that have requested it. */
final class LastAgent {
    /** The other participants hold their marks twice as long, so a last agent must be this much busier than each. */
    private static final int MIN_WEIGHT_RATIO = 4;

    /** Null if no participant is clearly the busiest. */
    @Nullable
    Part part;
    /** The {@code tailPosition} of the latest request of {@link #part}. */
    Position requestPosition;

    int finalPrepareCount;
    private int highestWeight;

    LastAgent(Part part, Message.DelegationRequest request) {
        this.part = part;
        requestPosition = request.tailPosition();
        highestWeight = request.weight();
    }

    /** Compares a further participant with the busiest so far, and declines one of them or both. */
    void addCandidate(Part candidate, Message.DelegationRequest request) {
        if (part != null && highestWeight < (long) MIN_WEIGHT_RATIO * request.weight()) {
            declinePart(part);
            part = null;
        }
        if (request.weight() >= (long) MIN_WEIGHT_RATIO * highestWeight) {
            part = candidate;
            requestPosition = request.tailPosition();
        } else {
            declinePart(candidate);
        }
        highestWeight = Math.max(highestWeight, request.weight());
    }

    boolean lacksVote() {
        return part != null && part.voteIndex == 0;
    }

    boolean awaitsFinalPrepare(Part candidate) {
        return candidate.equals(part) && finalPrepareCount == 0 && candidate.voteIndex == 0;
    }

    private static void declinePart(Part declined) {
        declined.delegationDeclined = true;
        declined.hot = true;
        if (declined.voteIndex == 0) {
            declined.state = Part.State.WITHHELD;
        }
    }
}
