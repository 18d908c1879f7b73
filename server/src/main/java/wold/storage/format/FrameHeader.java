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
 * @param bodyChecksum 0 unless the format is {@link Format#UNSEALED}
 * @param stampedBytes how far every sector of the frame's segment has a stamp; 0 unless the format is {@link Format#STAMPED}
 */
public record FrameHeader(
        long lineage,
        long sequence,
        long diskIdentity,
        long installCount,
        int frameBytes,
        int bodyBytes,
        int bodyChecksum,
        int stampedBytes,
        Format format) {
    /** The stored version is the ordinal plus one. */
    public enum Format {
        /** Before data format 4. */
        UNSEALED,
        /** The body consists of the records of {@code FrameBody}. */
        SEALED,
        /** Like {@link #SEALED}, with {@code SectorStamps}. Needs cluster version 6. */
        STAMPED
    }

    public static final int BYTES = 56;
    private static final Format[] FORMATS = Format.values();
    private static final int CHECKSUM_OFFSET = BYTES - Integer.BYTES;

    /** Writes this header at index 0 of {@code target}, leaving its position alone. */
    public void write(ByteBuffer target) {
        ByteBuffer header = target.slice(0, BYTES);
        header.putLong(lineage)
                .putLong(format.ordinal() + 1L)
                .putLong(sequence)
                .putLong(diskIdentity)
                .putLong(installCount);
        header.putInt(frameBytes).putInt(bodyBytes).putInt(format == Format.STAMPED ? stampedBytes : bodyChecksum);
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
        if (version < 1 || version > FORMATS.length) {
            Envelope.checkVersion("log", version, FORMATS.length);
        }
        Format format = FORMATS[(int) version - 1];
        return new FrameHeader(
                lineage,
                header.getLong(),
                header.getLong(),
                header.getLong(),
                header.getInt(),
                header.getInt(),
                format == Format.STAMPED ? 0 : header.getInt(),
                format == Format.STAMPED ? header.getInt() : 0,
                format);
    }

    public static int computeChecksum(ByteBuffer source, int index, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(source.slice(index, length));
        return (int) checksum.getValue();
    }
}
