package wold.check;

import static wold.tools.bench.http.BlockingClient.sleepMillis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import wold.tools.bench.Parallel;
import wold.tools.cluster.ClusterFile.Node;
import wold.tools.cluster.LocalCluster;

/** Applies faults to a local cluster and logs them. A target is the name of a node or a site, or {@link #ALL}. */
final class ClusterFaultInjector {
    static final String ALL = "all nodes";

    /** Lets the system calls that were running at SIGSTOP finish, so that a copy equals the disk after a crash. */
    private static final int QUIESCE_MILLIS = 300;

    private final LocalCluster cluster;
    private final CheckRun run;

    /** Only these are restarted, so that a node that crashed by itself is noticed. */
    private final Set<String> stoppedNames = new LinkedHashSet<>();

    private final Set<String> pausedNames = new LinkedHashSet<>();

    ClusterFaultInjector(LocalCluster cluster, CheckRun run) {
        this.cluster = cluster;
        this.run = run;
        run.expectLoggedFaults();
    }

    List<Node> listNodes(String target) {
        return cluster.getClusterFile().nodes().stream()
                .filter(node -> List.of(ALL, node.site(), node.name()).contains(target))
                .toList();
    }

    void killNodes(String target) {
        endNodes("kill ", target, cluster::killNode);
    }

    void terminateNodes(String target) {
        endNodes("terminate ", target, cluster::stopNode);
    }

    void startNodes(String target) {
        run.logFault("start " + target);
        listNames(target).stream().filter(stoppedNames::remove).forEach(name -> cluster.launchNode(name, false));
    }

    void pauseNodes(String target) {
        run.logFault("pause " + target);
        pausedNames.addAll(listNames(target));
        listNames(target).forEach(cluster::pauseNode);
    }

    void isolateNodes(String target) {
        run.logFault("isolate " + target);
        cluster.isolateNodes(target);
        run.recorder.isolations.recordIsolation(target);
    }

    void healNetwork() {
        run.logFault("heal");
        run.recorder.isolations.clearIsolations();
        cluster.endIsolation();
    }

    /** Ends every pause and isolation, and starts the nodes that were stopped. */
    void endFaults() {
        if (!pausedNames.isEmpty()) {
            run.logFault("resume " + pausedNames);
            pausedNames.forEach(cluster::resumeNode);
            pausedNames.clear();
        }
        if (!cluster.listIsolatedNames().isEmpty()) {
            healNetwork();
        }
        List.copyOf(stoppedNames).forEach(this::startNodes);
    }

    /** Has the effect of a reboot on stopped nodes, except that unsynced writes survive. */
    void deleteMarkers(String target) {
        run.logFault("delete the markers of " + target);
        listNames(target).forEach(name -> deleteTree(cluster.getMarkerFile(name)));
    }

    void deleteWitnesses(String target) {
        run.logFault("delete the witness files of " + target);
        for (Node node : listNodes(target)) {
            try (var files = Files.newDirectoryStream(getDataDirectory(node).resolveSibling(""), "*.witness")) {
                files.forEach(ClusterFaultInjector::deleteTree);
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot list the files of node=" + node.name(), exception);
            }
        }
    }

    void wipeDisks(String target) {
        run.logFault("wipe the disks of " + target);
        listNodes(target).forEach(node -> deleteTree(getDataDirectory(node)));
    }

    /** Copies the disks of running nodes, which are paused meanwhile. */
    void copyDisks(String target) {
        run.logFault("copy the disks of " + target);
        listNames(target).forEach(cluster::pauseNode);
        sleepMillis(QUIESCE_MILLIS);
        listNodes(target).forEach(node -> copyTree(getDataDirectory(node), getCopyDirectory(node)));
        listNames(target).forEach(cluster::resumeNode);
    }

    /** Replaces the disks of stopped nodes by their last copies. */
    void restoreDisks(String target) {
        run.logFault("restore the disks of " + target);
        for (Node node : listNodes(target)) {
            copyTree(getCopyDirectory(node), getDataDirectory(node));
            deleteTree(getCopyDirectory(node));
        }
    }

    void addNode(String site) {
        run.logFault("add a node to " + site);
        cluster.addNode(site);
        run.clients.updateNodes(cluster.getClusterFile());
    }

    void removeNode(String name) {
        run.logFault("remove " + name);
        cluster.removeNode(name);
        deleteTree(cluster.getMarkerFile(name));
        run.clients.updateNodes(cluster.getClusterFile());
    }

    static void deleteTree(Path root) {
        if (!Files.exists(root)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot delete " + root, exception);
        }
    }

    private void endNodes(String verb, String target, Consumer<String> action) {
        run.logFault(verb + target);
        List<String> names = listNames(target);
        for (String name : names) {
            if (stoppedNames.add(name) && !cluster.isRunning(name)) {
                throw new FatalViolationException(Promise.NO_ERROR, "node=" + name + " has exited by itself");
            }
        }
        Parallel.runTasks(names.size(), names.size(), index -> action.accept(names.get((int) index)));
    }

    private List<String> listNames(String target) {
        return listNodes(target).stream().map(Node::name).toList();
    }

    private static Path getDataDirectory(Node node) {
        return Path.of(Objects.requireNonNull(node.dataDirectory()));
    }

    private static Path getCopyDirectory(Node node) {
        return getDataDirectory(node).resolveSibling("data-copy");
    }

    private static void copyTree(Path source, Path destination) {
        deleteTree(destination);
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, destination.resolve(source.relativize(path)));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot copy " + source + " to " + destination, exception);
        }
    }
}
