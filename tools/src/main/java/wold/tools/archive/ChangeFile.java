package wold.tools.archive;

import java.util.Base64;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import wold.gateway.json.Json;
import wold.item.ConflictMode;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.tools.backup.DataFile;
import wold.tools.backup.JsonFiles;
import wold.tools.backup.TableSchema;
import wold.tools.encryption.FileCipher;

/** A file of a period, with one record of the stream of all tables on each line. */
record ChangeFile(Period period, DataFile file) {
    /** One line. */
    record Change(JsonNode json) {
        int getTableNumber() {
            return json.path("TableNumber").asInt();
        }

        long getTimestamp() {
            return json.path("transaction").path("CommitTimestamp").asLong();
        }

        /** Returns the time by the clock of the shard's leader, or 0 for a write that was pending at a change of that leader. */
        long getWallMillis() {
            return json.path("Millis").asLong();
        }

        ItemVersion createVersion(TableSchema schema) {
            if (json.has("Item")) {
                return ItemVersion.createVersion(schema, getTimestamp(), json.path("Item"), false);
            }
            var table = new TableDefinition(
                    getTableNumber(),
                    schema.name(),
                    schema.keys().getFirst(),
                    schema.keys().size() > 1 ? schema.keys().getLast() : null,
                    0,
                    false,
                    null,
                    false,
                    ConflictMode.EXCLUSIVE);
            String key = Json.formatItem(new KeySchema(table)
                    .decodeKey(
                            Base64.getDecoder().decode(json.path("DeletedKey").asString())));
            return ItemVersion.createVersion(schema, getTimestamp(), JsonFiles.ITEM_MAPPER.readTree(key), true);
        }
    }

    void readChanges(FileCipher cipher, Consumer<Change> consumer) {
        file.readLines(period.path(), cipher, line -> consumer.accept(new Change(line)));
    }
}
