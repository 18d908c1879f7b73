package wold.runtime;

import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The sums of a weighted sample of the row versions in a key range. One thread at a time uses it. */
public final class SizeEstimate {
    private final int sampleCount;
    private final RandomGenerator random;
    private final ToIntFunction<byte[]> getValueSize;
    private double rowCount;
    private double byteCount;
    private double versionCount;

    public SizeEstimate(int sampleCount, long seed, ToIntFunction<byte[]> getValueSize) {
        this.sampleCount = sampleCount;
        this.getValueSize = getValueSize;
        random = new SplittableRandom(seed);
    }

    /** Returns how many of {@code positionCount} positions one sample stands for. */
    public long computeStride(long positionCount) {
        return Math.max(1, positionCount / sampleCount);
    }

    public long drawOffset(long bound) {
        return random.nextLong(bound);
    }

    /** Adds a sample that stands for {@code weight} versions. {@code value} is null for a deletion or a superseded version. */
    public void addSample(double weight, byte @Nullable [] value) {
        versionCount += weight;
        if (value != null) {
            rowCount += weight;
            byteCount += weight * getValueSize.applyAsInt(value);
        }
    }

    public long getRowCount() {
        return Math.round(rowCount);
    }

    public long getByteCount() {
        return Math.round(byteCount);
    }

    public long getVersionCount() {
        return Math.round(versionCount);
    }
}
