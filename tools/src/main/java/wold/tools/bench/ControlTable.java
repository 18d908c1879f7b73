package wold.tools.bench;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import wold.tools.bench.http.BlockingClient;

/** A table in the store under test that records which data sets are loaded and carries messages between generators. */
final class ControlTable {
    private final BlockingClient client;
    private final String name;

    /** Creates the table if it does not exist. */
    ControlTable(BlockingClient client, String tablePrefix) {
        this.client = client;
        name = tablePrefix + "bench_control";
        if (!TableSetup.hasTable(client, name)) {
            TableSetup.createTable(client, name, List.of("topic", "part"), "S");
        }
    }

    void putValue(String topic, String part, String value) {
        Map<String, Object> item = new HashMap<>(createKey(topic, part));
        item.put("content", Map.of("S", value));
        client.call("PutItem", Map.of("TableName", name, "Item", item));
    }

    Optional<String> findValue(String topic, String part) {
        JsonNode response = client.call(
                "GetItem", Map.of("TableName", name, "Key", createKey(topic, part), "ConsistentRead", true));
        return response.at("/Item/content/S").asStringOpt().filter(_ -> response.has("Item"));
    }

    /** Returns the values of {@code topic}, ordered by part. */
    List<String> listValues(String topic) {
        Map<String, Object> request = new HashMap<>(Map.of(
                "TableName",
                name,
                "ConsistentRead",
                true,
                "KeyConditionExpression",
                "topic = :topic",
                "ExpressionAttributeValues",
                Map.of(":topic", Map.of("S", topic))));
        List<String> values = new ArrayList<>();
        while (true) {
            JsonNode page = client.call("Query", request);
            page.path("Items").forEach(item -> values.add(item.at("/content/S").asString()));
            if (!page.has("LastEvaluatedKey")) {
                return values;
            }
            request.put("ExclusiveStartKey", page.get("LastEvaluatedKey"));
        }
    }

    private static Map<String, Object> createKey(String topic, String part) {
        return Map.of("topic", Map.of("S", topic), "part", Map.of("S", part));
    }
}
