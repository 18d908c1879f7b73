package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.node.StartupException;
import wold.node.config.NodeConfig;
import wold.storage.environment.StorageSettings;

class DescriptorLimitTest {
    /** A partition's merge is forced at 48 files, and checkpoints wait at 192. */
    @ParameterizedTest
    @CsvSource({"4096,64", "16384,192", "1048576,192"})
    void leavesTwoDescriptorsForEachSortedFile(long maxFileCount, int filesPerPartition) {
        long reservedCount = 2L * filesPerPartition * StorageSettings.DEFAULT.getPartitionCount() + 512;
        assertThat(NodeFactory.computeConnectionLimit(maxFileCount)).isBetween(1024L, maxFileCount - reservedCount);
    }

    @Test
    void refusesALimitThatTheStorageAloneCanExceed() {
        assertThatThrownBy(() -> NodeFactory.computeConnectionLimit(1024))
                .isInstanceOf(StartupException.class)
                .hasMessageContaining("open-file limit=1024");
    }

    /** Opening the directory marks it with a data format that the previous release refuses. */
    @Test
    void checksTheLimitBeforeOpeningTheDataDirectory(@TempDir Path directory) throws IOException {
        Process process = NodeProcesses.startProcess(directory, DescriptorLimitTest.class, "prlimit", "--nofile=1024");
        try {
            assertThat(process.inputReader().lines()).anyMatch(line -> line.contains("open-file limit=1024"));
            assertThat(directory.resolve("data")).doesNotExist();
        } finally {
            process.destroyForcibly();
        }
    }

    public static void main(String[] arguments) {
        try {
            Server.runNode(NodeConfig.readFile(Path.of(arguments[0])), false);
        } catch (StartupException exception) {
            System.out.println(exception.getMessage());
            System.exit(1);
        }
    }
}
