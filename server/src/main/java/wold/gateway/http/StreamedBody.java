package wold.gateway.http;

import java.util.Iterator;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import wold.runtime.Invariants;

/** A response body that is generated twice: for the length and checksum in its headers, and as the client takes it. */
public final class StreamedBody {
    private final Iterable<byte[]> chunks;
    private final int retainedBytes;
    private final CRC32 crc = new CRC32();
    private @Nullable Iterator<byte[]> unmeasuredChunks;
    private long length;

    /**
     * @param chunks yields the same bytes in every iteration, in at least one array, of which none is empty
     * @param retainedBytes the heap size of {@code chunks} and one iterator
     */
    public StreamedBody(Iterable<byte[]> chunks, int retainedBytes) {
        this.chunks = chunks;
        this.retainedBytes = retainedBytes;
        unmeasuredChunks = chunks.iterator();
    }

    /** Adds the next chunk to the length and the checksum. Returns whether they are complete. */
    public boolean measureNextChunk() {
        if (unmeasuredChunks != null) {
            byte[] chunk = unmeasuredChunks.next();
            crc.update(chunk);
            length += chunk.length;
            unmeasuredChunks = unmeasuredChunks.hasNext() ? unmeasuredChunks : null;
        }
        return unmeasuredChunks == null;
    }

    public Iterable<byte[]> chunks() {
        return chunks;
    }

    public int retainedBytes() {
        return retainedBytes;
    }

    long length() {
        if (unmeasuredChunks != null) {
            throw Invariants.createViolation("the body is measured only up to length=%d", length);
        }
        return length;
    }

    long checksum() {
        return crc.getValue();
    }
}
