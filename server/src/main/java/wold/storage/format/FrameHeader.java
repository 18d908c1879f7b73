package wold.storage.format;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header of one group commit. A frame is written only after its predecessor was synced, so a later header proves
 * that an unreadable frame was once durable. The frame ends with a copy, which reveals a frame whose start is lost.
 *
 * @param lineage the random number shared by the log and store that were created together. No client knows it, so
 *     stored values cannot imitate a header.
 * @param sequence the position in the log, from 1 without gaps
 * @param installCount how many snapshot installs the store had synced
 * @param frameBytes header, body, padding and the copy of the header
 */
public record FrameHeader(
        long lineage,
        long sequence,
        long diskIdentity,
        long installCount,
        int frameBytes,
        int bodyBytes,
        int bodyChecksum) {
    public static final int BYTES = 56;
    private static final long VERSION = 1;
    private static final int CHECKSUM_OFFSET = BYTES - Integer.BYTES;

    /** Writes this header at index 0 of {@code target}, leaving its position alone. */
    public void write(ByteBuffer target) {
        ByteBuffer header = target.slice(0, BYTES);
        header.putLong(lineage)
                .putLong(VERSION)
                .putLong(sequence)
                .putLong(diskIdentity)
                .putLong(installCount);
        header.putInt(frameBytes).putInt(bodyBytes).putInt(bodyChecksum);
        header.putInt(computeChecksum(target, 0, CHECKSUM_OFFSET));
    }

    /** Returns null unless an intact header of {@code lineage} starts at {@code index}. */
    public static @Nullable FrameHeader read(ByteBuffer source, int index, long lineage) {
        if (source.getLong(index) != lineage
                || source.getInt(index + CHECKSUM_OFFSET) != computeChecksum(source, index, CHECKSUM_OFFSET)) {
            return null;
        }
        ByteBuffer header = source.slice(index, BYTES).position(Long.BYTES);
        Envelope.checkVersion("log", header.getLong(), VERSION);
        return new FrameHeader(
                lineage,
                header.getLong(),
                header.getLong(),
                header.getLong(),
                header.getInt(),
                header.getInt(),
                header.getInt());
    }

    public static int computeChecksum(ByteBuffer source, int index, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(source.slice(index, length));
        return (int) checksum.getValue();
    }
}
