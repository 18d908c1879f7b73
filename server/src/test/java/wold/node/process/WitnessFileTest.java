package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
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

    private static long readIndex(Path path) throws IOException {
        return CommitWitness.decodeRecords(1, Files.readAllBytes(path))
                .getPosition(0)
                .index();
    }
}
