package wold.check;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import wold.history.ItemState;
import wold.history.RecordedOutcome;
import wold.history.RecordedOutcome.Reason;
import wold.history.RecordedOutcome.ReasonCode;
import wold.history.RecordedOutcome.Status;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.http.Reply;

/** Converts API replies to the history's terms. Throws an unchecked exception for a reply that the API does not allow. */
final class Replies {
    private Replies() {}

    static RecordedOutcome decodeWrite(Reply reply) {
        if (reply.isSuccess()) {
            return Status.COMMITTED;
        } else if (reply.isError("IdempotentParameterMismatchException")) {
            return Status.MISMATCH;
        } else if (reply.isError("TransactionCanceledException")) {
            return decodeCancellation(BlockingClient.parseBody(reply));
        } else if (reply.isError("TransactionConflictException")) {
            return new RecordedOutcome.Cancelled(List.of(new Reason(ReasonCode.CONFLICT, ItemState.ABSENT)));
        } else if (reply.isError("ConditionalCheckFailedException")) {
            ItemState item = decodeItem(BlockingClient.parseBody(reply).path("Item"));
            return new RecordedOutcome.Cancelled(List.of(new Reason(ReasonCode.CONDITION_FAILED, item)));
        }
        return decodeFailure(reply);
    }

    static RecordedOutcome decodeLookup(Reply reply) {
        if (!reply.isSuccess()) {
            return decodeFailure(reply);
        }
        JsonNode body = BlockingClient.parseBody(reply);
        return switch (body.required("Status").asString()) {
            case "COMMITTED" -> Status.COMMITTED;
            case "CANCELLED" -> decodeCancellation(body);
            case "UNKNOWN" -> Status.REVOKED;
            case "IN_PROGRESS" -> Status.UNKNOWN;
            case "NOT_FOUND" -> Status.ABSENT;
            default -> throw new IllegalArgumentException("unknown Status");
        };
    }

    /** Accepts only the failures that a valid request may meet under faults, overload or clock skew. */
    static Status decodeFailure(Reply reply) {
        if (reply.isUnsent()
                || reply.status() == 503
                || reply.status() == 408
                || reply.isThrottled()
                || reply.isClockSkewed()) {
            return Status.REFUSED;
        }
        if (reply.status() == 0
                || (reply.status() == 500 && reply.getText().contains("outcome of this request is unknown"))
                || reply.isError("TransactionInProgressException")) {
            return Status.UNKNOWN;
        }
        throw new IllegalArgumentException("unexpected error");
    }

    static ItemState decodeItem(JsonNode item) {
        if (item.isMissingNode()) {
            return ItemState.ABSENT;
        }
        List<Long> writeIds = item.required("writeIds")
                .required("L")
                .valueStream()
                .map(Replies::decodeNumber)
                .toList();
        if (writeIds.getLast() != decodeNumber(item.required("lastWriteId"))) {
            throw new IllegalArgumentException("lastWriteId is not the last of writeIds");
        }
        return new ItemState(writeIds, decodeNumber(item.required("balance")));
    }

    /** Returns the state of {@code key}, given the member that holds its item unless it is absent. */
    static ItemState decodeItem(String key, JsonNode item) {
        if (!item.isMissingNode() && !decodeKey(item).equals(key)) {
            throw new IllegalArgumentException("expected the item of key=" + key);
        }
        return decodeItem(item);
    }

    static Map<String, ItemState> decodeTransactGet(JsonNode body, List<String> keys) {
        JsonNode responses = body.required("Responses");
        var states = new LinkedHashMap<String, ItemState>();
        for (int index = 0; index < keys.size(); index++) {
            String key = keys.get(index);
            states.put(key, decodeItem(key, responses.required(index).path("Item")));
        }
        return states;
    }

    static Map<String, ItemState> decodeBatchGet(JsonNode body, List<String> keys) {
        var states = new LinkedHashMap<String, ItemState>();
        keys.forEach(key -> states.put(key, ItemState.ABSENT));
        body.path("UnprocessedKeys")
                .valueStream()
                .flatMap(table -> table.path("Keys").valueStream())
                .forEach(key -> states.remove(decodeKey(key)));
        for (JsonNode item : body.required("Responses")
                .valueStream()
                .flatMap(JsonNode::valueStream)
                .toList()) {
            if (!ItemState.ABSENT.equals(states.put(decodeKey(item), decodeItem(item)))) {
                throw new IllegalArgumentException("key=" + decodeKey(item) + " is repeated or was not requested");
            }
        }
        return states;
    }

    /** Returns the states of {@code orderedKeys} up to LastEvaluatedKey, or of all of them on the last page. */
    static Map<String, ItemState> decodePage(JsonNode body, Iterable<String> orderedKeys) {
        JsonNode items = body.required("Items");
        String lastKey = findLastEvaluatedKey(body);
        var states = new LinkedHashMap<String, ItemState>();
        int itemIndex = 0;
        for (String key : orderedKeys) {
            boolean isReturned = itemIndex < items.size() && key.equals(decodeKey(items.get(itemIndex)));
            states.put(key, isReturned ? decodeItem(items.get(itemIndex++)) : ItemState.ABSENT);
            if (key.equals(lastKey)) {
                break;
            }
        }
        if (itemIndex < items.size()) {
            throw new IllegalArgumentException("the item at index=" + itemIndex + " is out of order or has no writer");
        }
        return states;
    }

    /** Like {@link #decodePage}. The LastEvaluatedKey of a scan can be no item's key, and then says nothing about the keys after it. */
    static Map<String, ItemState> decodeScanPage(JsonNode body, Iterable<String> orderedKeys) {
        String lastKey = findLastEvaluatedKey(body);
        return decodePage(
                body,
                StreamSupport.stream(orderedKeys.spliterator(), false)
                        .takeWhile(key -> lastKey == null || KeySpace.compareKeys(key, lastKey) <= 0)
                        .toList());
    }

    static @Nullable String findLastEvaluatedKey(JsonNode body) {
        return body.has("LastEvaluatedKey") ? decodeKey(body.get("LastEvaluatedKey")) : null;
    }

    private static RecordedOutcome decodeCancellation(JsonNode body) {
        if (body.path("Message").asString("").contains("CancelTransaction")) {
            return Status.REVOKED;
        }
        return new RecordedOutcome.Cancelled(body.required("CancellationReasons")
                .valueStream()
                .map(reason -> new Reason(decodeReasonCode(reason), decodeItem(reason.path("Item"))))
                .toList());
    }

    private static ReasonCode decodeReasonCode(JsonNode reason) {
        return switch (reason.required("Code").asString()) {
            case "None" -> ReasonCode.NONE;
            case "TransactionConflict" -> ReasonCode.CONFLICT;
            case "ConditionalCheckFailed" -> ReasonCode.CONDITION_FAILED;
            default -> ReasonCode.OTHER;
        };
    }

    static String decodeKey(JsonNode item) {
        return item.requiredAt("/pk/S").asString() + "/"
                + item.requiredAt("/sk/S").asString();
    }

    private static long decodeNumber(JsonNode value) {
        return Long.parseLong(value.required("N").asString());
    }
}
