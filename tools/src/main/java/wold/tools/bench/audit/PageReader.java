package wold.tools.bench.audit;

import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import wold.tools.bench.workload.KeyType;

/** Streams the items of Scan responses into an {@link Audit}. An item's attributes say what it represents. */
final class PageReader {
    private final Audit audit;
    private final KeyType keyType;
    private final int runTag;
    private final Map<String, String> item = new HashMap<>();

    PageReader(Audit audit, KeyType keyType, int runTag) {
        this.audit = audit;
        this.keyType = keyType;
        this.runTag = runTag;
    }

    /** Returns the page's {@code LastEvaluatedKey}, or null after the last page. */
    @Nullable
    JsonNode readPage(byte[] body) {
        JsonNode lastKey = null;
        try (JsonParser parser = JsonMapper.shared().createParser(body)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                switch (name) {
                    case "Items" -> readItems(parser);
                    case "LastEvaluatedKey" -> lastKey = parser.readValueAsTree();
                    default -> parser.skipChildren();
                }
            }
        }
        return lastKey;
    }

    private void readItems(JsonParser parser) {
        while (parser.nextToken() == JsonToken.START_OBJECT) {
            item.clear();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                parser.nextName();
                parser.nextToken();
                item.put(name, parser.getString());
                parser.skipChildren().nextToken();
            }
            try {
                recordItem();
            } catch (IllegalArgumentException | IndexOutOfBoundsException | ArithmeticException e) {
                audit.recordViolation("malformed item " + item + ": " + e.getMessage());
            }
        }
    }

    private void recordItem() {
        if (item.containsKey("event_id")) {
            UUID id = keyType.parseEventId(getText("event_id"));
            audit.recordEvent(
                    getId("member_id"),
                    id.getMostSignificantBits(),
                    id.getLeastSignificantBits(),
                    getNumber("amount"),
                    getId("merchant_id"),
                    runTag);
        } else if (item.containsKey("member_id")) {
            audit.recordAccount(getId("member_id"), getNumber("balance"));
        } else if (item.containsKey("status")) {
            audit.recordMerchant(getId("merchant_id"), getText("status"));
        } else {
            audit.recordCounter(getId("merchant_id"), getNumber("purchase_count"), getNumber("points_total"));
        }
    }

    private int getId(String name) {
        return keyType.parseId(getText(name));
    }

    private long getNumber(String name) {
        return Long.parseLong(getText(name));
    }

    private String getText(String name) {
        String text = item.get(name);
        if (text == null) {
            throw new IllegalArgumentException("attribute " + name + " is missing");
        }
        return text;
    }
}
