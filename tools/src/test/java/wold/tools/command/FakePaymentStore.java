package wold.tools.command;

import java.util.HashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Answers JSON requests from a token ledger, one account, and one key of the idempotency table "payments". */
final class FakePaymentStore {
    /** {@code actions} is null for a revocation. */
    private record Entry(JsonNode actions, JsonNode response) {}

    private final Map<String, Entry> entryByToken = new HashMap<>();
    boolean hasFunds;
    boolean hasConflict;
    boolean isOutcomeBudgetFull;
    int debitCount;

    private final Map<String, Integer> expiryMinuteByToken = new HashMap<>();
    private int nowMinutes;
    private JsonNode keyItem;

    void advanceClock(int minutes) {
        nowMinutes += minutes;
        entryByToken.keySet().removeIf(token -> expiryMinuteByToken.get(token) <= nowMinutes);
    }

    /** An error response has the member __type. */
    JsonNode handleRequest(String operation, JsonNode request) {
        String token = request.path("ClientRequestToken").asString("");
        ObjectNode response = JsonNodeFactory.instance.objectNode();
        return switch (operation) {
            case "GetItem" -> keyItem == null ? response : response.set("Item", keyItem);
            case "PutItem" -> {
                if (hasConflict || violatesKeyCondition(request)) {
                    yield response.put(
                            "__type", hasConflict ? "TransactionConflictException" : "ConditionalCheckFailedException");
                }
                keyItem = request.get("Item");
                yield response;
            }
            case "TransactWriteItems" -> {
                JsonNode actions = request.get("TransactItems");
                if (!entryByToken.containsKey(token)) {
                    recordEntry(token, new Entry(actions, runTransaction(actions.at("/1/Put"))));
                }
                Entry entry = entryByToken.get(token);
                yield entry.actions == null || entry.actions.equals(actions)
                        ? entry.response
                        : response.put("__type", "IdempotentParameterMismatchException");
            }
            case "CancelTransaction" -> {
                if (!entryByToken.containsKey(token)) {
                    recordEntry(token, new Entry(null, createCancellation("None", "None")));
                }
                yield describeToken(token);
            }
            case "DescribeTransaction" -> describeToken(token);
            default -> throw new AssertionError("unsupported operation=" + operation);
        };
    }

    private boolean violatesKeyCondition(JsonNode put) {
        return keyItem != null
                && put.path("ConditionExpression").asString("").equals("attribute_not_exists(idempotency_key)");
    }

    private void recordEntry(String token, Entry entry) {
        entryByToken.put(token, entry);
        expiryMinuteByToken.put(token, nowMinutes + 10);
    }

    private JsonNode describeToken(String token) {
        Entry entry = entryByToken.get(token);
        ObjectNode status = JsonNodeFactory.instance.objectNode();
        if (entry == null) {
            return status.put("Status", "NOT_FOUND");
        }
        if (entry.actions == null) {
            return status.put("Status", "UNKNOWN").put("Revoked", true);
        }
        return entry.response.isEmpty()
                ? status.put("Status", "COMMITTED")
                : status.put("Status", "CANCELLED")
                        .set("CancellationReasons", entry.response.get("CancellationReasons"));
    }

    private JsonNode runTransaction(JsonNode keyPut) {
        String debitCode = hasConflict ? "TransactionConflict" : hasFunds ? "None" : "ConditionalCheckFailed";
        if (violatesKeyCondition(keyPut)) {
            return createCancellation(debitCode, isOutcomeBudgetFull ? "ThrottlingError" : "ConditionalCheckFailed");
        }
        if (!debitCode.equals("None")) {
            return createCancellation(debitCode, "None");
        }
        debitCount++;
        keyItem = keyPut.get("Item");
        return JsonNodeFactory.instance.objectNode();
    }

    private JsonNode createCancellation(String debitCode, String keyCode) {
        ObjectNode response = JsonNodeFactory.instance.objectNode().put("__type", "TransactionCanceledException");
        ArrayNode reasons = response.putArray("CancellationReasons");
        reasons.addObject().put("Code", debitCode);
        ObjectNode keyReason = reasons.addObject().put("Code", keyCode);
        if (keyCode.equals("ConditionalCheckFailed")) {
            keyReason.set("Item", keyItem);
        }
        return response;
    }
}
