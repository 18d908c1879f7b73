package wold.gateway.api.item;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import wold.gateway.api.TableNames;
import wold.gateway.api.Tables;
import wold.gateway.json.JsonReader;
import wold.gateway.json.Violations;
import wold.item.ValidationException;

/** The member RequestItems of a batch, which has a {@code T} for each table's name or ARN. */
final class RequestItems<T> {
    private final String operationName;
    private final int maxItemCount;
    private final List<Map.Entry<String, T>> entries = new ArrayList<>();
    private int itemCount;

    RequestItems(String operationName, int maxItemCount) {
        this.operationName = operationName;
        this.maxItemCount = maxItemCount;
    }

    void readMember(JsonReader json, Tables tables, Supplier<T> readValue, ToIntFunction<T> countItems) {
        int offset = json.findNextToken();
        String invalidName = null;
        json.beginObject();
        for (String name; (name = json.nextMember()) != null; ) {
            T value = readValue.get();
            entries.add(Map.entry(name, value));
            itemCount += Math.max(1, countItems.applyAsInt(value));
            invalidName = tables.listViolations(name, true).isEmpty() ? invalidName : name;
            // Other errors take precedence over the count only while that bounds the memory.
            if (itemCount > 2 * maxItemCount) {
                checkItemCount();
            }
        }
        if (invalidName != null) {
            json.addViolation(
                    offset, "RequestItems", json.quoteText(offset), TableNames.formatMapKeyConstraint(invalidName));
        } else if (entries.isEmpty()) {
            json.addViolation(offset, null, Violations.formatLengthConstraint(0, 1, maxItemCount));
        }
    }

    /** Call it after the body's last member. */
    List<Map.Entry<String, T>> requireEntries(JsonReader json, Tables tables) {
        json.requireValidMembers();
        if (entries.isEmpty()) {
            throw new ValidationException("The requestItems parameter is required for " + operationName);
        }
        tables.checkTablesTogether(entries.stream().map(Map.Entry::getKey));
        return entries;
    }

    void checkItemCount() {
        if (itemCount > maxItemCount) {
            throw new ValidationException("Too many items requested for the " + operationName + " call");
        }
    }
}
