package wold.tools.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.node.monitoring.NodeReport;
import wold.tools.Main;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterStatus;
import wold.tools.cluster.FreePorts;
import wold.tools.cluster.LocalCluster;
import wold.tools.cluster.LocalClusterTest;
import wold.tools.cluster.Polling;

class SettingCommandTest {
    private final StringWriter errors = new StringWriter();

    @Test
    void adoptsTheFileAndThenChangesWithoutARestart(@TempDir Path directory) throws IOException {
        try (LocalCluster cluster =
                        LocalCluster.create(directory, LocalClusterTest.OPTIONS.withBasePort(FreePorts.findRange(6)));
                var client = new AdminClient(cluster.getClusterFile())) {
            Path file = directory.resolve("cluster.toml");
            Files.writeString(
                    file,
                    Files.readString(file).replace("client_timeout_millis = 1000", "client_timeout_millis = 900"));
            cluster.startNodes(false);

            assertThat(setValue(cluster, "leader_sites", "3")).isEqualTo(1);
            assertThat(setValue(cluster, "shards", "3")).isEqualTo(1);
            assertThat(errors.toString()).contains("leader_sites is 3, expected 1 to 2", "unknown setting \"shards\"");
            assertThat(setValue(cluster, "leader_sites", "2")).isZero();

            var expected = new NodeReport.Settings(
                    Map.of(
                            "client_timeout_millis",
                            900,
                            "leader_sites",
                            2,
                            "replacement_delay_seconds",
                            30,
                            "max_shards",
                            4096,
                            "split_entries_per_second",
                            30_000,
                            "split_size_mib",
                            4096),
                    List.of("leader_sites = 1, but the cluster uses 2"));
            assertThat(Polling.waitUntil(Duration.ofMinutes(1), Duration.ofMillis(200), () -> {
                        ClusterStatus status = ClusterStatus.fetchStatus(client);
                        return status.isSettled()
                                && status.formatText()
                                        .contains("The cluster file of a0, b0, c0 has leader_sites = 1, but")
                                && status.listReports().stream().allMatch(report -> expected.equals(report.settings()))
                                && status.listReports().stream()
                                                .filter(report ->
                                                        report.ledShards().size() > 1)
                                                .count()
                                        == 2;
                    }))
                    .as(() -> ClusterStatus.fetchStatus(client).formatText())
                    .isTrue();
        }
    }

    private int setValue(LocalCluster cluster, String name, String value) {
        return Main.createCommandLine()
                .setErr(new PrintWriter(errors, true))
                .execute("setting", "set", name, value, "--cluster=" + cluster.getClusterFilePath());
    }
}
