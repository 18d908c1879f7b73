package wold.check;

import static wold.tools.bench.TableSetup.defineAttribute;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import wold.check.Requests.Request;
import wold.history.ItemState;
import wold.tools.bench.TableSetup;

/** The local indexes of the second table. Their pages enter the history as reads of items, so they must agree with the table. */
enum CheckedIndex {
    /** Most updates move its entry. */
    BY_BALANCE("balance", "ALL"),
    /** No update touches its entry, and each read fetches the items. */
    BY_SORT_KEY("sk", "KEYS_ONLY"),
    /** Each update moves its entry, and each read fetches the items. */
    BY_LAST_WRITE("lastWriteId", "KEYS_ONLY");

    static final int TABLE_INDEX = 1;

    private final String attribute;
    private final String projection;

    CheckedIndex(String attribute, String projection) {
        this.attribute = attribute;
        this.projection = projection;
    }

    /** Returns a CreateTable {@code request} with these indexes. */
    static Map<String, Object> addIndexes(Map<String, Object> request) {
        var members = new HashMap<>(request);
        members.put(
                "AttributeDefinitions",
                List.of(
                        defineAttribute("pk", "S"),
                        defineAttribute("sk", "S"),
                        defineAttribute("balance", "N"),
                        defineAttribute("lastWriteId", "N")));
        members.put(
                "LocalSecondaryIndexes",
                Stream.of(values()).map(CheckedIndex::describeIndex).toList());
        return members;
    }

    Request convertQuery(Request tableQuery) {
        var members = new HashMap<String, Object>(tableQuery.members());
        members.putAll(Map.of("IndexName", name(), "Select", "ALL_ATTRIBUTES"));
        return new Request(tableQuery.operation(), members);
    }

    /** Returns the states of the page's items. Every item has an entry, so the last page has those of all {@code partitionKeys}. */
    Map<String, ItemState> decodePage(JsonNode body, List<String> partitionKeys, boolean ascending) {
        List<JsonNode> items = body.required("Items").valueStream().toList();
        Comparator<JsonNode> order =
                Comparator.comparingLong(this::getSortValue).thenComparing(Replies::decodeKey);
        if (!items.equals(
                items.stream().sorted(ascending ? order : order.reversed()).toList())) {
            throw new IllegalArgumentException("the items are not sorted by attribute=" + attribute);
        }
        var states = new LinkedHashMap<String, ItemState>();
        for (JsonNode item : items) {
            String key = Replies.decodeKey(item);
            if (!partitionKeys.contains(key) || states.put(key, Replies.decodeItem(item)) != null) {
                throw new IllegalArgumentException("key=" + key + " is repeated or of another partition");
            }
        }
        if (Replies.findLastEvaluatedKey(body) == null) {
            partitionKeys.forEach(key -> states.putIfAbsent(key, ItemState.ABSENT));
        }
        return states;
    }

    /** The table's sort key is a string of one digit. */
    private long getSortValue(JsonNode item) {
        return Long.parseLong(item.required(attribute).iterator().next().asString());
    }

    private Map<String, Object> describeIndex() {
        return TableSetup.describeIndex(name(), List.of("pk", attribute), projection);
    }
}
