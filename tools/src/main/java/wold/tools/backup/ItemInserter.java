package wold.tools.backup;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.util.RawValue;
import wold.gateway.json.JsonReader;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.CommandException;

/**
 * Inserts items with transactions. Each put requires that its item is absent, so a resumed restore or a delayed request
 * never overwrites a later write. Any thread may call it.
 */
final class ItemInserter {
    private static final Duration CONFLICT_TIMEOUT = Duration.ofMinutes(2);
    private static final int MAX_CONFLICT_DELAY_MILLIS = 400;

    private final ClusterClient cluster;
    private final String tableName;
    private final String actionPrefix;

    ItemInserter(ClusterClient cluster, String tableName, String partitionKeyName) {
        this.cluster = cluster;
        this.tableName = tableName;
        actionPrefix = """
                {"Put":{"TableName":%s,"ConditionExpression":"attribute_not_exists(#k)",\
                "ExpressionAttributeNames":{"#k":%s},"ReturnValuesOnConditionCheckFailure":"ALL_OLD","Item":\
                """.formatted(
                JsonFiles.MAPPER.writeValueAsString(tableName), JsonFiles.MAPPER.writeValueAsString(partitionKeyName));
    }

    /** Skips the items that the table already has. Stops at an item whose key has another value, and returns it. */
    Optional<JsonNode> insertItems(List<String> items) {
        long deadlineNanos = System.nanoTime() + CONFLICT_TIMEOUT.toNanos();
        for (List<String> remaining = items; !remaining.isEmpty(); ) {
            AdminClient.Response response = sendTransaction(remaining);
            if (response.isSuccess()) {
                break;
            }
            JsonNode reasons = response.parseBody().path("CancellationReasons");
            if (reasons.size() != remaining.size() || System.nanoTime() > deadlineNanos) {
                throw createError(response.describeError());
            }
            List<String> retried = new ArrayList<>();
            for (int index = 0; index < remaining.size(); index++) {
                JsonNode reason = reasons.path(index);
                String item = remaining.get(index);
                switch (reason.path("Code").asString()) {
                    case "None", "TransactionConflict" -> retried.add(item);
                    case "ConditionalCheckFailed" -> {
                        if (!Arrays.equals(
                                encodeItem(item), encodeItem(reason.path("Item").toString()))) {
                            return Optional.of(JsonFiles.MAPPER.readTree(item));
                        }
                    }
                    default -> throw createError(reason.path("Message").asString(""));
                }
            }
            if (retried.size() == remaining.size()) {
                Throttle.sleepFor(Duration.ofMillis(ThreadLocalRandom.current().nextInt(MAX_CONFLICT_DELAY_MILLIS)));
            }
            remaining = retried;
        }
        return Optional.empty();
    }

    private AdminClient.Response sendTransaction(List<String> items) {
        List<RawValue> actions = items.stream()
                .map(item -> new RawValue(actionPrefix + item + "}}"))
                .toList();
        return cluster.sendRequest(
                "TransactWriteItems",
                Map.of("ClientRequestToken", UUID.randomUUID().toString(), "TransactItems", actions),
                cluster.getNodes());
    }

    /** The store's encoding is canonical: it ignores the order of members and set elements, and the form of numbers. */
    private static byte[] encodeItem(String item) {
        byte[] body = ("{\"Item\":" + item + "}").getBytes(StandardCharsets.UTF_8);
        var reader = new JsonReader();
        reader.open(body, body.length);
        reader.nextMember();
        return reader.readAttributes();
    }

    private CommandException createError(String problem) {
        return new CommandException("cannot write to table " + tableName + ": " + problem);
    }
}
