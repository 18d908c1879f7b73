package wold.runtime;

/** Java has no prefetch instruction, but the cache misses of independent reads overlap. */
public final class CacheLines {
    public static final int BYTES = 64;

    /** More would evict the first lines before they are used. */
    private static final int MAX_PREFETCHED_BYTES = 64 << 10;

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
}
