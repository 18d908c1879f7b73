package wold.storage.format;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header of one group commit. A frame is written only after its predecessor was synced, so a later header proves
 * that an unreadable frame was once durable.
 *
 * @param lineage the random number shared by the log and store that were created together. No client knows it, so
 *     stored values cannot imitate a header.
 * @param sequence the position in the log, from 1 without gaps
 * @param installCount how many snapshot installs the store had synced
 * @param frameBytes header, body and padding
 * @param bodyBytes the stored size of the body
 * @param isSealed whether the body consists of the records of {@code FrameBody}; false before data format 4
 * @param bodyChecksum 0 if the body is sealed
 */
public record FrameHeader(
        long lineage,
        long sequence,
        long diskIdentity,
        long installCount,
        int frameBytes,
        int bodyBytes,
        int bodyChecksum,
        boolean isSealed) {
    public static final int BYTES = 56;
    private static final long VERSION = 2;
    private static final long UNSEALED_VERSION = 1;
    private static final int CHECKSUM_OFFSET = BYTES - Integer.BYTES;

    /** Writes this header at index 0 of {@code target}, leaving its position alone. */
    public void write(ByteBuffer target) {
        ByteBuffer header = target.slice(0, BYTES);
        header.putLong(lineage)
                .putLong(isSealed ? VERSION : UNSEALED_VERSION)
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
        long version = header.getLong();
        if (version != UNSEALED_VERSION) {
            Envelope.checkVersion("log", version, VERSION);
        }
        return new FrameHeader(
                lineage,
                header.getLong(),
                header.getLong(),
                header.getLong(),
                header.getInt(),
                header.getInt(),
                header.getInt(),
                version == VERSION);
    }

    public static int computeChecksum(ByteBuffer source, int index, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(source.slice(index, length));
        return (int) checksum.getValue();
    }
}
