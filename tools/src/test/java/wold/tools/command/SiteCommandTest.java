package wold.tools.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.tools.Main;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterStatus;
import wold.tools.cluster.FreePorts;
import wold.tools.cluster.LocalCluster;
import wold.tools.cluster.LocalClusterTest;
import wold.tools.cluster.Polling;

class SiteCommandTest {
    private final StringWriter errors = new StringWriter();

    @Test
    void movesLeadersToThePreferredSiteAndNamesBadArguments(@TempDir Path directory) {
        try (LocalCluster cluster =
                        LocalCluster.start(directory, LocalClusterTest.OPTIONS.withBasePort(FreePorts.findRange(6)));
                var client = new AdminClient(cluster.getClusterFile())) {
            assertThat(runCommand(cluster, "set c --leader-priority 7")).isZero();
            assertThat(runCommand(cluster, "set c --capacity 50")).isZero();
            assertThat(runCommand(cluster, "set d --capacity 50")).isEqualTo(1);
            assertThat(runCommand(cluster, "set a --capacity 0")).isEqualTo(1);
            assertThat(runCommand(cluster, "set a")).isEqualTo(2);
            assertThat(errors.toString()).contains("not one of sites=[a, b, c]", "capacity=0 must be from 1 to 10000");
            assertThatThrownBy(() -> client.callCluster("UpdateSite", Map.of("Name", "a", "Capacity", 1.5)))
                    .hasMessageContaining("the integer LeaderPriority or Capacity");

            assertThat(Polling.waitUntil(
                            Duration.ofMinutes(1),
                            Duration.ofMillis(200),
                            () -> listSites(cluster)
                                            .matches(
                                                    "(?s)SITE[^\n]*\nc +2 +7 +50 +[1-9][0-9]*(\n[ab] +[01] +0 +100 +0){2}\n")
                                    && ClusterStatus.fetchStatus(client).nodes().stream()
                                            .allMatch(view -> view.report() != null
                                                    && view.report().ledShards().isEmpty()
                                                            != view.node()
                                                                    .name()
                                                                    .equals("c0"))))
                    .as(() -> listSites(cluster))
                    .isTrue();
        }
    }

    private String listSites(LocalCluster cluster) {
        PrintStream original = System.out;
        var output = new ByteArrayOutputStream();
        System.setOut(new PrintStream(output, true, StandardCharsets.UTF_8));
        try {
            assertThat(runCommand(cluster, "list")).isZero();
        } finally {
            System.setOut(original);
        }
        return output.toString(StandardCharsets.UTF_8);
    }

    private int runCommand(LocalCluster cluster, String arguments) {
        return Main.createCommandLine()
                .setErr(new PrintWriter(errors, true))
                .execute(("site " + arguments + " --cluster=" + cluster.getClusterFilePath()).split(" ", -1));
    }
}
