package wold.tools.archive;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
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
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;

/** A file of a period, with one record of the stream of all tables on each line. */
record ChangeFile(Period period, DataFile file) {
    private static final byte[] LINE_START = "{\"transaction\":{".getBytes(StandardCharsets.US_ASCII);

    /** The members that precede the table and the item in a record of GetRecords. */
    private static final int MAX_HEADER_BYTES = 256;

    /** Returns {@code record} without its transaction's id and its sequence number, which no restore needs and which compress badly. */
    static byte[] createLine(byte[] record) {
        String header = new String(record, 0, Math.min(record.length, MAX_HEADER_BYTES), StandardCharsets.ISO_8859_1);
        int timestampStart = header.indexOf("\"CommitTimestamp\":");
        int timestampEnd = header.indexOf("},", timestampStart) + 2;
        int tableStart = header.indexOf("\"TableNumber\":");
        if (timestampStart < 0 || timestampEnd < timestampStart || tableStart < timestampEnd) {
            throw new CommandException(
                    "a change has no CommitTimestamp before its TableNumber; use the command of the cluster's release");
        }
        return ByteBuffer.allocate(LINE_START.length + timestampEnd - timestampStart + record.length - tableStart)
                .put(LINE_START)
                .put(record, timestampStart, timestampEnd - timestampStart)
                .put(record, tableStart, record.length - tableStart)
                .array();
    }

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
