package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.node.config.NodeConfig;

/** Starts a node whose {@code java.io.tmpdir} is a mount in a private namespace. */
class TemporaryDirectoryTest {
    @TempDir
    Path directory;

    @TempDir
    Path mountPoint;

    @Test
    void startsWithExecMount() throws IOException, InterruptedException {
        assertNodeStarts("exec");
    }

    @Test
    void startsWithNoexecMount() throws IOException, InterruptedException {
        assertNodeStarts("noexec");
    }

    private void assertNodeStarts(String mountOption) throws IOException, InterruptedException {
        assumeTrue(
                createNamespaceCommand(mountOption, "true").start().waitFor() == 0,
                "mounts in a user namespace are not permitted");
        int basePort = FreePorts.findRange(6);
        try (LocalCluster cluster = LocalCluster.create(
                directory, LocalClusterTest.OPTIONS.withLoopCount(1).withBasePort(basePort))) {
            Path configFile = cluster.getConfigFile("a0");
            ProcessBuilder builder = createNamespaceCommand(mountOption, System.getProperty("java.home") + "/bin/java");
            builder.command().addAll(NodeConfig.readFile(configFile).createJvmOptions());
            builder.command()
                    .addAll(List.of(
                            "-Djava.io.tmpdir=" + mountPoint,
                            "wold.tools.Main",
                            "server",
                            "--config",
                            configFile.toString()));
            builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
            Process node = builder.redirectErrorStream(true)
                    .redirectOutput(cluster.getLogFile("a0").toFile())
                    .start();
            try {
                ProcessPorts.waitUntilListeningOrExited(node, basePort);
                assertThat(node.isAlive())
                        .as(() -> PrivateFiles.readText(cluster.getLogFile("a0")))
                        .isTrue();
            } finally {
                node.destroyForcibly().onExit().join();
            }
        }
    }

    private ProcessBuilder createNamespaceCommand(String mountOption, String executable) {
        String script = "mount -t tmpfs -o " + mountOption + " tmpfs \"$0\" && exec \"$@\"";
        return new ProcessBuilder(new ArrayList<>(List.of(
                "unshare", "--map-root-user", "--mount", "sh", "-c", script, mountPoint.toString(), executable)));
    }
}
