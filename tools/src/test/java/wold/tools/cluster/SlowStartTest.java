package wold.tools.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A pause of the process before it listens stands for the conversion of a large store. */
class SlowStartTest {
    private static final Duration SERVING_TIMEOUT = Duration.ofSeconds(45);

    @Test
    void waitsForNodeThatOpensItsData(@TempDir Path directory) {
        try (LocalCluster cluster = LocalCluster.start(
                directory, LocalClusterTest.OPTIONS.withLoopCount(1).withBasePort(FreePorts.findRange(6)))) {
            cluster.killNode("c0");
            cluster.launchNode("c0", false);
            cluster.pauseNode("c0");

            var start = CompletableFuture.runAsync(
                    () -> new LocalCluster(new ClusterDirectory(directory), SERVING_TIMEOUT).startNodes(false));
            assertThatThrownBy(() -> start.get(SERVING_TIMEOUT.toSeconds() + 5, SECONDS))
                    .isInstanceOf(TimeoutException.class);
            cluster.resumeNode("c0");

            assertThat(start).succeedsWithin(Duration.ofMinutes(3));
        }
    }
}
