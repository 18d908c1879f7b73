package wold.gateway.http;

import java.util.zip.CRC32;

/**
 * A response body that is generated as the client takes it.
 *
 * @param chunks yields the same bytes in every iteration, in arrays that are not empty
 * @param retainedBytes the heap size of {@code chunks} and one iterator
 */
public record StreamedBody(Iterable<byte[]> chunks, int retainedBytes, long length, long checksum) {
    /** Iterates over {@code chunks} once, because the headers need the length and the CRC-32. */
    public static StreamedBody measureChunks(Iterable<byte[]> chunks, int retainedBytes) {
        var crc = new CRC32();
        long length = 0;
        for (byte[] chunk : chunks) {
            crc.update(chunk);
            length += chunk.length;
        }
        return new StreamedBody(chunks, retainedBytes, length, crc.getValue());
    }
}
