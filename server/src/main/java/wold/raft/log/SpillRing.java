package wold.raft.log;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.crypto.RecordCipher;
import wold.runtime.ScratchFile;

/** A ring buffer in a loop's scratch file, which its {@link SpilledLog}s share. The file exists only while it is used. */
public final class SpillRing {
    /** The capacity as a multiple of {@code maxLogBytes}, which holds about four seconds at full load. */
    private static final int CAPACITY_FACTOR = 16;

    /** Nothing is spilled unless the disk's free space is this multiple of the capacity. */
    private static final double MIN_FREE_SPACE_FACTOR = 1.25;

    /** {@code position} counts all bytes since the file was created. {@code number} is unique in the ring. */
    record Extent(long position, int length, long number) {}

    private final ScratchFile file;
    private final RecordCipher cipher;
    private final long capacityBytes;
    private final long maxUnwrittenBytes;
    private long endPosition;
    private long unwrittenBytes;
    private int extentCount;
    private long nextExtentNumber;

    public SpillRing(ScratchFile file, RecordCipher cipher, long maxLogBytes) {
        this.cipher = cipher;
        this.file = file;
        this.capacityBytes = CAPACITY_FACTOR * maxLogBytes;
        this.maxUnwrittenBytes = maxLogBytes;
    }

    /** Overwrites the oldest extents if necessary. Returns null if the disk is too slow or too full. */
    @Nullable
    Extent appendBytes(byte[] plaintext) {
        if (plaintext.length + RecordCipher.OVERHEAD_BYTES > capacityBytes
                || unwrittenBytes > maxUnwrittenBytes
                || file.getFreeDiskBytes() < MIN_FREE_SPACE_FACTOR * capacityBytes) {
            return null;
        }
        byte[] bytes = cipher.sealCopy(plaintext, nextExtentNumber);
        long remainingBytes = capacityBytes - endPosition % capacityBytes;
        var extent = new Extent(
                endPosition + (bytes.length > remainingBytes ? remainingBytes : 0), bytes.length, nextExtentNumber++);
        endPosition = extent.position() + bytes.length;
        unwrittenBytes += bytes.length;
        extentCount++;
        file.writeBytes(extent.position() % capacityBytes, bytes, () -> unwrittenBytes -= extent.length());
        return extent;
    }

    boolean isOverwritten(Extent extent) {
        return extent.position() < endPosition - capacityBytes;
    }

    /** Starts all reads at once. Passes the contents in the order of {@code extents}, or null if one is lost or damaged. */
    void readExtents(List<Extent> extents, Consumer<@Nullable List<byte[]>> onRead) {
        Map<Extent, Optional<byte[]>> contentByExtent = new HashMap<>();
        for (Extent extent : extents) {
            file.readBytes(extent.position() % capacityBytes, extent.length(), bytes -> {
                contentByExtent.put(extent, Optional.ofNullable(cipher.openCopy(bytes, extent.number())));
                if (contentByExtent.size() == extents.size()) {
                    List<byte[]> contents = extents.stream()
                            .map(contentByExtent::get)
                            .flatMap(Optional::stream)
                            .toList();
                    onRead.accept(contents.size() == extents.size() ? contents : null);
                }
            });
        }
    }

    /** Called once for each extent. */
    void releaseExtent() {
        if (--extentCount == 0) {
            endPosition = 0;
            file.deleteFile();
        }
    }
}
