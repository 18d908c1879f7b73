package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.runtime.CommitWitness;
import wold.runtime.Versions;

class WitnessFileTest {
    @Test
    void keepsRecordingAfterItsFileIsReplacedOrDeleted(@TempDir Path directory) throws IOException {
        Path path = directory.resolve("node.witness");
        var file = new WitnessFile(path, 1, Versions.DATA_FORMAT);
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
    void keepsRecordsUntilALogOfTheEarlierFormatHasALaterTerm(@TempDir Path directory) throws IOException {
        ByteBuffer format2Record = ByteBuffer.allocate(32).putLong(1).putLong(7);
        var checksum = new CRC32C();
        checksum.update(format2Record.array(), 0, 28);
        format2Record.putInt(28, (int) checksum.getValue());
        Path path = Files.write(directory.resolve("node.witness"), format2Record.array());

        loadLog(path, 2, 1);
        loadLog(path, 3, 2);
        assertThat(readIndex(path)).isEqualTo(7);
        assertThat(Files.readAllBytes(path))
                .as("a record that format 2 accepts")
                .isNotEqualTo(format2Record.array());

        loadLog(path, 2, 1);
        assertThat(readIndex(path)).isEqualTo(7);

        loadLog(path, 2, 2);
        assertThat(readIndex(path)).isZero();
    }

    private static void loadLog(Path path, int dataFormat, long lastTerm) throws IOException {
        var file = new WitnessFile(path, 1, dataFormat);
        file.witness.recordLoadedLog(0, lastTerm);
        file.writeChanges(true);
    }

    private static long readIndex(Path path) throws IOException {
        return CommitWitness.decodeRecords(1, Files.readAllBytes(path))
                .getPosition(0)
                .index();
    }
}
