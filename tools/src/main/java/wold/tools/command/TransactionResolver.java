package wold.tools.command;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import wold.client.WoldClient;
import wold.gateway.api.RequestDigests;
import wold.tools.cluster.CommandException;

/** Describes or cancels the transaction of a client request token, or of an idempotency key of {@link WoldClient}. */
final class TransactionResolver {
    private final BiFunction<String, Map<String, ?>, JsonNode> api;
    private final String id;

    /** {@code api} takes an operation's name and request; {@code id} is the token or the key. */
    TransactionResolver(BiFunction<String, Map<String, ?>, JsonNode> api, String id) {
        this.api = api;
        this.id = id;
    }

    /** Without {@code idempotencyTable}, looks for the id as a token and in every idempotency table. */
    JsonNode resolveTransaction(@Nullable String idempotencyTable, boolean cancels) {
        if (idempotencyTable != null) {
            JsonNode status = resolveKey(idempotencyTable, cancels);
            return hasTransaction(status) ? status : describeAbsence(isRevoked(status));
        }
        List<String> tables = listIdempotencyTables();
        List<String> matchingTables = tables.stream()
                .filter(table -> hasTransaction(resolveKey(table, false)))
                .toList();
        boolean isValidToken = id.codePointCount(0, id.length()) <= RequestDigests.MAX_TOKEN_CHARS;
        if (matchingTables.size() > 1) {
            throw new CommandException(
                    "key=%s is in the tables %s; select one with --idempotency-table".formatted(id, matchingTables));
        }
        if (matchingTables.size() == 1) {
            return resolveKey(matchingTables.getFirst(), cancels);
        }
        JsonNode tokenStatus = isValidToken ? resolveToken(id, cancels) : createStatus("NOT_FOUND");
        if (hasTransaction(tokenStatus)) {
            return tokenStatus;
        }
        // The key's first request may still be in the network, for any of the tables.
        boolean isRevoked = isRevoked(tokenStatus);
        for (String table : tables) {
            JsonNode keyStatus = resolveKey(table, cancels);
            if (hasTransaction(keyStatus)) {
                return keyStatus;
            }
            isRevoked |= isRevoked(keyStatus);
        }
        return describeAbsence(isRevoked);
    }

    /** Tokens expire, and idempotency items can, so an absence does not prove that nothing applied. */
    private static JsonNode describeAbsence(boolean isRevoked) {
        String history = "Nothing was recorded for it in the last ten minutes. It may have committed before that.";
        return isRevoked
                ? createStatus("UNKNOWN")
                        .put("Revoked", true)
                        .put("Message", history + " It cannot apply for ten minutes after its revocation.")
                : createStatus("NOT_FOUND").put("Message", history);
    }

    /** Follows the key's tokens past their conflicts. Its idempotency item proves a commit of any age. */
    private JsonNode resolveKey(String table, boolean cancels) {
        int tokenIndex = 0;
        ObjectNode status;
        do {
            // A revocation would make the client library report a paid key as declined, so the item is read first.
            status = hasIdempotencyItem(table)
                    ? createStatus("COMMITTED")
                    : resolveToken(WoldClient.deriveToken(table, id, tokenIndex++), cancels);
        } while (hasConflict(status));
        if (!status.path("Status").asString().equals("COMMITTED") && hasIdempotencyItem(table)) {
            status = createStatus("COMMITTED");
        }
        return status.put("IdempotencyTable", table);
    }

    private ObjectNode resolveToken(String token, boolean cancels) {
        return (ObjectNode)
                api.apply(cancels ? "CancelTransaction" : "DescribeTransaction", Map.of("ClientRequestToken", token));
    }

    private boolean hasIdempotencyItem(String table) {
        return api.apply(
                        "GetItem", Map.of("TableName", table, "Key", Map.of(WoldClient.KEY_ATTRIBUTE, Map.of("S", id))))
                .has("Item");
    }

    private List<String> listIdempotencyTables() {
        List<String> tables = new ArrayList<>();
        Map<String, ?> request = Map.of();
        while (true) {
            JsonNode page = api.apply("ListTables", request);
            page.path("TableNames")
                    .valueStream()
                    .map(JsonNode::asString)
                    .filter(this::isIdempotencyTable)
                    .forEach(tables::add);
            if (!page.has("LastEvaluatedTableName")) {
                return tables;
            }
            request = Map.of(
                    "ExclusiveStartTableName",
                    page.path("LastEvaluatedTableName").asString());
        }
    }

    private boolean isIdempotencyTable(String table) {
        JsonNode keys = api.apply("DescribeTable", Map.of("TableName", table)).at("/Table/AttributeDefinitions");
        return keys.size() == 1
                && keys.at("/0/AttributeName").asString().equals(WoldClient.KEY_ATTRIBUTE)
                && keys.at("/0/AttributeType").asString().equals("S");
    }

    private static boolean hasTransaction(JsonNode status) {
        return !status.path("Status").asString().equals("NOT_FOUND") && !isRevoked(status);
    }

    private static boolean isRevoked(JsonNode status) {
        return status.has("Revoked");
    }

    private static boolean hasConflict(JsonNode status) {
        return status.path("CancellationReasons")
                .valueStream()
                .anyMatch(reason -> reason.path("Code").asString().matches("TransactionConflict|ThrottlingError"));
    }

    private static ObjectNode createStatus(String status) {
        return JsonNodeFactory.instance.objectNode().put("Status", status);
    }
}
