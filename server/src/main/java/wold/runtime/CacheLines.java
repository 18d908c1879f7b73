package wold.runtime;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** Java has no prefetch instruction, but the cache misses of independent reads overlap. */
public final class CacheLines {
    public static final int BYTES = 64;

    /** More would evict the first lines before they are used. */
    private static final int MAX_PREFETCHED_BYTES = 64 << 10;

    /** The processor prefetches the rest of a longer row while it is copied. */
    private static final int MAX_PREFETCHED_ROW_BYTES = 320;

    private CacheLines() {}

    /** Reads each line of a range, or of its first part. The caller must store the result, or the reads are removed. */
    public static long prefetchBytes(byte[] array, int startOffset, int endOffset) {
        int limit = startOffset + Math.min(endOffset - startOffset, MAX_PREFETCHED_BYTES);
        long sum = 0;
        for (int offset = startOffset; offset < limit; offset += BYTES) {
            sum += array[offset];
        }
        return sum;
    }

    /** Like {@link #prefetchBytes}, for the lines after the first of a row of {@code byteCount > 0} bytes. */
    public static int prefetchRow(MemorySegment segment, long startOffset, int byteCount) {
        long lastOffset = startOffset + Math.min(byteCount, MAX_PREFETCHED_ROW_BYTES) - 1;
        int sum = 0;
        // A constant iteration count avoids a mispredicted branch for each row.
        for (int offset = BYTES; offset <= MAX_PREFETCHED_ROW_BYTES; offset += BYTES) {
            sum += segment.get(ValueLayout.JAVA_BYTE, Math.min(startOffset + offset, lastOffset));
        }
        return sum;
    }
}
