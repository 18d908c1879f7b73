package wold.gateway.json;

import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import wold.codec.ByteWriter;

/** Collects a {@link JsonDocument}. */
final class DocumentBuffer extends OutputStream {
    /** The item that crosses this length of the text stays encoded, and so do all later ones. */
    private static final int MAX_EXPANDED_BYTES = 512 << 10;

    private final ByteWriter text = new ByteWriter(0);
    private final List<JsonDocument.EncodedPart> encodedParts = new ArrayList<>();

    @Override
    public void write(int value) {
        text.writeByte(value);
    }

    @Override
    public void write(byte[] source, int offset, int count) {
        text.writeRaw(source, offset, count);
    }

    void writeContainer(byte[] container, boolean hasTags) {
        int offset = text.getLength();
        if (!encodedParts.isEmpty() || !new ItemJson(container, hasTags).writeUntil(text, MAX_EXPANDED_BYTES)) {
            text.truncate(offset);
            encodedParts.add(new JsonDocument.EncodedPart(offset, container, hasTags));
        }
    }

    int getCapacity() {
        return text.getArray().length;
    }

    /** Returns the document and clears the buffer. */
    JsonDocument takeDocument() {
        var document = new JsonDocument(text.toByteArray(), List.copyOf(encodedParts));
        text.truncate(0);
        encodedParts.clear();
        return document;
    }
}
