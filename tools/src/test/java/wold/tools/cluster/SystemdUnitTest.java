package wold.tools.cluster;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the unit's {@code ExecStart} with {@code sh}, which splits an unquoted {@code $NAME} into words as systemd does. */
class SystemdUnitTest {
    @TempDir
    Path clusterDirectory;

    @TempDir
    Path installDirectory;

    @Test
    void trustsARebootedDiskOnlyWithTheVariableOfTheManual() throws IOException {
        installLauncher();
        String[] assignment = findText("../docs/operators/recovery.md", "systemctl set-environment (\\S+)")
                .split("=", 2);
        var options =
                LocalClusterTest.OPTIONS.withLoopCount(1).withShardCount(2).withBasePort(FreePorts.findRange(6));
        try (LocalCluster cluster = LocalCluster.start(clusterDirectory, options);
                AdminClient client = new AdminClient(cluster.getClusterFile())) {
            List.of("c0", "a0").forEach(cluster::killNode);
            Files.delete(cluster.getMarkerFile("a0"));

            runUnitUntil(
                    cluster,
                    Map.of(),
                    () -> ClusterStatus.fetchStatus(client)
                            .formatText()
                            .contains("a0 cannot prove that its disk is current"));
            runUnitUntil(cluster, Map.of(assignment[0], assignment[1]), () -> canListTables(client));
        }
    }

    private void runUnitUntil(LocalCluster cluster, Map<String, String> environment, BooleanSupplier condition)
            throws IOException {
        String commandLine = findText("../systemd/wold@.service", "\\nExecStart=(.*)");
        assertThat(commandLine).as("syntax that sh and systemd expand equally").matches("[\\w/.%-]+( \\$?[\\w/.%-]+)*");
        var builder = new ProcessBuilder(
                "sh",
                "-c",
                "exec "
                        + commandLine
                                .replace("/opt/wold", installDirectory.toString())
                                .replace(
                                        "/etc/wold/%i.toml",
                                        cluster.getConfigFile("a0").toString()));
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().putAll(environment);
        Process node = builder.redirectErrorStream(true)
                .redirectOutput(cluster.getLogFile("a0").toFile())
                .start();
        try {
            boolean hasEnded = Polling.waitUntil(
                    Duration.ofSeconds(90), Duration.ofMillis(200), () -> !node.isAlive() || condition.getAsBoolean());
            assertThat(hasEnded && node.isAlive())
                    .as(() -> "environment=" + environment + ": " + PrivateFiles.readText(cluster.getLogFile("a0")))
                    .isTrue();
        } finally {
            node.destroyForcibly().onExit().join();
        }
    }

    /** The operation needs a majority of the metadata group. */
    private static boolean canListTables(AdminClient client) {
        try {
            return client.callCluster("ListTables", Map.of()).has("TableNames");
        } catch (CommandException _) {
            return false;
        }
    }

    /** Installs the launcher with one jar, whose manifest names this JVM's class path. */
    private void installLauncher() throws IOException {
        Files.copy(Path.of("../wold"), installDirectory.resolve("wold"));
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        String classPath = Arrays.stream(System.getProperty("java.class.path").split(":"))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(joining(" "));
        manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
        Path libraryDirectory = Files.createDirectories(installDirectory.resolve("dist/lib"));
        new JarOutputStream(Files.newOutputStream(libraryDirectory.resolve("wold.jar")), manifest).close();
    }

    private static String findText(String file, String regex) throws IOException {
        Matcher matcher = Pattern.compile(regex).matcher(Files.readString(Path.of(file)));
        assertThat(matcher.find()).as("regex=%s in file=%s", regex, file).isTrue();
        return matcher.group(1);
    }
}
