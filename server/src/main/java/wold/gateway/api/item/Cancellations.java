package wold.gateway.api.item;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.gateway.api.ApiError;
import wold.gateway.http.Response;
import wold.gateway.json.Json;
import wold.load.Refusal;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;

/** Describes why a write applied nothing. Clients compare DynamoDB's texts, so they come first and unchanged. */
final class Cancellations {
    static final String REVOKED = "Transaction cancelled by a CancelTransaction request for its token";

    private static final String CONDITION_FAILED = "The conditional request failed";
    private static final String CONFLICT = "Transaction is ongoing for the item";

    /** The first response has it too, so that a replay equals it. */
    private static final String REPLAY_NOTE =
            ". Every resend of this ClientRequestToken gets a replay of this conflict, even after the other transaction has ended. Retry with a new token";

    private Cancellations() {}

    /** {@code items} has one element for each reason, or none. */
    static Response describeTransaction(Result.Cancelled cancelled, List<ItemReference.Name> items) {
        return describeCancellation(cancelled, items, REPLAY_NOTE);
    }

    static Response describeRead(Result.Cancelled cancelled, List<ItemReference.Name> items) {
        return describeCancellation(cancelled, items, "");
    }

    private static Response describeCancellation(
            Result.Cancelled cancelled, List<ItemReference.Name> items, String conflictNote) {
        var message = new StringJoiner(
                ", ", "Transaction cancelled, please refer cancellation reasons for specific reasons [", "]");
        cancelled.reasons().forEach(reason -> message.add(getCodeName(reason)));
        return ApiError.TRANSACTION_CANCELED.toResponse(
                message.toString(),
                cancelled.retryAfterMillis(),
                json -> writeReasons(json, cancelled.reasons(), items, conflictNote));
    }

    static Response describeRevoked(int actionCount) {
        return ApiError.TRANSACTION_CANCELED.toResponse(
                REVOKED,
                Response.NO_RETRY_HINT,
                json -> writeReasons(json, Collections.nCopies(actionCount, Reason.NONE), List.of()));
    }

    /** Returns the cancellation of a transaction whose action {@code index} has a key that does not fit its table. */
    static Result.Cancelled createForInvalidKey(int actionCount, int index, String message) {
        List<Reason> reasons = new ArrayList<>(Collections.nCopies(actionCount, Reason.NONE));
        reasons.set(index, Reason.createInvalid(message).withKeyLocator(UnboundAction.INVALID_KEY));
        return new Result.Cancelled(reasons, Response.NO_RETRY_HINT);
    }

    static Response describeInvalidKey(int actionCount, int index, String tableName, String message) {
        return describeTransaction(
                createForInvalidKey(actionCount, index, message),
                Collections.nCopies(actionCount, new ItemReference.Name(tableName, null)));
    }

    /** Describes the cancellation of a write outside a transaction. */
    static Response describeWrite(Result.Cancelled cancelled) {
        Reason reason = cancelled.reasons().getFirst();
        ApiError error = switch (reason.code()) {
            case CONDITION_FAILED -> ApiError.CONDITIONAL_CHECK_FAILED;
            case CONFLICT, STALE_ENTRIES, NONE -> ApiError.TRANSACTION_CONFLICT;
            case DUPLICATE_KEY -> ApiError.UNIQUE_INDEX_VIOLATION;
            case INVALID -> ApiError.VALIDATION;
            case THROTTLED, WRONG_SHARD -> ApiError.THROTTLING;
            case TABLE_DELETED -> ApiError.RESOURCE_NOT_FOUND;
        };
        return error.toResponse(
                getMessage(reason),
                cancelled.retryAfterMillis(),
                json -> Json.writeItemMember(json, "Item", getOldItem(reason)));
    }

    static void writeReasons(JsonGenerator json, List<Reason> reasons, List<ItemReference.Name> items) {
        writeReasons(json, reasons, items, "");
    }

    private static void writeReasons(
            JsonGenerator json, List<Reason> reasons, List<ItemReference.Name> items, String conflictNote) {
        json.writeArrayPropertyStart("CancellationReasons");
        for (int index = 0; index < reasons.size(); index++) {
            Reason reason = reasons.get(index);
            json.writeStartObject().writeStringProperty("Code", getCodeName(reason));
            if (reason.code() != Reason.Code.NONE) {
                writeDetails(json, reason, items.isEmpty() ? null : items.get(index), conflictNote);
            }
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static void writeDetails(
            JsonGenerator json, Reason reason, ItemReference.@Nullable Name item, String conflictNote) {
        String message = getMessage(reason);
        if (item != null) {
            String tableName = item.tableName();
            byte[] key = item.keyAttributes();
            json.writeStringProperty("TableName", tableName);
            Json.writeItemMember(json, "Key", key);
            // Applications compare these messages for equality.
            if (reason.code() != Reason.Code.CONDITION_FAILED && reason.code() != Reason.Code.INVALID) {
                message += " (table " + tableName + (key == null ? "" : ", key " + Json.formatItem(key)) + ")";
            }
        }
        json.writeStringProperty("Message", reason.code() == Reason.Code.CONFLICT ? message + conflictNote : message);
        Json.writeItemMember(json, "Item", getOldItem(reason));
    }

    private static byte @Nullable [] getOldItem(Reason reason) {
        return reason.code() == Reason.Code.CONDITION_FAILED ? reason.detail() : null;
    }

    private static String getCodeName(Reason reason) {
        return switch (reason.code()) {
            case NONE -> "None";
            case THROTTLED, WRONG_SHARD -> "ThrottlingError";
            case CONDITION_FAILED -> "ConditionalCheckFailed";
            case CONFLICT, STALE_ENTRIES -> "TransactionConflict";
            case DUPLICATE_KEY -> "UniqueIndexViolation";
            case INVALID, TABLE_DELETED -> "ValidationError";
        };
    }

    private static String getMessage(Reason reason) {
        byte[] detail = reason.detail();
        return switch (reason.code()) {
            case CONDITION_FAILED -> CONDITION_FAILED;
            case WRONG_SHARD -> "The item has moved to another shard";
            case CONFLICT, STALE_ENTRIES, NONE -> CONFLICT;
            case DUPLICATE_KEY ->
                "Another item has the same key in the unique index "
                        + new String(Objects.requireNonNull(detail), UTF_8);
            case THROTTLED -> Refusal.OUTCOME_STORAGE.getMessage();
            case INVALID -> detail == null ? "The update is invalid" : new String(detail, UTF_8);
            case TABLE_DELETED -> "The table was deleted";
        };
    }
}
