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
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Map;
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
    private static final int GROUP_AND_OTHERS_WRITE_MASK = 0b000_010_010;

    private MarkerSeal() {}

    /** Maps the marker in {@code file} until {@code arena} closes, and clears it unless its seal is valid. */
    public static Marker openSealedMarker(Path file, Arena arena) {
        return openSealedMarker(file, arena, BOOT_ID_FILE);
    }

    static Marker openSealedMarker(Path file, Arena arena, Path bootIdFile) {
        if (!preparePrivateFile(file)) {
            return MappedMarker.createTransient(arena);
        }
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
            // A store to a page that was swapped out would change the ctime.
            if (!marker.lockPage()) {
                LOG.warn("cannot lock marker file={} in memory, so a start after swapping counts as a reboot", file);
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

    /**
     * Creates {@code file}, or replaces one that another user could write or truncate. Returns false if that user's file
     * cannot be replaced, as in a sticky directory; refusing to start would let that user keep the node down.
     */
    private static boolean preparePrivateFile(Path file) {
        try {
            Files.createDirectories(file.toAbsolutePath().getParent());
            createPrivateFile(file);
            return true;
        } catch (FileAlreadyExistsException _) {
            return replaceUnlessPrivate(file);
        } catch (IOException e) {
            throw FileDisk.translateFailure("cannot create marker file=" + file, e);
        }
    }

    private static boolean replaceUnlessPrivate(Path file) {
        try {
            Map<String, Object> attributes = Files.readAttributes(file, "unix:uid,nlink,isRegularFile", NOFOLLOW_LINKS);
            Object userId = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
            if (!attributes.equals(Map.of("uid", userId, "nlink", 1, "isRegularFile", true))
                    || ((int) Files.getAttribute(file, "unix:mode", NOFOLLOW_LINKS) & GROUP_AND_OTHERS_WRITE_MASK)
                            != 0) {
                LOG.warn("replacing marker file={}, which another user owns or can write", file);
                Files.delete(file);
                createPrivateFile(file);
            }
            return true;
        } catch (IOException e) {
            LOG.warn("cannot replace marker file={}, so every start counts as a reboot: {}", file, e.toString());
            return false;
        }
    }

    private static void createPrivateFile(Path file) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    private static MemorySegment computeSeal(Path file, Path bootIdFile) throws IOException {
        String text = Files.readString(bootIdFile) + new TreeMap<>(Files.readAttributes(file, "unix:ctime,dev,ino"));
        return MemorySegment.ofArray(Arrays.copyOf(text.getBytes(UTF_8), SEAL_BYTES));
    }
}
