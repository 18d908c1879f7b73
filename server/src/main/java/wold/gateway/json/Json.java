package wold.gateway.json;

import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import wold.codec.ByteWriter;

/** Writes response bodies, and encoded items in DynamoDB's JSON form. */
public final class Json {
    static final JsonFactory FACTORY =
            JsonFactory.builder().rootValueSeparator((String) null).build();

    /** Creating a generator costs more than writing a small document, so a thread reuses its own. */
    private static final ThreadLocal<@Nullable DocumentWriter> IDLE_WRITER = new ThreadLocal<>();

    private static final int MAX_RETAINED_BYTES = 1 << 20;

    private record DocumentWriter(JsonGenerator generator, DocumentBuffer output) {
        static DocumentWriter create() {
            var output = new DocumentBuffer();
            return new DocumentWriter(FACTORY.createGenerator(ObjectWriteContext.empty(), output), output);
        }
    }

    private Json() {}

    /** Returns the JSON object whose members {@code members} writes. It may retain their items. */
    public static JsonDocument writeObject(Consumer<JsonGenerator> members) {
        DocumentWriter writer = Objects.requireNonNullElseGet(IDLE_WRITER.get(), DocumentWriter::create);
        // After an exception the generator is inside a document, so it is not returned.
        IDLE_WRITER.set(null);
        members.accept(writer.generator().writeStartObject());
        writer.generator().writeEndObject().flush();
        if (writer.output().getCapacity() <= MAX_RETAINED_BYTES) {
            IDLE_WRITER.set(writer);
        }
        return writer.output().takeDocument();
    }

    public static String formatItem(byte[] item) {
        var output = new ByteWriter(2 * item.length);
        new ItemJson(item, true).writeUntil(output, Integer.MAX_VALUE);
        return new String(output.getArray(), 0, output.getLength(), StandardCharsets.UTF_8);
    }

    /** Writes a member whose value is an item, or nothing if {@code item} is null. */
    public static void writeItemMember(JsonGenerator json, String name, byte @Nullable [] item) {
        if (item != null) {
            writeItem(json.writeName(name), item);
        }
    }

    /** {@code json} must be a generator of this class. */
    public static void writeItem(JsonGenerator json, byte[] item) {
        beginRawValue(json).writeContainer(item, true);
    }

    /** Writes an encoded map or list of strings as an object or array of strings. */
    public static void writeStrings(JsonGenerator json, byte[] container) {
        beginRawValue(json).writeContainer(container, false);
    }

    /** Writes the separator before a value, and returns the buffer to which the caller must append that value. */
    private static DocumentBuffer beginRawValue(JsonGenerator json) {
        json.writeRawValue("").flush();
        return (DocumentBuffer) json.streamWriteOutputTarget();
    }
}
