package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.raft.ReplicaStatus.WaitReason;

class ClusterBootstrapTest {
    private static final int SHARD_COUNT = 7;

    /** The metadata group and three data shards have no replica on c0. */
    @Test
    void bootstrapsTheMetadataGroupOnlyOnceEveryFounderRuns(@TempDir Path directory) {
        try (LocalCluster cluster = LocalCluster.create(directory, createOptions(2));
                AdminClient client = new AdminClient(cluster.getClusterFile())) {
            List<String> names = List.of("a0", "a1", "b0", "b1", "c1");
            names.forEach(name -> cluster.launchNode(name, false));
            LocalClusterTest.waitForStatus(cluster, status -> countUnbootstrappedMetadataReplicas(status) == 3);
            var bootstrap = new ClusterBootstrap(new ClusterDirectory(directory));
            assertThatThrownBy(() -> bootstrap.bootstrapCluster(() -> {
                        if (ClusterStatus.fetchStatus(client).listReports().stream()
                                .anyMatch(report -> !report.ledShards().isEmpty())) {
                            throw new CancellationException();
                        }
                    }))
                    .isInstanceOf(CancellationException.class);
            LocalClusterTest.waitForStatus(cluster, status -> countUnbootstrappedMetadataReplicas(status) == 3);

            cluster.startNodes(false);
            assertThat(new ClusterDirectory(directory).isBootstrapPending()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bootstrapsNoShardTwiceAfterAnInterruptionOfTheLastStep(boolean unmountsDisks, @TempDir Path directory)
            throws IOException {
        try (LocalCluster cluster = LocalCluster.create(directory, createOptions(1));
                AdminClient client = new AdminClient(cluster.getClusterFile())) {
            List<String> names = List.of("a0", "b0", "c0");
            names.forEach(name -> cluster.launchNode(name, false));
            LocalClusterTest.waitForStatus(cluster, status -> countUnbootstrappedMetadataReplicas(status) == 3);
            assertThatThrownBy(() -> new ClusterBootstrap(new ClusterDirectory(directory)).bootstrapCluster(() -> {
                        ClusterStatus status = ClusterStatus.fetchStatus(client);
                        if (status.listReports().size() == 3 && countUnbootstrappedMetadataReplicas(status) == 0) {
                            throw new CancellationException();
                        }
                    }))
                    .isInstanceOf(CancellationException.class);
            cluster.waitUntilServing();

            if (unmountsDisks) {
                cluster.close();
                for (String name : names) {
                    Path original = Files.move(directory.resolve(name), directory.resolve(name + "-original"));
                    Files.createDirectory(directory.resolve(name));
                    Files.copy(original.resolve("node.toml"), cluster.getConfigFile(name));
                }
                assertThatThrownBy(() -> cluster.startNodes(false)).hasMessageContaining("has been founded already");
                cluster.close();
                for (String name : names) {
                    Files.move(directory.resolve(name), directory.resolve(name + "-empty"));
                    Files.move(directory.resolve(name + "-original"), directory.resolve(name));
                }
            }
            cluster.startNodes(false);
            assertThat(new ClusterDirectory(directory).isBootstrapPending()).isFalse();
        }
    }

    @Test
    void bootstrapsNothingAfterARecovery(@TempDir Path directory) throws InterruptedException {
        try (LocalCluster cluster = LocalCluster.create(directory, createOptions(1))) {
            List.of("a0", "b0", "c0").forEach(name -> cluster.launchNode(name, false));
            LocalClusterTest.waitForStatus(cluster, status -> countUnbootstrappedMetadataReplicas(status) == 3);
            var clusterDirectory = new ClusterDirectory(directory);
            DisasterRecovery.recoverCluster(
                    clusterDirectory, new DisasterRecovery.Options(true, List.of(), true), Thread::sleep);
            cluster.waitUntilServing();

            assertThatThrownBy(() -> new ClusterBootstrap(clusterDirectory).bootstrapCluster(() -> {}))
                    .hasMessageContaining("has been founded already");
        }
    }

    private static LocalClusterOptions createOptions(int nodesPerSite) {
        return LocalClusterOptions.DEFAULT
                .withNodesPerSite(nodesPerSite)
                .withLoopCount(1)
                .withMemoryMib(512)
                .withShardCount(SHARD_COUNT)
                .withProfile(NetworkProfile.NONE)
                .withBasePort(FreePorts.findRange(12));
    }

    private static long countUnbootstrappedMetadataReplicas(ClusterStatus status) {
        return status.listReports().stream()
                .flatMap(report -> report.waitingReplicas().stream())
                .filter(replica -> replica.shard() == SHARD_COUNT && replica.reason() == WaitReason.BOOTSTRAP)
                .count();
    }
}
