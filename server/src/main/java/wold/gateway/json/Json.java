package wold.gateway.json;

import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Writes response bodies. */
public final class Json {
    private static final JsonFactory FACTORY = new JsonFactory();

    private Json() {}

    /** Returns the JSON object whose members {@code members} writes. */
    public static byte[] writeObject(Consumer<JsonGenerator> members) {
        var output = new ByteArrayOutputStream(0);
        try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
            json.writeStartObject();
            members.accept(json);
            json.writeEndObject();
        }
        return output.toByteArray();
    }
}
