package wold.transaction.coordinator;

import java.util.ArrayList;
import java.util.List;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.replica.ShardLeader;

/** Tells multi-shard reads the votes and the outcome of an attempt whose write mark they have met. */
final class AttemptInspector {
    private final AttemptTable attempts;
    private final PrepareSender prepares;

    AttemptInspector(AttemptTable attempts, PrepareSender prepares) {
        this.attempts = attempts;
        this.prepares = prepares;
    }

    void inspectAttempt(ShardLeader leader, Caller caller, Request.Inspect inspect) {
        Attempt attempt = attempts.findById(leader, inspect.attempt());
        if (attempt == null) {
            leader.sendReply(caller, new Result.Absent());
            return;
        }
        if (answerInspection(attempt, caller, inspect)) {
            return;
        }
        if (attempt.inspections == null) {
            attempt.inspections = new ArrayList<>();
            attempt.reportsTentative = true;
            for (Part part : attempt.parts) {
                if (attempt.getPhase() == Attempt.Phase.VOTING
                        && part.voteIndex == 0
                        && !attempt.isPrepareWithheld(part)) {
                    // A repeated Prepare makes the participant report its tentative vote.
                    prepares.sendLaterPrepare(attempt, part);
                }
            }
        }
        attempt.inspections.add(() -> answerInspection(attempt, caller, inspect));
    }

    private static boolean answerInspection(Attempt attempt, Caller caller, Request.Inspect inspect) {
        List<Position> voteIds = attempt.listVoteIds();
        Position openRequest = attempt.delegates == null ? null : attempt.delegates.findOpenRequest();
        if (attempt.hasFinalOutcome()) {
            attempt.leader.sendReply(caller, new Result.Votes(attempt.isCommitted() ? voteIds : List.of(), true, null));
        } else if (inspect.awaited() != Request.Inspect.Awaited.OUTCOME && voteIds.size() == attempt.parts.length) {
            attempt.leader.sendReply(caller, new Result.Votes(voteIds, false, null));
        } else if (inspect.awaited() == Request.Inspect.Awaited.ALL_VOTES_OR_LAST_AGENT && openRequest != null) {
            attempt.leader.sendReply(caller, new Result.Votes(voteIds, false, openRequest));
        } else {
            return false;
        }
        return true;
    }
}
