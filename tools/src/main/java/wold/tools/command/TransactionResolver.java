package wold.tools.command;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import wold.client.IdempotencyItem;
import wold.client.WoldClient;
import wold.gateway.api.RequestDigests;
import wold.gateway.api.TableNames;
import wold.item.TableDefinition;
import wold.tools.cluster.CommandException;

/** Describes or cancels the transaction of a client request token, or of an idempotency key of {@link WoldClient}. */
final class TransactionResolver {
    private static final int MAX_INSERT_ATTEMPTS = 50;

    private final BiFunction<String, Map<String, ?>, JsonNode> api;
    private final String id;

    /** {@code api} takes an operation's name and request; {@code id} is the token or the key. */
    TransactionResolver(BiFunction<String, Map<String, ?>, JsonNode> api, String id) {
        this.api = api;
        this.id = id;
    }

    /** Without {@code idempotencyTable}, treats the id as a token and as a key of every idempotency table. */
    JsonNode resolveTransaction(@Nullable String idempotencyTable, boolean cancels) {
        if (idempotencyTable != null) {
            ObjectNode status = resolveKey(idempotencyTable, cancels);
            if (!hasStatus(status, "COMMITTED")) {
                requireNoDeletedTable(idempotencyTable);
            }
            return status;
        }
        requireNoDeletedTable(null);
        List<String> tables = listIdempotencyTables();
        if (tables.isEmpty() && !isValidToken()) {
            throw new CommandException("id=%s exceeds the %d characters of a token, and there is no idempotency table"
                    .formatted(id, RequestDigests.MAX_TOKEN_CHARS));
        }
        // The first pass only reads, so that an id that is already ambiguous cancels nothing.
        JsonNode status = selectStatus(resolveCandidates(tables, false), cancels);
        if (cancels) {
            status = selectStatus(resolveCandidates(tables, true), true);
        }
        // A table can be deleted while the others are examined.
        requireNoDeletedTable(null);
        return status;
    }

    /**
     * A deleted idempotency table can be neither read nor written, and an undeletion makes its items decide the key again.
     * Checks the tables named {@code nameOrArn}, or all if it is null.
     */
    private void requireNoDeletedTable(@Nullable String nameOrArn) {
        for (JsonNode table : api.apply("ListDeletedTables", Map.of()).path("DeletedTables")) {
            String name = table.required("TableName").asString();
            if ((nameOrArn == null || name.equals(TableNames.extractName(nameOrArn))) && hasIdempotencyKey(table)) {
                throw new CommandException(
                        "the outcome of id=%s is unknown: it may have committed in the deleted table=%s with TableId=%s, or apply after an undeletion. Undelete or purge that table, or select --token or another --idempotency-table"
                                .formatted(id, name, table.required("TableId").asString()));
            }
        }
    }

    ObjectNode resolveToken(boolean cancels) {
        ObjectNode status = callWithToken(cancels ? "CancelTransaction" : "DescribeTransaction", id);
        if (!hasTransaction(status)) {
            status.put(
                    "Message",
                    "The token has no recorded outcome. If it committed earlier, that record expired after ten minutes."
                            + (cancels ? " It cannot apply in the next ten minutes." : ""));
        }
        return status;
    }

    private boolean isValidToken() {
        return id.codePointCount(0, id.length()) <= RequestDigests.MAX_TOKEN_CHARS;
    }

    /** Returns the status of each transaction that the id can denote. */
    private List<ObjectNode> resolveCandidates(List<String> tables, boolean cancels) {
        List<ObjectNode> statuses = new ArrayList<>();
        if (isValidToken()) {
            statuses.add(resolveToken(cancels));
        }
        tables.forEach(table -> statuses.add(resolveKey(table, cancels)));
        return statuses;
    }

    private JsonNode selectStatus(List<ObjectNode> candidates, boolean cancels) {
        List<ObjectNode> recorded =
                candidates.stream().filter(TransactionResolver::hasTransaction).toList();
        // The transaction to cancel may be another candidate, whose first request is still in the network.
        boolean mayHideCandidate = cancels
                && candidates.size() > 1
                && recorded.stream().anyMatch(status -> hasStatus(status, "COMMITTED"));
        if (recorded.size() > 1 || mayHideCandidate) {
            throw new CommandException("id=%s is ambiguous: %s. Select one with --token or --idempotency-table"
                    .formatted(
                            id,
                            candidates.stream()
                                    .map(TransactionResolver::describeCandidate)
                                    .collect(joining(", "))));
        }
        if (!recorded.isEmpty()) {
            return recorded.getFirst();
        }
        ObjectNode status = candidates.stream().allMatch(TransactionResolver::isRevoked)
                ? createStatus("UNKNOWN").put("Revoked", true)
                : createStatus("NOT_FOUND");
        return status.put(
                "Message",
                candidates.stream()
                        .map(candidate -> candidate.path("Message").asString())
                        .collect(joining(" ")));
    }

    private static String describeCandidate(JsonNode status) {
        return status.path("Status").asString()
                + (status.has("IdempotencyTable")
                        ? " as a key of table="
                                + status.path("IdempotencyTable").asString()
                        : " as a token");
    }

    private ObjectNode resolveKey(String table, boolean cancels) {
        if (TableDefinition.isStagingName(table)) {
            throw new CommandException("a restore is loading the idempotency table " + table + ", which may have id="
                    + id + ". Wait for the restore, or select --token or another --idempotency-table");
        }
        JsonNode item = readIdempotencyItem(table);
        for (int attemptCount = 1; cancels && item.isMissingNode(); attemptCount++) {
            item = insertCancellation(table, attemptCount);
        }
        return describeItem(table, item).put("IdempotencyTable", table);
    }

    /** Returns the key's item, whoever wrote it, or a missing node if the insertion must be repeated. */
    private JsonNode insertCancellation(String table, int attemptCount) {
        ObjectNode item = JsonNodeFactory.instance.objectNode();
        item.putObject(WoldClient.KEY_ATTRIBUTE).put("S", id);
        item.putObject(IdempotencyItem.STATUS_ATTRIBUTE).put("S", IdempotencyItem.CANCELLED);
        try {
            var _ = api.apply(
                    "PutItem",
                    Map.of("TableName", table, "Item", item, "ConditionExpression", IdempotencyItem.ABSENCE_CONDITION));
            return item;
        } catch (CommandException exception) {
            String message = String.valueOf(exception.getMessage());
            if (attemptCount == MAX_INSERT_ATTEMPTS
                    || !(message.startsWith("ConditionalCheckFailedException")
                            || message.startsWith("DuplicateRequestException")
                            || message.startsWith("TransactionConflictException"))) {
                throw exception;
            }
            LockSupport.parkNanos(
                    TimeUnit.MILLISECONDS.toNanos(ThreadLocalRandom.current().nextInt(5 * attemptCount)));
            return readIdempotencyItem(table);
        }
    }

    /** An idempotency item can expire, so its absence does not prove that nothing applied. */
    private static ObjectNode describeItem(String table, JsonNode item) {
        String history = " If it committed earlier, that item has expired or was deleted.";
        if (item.isMissingNode()) {
            return createStatus("NOT_FOUND").put("Message", "The key has no item in table=" + table + "." + history);
        }
        return switch (item.path(IdempotencyItem.STATUS_ATTRIBUTE).path("S").asString("")) {
            case IdempotencyItem.CANCELLED ->
                createStatus("UNKNOWN")
                        .put("Revoked", true)
                        .put("Message", "The key is cancelled in table=" + table + " and cannot apply." + history);
            case IdempotencyItem.DECLINED -> describeDecline(item);
            default -> createStatus("COMMITTED");
        };
    }

    private static ObjectNode describeDecline(JsonNode item) {
        ObjectNode status = createStatus("CANCELLED");
        ArrayNode reasons = status.putArray("CancellationReasons");
        for (JsonNode storedReason :
                item.path(IdempotencyItem.REASONS_ATTRIBUTE).path("L")) {
            ObjectNode reason = reasons.addObject();
            storedReason
                    .path("M")
                    .forEachEntry((name, value) -> reason.set(name, value.path(value.has("S") ? "S" : "M")));
        }
        return status;
    }

    private ObjectNode callWithToken(String operation, String token) {
        return (ObjectNode) api.apply(operation, Map.of("ClientRequestToken", token));
    }

    private JsonNode readIdempotencyItem(String table) {
        return api.apply(
                        "GetItem", Map.of("TableName", table, "Key", Map.of(WoldClient.KEY_ATTRIBUTE, Map.of("S", id))))
                .path("Item");
    }

    /** Nodes of every release deny a limited key a table outside its list, whether or not that table exists. */
    private void requireAccessToAllTables() {
        try {
            var _ = isIdempotencyTable("wold-access-check-" + UUID.randomUUID());
        } catch (CommandException exception) {
            throw String.valueOf(exception.getMessage()).startsWith("AccessDeniedException")
                    ? new CommandException(
                            "the access key is limited to some tables, so id=" + id
                                    + " may be a key of an idempotency table that it cannot list. Select --token or --idempotency-table",
                            exception)
                    : exception;
        }
    }

    private List<String> listIdempotencyTables() {
        requireAccessToAllTables();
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
        try {
            return hasIdempotencyKey(
                    api.apply("DescribeTable", Map.of("TableName", table)).required("Table"));
        } catch (CommandException exception) {
            if (String.valueOf(exception.getMessage()).startsWith("ResourceNotFoundException")) {
                return false;
            }
            throw exception;
        }
    }

    private static boolean hasIdempotencyKey(JsonNode description) {
        JsonNode keys = description.required("KeySchema");
        return keys.size() == 1
                && keys.at("/0/AttributeName").asString().equals(WoldClient.KEY_ATTRIBUTE)
                && description
                        .required("AttributeDefinitions")
                        .valueStream()
                        .anyMatch(attribute -> attribute
                                        .path("AttributeName")
                                        .asString()
                                        .equals(WoldClient.KEY_ATTRIBUTE)
                                && attribute.path("AttributeType").asString().equals("S"));
    }

    private static boolean hasTransaction(JsonNode status) {
        return !hasStatus(status, "NOT_FOUND") && !isRevoked(status);
    }

    private static boolean hasStatus(JsonNode status, String expectedName) {
        return status.path("Status").asString().equals(expectedName);
    }

    private static boolean isRevoked(JsonNode status) {
        return status.has("Revoked");
    }

    private static ObjectNode createStatus(String status) {
        return JsonNodeFactory.instance.objectNode().put("Status", status);
    }
}
