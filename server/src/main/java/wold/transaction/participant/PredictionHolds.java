package wold.transaction.participant;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.expression.WritePrograms;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Reason;
import wold.transaction.replica.ShardLeader;

/**
 * Delays the writers of an item between a prediction of its index entries and the vote that validates it, if a recent prediction
 * was stale. Otherwise frequent writes would make every prediction stale. A delay equals that of a message, so no safety rule depends on this.
 */
public final class PredictionHolds {
    /** Exceeds the time from a stale vote to the prediction of the token's next attempt. */
    private static final int STALE_VOTE_EXPIRY_MILLIS = 2_000;

    /** Exceeds a round trip to a coordinator in another site. */
    private static final int MAX_HOLD_MILLIS = 200;

    private static final class StaleVote {
        final long expiryMillis;

        /** 0 until the next prediction. */
        long holdEndMillis;

        StaleVote(long expiryMillis) {
            this.expiryMillis = expiryMillis;
        }
    }

    /** Oldest first. A collision only delays the writers of another item. */
    private final LinkedHashMap<Integer, StaleVote> staleVotesByKeyHash = new LinkedHashMap<>();

    private PredictionHolds() {}

    /** Passes the result of each of {@code operations} that maintains an index to the holds. */
    static void recordVote(ShardLeader leader, List<Operation> operations, WriteSet writeSet) {
        for (int index = 0; index < Math.min(operations.size(), writeSet.effects.size()); index++) {
            if (operations.get(index).indexes() != null) {
                recordResult(
                        leader,
                        operations.get(index),
                        writeSet.effects.get(index).reason().code() == Reason.Code.STALE_ENTRIES);
            }
        }
    }

    /** Ends the hold of an action with entries. A prediction that only assumed a new item says nothing about other writers. */
    private static void recordResult(ShardLeader leader, Operation action, boolean isStale) {
        StaleVote vote = findStaleVote(leader, action.key());
        if (vote != null && action.entryDigest() != 0) {
            // The record stays, since a stale vote on another item can cause another attempt.
            vote.holdEndMillis = 0;
        }
        if (isStale && action.entryDigest() != Operation.ASSUMES_NEW_ITEM) {
            PredictionHolds holds = leader.predictionHolds;
            holds = holds == null ? new PredictionHolds() : holds;
            leader.predictionHolds = holds;
            holds.staleVotesByKeyHash.putLast(
                    Arrays.hashCode(action.key()), new StaleVote(leader.getTermMillis() + STALE_VOTE_EXPIRY_MILLIS));
        }
    }

    /** The prediction must have entries. Each vote permits one hold, until the last stale one expires. */
    public static void recordPrediction(ShardLeader leader, byte[] key) {
        StaleVote vote = findStaleVote(leader, key);
        if (vote != null && vote.holdEndMillis == 0) {
            vote.holdEndMillis = leader.getTermMillis() + MAX_HOLD_MILLIS;
        }
    }

    /** The vote follows the report by a confirmation of the term and a round trip to the coordinator. */
    static void recordSizeReport(ShardLeader leader, Operation action) {
        StaleVote vote = findStaleVote(leader, action.key());
        if (vote != null && vote.holdEndMillis != 0 && action.entryDigest() != 0) {
            vote.holdEndMillis = leader.getTermMillis() + 2 * MAX_HOLD_MILLIS;
        }
    }

    /** An action with entries passes, since it may be the predicted one. */
    static boolean delaysOperation(ShardLeader leader, Operation operation) {
        StaleVote vote = findStaleVote(leader, operation.key());
        return vote != null
                && leader.getTermMillis() < vote.holdEndMillis
                && operation.entryDigest() == 0
                && WritePrograms.isWrite(operation.program());
    }

    private static @Nullable StaleVote findStaleVote(ShardLeader leader, byte[] key) {
        PredictionHolds holds = findHolds(leader);
        return holds == null ? null : holds.staleVotesByKeyHash.get(Arrays.hashCode(key));
    }

    /** Removes the expired votes first. */
    private static @Nullable PredictionHolds findHolds(ShardLeader leader) {
        PredictionHolds holds = leader.predictionHolds;
        while (holds != null && !holds.staleVotesByKeyHash.isEmpty()) {
            if (holds.staleVotesByKeyHash.firstEntry().getValue().expiryMillis > leader.getTermMillis()) {
                return holds;
            }
            holds.staleVotesByKeyHash.pollFirstEntry();
        }
        leader.predictionHolds = null;
        return null;
    }
}
