package wold.tools.bench;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import wold.tools.bench.http.ClientSettings.Endpoint;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.CommandException;

/** Rereads the cluster file periodically, because nodes join, leave and restart with new pids during a run. */
final class ClusterWatcher implements AutoCloseable {
    private static final int REREAD_MILLIS = 500;

    private final Path path;
    private final UnaryOperator<List<ClusterFile.Node>> selectGateways;
    private final ScheduledExecutorService executor;
    private volatile Snapshot snapshot;

    private record Snapshot(long modifiedMillis, ClusterFile cluster, List<Endpoint> endpoints) {}

    @SuppressWarnings("FutureReturnValueIgnored") // rereadFile handles its failures.
    ClusterWatcher(Path path, UnaryOperator<List<ClusterFile.Node>> selectGateways) {
        this.path = path;
        this.selectGateways = selectGateways;
        snapshot = readSnapshot();
        executor = Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
        executor.scheduleWithFixedDelay(this::rereadFile, REREAD_MILLIS, REREAD_MILLIS, TimeUnit.MILLISECONDS);
    }

    private Snapshot readSnapshot() {
        long modifiedMillis = path.toFile().lastModified();
        ClusterFile cluster = ClusterFile.read(path);
        if (cluster.nodes().isEmpty()) {
            throw new BenchException(path + " lists no nodes");
        }
        cluster.nodes().forEach(ClusterWatcher::checkEndpoint);
        return new Snapshot(
                modifiedMillis,
                cluster,
                selectGateways.apply(cluster.nodes()).stream()
                        .map(node -> new Endpoint(node.site(), URI.create(node.endpoint())))
                        .toList());
    }

    private static void checkEndpoint(ClusterFile.Node node) {
        if (!node.endpoint().matches("https?://([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:]+]):[0-9]{1,5}/?")) {
            throw new BenchException("node %s has the endpoint '%s'; expected http://HOST:PORT or https://HOST:PORT"
                    .formatted(node.name(), node.endpoint()));
        }
    }

    private void rereadFile() {
        try {
            if (path.toFile().lastModified() != snapshot.modifiedMillis()) {
                snapshot = readSnapshot();
            }
        } catch (CommandException | BenchException _) {
            // An editor may be halfway through the file, so the previous content stays in use.
        }
    }

    ClusterFile getCluster() {
        return snapshot.cluster();
    }

    /** Returns the nodes that this generator sends to. */
    List<Endpoint> getEndpoints() {
        return snapshot.endpoints();
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
