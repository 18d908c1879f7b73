package wold.ledger;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A ledger's segments, addressed by consecutive numbers that only this process uses. */
final class SegmentQueue {
    /** The records of earlier segments are only on disk. */
    long firstResidentNumber;

    private @Nullable Segment[] ring = new Segment[2];
    private long firstNumber;
    private long endNumber;

    long getFirstNumber() {
        return firstNumber;
    }

    long getEndNumber() {
        return endNumber;
    }

    int getCount() {
        return (int) (endNumber - firstNumber);
    }

    Segment getSegment(long number) {
        return Objects.requireNonNull(ring[(int) number & (ring.length - 1)]);
    }

    void addLast(Segment segment) {
        if (getCount() == ring.length) {
            @Nullable Segment[] larger = new Segment[2 * ring.length];
            for (long number = firstNumber; number < endNumber; number++) {
                larger[(int) number & (larger.length - 1)] = getSegment(number);
            }
            ring = larger;
        }
        ring[(int) endNumber++ & (ring.length - 1)] = segment;
    }

    void removeFirst() {
        ring[(int) firstNumber++ & (ring.length - 1)] = null;
    }
}
