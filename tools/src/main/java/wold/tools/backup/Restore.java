package wold.tools.backup;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import wold.item.TableDefinition;
import wold.time.RetentionPolicy;
import wold.time.TimestampClock;
import wold.tools.backup.RestoreCompletion.CompletedRestore;
import wold.tools.bench.Parallel;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;

/** One run of a restore or an import. It changes nothing before the names and all checksums have passed their checks. */
public final class Restore {
    private record Target(TableExport export, String name, RestoreState state) {}

    private record FileTask(Target target, int fileIndex) {
        DataFile getFile() {
            return target.export().files().get(fileIndex);
        }
    }

    private final RestoreOptions options;
    private final FileCipher cipher;
    private final ClusterClient cluster;
    private final PrintWriter output;
    private final PrintWriter log;
    private final List<CompletedRestore> completedRestores;
    private InitialTables initialTables;

    /** A listing that has the state tables of this restore, and none of a later one. */
    private InitialTables ownTables;

    /** It must precede the reading of the input, during which another run can complete the restore. */
    public Restore(
            RestoreOptions options, FileCipher cipher, ClusterClient cluster, PrintWriter output, PrintWriter log) {
        this.cipher = cipher;
        this.options = options;
        this.cluster = cluster;
        this.output = output;
        this.log = log;
        var _ = cluster.describeCluster();
        initialTables = InitialTables.fetchTables(cluster);
        completedRestores = RestoreCompletion.findCompletedRestores(
                cluster,
                initialTables,
                options.tableMappings.stream().map(Restore::parseTargetName).collect(Collectors.toSet()),
                options.replacesTables || options.stagesOnly);
        ownTables = initialTables;
    }

    private static String parseTargetName(String mapping) {
        return List.of(mapping.split(":", 2)).getLast();
    }

    /** Returns the cuts that incomplete restores with the same {@code --table} options have selected as the latest. */
    Set<String> fetchStartedCutIds() {
        Stream<String> stateNames = options.tableMappings.isEmpty()
                ? initialTables.tableIdByName().keySet().stream().filter(RestoreTables::hasStateSuffix)
                : options.tableMappings.stream()
                        .map(mapping -> RestoreTables.getStateName(parseTargetName(mapping)))
                        .filter(initialTables::containsName);
        Set<String> obsoleteNames = completedRestores.stream()
                .flatMap(completed -> completed.targetNames().stream())
                .map(RestoreTables::getStateName)
                .collect(Collectors.toSet());
        return stateNames
                .filter(name -> !obsoleteNames.contains(name))
                .flatMap(name -> RestoreState.fetchLatestCutId(cluster, name, computeSelectionId()).stream())
                .collect(Collectors.toSet());
    }

    private UUID computeSelectionId() {
        return UUID.nameUUIDFromBytes(options.tableMappings.stream()
                .map(mapping -> mapping.contains(":") ? mapping : mapping + ":" + mapping)
                .sorted()
                .collect(Collectors.joining(" "))
                .getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the least time that has passed between two commit timestamps of one history. A recovery restarts it. */
    public static Duration computeAge(long timestamp, long nowTimestamp) {
        long leadMillis = TimestampClock.MAX_LEAD_MICROS / 1_000;
        return Duration.ofMillis(Math.max(0, TimestampClock.getElapsedMillis(timestamp, nowTimestamp) - leadMillis));
    }

    /** Deletes the state and the staging table of a restore that will not be resumed. */
    public static void discardState(ClusterClient cluster, String targetName) {
        if (TableSchema.fetchSchema(cluster, RestoreTables.getStateName(targetName)).stream()
                .allMatch(RestoreTables::isInternal)) {
            RestoreCompletion.deleteStates(cluster, InitialTables.fetchTables(cluster), List.of(targetName));
        }
    }

    /** The last write of {@code exports} is known to be at least {@code minAge} old, by no wall clock. */
    public void runRestore(List<TableExport> exports, Duration minAge) {
        long startNanos = System.nanoTime() - minAge.toNanos();
        var throttle = new Throttle(options.maxMibPerSecond);
        Map<String, TableExport> exportByName = new TreeMap<>();
        exports.forEach(export -> exportByName.put(export.schema().name(), export));
        List<Target> targets = selectTargets(exportByName);
        // Without --table, only the input shows which restores this one follows.
        Set<String> targetNames = Set.copyOf(listNames(targets));
        for (CompletedRestore completed : completedRestores) {
            if (completed.targetNames().stream().anyMatch(targetNames::contains)) {
                initialTables = completed.discardStates(cluster, initialTables);
                ownTables = initialTables;
            }
        }
        targets.forEach(target -> target.state().requireSameSource());
        if (targets.isEmpty()) {
            output.printf("Restored no table.%n").flush();
            return;
        }
        Optional<Long> publicationGeneration = findPublicationGeneration(targets);
        if (publicationGeneration.isPresent()) {
            for (Target target : targets) {
                if (target.state().wasCreatedSince(initialTables)) {
                    throw target.state().createConcurrentRunError();
                }
            }
            finishRestore(targets, publicationGeneration.get(), "An earlier run has published the tables. ");
            return;
        }
        List<Target> publishedTargets = targets.stream()
                .filter(target -> findPublicationGeneration(List.of(target)).isPresent())
                .toList();
        if (!publishedTargets.isEmpty()) {
            deleteStates(targets);
            throw RestoreCompletion.createUnreportedError(listNames(publishedTargets));
        }
        for (Target target : targets) {
            target.state().fetchTarget().ifPresent(live -> {
                if (!options.replacesTables && !options.stagesOnly) {
                    throw target.state().createExistsError(target.name());
                }
                if (!initialTables.containsTable(live) || target.state().wasDeletedSince(initialTables)) {
                    throw target.state().createConcurrentRunError();
                }
                if (live.deletionProtected() && !options.stagesOnly) {
                    throw new CommandException(
                            "table " + live.name() + " has deletion protection; turn that off before --replace");
                }
                target.state().setReplacedTable(live);
            });
        }
        List<FileTask> tasks = targets.stream()
                .flatMap(target -> IntStream.range(0, target.export().files().size())
                        .mapToObj(index -> new FileTask(target, index)))
                .toList();
        log.printf("Verifying the checksums of %d files.%n", tasks.size()).flush();
        // The scan of an import has just read its files.
        verifyFiles(tasks.stream()
                .filter(task -> task.target().export().layout() == TableExport.Layout.EXPORT)
                .toList());
        targets.forEach(target -> target.state().createTables(options.omitsEncryptionSetting));
        ownTables = InitialTables.fetchTables(cluster);
        // While a staging table exists, its state table is not replaced.
        targets.forEach(target -> target.state().requireStagingTable());
        // A node whose map lacks the staging tables could report a transaction that their publication reverts as
        // committed.
        var _ = cluster.callOperation("FenceShards", Map.of());
        String rate = loadFiles(tasks, throttle);
        targets.forEach(target -> GlobalIndexes.addIndexes(
                cluster,
                target.state().getDefinition(),
                target.state().getStagingTable().name()));
        targets.forEach(target -> GlobalIndexes.awaitBackfills(
                cluster, target.state().getStagingTable().name(), log));
        if (options.stagesOnly) {
            var _ = verifyItemCounts(targets, throttle);
            output.printf(
                            "Loaded %s into %s. Repeat the command without --stage-only to publish them.%n",
                            rate,
                            targets.stream()
                                    .map(target ->
                                            target.state().getStagingTable().name())
                                    .collect(Collectors.joining(", ")))
                    .flush();
            return;
        }
        // A resent request cannot apply to a table under a name that its items never had.
        // This cluster's ledger lacks the writes that a restored table had under another name elsewhere.
        boolean needsWait = !options.skipsTokenWait
                && targets.stream()
                        .anyMatch(target ->
                                target.name().equals(target.export().schema().name())
                                        ? !target.export().isInHistoryOf(cluster)
                                        : target.export().schema().mayHaveHadName(target.name()));
        if (needsWait) {
            waitForTokenExpiry(startNanos);
        }
        long generation = verifyItemCounts(targets, throttle);
        targets.forEach(target -> target.state().requireInheritedDefinition());
        targets.forEach(this::reportOmittedIndexes);
        publishTables(targets, generation);
        finishRestore(targets, generation, "Loaded " + rate + ". ");
    }

    private void reportOmittedIndexes(Target target) {
        var restoredIndexes = target.state().getDefinition().getIndexDefinitions();
        target.state().fetchTarget().stream()
                .flatMap(live -> live.getIndexDefinitions().entrySet().stream())
                .filter(index -> !index.getValue().equals(restoredIndexes.get(index.getKey())))
                .map(Map.Entry::getKey)
                .forEach(indexName -> log.printf(
                                "The restored table %s lacks the index %s of the table that it replaces, and any uniqueness that it enforced.%s%n",
                                target.name(),
                                indexName,
                                restoredIndexes.containsKey(indexName)
                                        ? " Its index of that name has another definition."
                                        : "")
                        .flush());
    }

    private void verifyFiles(List<FileTask> tasks) {
        runInParallel(
                tasks,
                task -> task.getFile().verifyChecksum(task.target().export().directory()));
        // Release 0.4.0 completed a backup of which only some workers had a key.
        Map<Boolean, Long> fileCounts = tasks.stream()
                .collect(Collectors.groupingBy(
                        task -> task.getFile()
                                .readKeyId(task.target().export().directory())
                                .isPresent(),
                        Collectors.counting()));
        if (fileCounts.size() > 1) {
            throw new CommandException(
                    "the backup has %d encrypted and %d plaintext data files: only some of its workers had a key, or files were replaced"
                            .formatted(fileCounts.get(true), fileCounts.get(false)));
        }
        runInParallel(
                tasks,
                task -> task.getFile().verifyEncryption(task.target().export().directory(), cipher));
    }

    /** Returns the cluster's generation during the count. */
    private long verifyItemCounts(List<Target> targets, Throttle throttle) {
        var counter = new ItemCounter(cluster, options.concurrency, throttle);
        long generation = cluster.fetchHighestGeneration();
        targets.forEach(target -> target.state().requireAllItems(counter));
        if (cluster.fetchHighestGeneration() > generation) {
            throw new CommandException(
                    "`cluster recover` reset shards during the count of the items; repeat the command");
        }
        return generation;
    }

    /**
     * Returns the epoch of {@code export} if the cluster's history has its snapshot, and otherwise 0, which confirms no write.
     * After a rollback of all disks, writes that the backup lacks have lower epochs too.
     */
    private int fetchVerifiedEpoch(TableExport export) {
        return export.isInHistoryOf(cluster) ? export.epoch() : 0;
    }

    private void publishTables(List<Target> targets, long generation) {
        Function<Target, String> getCreationTime =
                target -> target.state().getStagingTable().creationTime();
        String publicationId = computePublicationId(targets, getCreationTime);
        for (Target target : targets) {
            // It shows the publication after another target has been deleted or replaced.
            target.state()
                    .recordPublication(computePublicationId(List.of(target), getCreationTime), ownTables, generation);
            target.state().recordPublication(publicationId, ownTables, generation);
        }
        // All targets come from one backup or export.
        int epoch = fetchVerifiedEpoch(targets.getFirst().export());
        var publications = targets.stream()
                .map(target -> target.state()
                        .getDefinition()
                        .createPublication(
                                target.state().getStagingTable(),
                                target.name(),
                                epoch,
                                target.state().getReplacedTableId()))
                .toList();
        AdminClient.Response response =
                cluster.sendRequest("PublishTables", Map.of("Tables", publications), cluster.getNodes());

        // An earlier copy of the request, or a concurrent run, may have published them.
        if (!response.isSuccess() && !fetchPublicationId(targets).equals(publicationId)) {
            for (Target target : targets) {
                if (target.state().hasOtherTarget()) {
                    throw new CommandException(
                            "table %s was created during the restore, and is unchanged; delete it and repeat the command, or give up by deleting the tables whose names start with %s"
                                    .formatted(target.name(), RestoreTables.getStateName(target.name())));
                }
                target.state().requireStagingTable();
            }
            throw new CommandException("cannot publish " + formatNames(targets) + ": " + response.describeError());
        }
    }

    /** Returns the generation of its count if an earlier run published all targets, and was interrupted before it had deleted their states. */
    private Optional<Long> findPublicationGeneration(List<Target> targets) {
        String publicationId = fetchPublicationId(targets);
        return targets.stream()
                .flatMap(target -> target.state().findPublicationGeneration(publicationId, ownTables).stream())
                .findFirst();
    }

    private static String fetchPublicationId(List<Target> targets) {
        return computePublicationId(
                targets,
                target -> target.state()
                        .fetchTarget()
                        .map(TableSchema::creationTime)
                        .orElse("absent"));
    }

    /** A staging table keeps its creation time when it is published. */
    private static String computePublicationId(List<Target> targets, Function<Target, String> getCreationTime) {
        return UUID.nameUUIDFromBytes(JsonFiles.encodeLines(targets.stream()
                        .map(target -> String.join(
                                " ",
                                target.name(),
                                getCreationTime.apply(target),
                                target.export().computeFingerprint()))
                        .sorted()
                        .toList()))
                .toString();
    }

    /** {@code generation} is the cluster's during the count of the items. */
    private void finishRestore(List<Target> targets, long generation, String prefix) {
        if (cluster.fetchHighestGeneration() > generation) {
            deleteStates(targets);
            throw new CommandException(
                    "`cluster recover` reset shards after the count of the items, so the published tables %s may be incomplete; delete them and repeat the command"
                            .formatted(formatNames(targets)));
        }
        RestoreCompletion.completeRestore(
                cluster,
                ownTables,
                listNames(targets),
                () -> output.printf("%sRestored %s.%n", prefix, formatNames(targets))
                        .flush(),
                log);
    }

    private void deleteStates(List<Target> targets) {
        RestoreCompletion.deleteOwnStates(cluster, ownTables, listNames(targets));
    }

    /** Sorted, so that the same state table records the completion for any order of the {@code --table} options. */
    private static List<String> listNames(List<Target> targets) {
        return targets.stream().map(Target::name).sorted().toList();
    }

    private static String formatNames(List<Target> targets) {
        return targets.stream().map(Target::name).collect(Collectors.joining(", "));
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
            if (TableDefinition.isStagingName(name)) {
                throw new CommandException("the name " + name + " is reserved for a staging table");
            }
            RestoreTables.requireComplete(
                    names.getFirst(),
                    other -> Optional.ofNullable(exportByName.get(other)).map(TableExport::schema));
            if (targetByName.put(
                            name,
                            new Target(export, name, new RestoreState(cluster, export, name, computeSelectionId())))
                    != null) {
                throw new CommandException("--table names the target " + name + " twice");
            }
        }
        return List.copyOf(targetByName.values());
    }

    /**
     * A backup has no ledger, so a token whose transaction it contains would apply again in another cluster. Its times
     * come from a wall clock, so all that is known of its age is that it existed at {@code startNanos}.
     */
    private void waitForTokenExpiry(long startNanos) {
        Duration remaining = RetentionPolicy.RESEND_WINDOW.minusNanos(System.nanoTime() - startNanos);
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
            var loader = new FileLoader(options.concurrency, cipher, throttle, progress);
            runInParallel(tasks, task -> {
                RestoreState state = task.target().state();
                // Sending a smaller file again costs no more than recording it.
                boolean isRecorded = task.getFile().itemCount() > DataFileReader.MAX_BATCH_ITEMS;
                if (!isRecorded || !state.isLoaded(task.fileIndex())) {
                    loader.loadFile(task.target().export(), task.getFile(), state.createInserter(task.fileIndex()));
                    if (isRecorded) {
                        state.recordLoaded(task.fileIndex());
                    }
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
