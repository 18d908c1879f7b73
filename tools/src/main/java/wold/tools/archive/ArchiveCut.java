package wold.tools.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import wold.item.TableDefinition;
import wold.time.TimestampClock;
import wold.tools.backup.ClusterClient;
import wold.tools.backup.RestoreTables;
import wold.tools.backup.TableExport;
import wold.tools.backup.TableSchema;
import wold.tools.bench.Parallel;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;

/** The state of an archive's tables at one commit timestamp: a base, and the changes through that timestamp. */
public final class ArchiveCut {
    /** Two checkpoints whose timestamps and times disagree by more enclose an outage of all nodes, or a step of the clocks. */
    private static final long MAX_DRIFT_MICROS = 500_000;

    private static final int READ_CONCURRENCY = 8;

    /** Bounds the open files and their buffers. */
    private static final int TABLES_PER_PASS = 8;

    private final ArchiveDirectory archive;
    private final FileCipher cipher;
    private final Period basePeriod;
    private final List<ChangeFile> changeFiles = new ArrayList<>();
    private final Checkpoint before;
    private final Checkpoint after;
    private final long wallMillis;
    private final long timestamp;

    /** Selects the newest restorable time if {@code time} is null. */
    public ArchiveCut(Path directory, @Nullable Instant time, FileCipher cipher) throws IOException {
        this.cipher = cipher;
        archive = new ArchiveDirectory(directory);
        archive.requireMatchingCipher(cipher);
        Coverage coverage = Coverage.readCoverage(archive);
        wallMillis = time != null
                ? time.toEpochMilli()
                : coverage.spans().isEmpty() ? 0 : coverage.spans().getLast().endMillis();
        Coverage.Span span = coverage.findSpan(wallMillis)
                .orElseThrow(() -> new CommandException("the archive does not cover --to-time %s; it covers %s"
                        .formatted(time == null ? "latest" : time, coverage.describeWindows())));
        basePeriod = span.periods().getFirst();
        Period lastPeriod = span.periods().getLast();
        for (Period period : span.periods().subList(0, span.periods().size() - 1)) {
            addFiles(period, period.readCheckpoints());
        }
        List<Checkpoint> checkpoints = lastPeriod.readCheckpoints();
        int index = 0;
        while (checkpoints.get(index).wallMillis() < wallMillis
                || checkpoints.get(index).timestamp() < span.startTimestamp()) {
            index++;
        }
        addFiles(lastPeriod, checkpoints.subList(0, index + 1));
        after = checkpoints.get(index);
        before = after.wallMillis() == wallMillis ? after : checkpoints.get(Math.max(0, index - 1));
        timestamp = Math.clamp(
                convertTime(lastPeriod), Math.max(before.timestamp(), span.startTimestamp()), after.timestamp());
    }

    /** Throws with the restorable times if {@code directory} is an archive. */
    public static void requireNoArchive(Path directory) throws IOException {
        var archive = new ArchiveDirectory(directory);
        if (archive.hasManifest()) {
            throw new CommandException(directory + " is an archive, so pass --to-time; it covers "
                    + Coverage.readCoverage(archive).describeWindows());
        }
    }

    public Instant getTime() {
        return Instant.ofEpochMilli(wallMillis);
    }

    /** Returns whether {@code cluster} is the one that was archived, and its ledger has followed the archive through this cut. */
    public boolean isInHistoryOf(ClusterClient cluster) {
        return ArchiveDescription.fetchDescription(cluster)
                .hasHistory(archive.readManifest().archiveId(), basePeriod.readStreamArn(), timestamp);
    }

    /** Writes an export of each table in {@code tableNames}, or of all if that is empty. */
    public List<TableExport> writeExports(Set<String> tableNames, Path workDirectory) throws IOException {
        Map<String, Integer> numberByName = selectTables(tableNames);
        Period.BaseEnd base = basePeriod.readBaseEnd().orElseThrow();
        numberByName.forEach((name, number) -> {
            if (!base.coversTable(number)) {
                throw new CommandException(
                        "table %s was restored or undeleted after the last base before %s; choose a time after the next base, or select the other tables with --table"
                                .formatted(name, getTime()));
            }
        });
        List<TableExport> exports = new ArrayList<>();
        for (List<Integer> numbers : numberByName.values().stream()
                .gather(Gatherers.windowFixed(TABLES_PER_PASS))
                .toList()) {
            exports.addAll(mergeTables(numbers, base, workDirectory));
        }
        return exports;
    }

    /** Reads the changes once. */
    private List<TableExport> mergeTables(List<Integer> numbers, Period.BaseEnd base, Path workDirectory)
            throws IOException {
        record Merge(TableSchema schema, Path directory, VersionPartitions versions) {}
        List<TableExport> baseExports = TableExport.readExports(basePeriod.getBaseDirectory(), List.of());
        Map<Integer, Merge> mergeByNumber = new LinkedHashMap<>();
        try {
            for (int number : numbers) {
                TableSchema schema = Objects.requireNonNull(before.requireTables()
                        .getOrDefault(number, after.requireTables().get(number)));
                Path directory = workDirectory.resolve(Integer.toString(number));
                ArchiveDirectory.createPrivateDirectory(directory.resolve("data"));
                var versions = new VersionPartitions(directory, "", cipher, VersionPartitions.MAX_PARTITION_BYTES);
                mergeByNumber.put(number, new Merge(schema, directory, versions));
                baseExports.stream()
                        .filter(export ->
                                export.schema().name().equals(base.tableNames().get(number)))
                        .forEach(export -> runInParallel(
                                export.files(),
                                file -> file.readLines(
                                        export.directory(),
                                        cipher,
                                        line -> versions.addVersion(ItemVersion.createVersion(
                                                schema, TimestampClock.NO_TIMESTAMP, line.path("Item"), false)))));
            }
            runInParallel(
                    changeFiles,
                    file -> file.readChanges(cipher, change -> {
                        Merge merge = mergeByNumber.get(change.getTableNumber());
                        if (merge != null && change.getTimestamp() <= timestamp) {
                            merge.versions.addVersion(change.createVersion(merge.schema));
                        }
                    }));
            List<TableExport> exports = new ArrayList<>();
            for (Merge merge : mergeByNumber.values()) {
                exports.add(new TableExport(merge.schema, merge.directory, merge.versions.writeItems(), 0, null, this));
            }
            return exports;
        } finally {
            CloseHelper.closeAll(
                    mergeByNumber.values().stream().map(Merge::versions).toList());
        }
    }

    /** Identifies the items of the exports, whose checksums differ between two encryptions. */
    public String formatId() {
        return basePeriod.readStreamArn() + " " + basePeriod.path().getFileName() + " " + timestamp;
    }

    /** The catalog is known only at checkpoints. A table that was deleted between the two is still restored, since the cut may precede that. */
    Map<String, Integer> selectTables(Set<String> tableNames) {
        Map<String, Integer> numberByName = new TreeMap<>();
        Predicate<TableSchema> isSelected = table ->
                !RestoreTables.isInternal(table) && (tableNames.isEmpty() || tableNames.contains(table.name()));
        before.requireTables().forEach((number, table) -> {
            if (isSelected.test(table)) {
                numberByName.put(table.name(), number);
            }
        });
        if (hasUnlistedDeletion()
                && (tableNames.isEmpty()
                        || !tableNames.stream()
                                .allMatch(name ->
                                        numberByName.containsKey(name) && isListedAfter(numberByName.get(name))))) {
            throw createIntervalError("a table that the archive does not know was deleted");
        }
        after.requireTables().forEach((number, table) -> {
            if (!isSelected.test(table)
                    || number.equals(numberByName.get(table.name()))
                    || !wasCreated(number, table)) {
                return;
            }
            Integer previousNumber = numberByName.put(table.name(), number);
            // A restored table is older than its name, and so is an undeleted one.
            if (Objects.equals(table.restored(), true) || (previousNumber != null && !wasCreatedAfter(table, before))) {
                throw createIntervalError("table " + table.name() + " was restored or undeleted");
            }
        });
        for (String name : tableNames) {
            if (!numberByName.containsKey(name)) {
                throw new CommandException("the archive has no table \"" + name + "\" at " + getTime());
            }
        }
        return numberByName;
    }

    /** Returns whether a table had its name only between the two checkpoints. */
    private boolean hasUnlistedDeletion() {
        return after.deletionCount() - before.deletionCount()
                > before.requireTables().entrySet().stream()
                        .filter(entry ->
                                !TableDefinition.isStagingName(entry.getValue().name())
                                        && !isListedAfter(entry.getKey()))
                        .count();
    }

    /** An undeletion changes the TableId. */
    private boolean isListedAfter(int number) {
        return after.requireTables().containsKey(number)
                && Objects.equals(getTableId(after, number), getTableId(before, number));
    }

    private static @Nullable String getTableId(Checkpoint checkpoint, int number) {
        return Objects.requireNonNull(checkpoint.requireTables().get(number)).tableId();
    }

    private static boolean wasCreatedAfter(TableSchema table, Checkpoint checkpoint) {
        return Double.parseDouble(table.creationTime()) * 1_000 > checkpoint.wallMillis();
    }

    private CommandException createIntervalError(String cause) {
        return new CommandException(
                "%s between %s and %s; choose a time outside that interval, or select other tables with --table"
                        .formatted(
                                cause,
                                Instant.ofEpochMilli(before.wallMillis()),
                                Instant.ofEpochMilli(after.wallMillis())));
    }

    private boolean wasCreated(int number, TableSchema table) {
        var hasChange = new AtomicBoolean();
        runInParallel(
                changeFiles.subList(changeFiles.size() - after.files().size(), changeFiles.size()),
                file -> file.readChanges(
                        cipher,
                        change -> hasChange.compareAndSet(
                                false, change.getTableNumber() == number && change.getTimestamp() <= timestamp)));
        return hasChange.get() || Double.parseDouble(table.creationTime()) * 1_000 <= wallMillis;
    }

    /** Where the two checkpoints give different timestamps, the records decide between them. One without a time may have been confirmed before an outage, so it does not end the cut. */
    private long convertTime(Period period) {
        long fromBefore = before.timestamp() + (wallMillis - before.wallMillis()) * 1_000;
        long fromAfter = after.timestamp() - (after.wallMillis() - wallMillis) * 1_000;
        if (Math.abs(fromBefore - fromAfter) <= MAX_DRIFT_MICROS) {
            return Math.max(fromBefore, fromAfter);
        }
        long minTimestamp = Math.min(fromBefore, fromAfter);
        long maxTimestamp = Math.max(fromBefore, fromAfter);
        var lastEarlier = new AtomicLong(minTimestamp);
        var firstLater = new AtomicLong(maxTimestamp + 1);
        runInParallel(
                after.files(),
                file -> new ChangeFile(period, file).readChanges(cipher, change -> {
                    if (change.getWallMillis() > wallMillis && change.getTimestamp() > minTimestamp) {
                        firstLater.accumulateAndGet(change.getTimestamp(), Math::min);
                    } else if (change.getWallMillis() > 0 && change.getTimestamp() <= maxTimestamp) {
                        lastEarlier.accumulateAndGet(change.getTimestamp(), Math::max);
                    }
                }));
        return Math.max(lastEarlier.get(), firstLater.get() - 1);
    }

    private void addFiles(Period period, List<Checkpoint> checkpoints) {
        checkpoints.forEach(
                checkpoint -> checkpoint.files().forEach(file -> changeFiles.add(new ChangeFile(period, file))));
    }

    private static <T> void runInParallel(List<T> inputs, Consumer<T> action) {
        Parallel.runTasks(inputs.size(), READ_CONCURRENCY, index -> action.accept(inputs.get((int) index)));
    }
}
