package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32C;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import wold.raft.log.CommitWitness;

class WitnessFileTest {
    @Test
    void keepsRecordingAfterItsFileIsReplacedOrDeleted(@TempDir Path directory) throws IOException {
        Path path = directory.resolve("node.witness");
        var file = new WitnessFile(path, directory.resolve("format2.witness"), 1);
        file.writeChanges(true);

        Files.move(Files.copy(path, directory.resolve("staged")), path, StandardCopyOption.REPLACE_EXISTING);
        file.witness.recordPosition(0, 1, 7);
        file.writeChanges(true);
        assertThat(readIndex(path)).isEqualTo(7);

        Files.delete(path);
        file.writeChanges(true);
        assertThat(readIndex(path)).isEqualTo(7);
    }

    @Test
    void storesImportedPositionsAtOnceAndKeepsThemIfTheEarlierReleaseOverwritesItsFile(@TempDir Path directory)
            throws Throwable {
        Path path = directory.resolve("node.witness");
        Path format2Path = directory.resolve("format2.witness");
        for (long index : new long[] {7, 0}) {
            ByteBuffer format2Record =
                    ByteBuffer.allocate(32).putLong(Long.signum(index)).putLong(index);
            var checksum = new CRC32C();
            checksum.update(format2Record.array(), 0, 28);
            Files.write(
                    format2Path,
                    format2Record.putInt(28, (int) checksum.getValue()).array());
            assertSyncsFile(path, () -> new WitnessFile(path, format2Path, 1));
            assertThat(readIndex(path)).isEqualTo(7);
        }
    }

    @Test
    void opensAFileOfRelease030WithARevocation(@TempDir Path directory) throws IOException {
        ByteBuffer records = ByteBuffer.allocate(128).putLong(0, 1).putLong(8, 7);
        // The second record has a key hash and a map version.
        records.putLong(64, 5).putLong(72, 9);
        for (int offset = 0; offset < records.capacity(); offset += 64) {
            var checksum = new CRC32C();
            checksum.update(records.array(), offset, 60);
            records.putInt(offset + 60, (int) checksum.getValue());
        }
        Path path = Files.write(directory.resolve("node.witness"), records.array());

        new WitnessFile(path, directory.resolve("format2.witness"), 1).writeChanges(true);

        assertThat(readIndex(path)).isEqualTo(7);
    }

    private static void assertSyncsFile(Path path, Executable action) throws Throwable {
        Path recordingPath = path.resolveSibling("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            action.execute();
            recording.stop();
            recording.dump(recordingPath);
        }
        assertThat(RecordingFile.readAllEvents(recordingPath))
                .map(event -> event.getString("path"))
                .contains(path.toString());
    }

    private static long readIndex(Path path) throws IOException {
        return CommitWitness.decodeRecords(1, Files.readAllBytes(path))
                .getPosition(0)
                .index();
    }
}
