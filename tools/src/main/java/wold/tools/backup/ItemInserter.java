package wold.tools.backup;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.util.RawValue;

/**
 * Inserts the batches of one data file into a staging table. A batch commits together with its marker in the state
 * table, so it applies once, however many runs send it and however late. Any thread may call it.
 */
final class ItemInserter {
    private final StateTable stateTable;
    private final String markerPrefix;
    private final String actionPrefix;

    ItemInserter(StateTable stateTable, String markerPrefix, String stagingName, String partitionKeyName) {
        this.stateTable = stateTable;
        this.markerPrefix = markerPrefix;
        actionPrefix = """
                {"Put":{"TableName":%s,"ConditionExpression":"attribute_not_exists(#k)",\
                "ExpressionAttributeNames":{"#k":%s},"Item":\
                """.formatted(
                        JsonFiles.MAPPER.writeValueAsString(stagingName),
                        JsonFiles.MAPPER.writeValueAsString(partitionKeyName));
    }

    /** Inserts nothing if an item has the key of an item of another batch, and returns that item. */
    Optional<JsonNode> insertItems(long firstItemIndex, List<String> items) {
        OptionalInt duplicateIndex = stateTable.insertWithActions(
                markerPrefix + "/" + firstItemIndex + "+" + items.size(),
                "loaded",
                items.stream()
                        .map(item -> new RawValue(actionPrefix + item + "}}"))
                        .toList());
        return duplicateIndex.stream()
                .mapToObj(index -> JsonFiles.ITEM_MAPPER.readTree(items.get(index)))
                .findFirst();
    }
}
