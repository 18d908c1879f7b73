package wold.ledger;

import java.util.BitSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Consecutive records that are searched, leave memory and are discarded together. It has all that their discarding needs. */
final class Segment {
    final long startOffset;
    long endOffset;
    int recordCount;
    /** That of the last record, which is the latest. */
    long expiryMillis;
    /** Whether it stays for a second retention period. */
    boolean hasClientRecord;
    /** The highest {@link DateFloor#computeRequiredSeconds} of its records. */
    long requiredFloorSeconds;

    long spilledBytes;
    /** Relative to {@link #startOffset}. */
    private @Nullable BitSet spilledOffsets;

    Segment(long startOffset) {
        this.startOffset = startOffset;
    }

    void addSpilledOutcome(long offset, int byteCount) {
        if (spilledOffsets == null) {
            spilledOffsets = new BitSet();
        }
        spilledOffsets.set((int) (offset - startOffset));
        spilledBytes += byteCount;
    }

    LongStream streamSpilledOffsets() {
        return spilledOffsets == null
                ? LongStream.empty()
                : spilledOffsets.stream().mapToLong(bit -> startOffset + bit);
    }
}
