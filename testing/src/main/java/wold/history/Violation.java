package wold.history;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** A broken promise, with the calls that show it. */
public record Violation(Rule rule, String message) {
    /** The promises that {@link HistoryChecker} checks. */
    public enum Rule {
        /** A request, or a token, applies at most once. */
        AT_MOST_ONCE,
        /** Every final answer for a token is the same, reasons included. */
        SAME_OUTCOME,
        /** A token belongs to one payload, and only another payload is refused as a mismatch. */
        PAYLOAD_MISMATCH,
        /** A request that was cancelled, revoked, refused or never sent does not apply. */
        NOT_APPLIED,
        /** The ledger keeps an outcome for the whole token window. */
        TOKEN_WINDOW,
        /** A cancellation has a truthful reason for each item. */
        REASONS,
        /** Every write of an applied request is stored. */
        NO_LOST_WRITE,
        /** The condition of an applied write held for the version before it. */
        CONDITION,
        /** A balance is the sum of its writes, and is never negative. */
        BALANCE,
        /** One serial order that respects real time explains every call. */
        STRICT_SERIALIZABILITY,
        /** A snapshot holds whole requests, every earlier commit, and each request that an included one depends on. */
        SNAPSHOT
    }

    @FormatMethod
    static Violation create(Rule rule, String format, @Nullable Object... arguments) {
        return new Violation(rule, String.format(format, arguments));
    }
}
