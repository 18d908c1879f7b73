package wold.gateway.json;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import wold.item.Value;
import wold.runtime.AsciiScans;

/** Writes response bodies, and encoded items in DynamoDB's JSON form. */
public final class Json {
    static final JsonFactory FACTORY =
            JsonFactory.builder().rootValueSeparator((String) null).build();

    /**
     * Creating a generator costs more than writing a small document, so a thread reuses its own. It needs several because
     * a document can quote another.
     */
    private static final ThreadLocal<ArrayDeque<DocumentWriter>> IDLE_WRITERS =
            ThreadLocal.withInitial(ArrayDeque::new);

    private static final int MAX_RETAINED_BYTES = 1 << 20;

    /** A larger document is generated twice: to measure it, and into an array of that length. */
    private static final int MAX_SINGLE_PASS_BYTES = 3 << 20;

    private record DocumentWriter(JsonGenerator generator, DocumentBuffer output) {
        void writeContent(Consumer<JsonGenerator> content) {
            content.accept(generator);
            generator.flush();
        }

        static DocumentWriter create(int initialBytes, int maxBytes) {
            var output = new DocumentBuffer(initialBytes, maxBytes);
            return new DocumentWriter(FACTORY.createGenerator(ObjectWriteContext.empty(), output), output);
        }
    }

    private Json() {}

    /** Returns the JSON object whose members {@code members} writes. It may call {@code members} twice. */
    public static byte[] writeObject(Consumer<JsonGenerator> members) {
        return Objects.requireNonNull(tryWriteObject(members, _ -> true));
    }

    /** Like {@link #writeObject}, but returns null if {@code tryReserve} refuses the length of the result. */
    public static byte @Nullable [] tryWriteObject(Consumer<JsonGenerator> members, IntPredicate tryReserve) {
        return writeDocument(
                json -> {
                    json.writeStartObject();
                    members.accept(json);
                    json.writeEndObject();
                },
                tryReserve);
    }

    public static String formatItem(byte[] item) {
        return new String(
                Objects.requireNonNull(writeDocument(json -> writeItem(json, item), _ -> true)),
                StandardCharsets.UTF_8);
    }

    private static byte @Nullable [] writeDocument(Consumer<JsonGenerator> content, IntPredicate tryReserve) {
        ArrayDeque<DocumentWriter> idleWriters = IDLE_WRITERS.get();
        // After an exception the generator is inside a document, so it is not returned.
        DocumentWriter writer =
                idleWriters.isEmpty() ? DocumentWriter.create(0, MAX_SINGLE_PASS_BYTES) : idleWriters.pop();
        writer.writeContent(content);
        int length = writer.output().getLength();
        byte[] document = null;
        if (tryReserve.test(length)) {
            document = length <= MAX_SINGLE_PASS_BYTES
                    ? writer.output().getContent().toByteArray()
                    : writeMeasuredDocument(content, length);
        }
        if (length <= MAX_RETAINED_BYTES) {
            writer.output().clearContent();
            idleWriters.push(writer);
        }
        return document;
    }

    private static byte[] writeMeasuredDocument(Consumer<JsonGenerator> content, int length) {
        DocumentWriter writer = DocumentWriter.create(length, length);
        writer.writeContent(content);
        return writer.output().getContent().getArray();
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
            case S -> writeString(json, value.getArray(), value.getPayloadOffset(), value.getEnd());
            case N -> json.writeString(value.getNumberText());
            case B ->
                writeBinary(
                        json, ByteBuffer.wrap(value.getArray(), value.getPayloadOffset(), value.getPayloadLength()));
            case BOOL -> json.writeBoolean(value.getBoolean());
            case NULL -> json.writeBoolean(true);
            case SS, NS, BS -> writeArray(json, value, false);
            case L -> writeArray(json, value, true);
            case M -> writeMap(json, value, true);
        }
    }

    /** Jackson looks for characters to escape one byte at a time, and most strings have none. */
    private static void writeString(JsonGenerator json, byte[] source, int offset, int end) {
        if (AsciiScans.findSpecialByte(source, offset, end) >= end) {
            json.writeRawUTF8String(source, offset, end - offset);
        } else {
            json.writeUTF8String(source, offset, end - offset);
        }
    }

    /** The JDK's encoder uses vector instructions, and Jackson's does not. */
    private static void writeBinary(JsonGenerator json, ByteBuffer content) {
        ByteBuffer encoded = Base64.getEncoder().encode(content);
        json.writeRawUTF8String(encoded.array(), encoded.arrayOffset(), encoded.remaining());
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
