package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.raft.ReplicaStatus.WaitReason;

class ClusterFoundingTest {
    private static final int SHARD_COUNT = 7;

    /** The metadata group and three data shards have no replica on c0. */
    @Test
    void foundsTheMetadataGroupOnlyOnceEveryFounderRuns(@TempDir Path directory) {
        LocalClusterOptions options = LocalClusterOptions.DEFAULT
                .withNodesPerSite(2)
                .withLoopCount(1)
                .withMemoryMib(512)
                .withShardCount(SHARD_COUNT)
                .withProfile(NetworkProfile.NONE)
                .withBasePort(FreePorts.findRange(12));
        try (LocalCluster cluster = LocalCluster.create(directory, options);
                AdminClient client = new AdminClient(cluster.getClusterFile())) {
            List<String> names = List.of("a0", "a1", "b0", "b1", "c1");
            names.forEach(name -> cluster.launchNode(name, false));
            LocalClusterTest.waitForStatus(cluster, status -> countUnfoundedMetadataReplicas(status) == 3);
            var founding = new ClusterFounding(new ClusterDirectory(directory));
            assertThatThrownBy(() -> founding.foundCluster(() -> {
                        if (ClusterStatus.fetchStatus(client).listReports().stream()
                                .anyMatch(report -> !report.ledShards().isEmpty())) {
                            throw new CancellationException();
                        }
                    }))
                    .isInstanceOf(CancellationException.class);
            LocalClusterTest.waitForStatus(cluster, status -> countUnfoundedMetadataReplicas(status) == 3);

            cluster.startNodes(false);
            assertThat(new ClusterDirectory(directory).isFoundingPending()).isFalse();
        }
    }

    private static long countUnfoundedMetadataReplicas(ClusterStatus status) {
        return status.listReports().stream()
                .flatMap(report -> report.waitingReplicas().stream())
                .filter(replica -> replica.shard() == SHARD_COUNT && replica.reason() == WaitReason.FOUNDING)
                .count();
    }
}
