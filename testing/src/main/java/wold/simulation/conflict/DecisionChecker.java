package wold.simulation.conflict;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import wold.simulation.conflict.ConflictRules.Rule;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;

/** Checks that a coordinator which holds every durable vote cancels a loser with the reasons of those votes. */
final class DecisionChecker {
    private static final Set<Reason.Code> CANCELLING_CODES =
            EnumSet.of(Reason.Code.NONE, Reason.Code.CONFLICT, Reason.Code.CONDITION_FAILED);

    private record RunningAttempt(int[] operationShards, Map<Integer, Queue<Reason>> reasonsByShard) {}

    private final ConflictRules rules;
    private final Map<Position, RunningAttempt> attempts = new HashMap<>();

    DecisionChecker(ConflictRules rules) {
        this.rules = rules;
    }

    /** Skips an attempt with index entries, whose reasons are merged into those of their actions. */
    void addAttempt(Position attempt, Command.Begin begin) {
        if (begin.entryPlan() == null) {
            attempts.put(attempt, new RunningAttempt(begin.operationShards(), new HashMap<>()));
        }
    }

    void addReport(Message.VoteReport report) {
        RunningAttempt attempt = attempts.get(report.attempt());
        if (attempt != null && report.durable()) {
            attempt.reasonsByShard.putIfAbsent(report.participantShard(), new ArrayDeque<>(report.reasons()));
        }
    }

    void checkDecision(Position id, Command.Decision decision) {
        RunningAttempt attempt = attempts.remove(id);
        if (attempt == null || !Arrays.stream(attempt.operationShards).allMatch(attempt.reasonsByShard::containsKey)) {
            return;
        }
        List<Reason.Code> expectedCodes = new ArrayList<>();
        for (int shard : attempt.operationShards) {
            Reason reason =
                    Objects.requireNonNull(attempt.reasonsByShard.get(shard)).poll();
            expectedCodes.add(reason == null ? Reason.Code.NONE : reason.code());
        }
        if (!expectedCodes.contains(Reason.Code.CONFLICT) || !CANCELLING_CODES.containsAll(expectedCodes)) {
            return;
        }
        Outcome outcome = Outcome.decode(decision.outcome());
        List<Reason.Code> codes = outcome instanceof Outcome.Final(Result.Cancelled cancelled)
                ? cancelled.reasons().stream().map(Reason::code).toList()
                : List.of();
        rules.checkRule(
                Rule.NO_SERVER_RETRY,
                !codes.isEmpty(),
                "attempt=%s has the votes %s, and outcome=%s",
                id,
                expectedCodes,
                outcome);
        rules.checkRule(
                Rule.REASON_FOR_EACH_ITEM,
                codes.equals(expectedCodes),
                "attempt=%s has the votes %s, and the reasons %s",
                id,
                expectedCodes,
                codes);
    }
}
