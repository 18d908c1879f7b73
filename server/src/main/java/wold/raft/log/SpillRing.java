package wold.raft.log;

import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import wold.runtime.ScratchFile;

/** A ring buffer in a loop's scratch file, which its {@link SpilledLog}s share. The file exists only while it is used. */
public final class SpillRing {
    /** The capacity as a multiple of {@code maxLogBytes}, which holds about four seconds at full load. */
    private static final int CAPACITY_FACTOR = 16;

    /** Nothing is spilled unless the disk's free space is this multiple of the capacity. */
    private static final double MIN_FREE_SPACE_FACTOR = 1.25;

    /** {@code position} counts all bytes since the file was created. */
    record Extent(long position, int length, int checksum) {}

    private final ScratchFile file;
    private final long capacityBytes;
    private final long maxUnwrittenBytes;
    private long endPosition;
    private long unwrittenBytes;
    private int extentCount;

    public SpillRing(ScratchFile file, long maxLogBytes) {
        this.file = file;
        this.capacityBytes = CAPACITY_FACTOR * maxLogBytes;
        this.maxUnwrittenBytes = maxLogBytes;
    }

    /** Overwrites the oldest extents if necessary. Returns null if the disk is too slow or too full. */
    @Nullable
    Extent appendBytes(byte[] bytes) {
        if (bytes.length > capacityBytes
                || unwrittenBytes > maxUnwrittenBytes
                || file.getFreeDiskBytes() < MIN_FREE_SPACE_FACTOR * capacityBytes) {
            return null;
        }
        long remainingBytes = capacityBytes - endPosition % capacityBytes;
        var extent = new Extent(
                endPosition + (bytes.length > remainingBytes ? remainingBytes : 0),
                bytes.length,
                computeChecksum(bytes));
        endPosition = extent.position() + bytes.length;
        unwrittenBytes += bytes.length;
        extentCount++;
        file.writeBytes(extent.position() % capacityBytes, bytes, () -> unwrittenBytes -= extent.length());
        return extent;
    }

    boolean isOverwritten(Extent extent) {
        return extent.position() < endPosition - capacityBytes;
    }

    /** Passes null if the bytes are lost or damaged. */
    void readExtent(Extent extent, Consumer<byte @Nullable []> onRead) {
        file.readBytes(
                extent.position() % capacityBytes,
                extent.length(),
                bytes -> onRead.accept(computeChecksum(bytes) == extent.checksum() ? bytes : null));
    }

    /** Called once for each extent. */
    void releaseExtent() {
        if (--extentCount == 0) {
            endPosition = 0;
            file.deleteFile();
        }
    }

    private static int computeChecksum(byte[] bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
