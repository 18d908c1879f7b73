package wold.tools.archive;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import wold.tools.backup.JsonFiles;
import wold.tools.backup.TableSchema;

/**
 * The state of an item from {@code timestamp} on.
 *
 * @param key the JSON of its key attributes, as the server prints them
 * @param item its JSON, or empty if it is deleted
 */
record ItemVersion(String key, long timestamp, byte[] item) {
    private static final int OVERHEAD_BYTES = 128;

    /** {@code attributes} are the item, or only its key if it {@code isDeleted}. */
    static ItemVersion createVersion(TableSchema schema, long timestamp, JsonNode attributes, boolean isDeleted) {
        String key = schema.keys().stream()
                .map(attribute -> attributes.required(attribute.name()).toString())
                .collect(Collectors.joining());
        return new ItemVersion(
                key, timestamp, isDeleted ? new byte[0] : JsonFiles.ITEM_MAPPER.writeValueAsBytes(attributes));
    }

    long estimateHeapBytes() {
        return OVERHEAD_BYTES + 2L * key.length() + item.length;
    }

    void writeTo(DataOutputStream output) throws IOException {
        output.writeUTF(key);
        output.writeLong(timestamp);
        output.writeInt(item.length);
        output.write(item);
    }

    static ItemVersion readFrom(DataInputStream input) throws IOException {
        return new ItemVersion(input.readUTF(), input.readLong(), input.readNBytes(input.readInt()));
    }
}
