package wold.storage.wal;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import wold.runtime.Disk;

/**
 * The last eight bytes of each sector of a log segment: a tag that names the frame, and a hash of that tag and the sector's
 * offset. A power loss leaves a sector either old or new, and damage produces no valid stamp. So a valid stamp with another
 * tag proves that a frame was never synced; see journal/write-ahead-log.md.
 */
record SectorStamps(int sectorBytes) {
    /** The tag of an unused sector, and of a frame that the {@link SyncedSequenceFile} covers. */
    static final int NO_FRAME_TAG = 0;

    private static final int STAMP_BYTES = Long.BYTES;
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    static int getFrameTag(long sequence) {
        return (int) sequence | Integer.MIN_VALUE;
    }

    /** Returns the size of the whole sectors that hold {@code contentBytes}. */
    int computeStampedBytes(int contentBytes) {
        return Math.ceilDiv(contentBytes, sectorBytes - STAMP_BYTES) * sectorBytes;
    }

    /** Moves the content at the start of {@code sectors} apart, so that each sector ends with the space for its stamp. */
    void spreadContent(ByteBuffer sectors) {
        int payloadBytes = sectorBytes - STAMP_BYTES;
        for (int index = sectors.limit() / sectorBytes - 1; index > 0; index--) {
            sectors.put(index * sectorBytes, sectors, index * payloadBytes, payloadBytes);
        }
    }

    /** Reverses {@link #spreadContent} for the first {@code byteCount} bytes of {@code sectors}. */
    void gatherContent(byte[] sectors, int byteCount) {
        int payloadBytes = sectorBytes - STAMP_BYTES;
        for (int index = 1; index < byteCount / sectorBytes; index++) {
            System.arraycopy(sectors, index * sectorBytes, sectors, index * payloadBytes, payloadBytes);
        }
    }

    /** Stamps the whole sectors of {@code sectors}, which belong at {@code fileOffset}. */
    void writeStamps(ByteBuffer sectors, long fileOffset, int tag) {
        for (int end = sectorBytes; end <= sectors.limit(); end += sectorBytes) {
            sectors.putLong(end - STAMP_BYTES, createStamp(fileOffset + end, tag));
        }
    }

    /** Returns whether a sector of the range proves that the frame {@code sequence} was not written there. */
    boolean hasUnwrittenSector(Disk.File file, long fileOffset, int byteCount, long sequence) {
        ByteBuffer sectors = ByteBuffer.allocate(Math.clamp(file.getSize() - fileOffset, 0, byteCount));
        file.read(sectors, fileOffset);
        for (int end = sectorBytes; end <= sectors.limit(); end += sectorBytes) {
            long stamp = sectors.getLong(end - STAMP_BYTES);
            int tag = (int) (stamp >>> Integer.SIZE);
            if (tag != getFrameTag(sequence) && stamp == createStamp(fileOffset + end, tag)) {
                return true;
            }
        }
        return false;
    }

    private static long createStamp(long sectorEndOffset, int tag) {
        return (long) tag << Integer.SIZE | HASHER.hashLongLongToLong(sectorEndOffset, tag) >>> Integer.SIZE | 1;
    }
}
