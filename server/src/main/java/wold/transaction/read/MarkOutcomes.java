package wold.transaction.read;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wold.transaction.client.RequestRouter;
import wold.transaction.loop.LoopServices;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.ItemVersions;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;

/**
 * Learns from their coordinators what becomes of the write marks that one round of a read has met. An attempt that
 * commits takes effect when the last of its votes is disclosed. So the read includes it if its coordinator held exactly
 * the committed votes before the second pass started.
 */
final class MarkOutcomes {
    private final LoopServices services;
    private final RequestRouter requests;
    /** The latest answer about each attempt; null before the first. */
    private final Map<Position, Result.@Nullable Votes> votesByAttempt = new LinkedHashMap<>();

    private final Map<Position, List<Position>> heldVoteIdsByAttempt = new LinkedHashMap<>();
    private int outstandingCount;
    /** Null unless an inspection is running. */
    private @Nullable Runnable onInspected;

    MarkOutcomes(LoopServices services, RequestRouter requests) {
        this.services = services;
        this.requests = requests;
    }

    void addMark(ItemVersions.PendingWrite pending) {
        votesByAttempt.put(pending.attempt(), null);
    }

    /**
     * Asks for the undecided attempts' votes or, after that, for their outcomes. Runs {@code callback} once, when all
     * have answered or after {@code markWaitMillis}.
     */
    @SuppressWarnings("ReferenceEquality")
    void inspectAttempts(boolean awaitsOutcome, Runnable callback) {
        List<Position> attempts = votesByAttempt.entrySet().stream()
                .filter(entry -> entry.getValue() == null
                        ? !awaitsOutcome
                        : !entry.getValue().decided())
                .map(Map.Entry::getKey)
                .toList();
        if (attempts.isEmpty()) {
            callback.run();
            return;
        }
        onInspected = callback;
        outstandingCount = attempts.size();
        for (Position attempt : attempts) {
            requests.sendRequest(attempt.shard(), new Request.Inspect(attempt, awaitsOutcome), result -> {
                // The mark of an attempt that its coordinator does not know stays for a while, so that is no answer.
                if (onInspected == callback && result instanceof Result.Votes votes) {
                    votesByAttempt.put(attempt, votes);
                    heldVoteIdsByAttempt.putIfAbsent(attempt, votes.voteIds());
                    if (--outstandingCount == 0) {
                        finishInspection(callback);
                    }
                }
            });
        }
        services.timers.scheduleTask(services.settings.markWaitMillis(), () -> finishInspection(callback));
    }

    boolean hasAllVotes() {
        return heldVoteIdsByAttempt.size() == votesByAttempt.size();
    }

    /** Returns whether the read includes the write, excludes it, or cannot tell. */
    Resolution getResolution(ItemVersions.PendingWrite pending) {
        return resolveMark(
                pending.voteId(), heldVoteIdsByAttempt.get(pending.attempt()), votesByAttempt.get(pending.attempt()));
    }

    /** {@code heldVoteIds} is the answer before the second pass, and {@code votes} the latest. */
    static Resolution resolveMark(Position voteId, @Nullable List<Position> heldVoteIds, Result.@Nullable Votes votes) {
        if (votes == null || !votes.decided()) {
            return Resolution.PENDING;
        }
        if (votes.voteIds().isEmpty()) {
            return Resolution.RELEASED;
        }
        // A vote that a failover lost was cast again, perhaps after a write that this read excludes.
        return votes.voteIds().equals(heldVoteIds) && votes.voteIds().contains(voteId)
                ? Resolution.INSTALLED
                : Resolution.PENDING;
    }

    @SuppressWarnings("ReferenceEquality")
    private void finishInspection(Runnable callback) {
        if (onInspected == callback) {
            onInspected = null;
            callback.run();
        }
    }
}
