package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.node.config.NodeConfig;
import wold.node.monitoring.NodeReport;

/** Real node processes that start with the id of another node, or the data directory of another cluster. */
class NodeIdentityClusterTest {
    private static final LocalClusterOptions OPTIONS = LocalClusterOptions.DEFAULT
            .withNodesPerSite(1)
            .withLoopCount(1)
            .withMemoryMib(512)
            .withShardCount(4)
            .withProfile(NetworkProfile.NONE);

    @TempDir
    Path directory;

    @Test
    void refusesTheDataDirectoryOfAClusterWithTheSameFounders(@TempDir Path otherDirectory) throws IOException {
        LocalClusterOptions options = OPTIONS.withBasePort(FreePorts.findRange(6));
        try (LocalCluster other = LocalCluster.create(otherDirectory, options)) {
            other.startNode("a0");
        }
        try (LocalCluster cluster = LocalCluster.create(directory, options)) {
            Files.move(otherDirectory.resolve("a0/data"), directory.resolve("a0/data"));
            assertThatThrownBy(() -> cluster.startNode("a0"))
                    .hasMessageContaining("the data directory belongs to cluster_id=");
        }
    }

    @Test
    void refusesAPeerWithTheIdOfAnotherMember() throws IOException {
        int basePort = FreePorts.findRange(10);
        try (LocalCluster cluster = LocalCluster.start(directory, OPTIONS.withBasePort(basePort))) {
            cluster.addNode("b");
            LocalClusterTest.waitForStatus(
                    cluster,
                    status -> status.listReports().size() == 4
                            && status.listReports().stream()
                                            .map(NodeReport::mapVersion)
                                            .distinct()
                                            .count()
                                    == 1);
            cluster.killNode("b1");
            Path configFile = cluster.getConfigFile("b1");
            Files.writeString(
                    configFile,
                    Files.readString(configFile)
                            .replace(":" + (basePort + 7), ":" + (basePort + 9))
                            .replace("site = \"b\"", "site = \"a\""));
            Files.move(directory.resolve("b1/data"), directory.resolve("b1/original"));
            // A new machine has no witness. One with a position would invalidate the configured access key.
            Files.delete(NodeConfig.readFile(configFile).getWitnessFile());
            cluster.startNode("b1");
            assertThat(
                            Polling.waitUntil(
                                    Duration.ofMinutes(1),
                                    Duration.ofMillis(100),
                                    () -> PrivateFiles.readText(cluster.getLogFile("b1"))
                                            .contains(
                                                    "refuses this node: id=4 belongs to the node with name=b1, site=b, not to name=b1, site=a")))
                    .isTrue();
            LocalClusterTest.waitForStatus(
                    cluster,
                    status -> status.listReports().stream()
                            .anyMatch(report ->
                                    report.id() == 4 && report.replicaCount() == 0 && report.mapVersion() == 0));
        }
    }
}
