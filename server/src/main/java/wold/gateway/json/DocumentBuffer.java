package wold.gateway.json;

import java.io.OutputStream;
import wold.runtime.ByteWriter;

/** Counts the bytes of a document, and keeps them only if they fit in {@code maxBytes}. */
final class DocumentBuffer extends OutputStream {
    private final int maxBytes;
    private final ByteWriter content;
    private int length;

    DocumentBuffer(int initialBytes, int maxBytes) {
        this.maxBytes = maxBytes;
        content = new ByteWriter(initialBytes);
    }

    @Override
    public void write(int value) {
        if (++length <= maxBytes) {
            content.writeByte(value);
        }
    }

    @Override
    public void write(byte[] source) {
        write(source, 0, source.length);
    }

    @Override
    public void write(byte[] source, int offset, int count) {
        length += count;
        if (length <= maxBytes) {
            content.writeRaw(source, offset, count);
        }
    }

    int getLength() {
        return length;
    }

    /** Returns the document, or a prefix of it if {@link #getLength} exceeds {@code maxBytes}. */
    ByteWriter getContent() {
        return content;
    }

    void clearContent() {
        length = 0;
        content.truncate(0);
    }
}
