package wold.tools.backup;

import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import wold.tools.bench.Parallel;
import wold.tools.cluster.CommandException;

/** One run of {@code wold restore}. It changes nothing before the names and all checksums have passed their checks. */
final class Restore {
    /** The ten minutes in which a client may resend a token, and one for the difference between two wall clocks. */
    static final Duration TOKEN_WAIT = Duration.ofMinutes(11);

    private record Target(TableExport export, String name, RestoreState state) {}

    private record FileTask(Target target, int fileIndex) {
        DataFile getFile() {
            return target.export().files().get(fileIndex);
        }
    }

    private final RestoreCommand options;
    private final ClusterClient cluster;
    private final PrintWriter log;

    Restore(RestoreCommand options, ClusterClient cluster, PrintWriter log) {
        this.options = options;
        this.cluster = cluster;
        this.log = log;
    }

    /** Returns the summary line. */
    String runRestore(List<TableExport> exports) {
        var throttle = new Throttle(options.maxMibPerSecond);
        Map<String, TableExport> exportByName = new TreeMap<>();
        exports.forEach(export -> exportByName.put(export.schema().name(), export));
        List<Target> targets = selectTargets(exportByName);
        var _ = cluster.describeCluster();
        targets.forEach(target -> target.state().loadState());
        List<FileTask> tasks = targets.stream()
                .flatMap(target -> IntStream.range(0, target.export().files().size())
                        .mapToObj(index -> new FileTask(target, index)))
                .toList();
        log.printf("Verifying the checksums of %d files.%n", tasks.size()).flush();
        runInParallel(
                tasks,
                task -> task.getFile().verifyChecksum(task.target().export().directory()));
        // A resent request names the tables of the backup, so it cannot apply to one with a new name.
        if (!options.skipsTokenWait && targets.stream().anyMatch(target -> exportByName.containsKey(target.name()))) {
            waitForTokenExpiry(exports.getFirst().exportTime());
        }
        targets.forEach(target -> target.state().createTables());
        String rate = loadFiles(
                tasks.stream()
                        .filter(task -> !task.target().state().isLoaded(task.fileIndex()))
                        .toList(),
                throttle);
        targets.forEach(target -> target.export().schema().applySettings(cluster, target.name()));
        targets.forEach(target -> target.state().deleteState());
        return "Loaded %s. Restored %s."
                .formatted(
                        rate,
                        targets.isEmpty()
                                ? "no table"
                                : targets.stream().map(Target::name).collect(Collectors.joining(", ")));
    }

    private List<Target> selectTargets(Map<String, TableExport> exportByName) {
        Map<String, Target> targetByName = new LinkedHashMap<>();
        for (String mapping : options.tableMappings.isEmpty() ? exportByName.keySet() : options.tableMappings) {
            List<String> names = List.of(mapping.split(":", 2));
            TableExport export = exportByName.get(names.getFirst());
            String name = names.getLast();
            if (export == null) {
                throw new CommandException(
                        "the backup has no table \"" + names.getFirst() + "\"; it has " + exportByName.keySet());
            }
            if (!name.matches("[A-Za-z0-9_.-]{3,255}")) {
                throw new CommandException(
                        "a table name must have 3 to 255 characters of [A-Za-z0-9_.-], got \"" + name + "\"");
            }
            if (targetByName.put(name, new Target(export, name, new RestoreState(cluster, export, name))) != null) {
                throw new CommandException("--table names the target " + name + " twice");
            }
        }
        return List.copyOf(targetByName.values());
    }

    /** A backup has no ledger, so a token whose transaction it contains would apply again in another cluster. */
    private void waitForTokenExpiry(Instant exportTime) {
        Duration remaining =
                Collections.min(List.of(TOKEN_WAIT, Duration.between(Instant.now(), exportTime.plus(TOKEN_WAIT))));
        if (remaining.isPositive()) {
            log.printf(
                            "Waiting %d s, because clients may still resend transactions that the backup contains. See --skip-token-wait.%n",
                            remaining.toSeconds() + 1)
                    .flush();
            Throttle.sleepFor(remaining);
        }
    }

    private String loadFiles(List<FileTask> tasks, Throttle throttle) {
        try (var progress = new ProgressReporter(log, "files", tasks.size())) {
            var loader = new FileLoader(cluster, options.concurrency, throttle, progress);
            runInParallel(tasks, task -> {
                loader.loadFile(
                        task.target().export(), task.getFile(), task.target().name());
                // Loading a smaller file again costs no more than recording it.
                if (task.getFile().itemCount() > DataFileReader.MAX_BATCH_ITEMS) {
                    task.target().state().recordLoaded(task.fileIndex());
                }
                progress.finishUnit();
            });
            return progress.describeRate();
        }
    }

    private void runInParallel(List<FileTask> tasks, Consumer<FileTask> action) {
        Parallel.runTasks(tasks.size(), options.concurrency, index -> action.accept(tasks.get((int) index)));
    }
}
