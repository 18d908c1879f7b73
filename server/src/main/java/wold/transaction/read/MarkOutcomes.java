package wold.transaction.read;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wold.runtime.LoopContext;
import wold.time.TimerWheel;
import wold.transaction.client.RequestRouter;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.ItemVersions;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.support.TransactionSettings;

/**
 * Learns from their coordinators what becomes of the write marks that one round of a read has met. An attempt that
 * commits takes effect when the last of its votes is disclosed. So the read includes it if its coordinator held exactly
 * the committed votes before the second pass started. It excludes an attempt whose delegate has no vote in the second
 * pass, because waiting for that vote would take a round trip between sites.
 */
final class MarkOutcomes {
    private static final Result.Votes EXCLUDED = new Result.Votes(List.of(), true, null);

    private final LoopContext loop;
    private final TimerWheel timers;
    private final Supplier<TransactionSettings> settings;
    private final RequestRouter requests;
    /** The latest answer about each attempt; null before the first. */
    private final Map<Position, Result.@Nullable Votes> votesByAttempt = new LinkedHashMap<>();

    private final Map<Position, List<Position>> heldVoteIdsByAttempt = new LinkedHashMap<>();
    /** The second pass for each attempt whose delegate had no vote. */
    private final Map<Position, Request.Validate> validationsByAttempt = new LinkedHashMap<>();

    private int outstandingCount;

    /** Identifies a step, so that its timer and requests do not retain its callback. */
    private int stepIndex;
    /** Null unless a step is running. */
    private @Nullable Runnable onStepFinished;

    MarkOutcomes(LoopContext loop, TimerWheel timers, Supplier<TransactionSettings> settings, RequestRouter requests) {
        this.loop = loop;
        this.timers = timers;
        this.settings = settings;
        this.requests = requests;
    }

    void addMark(ItemVersions.PendingWrite pending) {
        votesByAttempt.put(pending.attempt(), null);
    }

    /** Runs {@code callback} once: when each attempt has all its votes or an idle delegate, or after a timeout. */
    void awaitVotes(Runnable callback) {
        startStep(
                List.copyOf(votesByAttempt.keySet()),
                callback,
                attempt -> inspectAttempt(attempt, Request.Inspect.Awaited.ALL_VOTES_OR_LAST_AGENT));
    }

    /** Belongs to the second pass. Runs {@code callback} once: when each attempt is decided or excluded, or after a timeout. */
    void awaitOutcomes(Runnable callback) {
        List<Position> attempts = votesByAttempt.entrySet().stream()
                .filter(entry -> entry.getValue() == null
                        ? validationsByAttempt.containsKey(entry.getKey())
                        : !entry.getValue().decided())
                .map(Map.Entry::getKey)
                .toList();
        startStep(attempts, callback, attempt -> {
            Request.Validate validate = validationsByAttempt.get(attempt);
            if (validate == null) {
                inspectAttempt(attempt, Request.Inspect.Awaited.OUTCOME);
                return;
            }
            sendRequest(validate.collectedAt().shard(), validate, (result, _) -> {
                if (result instanceof Result.Committed) {
                    votesByAttempt.put(attempt, EXCLUDED);
                }
                finishAttempt();
            });
        });
    }

    /** Returns whether {@link #awaitVotes} has succeeded for the attempt of {@code pending}. */
    boolean hasVotes(ItemVersions.PendingWrite pending) {
        return heldVoteIdsByAttempt.containsKey(pending.attempt())
                || validationsByAttempt.containsKey(pending.attempt());
    }

    /** Limits {@link #awaitOutcomes} to {@code attempts}. */
    void retainAttempts(Set<Position> attempts) {
        votesByAttempt.keySet().retainAll(attempts);
    }

    boolean hasAllVotes() {
        return heldVoteIdsByAttempt.size() + validationsByAttempt.size() == votesByAttempt.size();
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

    private void inspectAttempt(Position attempt, Request.Inspect.Awaited awaited) {
        sendRequest(attempt.shard(), new Request.Inspect(attempt, awaited), (result, _) -> {
            // Ignores the reply for an unknown attempt, whose mark remains until it is released as an orphan.
            if (!(result instanceof Result.Votes votes)) {
                return;
            }
            if (votes.requestPosition() != null) {
                collectFinalVote(attempt, votes.requestPosition());
                return;
            }
            votesByAttempt.put(attempt, votes);
            heldVoteIdsByAttempt.putIfAbsent(attempt, votes.voteIds());
            finishAttempt();
        });
    }

    private void collectFinalVote(Position attempt, Position requestPosition) {
        long readId = loop.random().nextLong();
        sendRequest(
                requestPosition.shard(),
                new Request.CollectFinalVote(readId, attempt, requestPosition),
                (result, position) -> {
                    if (result instanceof Result.Absent && position != null) {
                        validationsByAttempt.put(attempt, new Request.Validate(readId, position, false));
                        loop.reachFaultPoint("reader.afterAttemptExcluded");
                        finishAttempt();
                    } else {
                        inspectAttempt(attempt, Request.Inspect.Awaited.ALL_VOTES);
                    }
                });
    }

    private void startStep(List<Position> attempts, Runnable callback, Consumer<Position> startAttempt) {
        if (attempts.isEmpty()) {
            callback.run();
            return;
        }
        onStepFinished = callback;
        outstandingCount = attempts.size();
        int step = stepIndex;
        attempts.forEach(startAttempt);
        timers.scheduleTask(settings.get().markWaitMillis(), () -> {
            if (step == stepIndex) {
                finishStep();
            }
        });
    }

    /** Ignores a reply that arrives after the end of the current step. */
    private void sendRequest(int shard, Request request, BiConsumer<Result, @Nullable Position> onReply) {
        int step = stepIndex;
        requests.startRequest(shard, request, (result, position) -> {
            if (step == stepIndex) {
                onReply.accept(result, position);
            }
        });
    }

    private void finishAttempt() {
        if (--outstandingCount == 0) {
            finishStep();
        }
    }

    private void finishStep() {
        Runnable callback = Objects.requireNonNull(onStepFinished);
        onStepFinished = null;
        stepIndex++;
        callback.run();
    }
}
