package wold.storage.file;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;

/** A file that holds the space for a start on a full disk: a manifest, or a new log and store after a quarantine. */
public final class StartupReserve {
    static final int FILE_BYTES = 8 << 20;

    private StartupReserve() {}

    /** Deletes the file if {@code freeBytes} may not suffice for this start, and creates it if they are ample. */
    public static void updateFile(Path dataDirectory, long freeBytes) {
        Path file = dataDirectory.resolve("startup-reserve");
        if (freeBytes < FILE_BYTES) {
            FileDisk.performOperation("delete", file, () -> Files.deleteIfExists(file));
        } else if (freeBytes > 4 * FILE_BYTES && file.toFile().length() < FILE_BYTES) {
            // A file system may compress zeros.
            byte[] content = new byte[FILE_BYTES];
            new SplittableRandom(0).nextBytes(content);
            FileDisk.performOperation("write", file, () -> Files.write(file, content));
        }
    }
}
