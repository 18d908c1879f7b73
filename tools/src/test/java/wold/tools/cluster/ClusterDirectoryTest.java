package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
    @Test
    void distinguishesAStatErrorFromAMissingGenerationFile(@TempDir Path path) throws IOException {
        var directory = new ClusterDirectory(path);
        assertThat(directory.readUsedGeneration()).isZero();
        Path file = path.resolve("recovery-generation");
        Files.createSymbolicLink(file, file);
        assertThatThrownBy(directory::readUsedGeneration).hasMessageContaining(file.toString());
    }
}
