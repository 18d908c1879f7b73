package wold.simulation.conflict;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wold.simulation.conflict.ConflictRules.Rule;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Reason;
import wold.transaction.replica.ShardLeader;

/** The Prepares that one leader has received. Checks that none waits for a mark, and that no two within a window commit. */
final class Arrivals {
    private static final class Arrival {
        final Message.Prepare prepare;
        final long nanos;

        /** Those within the window on one of its exclusive items. */
        final List<Arrival> rivals = new ArrayList<>(0);

        /** The attempt whose mark it has met. */
        @Nullable
        Position holder;

        /** Whether something other than a mark can delay its answer, or a client may have the holder's outcome. */
        boolean isExempt;

        boolean precedesPlainWrite;
        boolean isInstalled;

        Arrival(Message.Prepare prepare, long nanos) {
            this.prepare = prepare;
            this.nanos = nanos;
        }

        @Override
        public String toString() {
            return "attempt=%s (%s at nanos=%d)".formatted(prepare.attempt(), prepare.kind(), nanos);
        }
    }

    private final ConflictRules rules;
    private final ShardLeader leader;
    private final TailModel tail;
    private final Map<Position, Arrival> lastByAttempt = new HashMap<>();

    /** A final Prepare opens no window, so these are the last of the others before the vote. */
    private final Map<Position, Arrival> openerByAttempt = new HashMap<>();

    private final Map<ByteBuffer, List<Arrival>> openersByKey = new HashMap<>();

    private final Set<Position> answeredAttempts = new HashSet<>();

    Arrivals(ConflictRules rules, ShardLeader leader, TailModel tail) {
        this.rules = rules;
        this.leader = leader;
        this.tail = tail;
    }

    void addPrepare(Message.Prepare prepare) {
        var arrival = new Arrival(prepare, rules.scheduler.getNanos());
        // The answer to an earlier copy may still be due.
        Arrival previous = lastByAttempt.put(prepare.attempt(), arrival);
        arrival.isExempt = mayBeDelayed(prepare) || (previous != null && previous.isExempt);
        boolean isOpener = prepare.delegation() == null && !answeredAttempts.contains(prepare.attempt());
        if (isOpener) {
            // This copy replaces an earlier one even if its table has become pipelined since.
            openerByAttempt.remove(prepare.attempt());
        }
        for (Operation operation : prepare.operations()) {
            if (!rules.isExclusiveItem(operation.key())) {
                continue;
            }
            for (TailModel.PendingVote vote : tail.getItem(operation.key()).votes) {
                if (!vote.isInherited()
                        && !vote.attempt().equals(prepare.attempt())
                        && !vote.attempt().equals(prepare.abandonedAttempt())) {
                    arrival.holder = vote.attempt();
                }
            }
            if (isOpener) {
                addOpener(operation.key(), arrival);
            }
        }
    }

    private void addOpener(byte[] key, Arrival arrival) {
        List<Arrival> openers = listOpeners(key);
        for (Arrival opener : openers) {
            if (!opener.prepare.attempt().equals(arrival.prepare.attempt())) {
                opener.rivals.add(arrival);
                arrival.rivals.add(opener);
            }
        }
        openers.add(arrival);
        openerByAttempt.put(arrival.prepare.attempt(), arrival);
    }

    /** Returns the arrivals whose window on {@code key} is open. */
    private List<Arrival> listOpeners(byte[] key) {
        List<Arrival> openers = openersByKey.computeIfAbsent(ByteBuffer.wrap(key), _ -> new ArrayList<>());
        openers.removeIf(opener -> rules.scheduler.getNanos() - opener.nanos >= rules.windowNanos);
        return openers;
    }

    /** A Prepare can wait for the writer of a prediction, and for recovery. A leader that takes no work drops it. */
    private boolean mayBeDelayed(Message.Prepare prepare) {
        return leader.predictionHolds != null
                || !leader.isAcceptingWork()
                || leader.lacksSpace(prepare.operations())
                || prepare.operations().stream()
                        .flatMap(operation -> tail.getItem(operation.key()).recordIndexes.stream())
                        .anyMatch(tail::isInheritedRecord);
    }

    void exemptAttempt(Position attempt) {
        Arrival arrival = lastByAttempt.get(attempt);
        if (arrival != null) {
            arrival.isExempt = true;
        }
    }

    /** Returns the operations of the attempt's last Prepare. */
    List<Operation> getOperations(Position attempt) {
        return Objects.requireNonNull(lastByAttempt.get(attempt)).prepare.operations();
    }

    /** The leader has appended a vote with {@code reasons}. They are empty for a yes vote and a record. */
    void checkAnswer(Position attempt, List<Reason> reasons) {
        Arrival arrival = Objects.requireNonNull(lastByAttempt.get(attempt));
        answeredAttempts.add(attempt);
        if (arrival.holder == null || arrival.isExempt) {
            return;
        }
        rules.checkRule(
                Rule.NO_WAIT,
                !reasons.isEmpty(),
                "shard=%d accepted attempt=%s, which had met the mark of %s",
                leader.shard,
                attempt,
                arrival.holder);
        boolean mayAbandon = arrival.prepare.allowedBytes() == Message.Prepare.TOO_LARGE
                || !arrival.prepare.operations().stream().allMatch(operation -> leader.ownsKey(operation.key()));
        rules.checkRule(
                Rule.NO_SERVER_RETRY,
                mayAbandon || !reasons.contains(Reason.WRONG_SHARD),
                "shard=%d abandoned attempt=%s, which had met the mark of %s",
                leader.shard,
                attempt,
                arrival.holder);
    }

    void addPlainWrite(byte[] key) {
        if (rules.isExclusiveItem(key)) {
            listOpeners(key).forEach(opener -> opener.precedesPlainWrite = true);
        }
    }

    void checkInstall(Position attempt) {
        Arrival arrival = openerByAttempt.remove(attempt);
        if (arrival == null || arrival.isExempt) {
            return;
        }
        arrival.isInstalled = true;
        if (arrival.precedesPlainWrite || !arrival.rivals.isEmpty()) {
            List<Arrival> winners =
                    arrival.rivals.stream().filter(rival -> rival.isInstalled).toList();
            rules.checkRule(
                    Rule.CONFLICT_WINDOW,
                    winners.isEmpty() && !arrival.precedesPlainWrite,
                    "shard=%d installed %s, and %s within windowNanos=%d",
                    leader.shard,
                    arrival,
                    winners.isEmpty() ? "a plain write" : winners,
                    rules.windowNanos);
        }
    }
}
