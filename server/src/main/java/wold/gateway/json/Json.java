package wold.gateway.json;

import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import wold.item.Value;

/** Writes response bodies, and encoded items in DynamoDB's JSON form. */
public final class Json {
    static final JsonFactory FACTORY =
            JsonFactory.builder().rootValueSeparator((String) null).build();

    /** Creating a generator costs more than writing a small document, so a thread reuses its own. */
    private static final ThreadLocal<@Nullable DocumentWriter> IDLE_WRITER = new ThreadLocal<>();

    private static final int MAX_RETAINED_BYTES = 1 << 20;

    /** A larger document is generated twice: to measure it, and into an array of that length. */
    private static final int MAX_SINGLE_PASS_BYTES = 3 << 20;

    private record DocumentWriter(JsonGenerator generator, DocumentBuffer output) {
        void writeObject(Consumer<JsonGenerator> members) {
            members.accept(generator.writeStartObject());
            generator.writeEndObject().flush();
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
        DocumentWriter writer =
                Objects.requireNonNullElseGet(IDLE_WRITER.get(), () -> DocumentWriter.create(0, MAX_SINGLE_PASS_BYTES));
        // After an exception the generator is inside a document, so it is not returned.
        IDLE_WRITER.set(null);
        writer.writeObject(members);
        int length = writer.output().getLength();
        byte[] document = null;
        if (tryReserve.test(length)) {
            document = length <= MAX_SINGLE_PASS_BYTES
                    ? writer.output().getContent().toByteArray()
                    : writeMeasuredObject(members, length);
        }
        if (length <= MAX_RETAINED_BYTES) {
            writer.output().clearContent();
            IDLE_WRITER.set(writer);
        }
        return document;
    }

    private static byte[] writeMeasuredObject(Consumer<JsonGenerator> members, int length) {
        DocumentWriter writer = DocumentWriter.create(length, length);
        writer.writeObject(members);
        return writer.output().getContent().getArray();
    }

    public static String formatItem(byte[] item) {
        var output = new DocumentBuffer(2 * item.length, Integer.MAX_VALUE);
        ItemJson.writeMap(output, Value.wrap(item), true);
        return new String(output.getContent().getArray(), 0, output.getLength(), StandardCharsets.UTF_8);
    }

    /** Writes a member whose value is an item, or nothing if {@code item} is null. */
    public static void writeItemMember(JsonGenerator json, String name, byte @Nullable [] item) {
        if (item != null) {
            writeItem(json.writeName(name), item);
        }
    }

    /** {@code json} must be a generator of this class. */
    public static void writeItem(JsonGenerator json, byte[] item) {
        ItemJson.writeMap(beginRawValue(json), Value.wrap(item), true);
    }

    /** Writes an encoded map of strings as an object of strings. */
    public static void writeStringMap(JsonGenerator json, byte[] encodedMap) {
        ItemJson.writeMap(beginRawValue(json), Value.wrap(encodedMap), false);
    }

    /** Writes the separator before a value, and returns the buffer to which the caller must append that value. */
    private static DocumentBuffer beginRawValue(JsonGenerator json) {
        json.writeRawValue("").flush();
        return (DocumentBuffer) json.streamWriteOutputTarget();
    }
}
