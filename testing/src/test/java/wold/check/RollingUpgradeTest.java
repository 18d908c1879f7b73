package wold.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.api.SmallCluster;
import wold.node.config.Resources;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterStatus;
import wold.tools.cluster.LocalCluster;

/** Runs this release beside those of {@code releases.txt}, whose new formats it cannot decode. */
class RollingUpgradeTest {
    private static final String CLASS_PATH = System.getProperty("java.class.path");
    private static final String NEW_FORMAT_LINE = "read a log entry of version 7";

    @Test
    void upgradesRollsBackUpgradesAndFinalizesUnderLoad(@TempDir Path directory)
            throws IOException, InterruptedException {
        Path clusterDirectory = directory.resolve("cluster");
        var current = new Release(CLASS_PATH, clusterDirectory);
        var next = new Release(compileRelease("NEXT", directory), clusterDirectory);
        var afterNext = new Release(compileRelease("AFTER_NEXT", directory), clusterDirectory);
        try (var cluster = LocalCluster.start(
                        clusterDirectory, SmallCluster.createOptions().withShardCount(4));
                var run = new CheckRun(
                        cluster.getClusterFile(),
                        Duration.ZERO,
                        Duration.ofSeconds(90),
                        new PrintWriter(Writer.nullWriter()))) {
            var inspector = new NodeInspector(cluster, run);
            run.startLoad(100, ConflictModeChanger.Plan.MIXED);

            cluster.killNode("c0");
            assertThat(afterNext.runCommand(1, "start-node c0")).contains("wold 0.8.0", "is too new");
            next.runCommand(0, "start-node c0");
            inspector.waitUntilRecovered();
            assertThat(next.runCommand(1, "finalize")).contains("finalizing nothing", "a0, b0");
            cluster.killNode("a0");
            next.runCommand(0, "start-node a0");
            inspector.waitUntilRecovered();
            run.audit.waitForCommits(run.recoveryTimeout);
            waitForStatus(cluster, run, "Cluster version: 6. An upgrade to version 7 is in progress");

            for (String name : List.of("c0", "a0")) {
                cluster.stopNode(name);
                current.runCommand(0, "start-node " + name);
                inspector.waitUntilRecovered();
            }
            run.audit.waitForCommits(run.recoveryTimeout);

            next.runCommand(0, "restart");
            waitForStatus(cluster, run, "Cluster version: 6. Every node supports version 7");
            assertThat(cluster.getLogFile("a0")).content().doesNotContain(NEW_FORMAT_LINE);
            assertThat(next.runCommand(0, "finalize")).contains("Finalized cluster version 7.");
            run.audit.waitForCommits(run.recoveryTimeout);

            cluster.killNode("a0");
            assertThat(current.runCommand(1, "start-node a0")).contains("is too old for a data directory");
            next.runCommand(0, "start-node a0");
            inspector.waitUntilRecovered();
            run.finishLoad();
            cluster.stop();
            inspector.checkLogs();

            assertThat(run.checkHistory()).doesNotContain("violation of", "not exercised: commits are durable");
            for (String name : List.of("a0", "b0", "c0")) {
                assertThat(cluster.getLogFile(name))
                        .content()
                        .contains(NEW_FORMAT_LINE)
                        .doesNotContain("DecodingException", "malformed");
            }
        }
    }

    private record Release(String classPath, Path clusterDirectory) {
        /** A local node runs the release of the command that starts it. */
        String runCommand(int expectedExitCode, String arguments) throws IOException, InterruptedException {
            List<String> command = new ArrayList<>(List.of(
                    System.getProperty("java.home") + "/bin/java", "-XX:TieredStopAtLevel=1", "-cp", classPath));
            command.addAll(Resources.COMMON_JVM_OPTIONS);
            command.addAll(List.of(("wold.tools.Main cluster " + arguments).split(" ", -1)));
            command.add("--dir=" + clusterDirectory);
            return runProcess(expectedExitCode, new ProcessBuilder(command));
        }
    }

    private static void waitForStatus(LocalCluster cluster, CheckRun run, String expected) {
        try (var client = new AdminClient(cluster.getClusterFile())) {
            run.audit.waitUntil(
                    Promise.NO_ERROR,
                    run.recoveryTimeout,
                    () -> expected,
                    () -> ClusterStatus.fetchStatus(client).formatText().contains(expected));
        }
    }

    /** Returns the release's class path. */
    private static String compileRelease(String name, Path directory) throws IOException, InterruptedException {
        var builder = new ProcessBuilder(
                "./mutate", "--classpath=" + CLASS_PATH, "--release-directory=" + directory.resolve(name), name);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        runProcess(0, builder);
        return directory.resolve(name) + ":" + CLASS_PATH;
    }

    private static String runProcess(int expectedExitCode, ProcessBuilder builder)
            throws IOException, InterruptedException {
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isEqualTo(expectedExitCode);
        return output;
    }
}
