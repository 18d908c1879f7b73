package wold.storage.file;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.runtime.Marker;

class MarkerSealTest {
    private static final long DISK_IDENTITY = 7;
    /** Exceeds the resolution of file timestamps. */
    private static final int RUN_MILLIS = 20;

    private static final int MADV_DONTNEED = 4;

    @TempDir
    Path directory;

    private Path markerFile;
    private Path bootIdFile;

    @BeforeEach
    void createMarker() throws Exception {
        markerFile = Files.createTempFile(Path.of("/dev/shm"), "seal-test", ".marker");
        bootIdFile = Files.writeString(directory.resolve("boot_id"), "first boot");
        runNode();
    }

    @AfterEach
    void deleteMarker() throws IOException {
        Files.delete(markerFile);
    }

    @Test
    void replacesAMarkerThatOtherUsersCanWrite() throws Exception {
        Files.setPosixFilePermissions(markerFile, PosixFilePermissions.fromString("rw-rw-rw-"));
        try (FileChannel otherUserChannel = FileChannel.open(markerFile, StandardOpenOption.WRITE)) {
            runNode();
            otherUserChannel.truncate(0);
        }
        assertThat(runNode()).isEqualTo(DISK_IDENTITY);
        assertThat(Files.getPosixFilePermissions(markerFile)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void startsWithoutAMarkerIfItsPathCannotBeReplaced() throws Exception {
        Files.delete(markerFile);
        Path child = Files.createDirectories(markerFile.resolve("child"));
        try {
            runNode();
            assertThat(runNode()).isZero();
        } finally {
            Files.delete(child);
        }
    }

    @Test
    void keepsTheMarkerAcrossRestarts() throws Exception {
        Files.copy(markerFile, directory.resolve("copy"));

        assertThat(runNode()).isEqualTo(DISK_IDENTITY);
        assertThat(runNode()).isEqualTo(DISK_IDENTITY);
    }

    @Test
    void keepsTheMarkerIfTheKernelTriesToUnmapItsPage() throws Exception {
        MethodHandle madvise = Libc.linkFunction("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        try (Arena arena = Arena.ofConfined()) {
            Marker marker = MarkerSeal.openSealedMarker(markerFile, arena, bootIdFile);
            Thread.sleep(RUN_MILLIS);
            // Like swapping, this removes the page table entries of an unlocked page and keeps its contents.
            for (String mapping : Files.readAllLines(Path.of("/proc/self/maps"))) {
                if (mapping.endsWith(markerFile.toString())) {
                    long address = Long.parseLong(mapping, 0, mapping.indexOf('-'), 16);
                    Libc.invokeFunction(madvise, address, 1L, MADV_DONTNEED);
                }
            }
            marker.write(DISK_IDENTITY, 100);
        }
        assertThat(runNode()).isEqualTo(DISK_IDENTITY);
    }

    @Test
    void clearsAMarkerThatWasOverwrittenInPlace() throws Exception {
        byte[] oldContent = Files.readAllBytes(markerFile);
        runNode();
        Files.write(markerFile, oldContent);

        assertThat(runNode()).isZero();
        assertThat(runNode()).isEqualTo(DISK_IDENTITY);
    }

    @Test
    void clearsAMarkerThatWasReplacedWithItsAttributes() throws Exception {
        Path copy = Files.copy(markerFile, directory.resolve("copy"), COPY_ATTRIBUTES);
        runNode();
        Files.copy(copy, markerFile, COPY_ATTRIBUTES, REPLACE_EXISTING);

        assertThat(runNode()).isZero();
    }

    @Test
    void clearsAMarkerOfAnEarlierBoot() throws Exception {
        Files.writeString(bootIdFile, "second boot");

        assertThat(runNode()).isZero();
    }

    @Test
    void clearsAMarkerOutsideTmpfs() throws Exception {
        Files.delete(markerFile);
        markerFile = Files.createTempFile(Path.of("/var/tmp"), "seal-test", ".marker");
        runNode();

        assertThat(runNode()).isZero();
    }

    /** Returns the disk identity that the marker held at the start. */
    private long runNode() throws InterruptedException {
        try (Arena arena = Arena.ofConfined()) {
            Marker marker = MarkerSeal.openSealedMarker(markerFile, arena, bootIdFile);
            long diskIdentity = marker.getDiskIdentity();
            Thread.sleep(RUN_MILLIS);
            marker.write(DISK_IDENTITY, marker.getPosition() + 1);
            return diskIdentity;
        }
    }
}
