package wold.gateway.json;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.Base64Variants;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import wold.item.Value;

/** Writes response bodies, and encoded items in DynamoDB's JSON form. */
public final class Json {
    /** A pool, because a nested document needs a second set of buffers: one set per thread cost 16 KB per conflict. */
    static final JsonFactory FACTORY = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.newConcurrentDequePool())
            .build();

    private Json() {}

    /** Returns the JSON object whose members {@code members} writes. */
    public static byte[] writeObject(Consumer<JsonGenerator> members) {
        return writeDocument(json -> {
            json.writeStartObject();
            members.accept(json);
            json.writeEndObject();
        });
    }

    public static String formatItem(byte[] item) {
        return new String(writeDocument(json -> writeItem(json, item)), StandardCharsets.UTF_8);
    }

    private static byte[] writeDocument(Consumer<JsonGenerator> content) {
        var output = new ByteArrayOutputStream(0);
        try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
            content.accept(json);
        }
        return output.toByteArray();
    }

    /** Writes a member whose value is an item, or nothing if {@code item} is null. */
    public static void writeItemMember(JsonGenerator json, String name, byte @Nullable [] item) {
        if (item != null) {
            writeItem(json.writeName(name), item);
        }
    }

    public static void writeItem(JsonGenerator json, byte[] item) {
        writePayload(json, Value.wrap(item));
    }

    /** Writes an encoded map of strings as an object of strings. */
    public static void writeStringMap(JsonGenerator json, byte[] encodedMap) {
        writeMap(json, Value.wrap(encodedMap), false);
    }

    private static void writeValue(JsonGenerator json, Value value, boolean tagged) {
        if (tagged) {
            json.writeStartObject().writeName(value.getType().name());
        }
        writePayload(json, value);
        if (tagged) {
            json.writeEndObject();
        }
    }

    private static void writePayload(JsonGenerator json, Value value) {
        switch (value.getType()) {
            case S -> json.writeUTF8String(value.getArray(), value.getPayloadOffset(), value.getPayloadLength());
            case N -> json.writeString(value.getNumberText());
            case B ->
                json.writeBinary(
                        Base64Variants.MIME_NO_LINEFEEDS,
                        value.getArray(),
                        value.getPayloadOffset(),
                        value.getPayloadLength());
            case BOOL -> json.writeBoolean(value.getBoolean());
            case NULL -> json.writeBoolean(true);
            case SS, NS, BS -> writeArray(json, value, false);
            case L -> writeArray(json, value, true);
            case M -> writeMap(json, value, true);
        }
    }

    private static void writeArray(JsonGenerator json, Value container, boolean tagged) {
        json.writeStartArray();
        for (Value element = container.getFirstChild(); element != null; element = container.getNextChild(element)) {
            writeValue(json, element, tagged);
        }
        json.writeEndArray();
    }

    private static void writeMap(JsonGenerator json, Value map, boolean tagged) {
        json.writeStartObject();
        for (Value name = map.getFirstChild(); name != null; ) {
            Value value = name.getMemberValue();
            writeValue(json.writeName(name.getString()), value, tagged);
            name = map.getNextChild(value);
        }
        json.writeEndObject();
    }
}
