package wold.tools.bench.driver;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import wold.gateway.api.RequestDigests;
import wold.item.KeyLayout;
import wold.tools.bench.audit.Audit;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.http.Reply;
import wold.tools.bench.report.Interval;
import wold.tools.bench.workload.Transaction;

/** One token of a transaction. Checks that all replies for it agree, and reports a commit to the audit once. */
final class Token {
    /** The final result of a token. */
    enum Outcome {
        COMMITTED,
        DECLINED,
        CONFLICT,
        /** Cancelled for a cause that the reply does not give. */
        CANCELLED
    }

    final UUID id;
    private final Transaction transaction;
    private final Audit audit;
    private @Nullable Outcome outcome;
    private boolean mayApply;
    private boolean cancelRequested;

    Token(UUID id, Transaction transaction, Audit audit) {
        this.id = id;
        this.transaction = transaction;
        this.audit = audit;
    }

    /** Records that a request with this token exists whose effect is unknown. */
    void recordUnknownEffect() {
        mayApply = true;
    }

    /** Returns whether the audit needs this token's outcome and no reply has given it. */
    boolean isUnsettled() {
        return mayApply && outcome == null;
    }

    /** Returns the outcome that a reply to TransactWriteItems gives, or null if it gives none. */
    @Nullable
    Outcome acceptReply(Reply reply) {
        if (reply.isSuccess()) {
            return recordOutcome(Outcome.COMMITTED);
        }
        if (reply.isError("TransactionCanceledException")) {
            return recordOutcome(parseCancellation(reply));
        }
        if (reply.isError("IdempotentParameterMismatchException")) {
            audit.recordViolation("token " + id + " was refused as a mismatch, but its payload never changed");
        }
        mayApply |= reply.isIndeterminate() || isInProgress(reply);
        return null;
    }

    /** Returns the token's range of hashes, by the rule that selects its coordinator's shard. */
    int computeHashRange(RequestDigests digests) {
        int hash = (int) (digests.digestToken(id.toString()).high() >>> Integer.SIZE);
        return KeyLayout.getPartIndex(hash, Interval.TOKEN_RANGE_COUNT);
    }

    static boolean isInProgress(Reply reply) {
        return reply.isError("TransactionInProgressException");
    }

    /** Returns the body of a CancelTransaction request. */
    byte[] requestCancellation() {
        cancelRequested = true;
        return BlockingClient.encodeRequest(Map.of("ClientRequestToken", id.toString()));
    }

    void acceptCancelReply(Reply reply) {
        String status = reply.isSuccess()
                ? BlockingClient.parseBody(reply).path("Status").asString("")
                : "";
        if (status.equals("COMMITTED")) {
            recordOutcome(Outcome.COMMITTED);
        } else if (status.equals("CANCELLED") || status.equals("UNKNOWN")) {
            // The token is too recent to have expired, so a revocation proves that it never applied.
            recordOutcome(Outcome.CANCELLED);
        }
    }

    private Outcome parseCancellation(Reply reply) {
        if (cancelRequested) {
            return Outcome.CANCELLED;
        }
        JsonNode reasons = BlockingClient.parseBody(reply).path("CancellationReasons");
        boolean valid = reasons.size() == transaction.countItems();
        boolean declined = false;
        boolean conflict = false;
        for (int index = 0; valid && index < reasons.size(); index++) {
            switch (reasons.path(index).path("Code").asString("")) {
                case "None" -> {}
                case "TransactionConflict" -> conflict = true;
                case "ConditionalCheckFailed" -> {
                    declined = true;
                    valid = transaction.mayFailCondition(index);
                }
                default -> valid = false;
            }
        }
        if (!valid || !(declined || conflict)) {
            audit.recordViolation("token %s was wrongly cancelled: %.600s".formatted(id, reply.getText()));
            return Outcome.CANCELLED;
        }
        return conflict ? Outcome.CONFLICT : Outcome.DECLINED;
    }

    @CanIgnoreReturnValue
    private Outcome recordOutcome(Outcome reported) {
        if (outcome == null) {
            outcome = reported;
            if (reported == Outcome.COMMITTED) {
                audit.recordCommit(transaction);
            }
        } else if (areContradictory(outcome, reported) || areContradictory(reported, outcome)) {
            audit.recordViolation("token %s was reported %s and then %s".formatted(id, outcome, reported));
        }
        return reported;
    }

    private static boolean areContradictory(Outcome first, Outcome second) {
        return (first == Outcome.COMMITTED && second != Outcome.COMMITTED)
                || (first == Outcome.DECLINED && second == Outcome.CONFLICT);
    }
}
