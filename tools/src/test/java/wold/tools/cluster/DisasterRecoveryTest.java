package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.item.ShardSplit;
import wold.placement.MapReset;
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
    void namesAVoterWhoseObsoleteDiskCannotCatchUp() throws IOException {
        swapDisks("original", null, "a0", "b0");
        waitForOutage("a0 cannot prove that every commit survives");
        assertThat(runRecovery("--skip-token-wait")).isZero();
        swapDisks("recovered", "original", "b0");
        var recovery = new DisasterRecovery(new ClusterDirectory(directory), client);

        assertTimeoutPreemptively(
                Duration.ofSeconds(90),
                () -> assertThatThrownBy(recovery::finishRecovery)
                        .hasMessageContaining("b0 refuses a disk from before"));

        swapDisks("original", null, "b0");
        recovery.finishRecovery();
    }

    @Test
    void completesARecoveryDuringWhichANodeWasReplaced() throws IOException {
        markRecoveryAsInterrupted();
        var recovery = new DisasterRecovery(new ClusterDirectory(directory), client);
        cluster.addNode("b");
        cluster.removeNode("b0");
        Files.deleteIfExists(cluster.getMarkerFile("b0"));

        recovery.finishRecovery();

        assertThat(new ClusterDirectory(directory).isRecoveryPending()).isFalse();
    }

    /** The child has a leader, which does not show that it has its rows. */
    @Test
    void returnsOnlyOnceNoSplitIsPublished() throws Exception {
        waitUntil(ClusterStatus::isSettled);
        client.callCluster("SplitShard", Map.of("Shard", 0));
        waitUntil(_ -> client.fetchCurrentPlacement().splits().stream()
                .anyMatch(split -> split.phase() == ShardSplit.Phase.FINISHED));
        ShardSplit split = client.fetchCurrentPlacement().splits().getFirst();
        // No shard has that id, so none ends the split.
        reopenSplit(split.withSourceShard(split.child() + 1));
        markRecoveryAsInterrupted();

        var exitCode = new FutureTask<Integer>(this::runRecovery);
        boolean hasEnded = Thread.ofPlatform().start(exitCode).join(Duration.ofSeconds(4));
        reopenSplit(split);

        assertThat(exitCode.get()).isZero();
        assertThat(hasEnded).isFalse();
        assertThat(client.fetchCurrentPlacement().splits()).containsExactly(split);
    }

    private void reopenSplit(ShardSplit split) {
        Map<String, Object> request = new DisasterRecovery(new ClusterDirectory(directory), client)
                .createSignedRequest(List.of(), MapReset.DEFAULT.withReopenedSplits(List.of(split)), List.of());
        waitUntil(_ -> client.callCluster("ResetShards", request)
                        .required("PendingCount")
                        .asInt()
                == 0);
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
