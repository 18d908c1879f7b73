package wold.storage.file;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.runtime.Marker;

/**
 * Ties a marker to one boot and one unmodified file on tmpfs. The seal follows the marker in its file, and holds the
 * boot id and the file's device, inode and {@code ctime}. A copy changes the {@code ctime} even if it overwrites the
 * file in place, and no program can set it back; stores through an established mapping on tmpfs leave it unchanged.
 */
public final class MarkerSeal {
    private static final Logger LOG = LoggerFactory.getLogger(MarkerSeal.class);
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
    private static final int SEAL_BYTES = 160;

    private MarkerSeal() {}

    /** Maps the marker in {@code file} until {@code arena} closes, and clears it unless its seal is valid. */
    public static Marker openSealedMarker(Path file, Arena arena) {
        return openSealedMarker(file, arena, BOOT_ID_FILE);
    }

    static Marker openSealedMarker(Path file, Arena arena, Path bootIdFile) {
        MappedMarker marker = MappedMarker.open(file, arena);
        try (FileChannel channel = FileChannel.open(file, READ, WRITE, NOFOLLOW_LINKS)) {
            MemorySegment seal = channel.map(FileChannel.MapMode.READ_WRITE, MappedMarker.BYTES, SEAL_BYTES, arena);
            String fileSystemType = Files.getFileStore(file).type();
            if (!fileSystemType.equals("tmpfs")) {
                LOG.warn("marker file={} is on {}, not tmpfs, so every start counts as a reboot", file, fileSystemType);
                marker.write(0, 0);
            } else if (clearUnsealedMarker(marker, seal, computeSeal(file, bootIdFile))) {
                LOG.warn("ignoring marker file={}, which was copied, modified or written before this boot", file);
            }
            // The first store through each mapping may change the ctime, so both precede the new seal.
            marker.write(marker.getDiskIdentity(), marker.getPosition());
            seal.set(JAVA_BYTE, 0, (byte) 0);
            seal.copyFrom(computeSeal(file, bootIdFile));
            return marker;
        } catch (IOException e) {
            throw FileDisk.translateFailure("cannot seal marker file=" + file, e);
        }
    }

    /** Clears a marker whose {@code seal} differs from {@code expectedSeal}, and returns whether it did. */
    public static boolean clearUnsealedMarker(Marker marker, MemorySegment seal, MemorySegment expectedSeal) {
        boolean isUnsealed = marker.getDiskIdentity() != 0 && seal.mismatch(expectedSeal) >= 0;
        if (isUnsealed) {
            marker.write(0, 0);
        }
        return isUnsealed;
    }

    private static MemorySegment computeSeal(Path file, Path bootIdFile) throws IOException {
        String text = Files.readString(bootIdFile) + new TreeMap<>(Files.readAttributes(file, "unix:ctime,dev,ino"));
        return MemorySegment.ofArray(Arrays.copyOf(text.getBytes(UTF_8), SEAL_BYTES));
    }
}
