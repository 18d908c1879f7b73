package wold.storage.environment;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.runtime.Disk;
import wold.runtime.StorageException;
import wold.storage.format.Envelope;

/** A file that holds one {@link Envelope}, and without which the data directory remains usable. */
final class EnvelopeFile {
    private EnvelopeFile() {}

    /** Replaces and syncs the file. {@code writer} comes from {@link Envelope#begin}. */
    static void writeBody(Disk disk, String name, ByteWriter writer) {
        try (Disk.File file = disk.openFile(name)) {
            file.truncate(0);
            file.write(ByteBuffer.wrap(Envelope.appendChecksum(writer)), 0);
            file.sync();
        }
    }

    /** Returns null for a missing or damaged file. An unreadable one is deleted, so that its successor gets another block. */
    static @Nullable ByteReader readBody(Disk disk, String name, int version, int maxBytes) {
        if (!disk.listFiles().contains(name)) {
            return null;
        }
        try (Disk.File file = disk.openFile(name)) {
            byte[] content = new byte[(int) Math.min(file.getSize(), maxBytes)];
            file.read(ByteBuffer.wrap(content), 0);
            return Envelope.open(content, "file " + name, version);
        } catch (StorageException e) {
            if (e.getKind() != StorageException.Kind.CORRUPT) {
                throw e;
            }
            disk.deleteFile(name);
            return null;
        }
    }
}
