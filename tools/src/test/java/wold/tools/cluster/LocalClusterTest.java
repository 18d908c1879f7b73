package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.routing.NodeEntry;

/** Real node processes, with TLS. */
public class LocalClusterTest {
    public static final LocalClusterOptions OPTIONS = LocalClusterOptions.DEFAULT
            .withNodesPerSite(1)
            .withLoopCount(2)
            .withMemoryMib(512)
            .withShardCount(16)
            .withProfile(NetworkProfile.NONE)
            .withTls(true);
    private static final Map<String, String> TOKEN = Map.of("ClientRequestToken", "token-1");

    @TempDir
    Path directory;

    @Test
    void keepsOutcomeThroughIsolationDrainRestartAndReplacement() throws IOException {
        try (LocalCluster cluster = LocalCluster.start(directory, OPTIONS.withBasePort(FreePorts.findRange(8)))) {
            assertThat(callCluster(cluster, "CancelTransaction")).isEqualTo("UNKNOWN");

            cluster.isolateNodes("a");
            waitForStatus(
                    cluster, status -> status.isServing() && status.formatText().contains("cut off"));
            cluster.endIsolation();
            cluster.waitUntilServing();

            cluster.stopNode("a0");
            assertThat(Files.readString(cluster.getLogFile("a0")))
                    .endsWith("stopped\n")
                    .doesNotContain("leaders left");
            cluster.stop();
            assertThat(cluster.getClusterFile().nodes()).noneMatch(node -> cluster.isRunning(node.name()));
            LocalCluster.start(directory, LocalClusterOptions.DEFAULT);

            assertThatThrownBy(() -> cluster.removeNode("b0")).hasMessageContaining("no other active node");
            assertThat(cluster.addNode("b")).isEqualTo("b1");
            cluster.removeNode("b0");
            cluster.waitUntilServing();
            assertThat(cluster.getClusterFile().nodes())
                    .extracting(ClusterFile.Node::name)
                    .containsExactly("a0", "c0", "b1");
            assertThat(callCluster(cluster, "DescribeTransaction")).isEqualTo("UNKNOWN");
            assertThat(Files.readString(cluster.getLogFile("c0")))
                    .doesNotContain(cluster.getClusterFile().secretAccessKey());
        }
    }

    @Test
    void servesAfterAnOrderlyRebootDuringASiteOutage() throws IOException {
        try (LocalCluster cluster = LocalCluster.start(directory, OPTIONS.withBasePort(FreePorts.findRange(6)))) {
            cluster.killNode("a0");
            waitForStatus(cluster, ClusterStatus::isServing);
            assertThat(callCluster(cluster, "CancelTransaction")).isEqualTo("UNKNOWN");
            cluster.stopNode("b0");
            Files.delete(cluster.getMarkerFile("b0"));
            cluster.startNode("b0");
            waitForStatus(cluster, ClusterStatus::isServing);
            assertThat(callCluster(cluster, "DescribeTransaction")).isEqualTo("UNKNOWN");
        }
    }

    @Test
    void stopsNodeThatWasRestartedDuringItsRemoval() throws IOException {
        try (LocalCluster cluster = LocalCluster.start(directory, OPTIONS.withBasePort(FreePorts.findRange(8)))) {
            // While their only target is down, the remaining moves cannot finish.
            cluster.killNode(cluster.addNode("b"));
            cluster.killNode("b0");
            CompletableFuture<Void> removal = CompletableFuture.runAsync(() -> cluster.removeNode("b0"));
            waitForStatus(cluster, status -> status.findState("b0") == NodeEntry.State.DRAINING);
            cluster.startNode("b0");
            var process = new NodeProcess(cluster.getClusterFile().getNode("b0").pid(), cluster.getConfigFile("b0"));
            try {
                cluster.startNode("b1");
                removal.join();
                assertThat(process.isRunning()).isFalse();
            } finally {
                process.sendSignal("KILL");
            }
        }
    }

    @Test
    void refusesPeerWithCertificateOfAnotherAuthority(@TempDir Path otherDirectory) throws IOException {
        try (LocalCluster cluster = LocalCluster.create(directory, OPTIONS.withBasePort(FreePorts.findRange(6)))) {
            CertificateAuthority.createAuthority(otherDirectory, "other");
            CertificateAuthority.issueNodeCertificate(
                    otherDirectory, "127.0.0.1", Duration.ofDays(1), otherDirectory.resolve("host"));
            for (String name : List.of(CertificateAuthority.CERTIFICATE_FILE, CertificateAuthority.PRIVATE_KEY_FILE)) {
                Files.writeString(
                        directory.resolve("b0").resolve(name),
                        Files.readString(otherDirectory.resolve("host").resolve(name)));
            }
            // b0 trusts both authorities, so it passes its own check and only a0 can refuse the connection.
            Files.writeString(
                    directory.resolve("b0/ca.pem"),
                    Files.readString(otherDirectory.resolve("ca.pem")),
                    StandardOpenOption.APPEND);
            cluster.startNode("a0");
            cluster.launchNode("b0", false);
            assertThat(Polling.waitUntil(
                            Duration.ofMinutes(1),
                            Duration.ofMillis(100),
                            () -> PrivateFiles.readText(cluster.getLogFile("a0"))
                                    .contains("SSLHandshakeException")))
                    .isTrue();
            assertThat(Files.readString(cluster.getLogFile("a0"))).doesNotContain("ping answered");
            waitForStatus(cluster, status -> status.formatText().contains("a0 cannot prove that its disk is current"));
        }
    }

    @Test
    void namesOccupiedPortAndLeavesNothingRunning() throws IOException {
        int basePort = FreePorts.findRange(6);
        try (var _ = new ServerSocket(basePort, 1, InetAddress.getLoopbackAddress());
                LocalCluster cluster = LocalCluster.create(directory, OPTIONS.withBasePort(basePort))) {
            assertThatThrownBy(() -> cluster.startNodes(false))
                    .hasMessageContaining("cannot listen on /127.0.0.1:" + basePort);
            assertThat(cluster.getClusterFile().nodes()).noneMatch(node -> cluster.isRunning(node.name()));
        }
    }

    @Test
    void doesNotMistakeAnotherProcessForNode() {
        assertThat(new NodeProcess(ProcessHandle.current().pid(), directory.resolve("node.toml")).isRunning())
                .isFalse();
    }

    private static String callCluster(LocalCluster cluster, String operation) {
        try (AdminClient client = new AdminClient(cluster.getClusterFile())) {
            return client.callCluster(operation, TOKEN).path("Status").stringValue();
        }
    }

    public static void waitForStatus(LocalCluster cluster, Predicate<ClusterStatus> isExpected) {
        try (AdminClient client = new AdminClient(cluster.getClusterFile())) {
            assertThat(Polling.waitUntil(
                            Duration.ofMinutes(1),
                            Duration.ofMillis(100),
                            () -> isExpected.test(ClusterStatus.fetchStatus(client))))
                    .as(() -> ClusterStatus.fetchStatus(client).formatText())
                    .isTrue();
        }
    }
}
