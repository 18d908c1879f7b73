package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import wold.node.admin.OperatorApi;
import wold.node.monitoring.NodeReport;
import wold.routing.Site;

/** The states in which an operator's command must not act, on one shared cluster. */
class UnsafeRestartTest {
    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static AdminClient client;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(directory, LocalClusterTest.OPTIONS.withBasePort(FreePorts.findRange(6)));
        client = new AdminClient(cluster.getClusterFile());
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @BeforeEach
    void waitUntilHealthy() {
        cluster.startNodes(false);
        waitUntil(() -> RollingRestart.isHealthy(ClusterStatus.fetchStatus(client)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"Pressure\": \"DISK_FULL\"}",
                "{\"Certificate\": {\"ExpiryMillis\": 9999999999999, \"ReloadError\": \"wrong key\"}}",
                "{\"Certificate\": {\"ExpiryMillis\": 1}}"
            })
    void waitsForAReadyNodeThatCannotWriteOrStart(String membersJson) {
        ClusterStatus status = ClusterStatus.fetchStatus(client);
        var changed = new ClusterStatus(
                List.of(
                        status.nodes().get(0),
                        status.nodes().get(1),
                        changeReport(status.nodes().getLast(), membersJson)),
                status.placement());

        assertThat(RollingRestart.isHealthy(changed)).isFalse();
    }

    @Test
    void namesWhatAPurgeWouldFreeOnAFullDisk() {
        ClusterStatus.NodeView view = changeReport(
                ClusterStatus.fetchStatus(client).nodes().getLast(),
                "{\"Pressure\": \"DISK_FULL\", \"DeletedTableBytes\": 3145728}");

        assertThat(view.listWarnings()).contains("`wold table purge` of the deleted tables would free about 3 MiB");
    }

    @Test
    void refusesASecondCommandInTheSameDirectory() throws IOException {
        try (var _ = new ClusterDirectory(directory).lockCommand("restart")) {
            assertThatThrownBy(UnsafeRestartTest::restartCluster)
                    .hasMessageContaining("another `wold cluster restart` is running");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"unknown_key = 1", "master_key_file = \"missing.key\"", ""})
    void keepsANodeRunningWhoseFileIsInvalid(String masterKeyLine) throws IOException {
        Path configFile = cluster.getConfigFile("c0");
        String text = Files.readString(configFile);
        assertThat(text).contains("master_key_file");
        Files.writeString(configFile, text.replaceFirst("master_key_file = .*", masterKeyLine));
        try {
            assertThatThrownBy(() -> requestRestart("c0")).hasMessageContaining("could not start again");
        } finally {
            Files.writeString(configFile, text);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            c0/node.toml | witness_directory | "/dev/null/witness"
            c0/node.toml | access_log_directory | "/dev/null/access"
            c0/node.toml | witness_directory | "dangling"
            c0/node.toml | data_directory | "../a0/data"
            cluster.toml | cluster_id | "other"
            cluster.toml | shards | 77
            cluster.toml | secret_access_key | "REDACTED"
            """)
    void keepsANodeRunningWhoseDirectoryOrIdentityIsInvalid(String fileName, String key, String value)
            throws IOException {
        Path file = cluster.getClusterFilePath().resolveSibling(fileName);
        String text = Files.readString(file);
        if (value.contains("dangling")) {
            Files.createSymbolicLink(file.resolveSibling("dangling"), file.resolveSibling("absent/witness"));
        }
        Files.writeString(file, key + " = " + value + "\n" + text.replaceFirst("(?m)^" + key + " = .*", ""));
        try {
            assertThatThrownBy(() -> requestRestart("c0")).hasMessageContainingAll("could not start again", key);
        } finally {
            Files.writeString(file, text);
        }
    }

    @Test
    void keepsANodeRunningThatCouldNotListen() throws IOException {
        Path configFile = cluster.getConfigFile("c0");
        String text = Files.readString(configFile);
        // No interface has this address, which is reserved for documentation.
        Files.writeString(configFile, "listen_host = \"203.0.113.1\"\nallow_plaintext = true\n" + text);
        try {
            assertThatThrownBy(() -> requestRestart("c0"))
                    .hasMessageContainingAll("could not start again", "cannot listen on");
        } finally {
            Files.writeString(configFile, text);
        }
    }

    @Test
    void keepsANodeRunningWhoseNewWildcardAddressIsPartlyInUse() throws IOException {
        Path configFile = cluster.getConfigFile("c0");
        String text = Files.readString(configFile);
        int peerPort = Integer.parseInt(text.replaceFirst("(?s).*peer_address = \"[^\"]*:([0-9]+)\".*", "$1"));
        Files.writeString(configFile, "listen_host = \"0.0.0.0\"\nallow_plaintext = true\n" + text);
        try (var otherSocket = new ServerSocket()) {
            otherSocket.bind(new InetSocketAddress("127.0.0.2", peerPort));

            assertThatThrownBy(() -> requestRestart("c0")).hasMessageContaining("listens on port=" + peerPort);
        } finally {
            Files.writeString(configFile, text);
        }
    }

    @Test
    void keepsANodeRunningWhoseTwoAddressesAreEqual() throws IOException {
        Path configFile = cluster.getConfigFile("c0");
        String text = Files.readString(configFile);
        String peerPort = text.replaceFirst("(?s).*peer_address = \"[^\"]*:([0-9]+)\".*", "$1");
        Files.writeString(configFile, text.replaceFirst("(endpoint = \"[^\"]*:)[0-9]+", "$1" + peerPort));
        try {
            assertThatThrownBy(() -> requestRestart("c0")).hasMessageContaining("for both clients and peers");
        } finally {
            Files.writeString(configFile, text);
        }
    }

    @Test
    void stopsAtMostOneOfTwoSitesThatRestartAtOnce() throws IOException {
        List<String> names = List.of("b0", "c0");
        for (String name : names) {
            requestRestart(name);
        }

        waitUntil(() -> names.stream()
                .allMatch(name -> !cluster.isRunning(name)
                        || PrivateFiles.readText(cluster.getLogFile(name)).contains("cancelled the restart")));

        assertThat(names).anyMatch(cluster::isRunning);
    }

    @Test
    void listsTheCurrentSitesWhileTheFirstNodeIsCutOff() {
        cluster.isolateNodes("a");
        try (var firstClient = new AdminClient(cluster.getClusterFile())) {
            waitUntil(() -> !ClusterStatus.fetchNode(
                            client, cluster.getClusterFile().getNode("a0"))
                    .isReady());
            client.callCluster("UpdateSite", Map.of("Name", "c", "Capacity", 7));

            assertThat(firstClient.fetchCurrentPlacement().sites())
                    .extracting(Site::capacity)
                    .contains(7);
        } finally {
            cluster.endIsolation();
        }
    }

    private static ClusterStatus.NodeView changeReport(ClusterStatus.NodeView view, String membersJson) {
        ObjectNode report = OperatorApi.MAPPER.valueToTree(view.report());
        report.setAll((ObjectNode) OperatorApi.MAPPER.readTree(membersJson));
        return new ClusterStatus.NodeView(view.node(), OperatorApi.MAPPER.treeToValue(report, NodeReport.class), "");
    }

    private static void requestRestart(String name) throws IOException {
        ClusterFile.Node node = cluster.getClusterFile().getNode(name);
        long startMillis = ClusterStatus.fetchNode(client, node).report().startMillis();
        var _ = client.sendOperation(node, "RestartNode", Map.of("StartMillis", startMillis), JsonNode.class);
    }

    private static void restartCluster() {
        new RollingRestart(new ClusterDirectory(directory), client, Duration.ofMinutes(1)).restartNodes(25, _ -> {});
    }

    private static void waitUntil(BooleanSupplier condition) {
        assertThat(Polling.waitUntil(Duration.ofMinutes(2), Duration.ofMillis(100), condition))
                .isTrue();
    }
}
