package wold.client;

import java.util.List;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.dynamodb.model.CancellationReason;

/** The result of {@link WoldClient#writeTransaction}. */
public sealed interface Outcome {
    /** The transaction has been applied exactly once, by this call or by an earlier one with the same key. */
    record Committed() implements Outcome {}

    /**
     * Nothing was applied, because a condition was false, a unique index had a duplicate, an update was invalid for the
     * stored item, or the key was cancelled. Calls with the same key repeat this outcome for as long as its idempotency item exists.
     *
     * @param reasons one for each of the caller's items, in order; after a cancellation every code is {@code None}
     */
    record Declined(List<CancellationReason> reasons) implements Outcome {}

    /** The idempotency key has been used with different items. This call applied nothing. */
    record KeyReused() implements Outcome {}

    /** The deadline passed. The transaction may or may not apply; call again with the same key and items. */
    record Unresolved(SdkException lastError) implements Outcome {}
}
