package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** Changes of the cluster while a recovery waits for the expiry of lost tokens. */
class RecoveryTokenWaitTest extends RecoveryClusterFixture {
    @Test
    void changesNothingWhileLostTokensCanBeResent() throws Exception {
        swapDisks("original", null, "a0", "b0");
        waitForOutage("a0 cannot prove that every commit survives");

        Thread command = Thread.ofPlatform().start(this::runRecovery);
        boolean hasEnded = command.join(Duration.ofSeconds(8));
        command.interrupt();
        command.join();

        assertThat(hasEnded).isFalse();
        assertThat(new ClusterDirectory(directory).readUsedGeneration()).isZero();
    }

    @Test
    void waitsAgainIfTheDisksCommitDuringTheWaitAndAreLostAgain() throws Exception {
        swapDisks("original", null, "a0", "b0");
        waitForOutage("a0 cannot prove that every commit survives");

        int exitCode = runRecoveryWithWaits(
                () -> {
                    swapDisks("first-empty", "original", "a0", "b0");
                    cluster.waitUntilServing();
                    waitUntil(status -> status.listProblems().isEmpty());
                    cluster.isolateNodes("c");
                    waitUntil(ClusterStatus::isServing);
                    commitTransactions("orders", "order");
                    swapDisks("original", null, "a0", "b0");
                    cluster.endIsolation();
                    waitForOutage("a0 cannot prove that every commit survives");
                },
                () -> {
                    swapDisks("second-empty", "original", "a0", "b0");
                    cluster.waitUntilServing();
                });

        assertThat(exitCode).isZero();
        assertThat(new ClusterDirectory(directory).readUsedGeneration()).isZero();
        assertThat(countItems("orders")).isEqualTo(2 * COMMIT_COUNT);
    }

    @Test
    void changesNothingIfTheLastDiskIsLostDuringTheWait() throws IOException {
        swapDisks("original", null, "a0", "b0");
        waitForOutage("a0 cannot prove that every commit survives");

        assertThatThrownBy(() -> runRecoveryWithWaits(() -> {
                    swapDisks("original", null, "c0");
                    waitForOutage("c0 cannot prove that every commit survives");
                }))
                .hasMessageContaining("more replicas were lost during the wait");
        assertThat(new ClusterDirectory(directory).readUsedGeneration()).isZero();
    }

    @Test
    void changesNothingIfOnlyAnOlderReplicaRemainsAfterTheWait() throws IOException {
        commitTransactions("orders", "earlier");
        cluster.killNode("b0");
        copyTree(directory.resolve("b0/data"), directory.resolve("b0/copy"));
        cluster.startNode("b0");
        commitTransactions("orders", "later");
        cluster.killNode("c0");
        swapDisks("original", "copy", "b0");
        swapDisks("original", null, "c0");
        waitForOutage("c0 cannot prove that every commit survives");

        assertThatThrownBy(() -> runRecoveryWithWaits(() -> {
                    swapDisks("original", null, "a0");
                    waitForOutage("a0 cannot prove that every commit survives");
                }))
                .hasMessageContaining("more replicas were lost during the wait");
    }

    @Test
    void readsTheClusterFileAgainAfterTheWait() throws IOException {
        swapDisks("original", null, "a0", "b0");
        waitForOutage("a0 cannot prove that every commit survives");
        var addedNode =
                new ClusterFile.Node(4, "b1", "b", "http://127.0.0.1:" + FreePorts.findRange(2), null, null, false);
        ClusterFile original = cluster.getClusterFile();
        try {
            assertThatThrownBy(() -> runRecoveryWithWaits(
                            () -> original.withNode(addedNode).write(cluster.getClusterFilePath())))
                    .hasMessageContaining("nodes [b1] do not answer");
        } finally {
            original.write(cluster.getClusterFilePath());
        }
    }

    /** Runs the next of {@code actions} instead of each wait for tokens. */
    private int runRecoveryWithWaits(Executable... actions) throws InterruptedException {
        Iterator<Executable> remainingActions = List.of(actions).iterator();
        return DisasterRecovery.recoverCluster(
                new ClusterDirectory(directory),
                new DisasterRecovery.Options(true, List.of(), false),
                _ -> assertDoesNotThrow(remainingActions.next()));
    }
}
