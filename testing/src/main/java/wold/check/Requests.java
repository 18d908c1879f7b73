package wold.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wold.history.Condition;
import wold.history.Mutation;
import wold.history.WriteRequest;

/** Expresses the history's list-append model as API requests on the tables of {@link KeySpace}. */
record Requests(String tablePrefix) {
    /** An operation's name and its JSON members. */
    record Request(String operation, Map<String, ?> members) {}

    /** The name of a transaction's action, such as {@code Put}, and its members. */
    private record Action(String name, Map<String, Object> members) {}

    List<String> listTableNames() {
        return IntStream.range(0, KeySpace.TABLE_COUNT)
                .mapToObj(index -> tablePrefix + "-" + index)
                .toList();
    }

    Request createTransaction(WriteRequest request) {
        List<?> actions = request.mutations().stream()
                .map(mutation -> createAction(request.id(), mutation))
                .map(action -> Map.of(action.name(), action.members()))
                .toList();
        return new Request(
                "TransactWriteItems",
                Map.of("TransactItems", actions, "ClientRequestToken", Objects.requireNonNull(request.token())));
    }

    Request createPlainWrite(WriteRequest request) {
        Action action = createAction(request.id(), request.mutations().getFirst());
        if (action.name().equals("Update")) {
            action.members().put("ReturnValues", "ALL_NEW");
        }
        return new Request(action.name() + "Item", action.members());
    }

    Request createLookup(String token, boolean revoking) {
        return new Request(revoking ? "CancelTransaction" : "DescribeTransaction", Map.of("ClientRequestToken", token));
    }

    Request createGet(String key) {
        return new Request(
                "GetItem", Map.of("TableName", getTableName(key), "Key", encodeKey(key), "ConsistentRead", true));
    }

    Request createBatchGet(List<String> keys) {
        Map<String, Object> requestItems = new HashMap<>();
        keys.stream()
                .collect(Collectors.groupingBy(this::getTableName))
                .forEach((tableName, tableKeys) -> requestItems.put(
                        tableName,
                        Map.of(
                                "Keys",
                                tableKeys.stream().map(Requests::encodeKey).toList(),
                                "ConsistentRead",
                                true)));
        return new Request("BatchGetItem", Map.of("RequestItems", requestItems));
    }

    Request createTransactGet(List<String> keys) {
        List<?> actions = keys.stream()
                .map(key -> Map.of("Get", Map.of("TableName", getTableName(key), "Key", encodeKey(key))))
                .toList();
        return new Request("TransactGetItems", Map.of("TransactItems", actions));
    }

    Request createQuery(String key, boolean ascending, int limit) {
        Map<String, Object> members = createPageMembers(getTableName(key), limit);
        members.put("KeyConditionExpression", "pk = :partition");
        members.put("ExpressionAttributeValues", Map.of(":partition", Map.of("S", KeySpace.getPartition(key))));
        members.put("ScanIndexForward", ascending);
        return new Request("Query", members);
    }

    Request createScan(int tableIndex, @Nullable String exclusiveStartKey, int limit) {
        Map<String, Object> members = createPageMembers(listTableNames().get(tableIndex), limit);
        if (exclusiveStartKey != null) {
            members.put("ExclusiveStartKey", encodeKey(exclusiveStartKey));
        }
        return new Request("Scan", members);
    }

    private String getTableName(String key) {
        return listTableNames().get(KeySpace.getTableIndex(key));
    }

    private static Map<String, Object> createPageMembers(String tableName, int limit) {
        return new HashMap<>(Map.of("TableName", tableName, "Limit", limit, "ConsistentRead", true));
    }

    private Action createAction(long requestId, Mutation mutation) {
        var members = new HashMap<String, Object>(
                Map.of("TableName", getTableName(mutation.key()), "Key", encodeKey(mutation.key())));
        var values = new HashMap<String, Object>();
        Object id = encodeNumber(requestId);
        Object ids = Map.of("L", List.of(id));
        Object amount = encodeNumber(mutation.amount());
        String name = switch (mutation.action()) {
            case DELETE -> "Delete";
            case CHECK -> "ConditionCheck";
            case APPEND, UNTRACKED -> {
                if (mutation.condition() instanceof Condition.Absent) {
                    var item = new HashMap<>(encodeKey(mutation.key()));
                    item.putAll(Map.of("writeIds", ids, "lastWriteId", id, "balance", amount));
                    members.remove("Key");
                    members.put("Item", item);
                    yield "Put";
                }
                values.putAll(Map.of(":none", Map.of("L", List.of()), ":ids", ids, ":id", id, ":amount", amount));
                members.put(
                        "UpdateExpression",
                        "SET lastWriteId = :id, writeIds = list_append(if_not_exists(writeIds, :none), :ids)"
                                + " ADD balance :amount");
                yield "Update";
            }
        };
        switch (mutation.condition()) {
            case Condition.Always _ -> {}
            case Condition.Absent _ -> members.put("ConditionExpression", "attribute_not_exists(pk)");
            case Condition.LastWriteIs(long writeId) -> {
                members.put("ConditionExpression", "lastWriteId = :operand");
                values.put(":operand", encodeNumber(writeId));
            }
            case Condition.BalanceAtLeast(long minimum) -> {
                members.put("ConditionExpression", "balance >= :operand");
                values.put(":operand", encodeNumber(minimum));
            }
        }
        if (!values.isEmpty()) {
            members.put("ExpressionAttributeValues", values);
        }
        members.put("ReturnValuesOnConditionCheckFailure", "ALL_OLD");
        return new Action(name, members);
    }

    private static Map<String, Object> encodeKey(String key) {
        return Map.of("pk", Map.of("S", KeySpace.getPartition(key)), "sk", Map.of("S", KeySpace.getSortKey(key)));
    }

    private static Object encodeNumber(long value) {
        return Map.of("N", Long.toString(value));
    }
}
