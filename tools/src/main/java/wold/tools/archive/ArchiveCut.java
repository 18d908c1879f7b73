package wold.tools.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.agrona.CloseHelper;
import org.agrona.collections.LongLongConsumer;
import org.jspecify.annotations.Nullable;
import wold.metadata.TableEvents;
import wold.time.TimestampClock;
import wold.tools.backup.ClusterClient;
import wold.tools.backup.Restore;
import wold.tools.backup.TableExport;
import wold.tools.backup.TableSchema;
import wold.tools.bench.Parallel;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;
import wold.tools.location.FileLocation;
import wold.tools.location.Location;

/** The state of an archive's tables at one commit timestamp: a base, and the changes through that timestamp. */
public final class ArchiveCut {
    private static final int READ_CONCURRENCY = 8;

    /** Bounds the open files and their buffers. */
    private static final int TABLES_PER_PASS = 8;

    private final ArchiveDirectory archive;
    private final FileCipher cipher;
    private final Period basePeriod;
    private final List<ChangeFile> changeFiles = new ArrayList<>();
    private final List<String> warnings = new ArrayList<>();
    private final CheckpointInterval interval;
    private final long wallMillis;
    private final long timestamp;
    private final boolean isLatest;
    private final boolean isResumed;
    private boolean allowsInexactTables;

    /** Selects the newest restorable time if {@code time} is null. */
    public ArchiveCut(Location directory, @Nullable Instant time, FileCipher cipher) throws IOException {
        this(directory, time, cipher, Set.of());
    }

    /** A cut of this archive among {@code startedCutIds}, which are results of {@link #formatId}, takes precedence over {@code time}. */
    public ArchiveCut(Location directory, @Nullable Instant time, FileCipher cipher, Set<String> startedCutIds)
            throws IOException {
        this.cipher = cipher;
        archive = new ArchiveDirectory(directory, cipher);
        archive.requireMatchingCipher();
        ArchiveHead head = time == null ? ArchiveHead.readHead(archive) : ArchiveHead.NONE;
        Coverage coverage = Coverage.readCoverage(archive);
        Optional<CheckpointInterval> started = CheckpointInterval.findByCutId(coverage, startedCutIds);
        isLatest = time == null;
        isResumed = started.isPresent();
        interval = (isResumed
                        ? started
                        : time == null
                                ? CheckpointInterval.findLatest(coverage)
                                : CheckpointInterval.findAtTime(coverage, time.toEpochMilli()))
                .orElseThrow(() -> new CommandException("the archive does not cover --to-time %s; it covers %s"
                        .formatted(time == null ? "latest" : time, coverage.describeWindows())));
        if (!isResumed) {
            head.requireReached(interval, coverage);
        }
        wallMillis = time == null ? interval.after().wallMillis() : time.toEpochMilli();
        List<Period> periods = interval.span().periods();
        basePeriod = periods.getFirst();
        for (Period period : periods.subList(0, periods.size() - 1)) {
            addFiles(period, period.readCheckpoints());
        }
        List<Checkpoint> checkpoints = interval.getPeriod().readCheckpoints();
        addFiles(interval.getPeriod(), checkpoints.subList(0, interval.afterIndex() + 1));
        if (!cipher.keys().isEmpty() && !periods.stream().allMatch(Period::isSigned)) {
            UnsignedPeriods.requireNoDowngrade(archive, periods, changeFiles);
            warnings.add(
                    "The index for this time is not authenticated, because its base precedes the finalization of the upgrade to 0.5.0.");
        }
        timestamp = Math.clamp(
                convertTime(),
                Math.max(interval.before().timestamp(), interval.span().startTimestamp()),
                interval.after().timestamp());
    }

    /** Throws with the restorable times if {@code directory} is an archive. */
    public static void requireNoArchive(Location directory) {
        var archive = new ArchiveDirectory(directory);
        try {
            if (archive.hasManifest()) {
                throw new CommandException(directory + " is an archive, so pass --to-time; it covers "
                        + Coverage.readCoverage(archive).describeWindows());
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the archive " + directory, exception);
        }
    }

    public boolean isLatest() {
        return isLatest;
    }

    /** Returns whether an earlier run has selected this cut. */
    public boolean isResumed() {
        return isResumed;
    }

    /** Returns the sentences to print. {@link #writeExports} can add some. */
    public List<String> listWarnings() {
        return List.copyOf(warnings);
    }

    public Instant getTime() {
        return Instant.ofEpochMilli(wallMillis);
    }

    /** Returns whether {@code cluster} is the one that was archived, and its ledger has followed the archive through this cut. */
    public boolean isInHistoryOf(ClusterClient cluster) {
        return ArchiveDescription.fetchDescription(cluster)
                .hasHistory(archive.readManifest().archiveId(), basePeriod.readStreamArn(), timestamp);
    }

    /** Returns how long {@code cluster} has run since this cut, or zero unless it has the cut in its history. */
    public Duration fetchAge(ClusterClient cluster) {
        long nowTimestamp = ArchiveDescription.fetchDescription(cluster).getTimestamp();
        return isInHistoryOf(cluster) ? Restore.computeAge(timestamp, nowTimestamp) : Duration.ZERO;
    }

    /** Lets {@link #writeExports} accept a table whose items are known but whose definition or existence is not, with a warning. */
    public void allowInexactTables() {
        allowsInexactTables = true;
    }

    /** Writes an export of each table in {@code tableNames}, or of all if that is empty. */
    public List<TableExport> writeExports(Set<String> tableNames, Path workDirectory) throws IOException {
        Map<String, CutTables.Table> tableByName = selectTables(tableNames);
        Period.BaseEnd base = basePeriod.readBaseEnd().orElseThrow();
        tableByName.forEach((name, table) -> {
            if (!base.coversTable(table.number())) {
                throw new CommandException(
                        "table %s was restored or undeleted after the last base before %s; choose a time after the next base, or select the other tables with --table"
                                .formatted(name, getTime()));
            }
        });
        List<TableExport> baseExports = basePeriod.readBaseExports();
        List<TableExport> exports = new ArrayList<>();
        for (List<CutTables.Table> tables : tableByName.values().stream()
                .gather(Gatherers.windowFixed(TABLES_PER_PASS))
                .toList()) {
            exports.addAll(mergeTables(tables, base, baseExports, workDirectory));
        }
        return exports;
    }

    /** Reads the changes once. */
    private List<TableExport> mergeTables(
            List<CutTables.Table> tables, Period.BaseEnd base, List<TableExport> baseExports, Path workDirectory)
            throws IOException {
        record Merge(TableSchema schema, Path directory, VersionPartitions versions) {}
        Map<Integer, Merge> mergeByNumber = new LinkedHashMap<>();
        try {
            for (CutTables.Table table : tables) {
                int number = table.number();
                TableSchema schema = table.schema();
                Path directory = workDirectory.resolve(Integer.toString(number));
                new FileLocation(directory.resolve("data")).createDirectories();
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
                exports.add(new TableExport(
                        merge.schema, new FileLocation(merge.directory), merge.versions.writeItems(), 0, null, this));
            }
            return exports;
        } finally {
            CloseHelper.closeAll(
                    mergeByNumber.values().stream().map(Merge::versions).toList());
        }
    }

    /** Identifies the items of the exports, whose checksums differ between two encryptions. */
    public String formatId() {
        return interval.span().formatCutIdPrefix() + timestamp;
    }

    Map<String, CutTables.Table> selectTables(Set<String> tableNames) throws IOException {
        int afterIndex = interval.afterIndex();
        int beforeIndex = interval.before().equals(interval.after()) ? afterIndex : afterIndex - 1;
        List<Checkpoint> checkpoints = interval.getPeriod().readCheckpointsWithTables(beforeIndex, afterIndex + 1);
        var tables = new CutTables(
                new CheckpointInterval(
                        interval.span(), checkpoints.getFirst(), checkpoints.get(afterIndex - beforeIndex), afterIndex),
                timestamp,
                wallMillis,
                tableNames);
        tables.requireNoLateTable(checkpoints.getLast(), this::readWrittenTables);
        Map<String, CutTables.Table> tableByName = tables.selectTables(this::readWrittenTables, allowsInexactTables);
        warnings.addAll(tables.listWarnings());
        return tableByName;
    }

    private CutTables.WrittenTables readWrittenTables() {
        var written = new CutTables.WrittenTables(ConcurrentHashMap.newKeySet(), ConcurrentHashMap.newKeySet());
        readIntervalChanges(change -> (change.getTimestamp() <= timestamp ? written.throughCut() : written.afterCut())
                .add(change.getTableNumber()));
        return written;
    }

    private void readIntervalChanges(Consumer<ChangeFile.Change> consumer) {
        runInParallel(
                interval.after().files(),
                file -> new ChangeFile(interval.getPeriod(), file).readChanges(cipher, consumer));
    }

    /** Where the two checkpoints give different timestamps, the records and table events decide between them. One without a time may have been confirmed before an outage, so it does not end the cut. */
    private long convertTime() {
        long fromBefore = interval.convertFromBefore(wallMillis);
        long fromAfter = interval.convertFromAfter(wallMillis);
        if (!interval.hasDrift()) {
            return Math.max(fromBefore, fromAfter);
        }
        long minTimestamp = Math.min(fromBefore, fromAfter);
        long maxTimestamp = Math.max(fromBefore, fromAfter);
        var lastEarlier = new AtomicLong(minTimestamp);
        var firstLater = new AtomicLong(maxTimestamp + 1);
        var hasUnorderedChange = new AtomicBoolean();
        LongLongConsumer addReading = (readTimestamp, readMillis) -> {
            if (readMillis > 0 && !interval.isPlausibleReading(readTimestamp, readMillis)) {
                return;
            }
            if (readMillis > wallMillis && readTimestamp > minTimestamp) {
                firstLater.accumulateAndGet(readTimestamp, Math::min);
            } else if (readMillis > 0 && readTimestamp <= maxTimestamp) {
                lastEarlier.accumulateAndGet(readTimestamp, Math::max);
            }
        };
        visitReadings(addReading);
        visitReadings((readTimestamp, readMillis) -> {
            if (readTimestamp > lastEarlier.get()
                    && readTimestamp < firstLater.get()
                    && readMillis > 0
                    && !interval.isPlausibleReading(readTimestamp, readMillis)) {
                hasUnorderedChange.set(true);
            }
        });
        if (hasUnorderedChange.get()) {
            throw new CommandException(
                    "--to-time %s is ambiguous, because a node's clock was wrong at an outage or a step of the clocks %s; choose one of those times, or one outside them"
                            .formatted(getTime(), interval.describeTimes()));
        }
        return Math.max(lastEarlier.get(), firstLater.get() - 1);
    }

    /** Passes the timestamp and the wall time of each record and table event between the two checkpoints. */
    private void visitReadings(LongLongConsumer visitor) {
        readIntervalChanges(change -> visitor.accept(change.getTimestamp(), change.getWallMillis()));
        Objects.requireNonNullElse(interval.after().events(), List.<TableEvents.Event>of())
                .forEach(event -> visitor.accept(event.timestamp(), event.wallMillis()));
    }

    private void addFiles(Period period, List<Checkpoint> checkpoints) {
        checkpoints.forEach(
                checkpoint -> checkpoint.files().forEach(file -> changeFiles.add(new ChangeFile(period, file))));
    }

    private static <T> void runInParallel(List<T> inputs, Consumer<T> action) {
        Parallel.runTasks(inputs.size(), READ_CONCURRENCY, index -> action.accept(inputs.get((int) index)));
    }
}
