package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import wold.tools.Main;

class RollingRestartTest {
    @Test
    void selectsOneNodeAndThenAShareOfOneSite() {
        List<ClusterFile.Node> nodes = IntStream.range(0, 23)
                .mapToObj(id -> new ClusterFile.Node(id, "node" + id, "site" + id / 10, "", null, null, false))
                .toList();
        List<ClusterFile.Node> pendingNodes = new ArrayList<>(nodes);
        List<Integer> batchSizes = new ArrayList<>();
        while (!pendingNodes.isEmpty()) {
            List<ClusterFile.Node> batch = RollingRestart.selectBatch(nodes, pendingNodes, 40);
            assertThat(batch)
                    .extracting(ClusterFile.Node::site)
                    .containsOnly(batch.getFirst().site());
            batchSizes.add(batch.size());
            pendingNodes.removeAll(batch);
        }
        assertThat(batchSizes).containsExactly(1, 4, 4, 1, 4, 4, 2, 1, 1, 1);
    }

    @Test
    void restartsEveryNodeButNoneWhileAReplicaIsAbsent(@TempDir Path directory) throws IOException {
        try (LocalCluster cluster =
                        LocalCluster.start(directory, LocalClusterTest.OPTIONS.withBasePort(FreePorts.findRange(6)));
                var client = new AdminClient(cluster.getClusterFile())) {
            List<Long> oldPids = listPids(cluster);
            ClusterFile.Node leader = cluster.getClusterFile().getNode("a0");
            var request = Map.of(
                    "StartMillis",
                    ClusterStatus.fetchNode(client, leader).report().startMillis());

            cluster.pauseNode("c0");
            assertThat(runRestart(directory, 1)).isEqualTo(1);
            var _ = client.sendOperation(leader, "RestartNode", request, JsonNode.class);
            assertThat(Polling.waitUntil(
                            Duration.ofMinutes(1),
                            Duration.ofMillis(50),
                            () -> PrivateFiles.readText(cluster.getLogFile("a0"))
                                    .contains("cancelled the restart")))
                    .isTrue();
            assertThat(client.callCluster("ListTables", Map.of()).has("TableNames"))
                    .isTrue();
            cluster.resumeNode("c0");
            cluster.waitUntilServing();
            assertThat(listPids(cluster)).isEqualTo(oldPids);

            assertThat(runRestart(directory, 120)).isZero();
            assertThat(listPids(cluster)).doesNotContainAnyElementsOf(oldPids);
            assertThatThrownBy(() -> client.sendOperation(leader, "RestartNode", request, JsonNode.class))
                    .hasMessageContaining("does not have StartMillis");
            assertThatThrownBy(() -> client.sendOperation(leader, "RestartNode", Map.of(), JsonNode.class))
                    .hasMessageContaining("the integer StartMillis");
        }
    }

    /** The node returns on a port that cluster.json does not name. */
    @Test
    void limitsTheWaitForALocalNodeToItsTimeout(@TempDir Path directory) throws IOException {
        int basePort = FreePorts.findRange(7);
        try (LocalCluster cluster = LocalCluster.start(directory, LocalClusterTest.OPTIONS.withBasePort(basePort));
                var client = new AdminClient(cluster.getClusterFile())) {
            Path configFile = cluster.getConfigFile("c0");
            Files.writeString(
                    configFile,
                    Files.readString(configFile).replaceFirst("(endpoint = \"[^\"]*:)[0-9]+", "$1" + (basePort + 6)));
            // The warm-up would count against the same timeout.
            LocalClusterTest.waitForStatus(cluster, RollingRestart::isHealthy);
            var restart = new RollingRestart(new ClusterDirectory(directory), client, Duration.ofSeconds(15));

            assertThatThrownBy(() ->
                            assertTimeoutPreemptively(Duration.ofSeconds(90), () -> restart.restartNodes(25, _ -> {})))
                    .hasMessageContaining("node c0 has not returned after 15 s");
        }
    }

    private static int runRestart(Path directory, int timeoutSeconds) {
        return Main.createCommandLine()
                .execute("cluster", "restart", "--dir=" + directory, "--timeout-seconds=" + timeoutSeconds);
    }

    private static List<Long> listPids(LocalCluster cluster) {
        return cluster.getClusterFile().nodes().stream()
                .map(ClusterFile.Node::pid)
                .toList();
    }
}
