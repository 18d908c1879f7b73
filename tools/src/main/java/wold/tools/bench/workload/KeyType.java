package wold.tools.bench.workload;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Locale;
import java.util.UUID;
import wold.item.KeySchema;
import wold.item.Value;

/** The attribute type of member, merchant and event ids, with the text form of each. */
public enum KeyType {
    STRING("S"),
    NUMBER("N"),
    BINARY("B");

    /** The bits of each half of an event id that every key type preserves: 58 bits fit in 18 decimal digits. */
    public static final long EVENT_ID_MASK = (1L << 58) - 1;

    private static final int HALF_DIGITS = 18;
    private static final int ID_DIGITS = 10;

    private final String attributeType;

    KeyType(String attributeType) {
        this.attributeType = attributeType;
    }

    public String getAttributeType() {
        return attributeType;
    }

    /** The spelling on the command line and in table names. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Appends the id of a member or merchant. Only a string has {@code prefix}. */
    JsonBuffer appendId(JsonBuffer buffer, byte[] prefix, int index) {
        return switch (this) {
            case STRING -> buffer.append(prefix).appendDigits(index, ID_DIGITS);
            case NUMBER -> buffer.appendNumber(index);
            case BINARY ->
                buffer.appendBase64(ByteBuffer.allocate(8).putLong(index).array());
        };
    }

    /** Returns the hash that selects the shard of the id that {@link #appendId} writes. {@code buffer} is empty. */
    int hashId(JsonBuffer buffer, byte[] prefix, int index) {
        return switch (this) {
            case STRING -> appendId(buffer, prefix, index).takePartitionHash();
            case NUMBER -> {
                Value value = Value.ofNumber(index);
                yield KeySchema.hashPartitionKey(value.getArray(), value.getPayloadOffset(), value.getPayloadLength());
            }
            case BINARY ->
                KeySchema.hashPartitionKey(ByteBuffer.allocate(8).putLong(index).array(), 0, 8);
        };
    }

    JsonBuffer appendEventId(JsonBuffer buffer, long high, long low) {
        return switch (this) {
            case STRING -> buffer.appendUuid(high, low);
            // The extra bit gives the number a fixed length.
            case NUMBER ->
                buffer.appendDigits((high & EVENT_ID_MASK) | (EVENT_ID_MASK + 1), HALF_DIGITS)
                        .appendDigits(low & EVENT_ID_MASK, HALF_DIGITS);
            case BINARY ->
                buffer.appendBase64(
                        ByteBuffer.allocate(16).putLong(high).putLong(low).array());
        };
    }

    public int parseId(String text) {
        return switch (this) {
            case STRING -> Integer.parseInt(text, text.length() - ID_DIGITS, text.length(), 10);
            case NUMBER -> Integer.parseInt(text);
            case BINARY -> Math.toIntExact(decodeBase64(text).getLong());
        };
    }

    /** Returns an id whose bits under {@link #EVENT_ID_MASK} are the ones that were written. */
    public UUID parseEventId(String text) {
        return switch (this) {
            case STRING -> UUID.fromString(text);
            case NUMBER ->
                new UUID(
                        Long.parseLong(text, 0, HALF_DIGITS, 10), Long.parseLong(text, HALF_DIGITS, text.length(), 10));
            case BINARY -> {
                ByteBuffer bytes = decodeBase64(text);
                yield new UUID(bytes.getLong(0), bytes.getLong(8));
            }
        };
    }

    private static ByteBuffer decodeBase64(String text) {
        return ByteBuffer.wrap(Base64.getDecoder().decode(text));
    }
}
