package wold.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.tools.cluster.FreePorts;
import wold.tools.cluster.LocalCluster;
import wold.tools.cluster.LocalClusterOptions;

/** Shows that a run fails when it should. */
class CheckRunTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    private LocalCluster cluster;
    private CheckRun run;

    @BeforeEach
    void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(
                directory,
                LocalClusterOptions.DEFAULT
                        .withBasePort(FreePorts.findRange(6))
                        .withNodesPerSite(1)
                        .withShardCount(4)
                        .withLoopCount(1)
                        .withMemoryMib(1024));
        run = new CheckRun(cluster.getClusterFile(), Duration.ZERO, TIMEOUT, new PrintWriter(Writer.nullWriter()));
    }

    @AfterEach
    void stopCluster() {
        run.close();
        cluster.close();
    }

    @Test
    void reportsLostCommitsWhenEverySiteIsRolledBack() throws InterruptedException {
        var faults = new ClusterFaultInjector(cluster, run);
        run.startLoad(1, ConflictModeChanger.Plan.EXCLUSIVE);
        faults.copyDisks(ClusterFaultInjector.ALL);
        run.audit.checkNotPending(List.of(run.keys.createFreshKey()));
        faults.killNodes(ClusterFaultInjector.ALL);
        faults.restoreDisks(ClusterFaultInjector.ALL);
        // With this evidence the nodes would detect the rollback, and not serve.
        faults.deleteMarkers(ClusterFaultInjector.ALL);
        faults.deleteWitnesses(ClusterFaultInjector.ALL);
        faults.endFaults();
        run.finishLoad();

        assertThat(run.checkHistory())
                .contains("violation of \"commits are durable\": key=fresh")
                .contains("result: FAILED");
    }

    @Test
    void reportsAnswersFromNodesThatCountAsIsolated() {
        run.startLoad(100, ConflictModeChanger.Plan.EXCLUSIVE);
        cluster.getClusterFile().listSites().forEach(run.recorder.isolations::recordIsolation);
        run.audit.waitUntil(Promise.NO_ERROR, TIMEOUT, () -> "a violation", run.findings::hasViolation);

        assertThat(run.findings.listViolations().getFirst())
                .startsWith("violation of \"an isolated site refuses writes\"");
    }

    @Test
    void rarelyDrawsANodeThatDidNotReplyForTheAudit() {
        var deadNode = cluster.getClusterFile().nodes().getLast();
        new ClusterFaultInjector(cluster, run).killNodes(deadNode.site());
        run.clients.sendRequest(deadNode, run.recorder.requests.createGet(run.keys.createFreshKey()), null);

        long deadDrawCount = Stream.generate(run.clients::drawResponsiveNode)
                .limit(100_000)
                .filter(deadNode::equals)
                .count();

        // The expected count is 412, and a uniform draw gives 33,333.
        assertThat(deadDrawCount).isBetween(1L, 2000L);
    }

    @Test
    void failsWithoutAViolationWhenNothingWasExercised() {
        assertThat(run.checkHistory())
                .contains("not exercised: commits are durable", "result: FAILED")
                .doesNotContain("violation of");
    }
}
