package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.node.config.NodeConfig;

/** Starts a node whose {@code marker_directory} is a full tmpfs in a private namespace. */
class FullMarkerDirectoryTest {
    @TempDir
    Path directory;

    @TempDir
    Path mountPoint;

    @Test
    void exitsWithTheFileAndTheCause() throws IOException, InterruptedException {
        assumeTrue(
                createNamespaceCommand("true").start().waitFor() == 0, "mounts in a user namespace are not permitted");
        try (LocalCluster cluster = LocalCluster.create(
                directory, LocalClusterTest.OPTIONS.withLoopCount(1).withBasePort(FreePorts.findRange(6)))) {
            Path configFile = cluster.getConfigFile("a0");
            Files.writeString(configFile, "marker_directory = \"" + mountPoint + "\"\n" + Files.readString(configFile));
            ProcessBuilder builder = createNamespaceCommand(System.getProperty("java.home") + "/bin/java");
            builder.command().addAll(NodeConfig.readFile(configFile).createJvmOptions());
            builder.command().addAll(List.of("wold.tools.Main", "server", "--config", configFile.toString()));
            builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
            Process node = builder.redirectErrorStream(true)
                    .redirectOutput(cluster.getLogFile("a0").toFile())
                    .start();
            try {
                assertThat(node.waitFor(1, TimeUnit.MINUTES)).isTrue();
                assertThat(PrivateFiles.readText(cluster.getLogFile("a0")))
                        .contains("marker file=" + mountPoint, "No space left on device")
                        .doesNotContain("InternalError");
            } finally {
                node.destroyForcibly().onExit().join();
            }
        }
    }

    private ProcessBuilder createNamespaceCommand(String executable) {
        String script = "mount -t tmpfs -o nr_blocks=1 tmpfs \"$0\" && echo >\"$0/filler\" && LC_ALL=C exec \"$@\"";
        return new ProcessBuilder(
                "unshare", "--map-root-user", "--mount", "sh", "-c", script, mountPoint.toString(), executable);
    }
}
