package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.tools.Main;

/** Recoveries that are interrupted, run concurrently, or follow a change of the members. */
class DisasterRecoveryTest extends RecoveryClusterFixture {
    @Test
    void completesARecoveryThatWasInterruptedAfterItsResets() {
        markRecoveryAsInterrupted();
        assertThat(Main.createCommandLine().execute("cluster", "recover", "--dir=" + directory))
                .isOne();
        assertThat(hasLoggedFence()).isFalse();
        assertThat(runRecovery()).isZero();
        assertThat(hasLoggedFence()).isTrue();
        assertThat(Main.createCommandLine().execute("cluster", "recover", "--dir=" + directory))
                .isZero();
    }

    @Test
    void requiresNoCompletionOfARecoveryThatResetNoShard() {
        new ClusterDirectory(directory).recordUsedGeneration(1);
        assertThat(Main.createCommandLine().execute("cluster", "recover", "--dir=" + directory))
                .isZero();
        assertThat(new ClusterDirectory(directory).readUsedGeneration()).isOne();
    }

    @Test
    void returnsOnlyOnceEveryVoterIsComplete() throws Exception {
        markRecoveryAsInterrupted();
        cluster.isolateNodes("c");
        swapDisks("original", null, "c0");
        var exitCode = new FutureTask<Integer>(this::runRecovery);
        Thread command = Thread.ofPlatform().start(exitCode);
        waitUntil(_ -> hasLoggedFence());
        boolean hasEnded = command.join(Duration.ofSeconds(2));
        cluster.endIsolation();
        assertThat(exitCode.get()).isZero();
        assertThat(hasEnded).isFalse();
    }

    @Test
    void refusesASecondRecoveryWhileTheFirstRuns() throws Exception {
        swapDisks("original", null, "a0", "b0");
        waitForOutage("a0 cannot prove that every commit survives");

        assertThatThrownBy(() -> DisasterRecovery.recoverCluster(
                        new ClusterDirectory(directory), new DisasterRecovery.Options(true, List.of(), false), _ -> {
                            assertThat(runRecovery("--skip-token-wait")).isOne();
                            throw new InterruptedException();
                        }))
                .isInstanceOf(InterruptedException.class);
        assertThat(new ClusterDirectory(directory).readUsedGeneration()).isZero();
        assertThat(runRecovery("--skip-token-wait")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoversFromASiteThatMissedARemoval(boolean missesAddition) throws IOException {
        String removedName = missesAddition ? "b0" : "b1";
        if (!missesAddition) {
            cluster.addNode("b");
        }
        commitTransactions("orders", "order");
        waitUntil(status ->
                status.isSettled() && status.listReports().stream().allMatch(report -> report.maxLagEntries() == 0));
        cluster.stopNode("c0");
        if (missesAddition) {
            cluster.addNode("b");
        }
        cluster.removeNode(removedName);
        Files.deleteIfExists(cluster.getMarkerFile(removedName));
        swapDisks("original", null, "a0", missesAddition ? "b1" : "b0");
        cluster.startNode("c0");
        waitForOutage("a0 cannot prove that");

        assertThat(runRecovery("--skip-token-wait")).isZero();
        waitUntil(ClusterStatus::isSettled);
        assertThat(countItems("orders")).isEqualTo(2 * COMMIT_COUNT);
    }

    /** The replicas have the generation of a first run. The orders of a second one were refused. */
    private void markRecoveryAsInterrupted() {
        new ClusterDirectory(directory).recordUsedGeneration(0);
        new ClusterDirectory(directory).recordUsedGeneration(1);
    }
}
