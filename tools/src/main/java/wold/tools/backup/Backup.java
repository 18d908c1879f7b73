package wold.tools.backup;

import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import wold.node.monitoring.ClusterReport;
import wold.tools.bench.Parallel;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.CommandException;

/** One worker's run of {@code wold backup}. The worker that finds every part in the directory completes the backup. */
public final class Backup {
    private final BackupCommand options;
    private final AdminClient adminClient;
    private final ClusterClient cluster;
    private final PrintWriter log;
    private final BackupDirectory directory;
    private final String name;
    private final String snapshotToken;

    public Backup(BackupCommand options, Path outputDirectory, AdminClient adminClient, PrintWriter log) {
        this.options = options;
        this.adminClient = adminClient;
        this.log = log;
        cluster = new ClusterClient(adminClient);
        directory = new BackupDirectory(outputDirectory);
        name = Objects.requireNonNullElse(options.name, UUID.randomUUID().toString());
        // With the name as its token, a single worker would join the snapshot of a killed backup of that name.
        snapshotToken = options.workerCount == 1 ? UUID.randomUUID().toString() : name;
    }

    /** Returns the summary line. */
    public String runBackup() {
        if (options.workerCount == 1 ? directory.hasFiles() : Files.exists(directory.getManifestFile())) {
            throw new CommandException("output directory " + directory.path() + " is not empty; choose a new one");
        }
        Path partFile = directory.getPartFile(options.workerIndex, options.workerCount);
        if (!Files.exists(partFile)) {
            return "Wrote " + writePart(partFile) + ". " + completeBackup();
        }
        String partName =
                JsonFiles.readValue(partFile, BackupPart.class).manifest().name();
        if (!partName.equals(name)) {
            throw new CommandException(partFile + " belongs to the backup with --name " + partName);
        }
        return completeBackup();
    }

    /** Returns the description of the item count and rate. */
    private String writePart(Path partFile) {
        Instant startTime = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        ClusterReport placement = cluster.describeCluster();
        var throttle = new Throttle(Objects.requireNonNullElse(options.maxMibPerSecond, computeDefaultRate(placement)));
        List<TableSchema> earlierTables = fetchSchemas();
        boolean precedesSnapshot = options.workerCount == 1 || !SnapshotLease.hasCut(cluster, snapshotToken);
        directory.createDirectories(List.of());
        var shutdownHook = new ShutdownHook(this::abortSnapshot);
        try (var lease = SnapshotLease.createSnapshot(cluster, snapshotToken, options.leaseSeconds, log);
                var progress = new ProgressReporter(log, "shards", selectShards(lease).length)) {
            int[] shards = selectShards(lease);
            Instant snapshotTime = Instant.now().truncatedTo(ChronoUnit.MILLIS);
            // A table that was created just before the snapshot can hold a part of a transaction.
            List<TableSchema> tables = fetchSchemas();
            if (precedesSnapshot) {
                requireKnownState(earlierTables, tables);
            }
            directory.createDirectories(tables);
            log.printf("Created snapshot %s of %d tables.%n", name, tables.size())
                    .flush();
            var exporter =
                    new ShardExporter(cluster, placement, lease, directory.path(), options.cipher, throttle, progress);
            List<BackupManifest.Table> exported = tables.stream()
                    .map(table -> new BackupManifest.Table(table, Collections.synchronizedList(new ArrayList<>())))
                    .toList();
            var unreadShardCount = new AtomicInteger(shards.length);
            Parallel.runTasks(shards.length, options.concurrency, index -> {
                int shard = shards[(int) index];
                exported.forEach(table ->
                        exporter.exportShard(table.schema().name(), shard).ifPresent(table.files()::add));
                if (unreadShardCount.decrementAndGet() == 0) {
                    lease.requireSameSnapshot();
                }
                lease.releaseShard(shard);
                progress.finishUnit();
            });
            Stream.concat(earlierTables.stream(), tables.stream()).distinct().forEach(this::requireSameTable);
            directory.writePart(
                    partFile,
                    new BackupPart(
                            new BackupManifest(
                                    BackupManifest.VERSION,
                                    name,
                                    lease.getEpoch(),
                                    options.workerCount == 1 ? snapshotToken : null,
                                    startTime,
                                    snapshotTime,
                                    exported),
                            options.tableNames.stream().sorted().distinct().toList(),
                            precedesSnapshot,
                            lease.getCutDigest()));
            return progress.describeRate();
        } catch (RuntimeException exception) {
            abortSnapshot();
            throw exception;
        } finally {
            shutdownHook.close();
        }
    }

    private int[] selectShards(SnapshotLease lease) {
        return IntStream.range(0, lease.getShardCount())
                .filter(shard -> shard % options.workerCount == options.workerIndex)
                .toArray();
    }

    private double computeDefaultRate(ClusterReport placement) {
        long nodeCount = placement.followerIds().stream()
                .flatMap(List::stream)
                .distinct()
                .count();
        return (double) BackupCommand.DEFAULT_MIB_PER_SECOND_PER_NODE * nodeCount / options.workerCount;
    }

    private List<TableSchema> fetchSchemas() {
        List<String> allNames = TableSchema.listTableNames(cluster);
        List<TableSchema> tables = new ArrayList<>();
        for (String tableName : options.tableNames.isEmpty() ? allNames : new TreeSet<>(options.tableNames)) {
            Optional<TableSchema> table = TableSchema.fetchSchema(cluster, tableName);
            if (table.isPresent() && !RestoreTables.isInternal(table.get())) {
                RestoreTables.requireComplete(
                        tableName,
                        other -> allNames.contains(other) ? TableSchema.fetchSchema(cluster, other) : Optional.empty());
                tables.add(table.get());
            } else if (!options.tableNames.isEmpty()) {
                throw new CommandException("table " + tableName
                        + (table.isEmpty() ? " does not exist" : " belongs to an incomplete restore"));
            }
        }
        return tables;
    }

    /** The catalog is not in the snapshot, so a change between the two listings may precede or follow it. */
    private void requireKnownState(List<TableSchema> earlierTables, List<TableSchema> tables) {
        Map<String, TableSchema> earlierById =
                earlierTables.stream().collect(Collectors.toMap(TableSchema::formatId, table -> table));
        for (TableSchema table : tables) {
            TableSchema earlier = earlierById.get(table.formatId());
            if (earlier == null && Objects.equals(table.restored(), true)) {
                throw new CommandException(
                        "table " + table.name() + " was restored while the snapshot was being created; start again");
            }
            if (!Objects.equals(table.timeToLiveAttribute(), earlier == null ? null : earlier.timeToLiveAttribute())) {
                throw new CommandException("the time to live of table " + table.name()
                        + " changed while the snapshot was being created; start again");
            }
            if (!Objects.equals(
                    table.settingsVersion(), earlier == null ? Integer.valueOf(0) : earlier.settingsVersion())) {
                throw new CommandException("a setting of table " + table.name()
                        + " changed while the snapshot was being created; start again");
            }
        }
    }

    /** A new table with the same name would have been read as empty. */
    private void requireSameTable(TableSchema table) {
        if (TableSchema.fetchSchema(cluster, table.name())
                .filter(current -> current.creationTime().equals(table.creationTime()))
                .isEmpty()) {
            throw new CommandException("table " + table.name() + " was deleted during the backup");
        }
    }

    private String completeBackup() {
        List<Path> partFiles = IntStream.range(0, options.workerCount)
                .mapToObj(index -> directory.getPartFile(index, options.workerCount))
                .toList();
        long missingCount = partFiles.stream().filter(Files::notExists).count();
        if (missingCount > 0) {
            return "The backup is incomplete until %s has %d more of its %d parts."
                    .formatted(directory.path(), missingCount, options.workerCount);
        }
        BackupManifest manifest = BackupPart.mergeParts(partFiles.stream()
                .map(file -> JsonFiles.readValue(file, BackupPart.class))
                .toList());
        directory.verifyDataFiles(manifest, options.concurrency);
        directory.writeManifests(manifest, cluster.getRegion());
        return "The backup in " + directory.path() + " is complete.";
    }

    /** The backup cannot complete without this worker, so the other workers' shards are released too. */
    private void abortSnapshot() {
        try {
            adminClient.callCluster("ReleaseSnapshot", Map.of("ClientRequestToken", snapshotToken));
        } catch (CommandException _) {
            log.printf("Cannot release the snapshot; its lease ends in %d s.%n", options.leaseSeconds)
                    .flush();
        }
    }
}
