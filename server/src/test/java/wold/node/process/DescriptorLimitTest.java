package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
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
        String member = "id = %1$d, name = \"n%1$d\", site = \"s%1$d\", "
                + "peer_address = \"127.0.0.1:1890%1$d\", endpoint = \"http://127.0.0.1:1891%1$d\"";
        Files.writeString(directory.resolve("cluster.toml"), """
                cluster_id = "descriptor-limit"
                region = "us-east-1"
                access_key_id = "KEY"
                secret_access_key = "secret"
                founders = [{ %s }, { %s }, { %s }]
                """.formatted(
                        member.formatted(1), member.formatted(2), member.formatted(3)));
        Path nodeFile = Files.writeString(
                directory.resolve("node.toml"), """
                cluster_file = "cluster.toml"
                data_directory = "data"
                marker_directory = "/dev/shm"
                loops = 1
                memory_mib = 512
                warm_up = false
                """ + member.formatted(1).replace(", ", "\n"));
        Process process = new ProcessBuilder(
                        "prlimit",
                        "--nofile=1024",
                        System.getProperty("java.home") + "/bin/java",
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        DescriptorLimitTest.class.getName(),
                        nodeFile.toString())
                .redirectErrorStream(true)
                .start();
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
