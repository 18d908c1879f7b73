package wold.gateway.json;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;

/**
 * A JSON text as a sequence of chunks. An item's JSON can have over 60 times its encoded length, so a large document
 * retains its items encoded, and each iterator expands them one chunk at a time.
 */
public final class JsonDocument implements Iterable<byte[]> {
    private static final int CHUNK_BYTES = 32 << 10;

    /** The heap size of an {@link EncodedPart} and its array's header. */
    private static final int PART_OVERHEAD_BYTES = 48;

    /** Bounds an iterator's buffer and its latest chunk. */
    private static final int ITERATOR_BYTES = 4 * CHUNK_BYTES;

    private final byte[] text;
    private final List<EncodedPart> encodedParts;

    /** A container whose JSON belongs at {@code offset} of the text. */
    record EncodedPart(int offset, byte[] container, boolean hasTags) {}

    JsonDocument(byte[] text, List<EncodedPart> encodedParts) {
        this.text = text;
        this.encodedParts = encodedParts;
    }

    /** Returns the whole JSON, or null if only {@link #iterator} can produce it. */
    public byte @Nullable [] findCompleteText() {
        return encodedParts.isEmpty() ? text : null;
    }

    /** Returns the heap size of the document, with an iterator if it needs one. */
    public int getRetainedBytes() {
        int byteCount = text.length + (encodedParts.isEmpty() ? 0 : ITERATOR_BYTES);
        for (EncodedPart part : encodedParts) {
            byteCount += PART_OVERHEAD_BYTES + part.container().length;
        }
        return byteCount;
    }

    @Override
    public Iterator<byte[]> iterator() {
        return new ChunkIterator();
    }

    private final class ChunkIterator implements Iterator<byte[]> {
        private final ByteWriter chunk = new ByteWriter(2 * CHUNK_BYTES);
        private int textOffset;
        private int partIndex;
        private @Nullable ItemJson partJson;

        /** The text ends with the document's closing brace, which follows every part. */
        @Override
        public boolean hasNext() {
            return textOffset < text.length;
        }

        @Override
        public byte[] next() {
            chunk.truncate(0);
            while (chunk.getLength() < CHUNK_BYTES && hasNext()) {
                int textEnd = partIndex < encodedParts.size()
                        ? encodedParts.get(partIndex).offset()
                        : text.length;
                if (partJson != null) {
                    partJson = partJson.writeUntil(chunk, CHUNK_BYTES) ? null : partJson;
                } else if (textOffset < textEnd) {
                    int count = Math.min(textEnd - textOffset, CHUNK_BYTES - chunk.getLength());
                    chunk.writeRaw(text, textOffset, count);
                    textOffset += count;
                } else {
                    EncodedPart part = encodedParts.get(partIndex++);
                    partJson = new ItemJson(part.container(), part.hasTags());
                }
            }
            return chunk.toByteArray();
        }
    }
}
