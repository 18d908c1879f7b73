package wold.storage.wal;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.runtime.Disk;
import wold.runtime.StorageException;
import wold.storage.format.Envelope;

/**
 * The sequence of the last synced frame for which {@link SectorStamps} cannot tell damage from a torn write. Unlike the marker,
 * it survives a reboot. It is synced after its frame and before the acknowledgement.
 */
public final class SyncedSequenceFile {
    public static final String NAME = "synced-sequence";

    private static final int VERSION = 1;
    private static final int BYTES = 1 + Long.BYTES + Integer.BYTES;

    private final Disk disk;

    /** A whole block bypasses the page cache. */
    private final ByteBuffer block;

    private Disk.@Nullable File file;
    private boolean isRollbackPending;

    SyncedSequenceFile(Disk disk, int blockBytes) {
        this.disk = disk;
        block = ByteBuffer.allocate(Math.max(BYTES, blockBytes));
    }

    /** Returns 0 if the file is missing or damaged. */
    public static long readSequence(Disk disk) {
        if (!disk.listFiles().contains(NAME)) {
            return 0;
        }
        try (Disk.File file = disk.openFile(NAME)) {
            byte[] content = new byte[(int) Math.min(file.getSize(), BYTES)];
            file.read(ByteBuffer.wrap(content), 0);
            ByteReader body = Envelope.open(content, NAME, VERSION);
            return body == null ? 0 : body.readLong();
        } catch (StorageException e) {
            if (e.getKind() != StorageException.Kind.CORRUPT) {
                throw e;
            }
            return 0;
        }
    }

    /** Makes every start find the log incomplete until {@link #clearRollback}, however many frames follow. */
    void recordRollback() {
        writeSequence(Long.MAX_VALUE);
        isRollbackPending = true;
    }

    void clearRollback(long sequence) {
        isRollbackPending = false;
        writeSequence(sequence);
    }

    /** A full disk leaves the previous sequence. */
    void writeSequence(long sequence) {
        if (isRollbackPending) {
            return;
        }
        try {
            if (file == null) {
                file = disk.openFile(NAME);
            }
            file.writeUncached(
                    block.clear()
                            .put(
                                    0,
                                    Envelope.appendChecksum(
                                            Envelope.begin(VERSION).writeLong(sequence))),
                    0);
            file.sync();
        } catch (StorageException e) {
            if (e.getKind() != StorageException.Kind.FULL) {
                throw e;
            }
        }
    }

    void closeFile() {
        if (file != null) {
            file.close();
        }
    }
}
