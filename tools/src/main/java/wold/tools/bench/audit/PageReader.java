package wold.tools.bench.audit;

import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import wold.tools.bench.workload.Dataset;
import wold.tools.bench.workload.HistoryRow;
import wold.tools.bench.workload.KeyType;

/**
 * Streams the items of Scan and Query responses into an {@link Audit}. An item's attributes say what it represents.
 * Items that were scanned and not returned count as history rows, which are all that {@link AuditScanner} filters out.
 */
public final class PageReader {
    private final Audit audit;
    private final Dataset dataset;
    private final KeyType keyType;
    private final int runTag;

    /** Also receives the balances. */
    @Nullable
    StreamAudit streamAudit;

    private final Map<String, String> item = new HashMap<>();

    public PageReader(Audit audit, Dataset dataset, int runTag) {
        this.audit = audit;
        this.dataset = dataset;
        this.keyType = dataset.keyType();
        this.runTag = runTag;
    }

    /** Returns the page's {@code LastEvaluatedKey}, or null after the last page. */
    public @Nullable JsonNode readPage(byte[] body) {
        JsonNode lastKey = null;
        try (JsonParser parser = JsonMapper.shared().createParser(body)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                switch (name) {
                    case "Items" -> readItems(parser);
                    case "LastEvaluatedKey" -> lastKey = parser.readValueAsTree();
                    case "ScannedCount" -> audit.recordHistoryRows(parser.getLongValue());
                    case "Count" -> audit.recordHistoryRows(-parser.getLongValue());
                    default -> parser.skipChildren();
                }
            }
        }
        return lastKey;
    }

    private void readItems(JsonParser parser) {
        while (parser.nextToken() == JsonToken.START_OBJECT) {
            item.clear();
            readItem(parser, item);
            try {
                recordItem();
            } catch (IllegalArgumentException | IndexOutOfBoundsException | ArithmeticException e) {
                audit.recordViolation("malformed item " + item + ": " + e.getMessage());
            }
        }
    }

    static void readItem(JsonParser parser, Map<String, String> item) {
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            parser.nextName();
            parser.nextToken();
            item.put(name, parser.getString());
            parser.skipChildren().nextToken();
        }
    }

    void recordItem(Map<String, String> attributes) {
        item.clear();
        item.putAll(attributes);
        recordItem();
    }

    private void recordItem() {
        if (item.containsKey("event_id")) {
            recordEvent();
        } else if (item.containsKey("member_id")) {
            audit.recordAccount(getId("member_id"), getNumber("balance"));
            if (streamAudit != null) {
                streamAudit.compareBalance(getId("member_id"), getNumber("balance"));
            }
        } else if (item.containsKey("status")) {
            audit.recordMerchant(getId("merchant_id"), getText("status"));
        } else {
            audit.recordCounter(getId("merchant_id"), getNumber("purchase_count"), getNumber("points_total"));
        }
    }

    private void recordEvent() {
        UUID id = keyType.parseEventId(getText("event_id"));
        long idHigh = id.getMostSignificantBits();
        long idLow = id.getLeastSignificantBits();
        int member = getId("member_id");
        int merchant = getId("merchant_id");
        int amount = Math.toIntExact(getNumber("amount"));
        long createdAtMillis = getNumber("created_at");
        if (HistoryRow.isHistoryTime(createdAtMillis)) {
            audit.recordHistoryRow(dataset, member, new HistoryRow(idHigh, idLow, amount, merchant, createdAtMillis));
        } else {
            audit.recordEvent(member, idHigh, idLow, amount, merchant, runTag);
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
