package wold.tools.backup;

import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import wold.node.monitoring.ClusterReport;
import wold.tools.bench.Parallel;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;
import wold.tools.encryption.ManifestSignature;
import wold.tools.location.Location;

/** One worker's run of {@code wold backup}. The worker that finds every part in the directory completes the backup. */
public final class Backup {
    private final BackupOptions options;
    private final FileCipher cipher;
    private final AdminClient adminClient;
    private final ClusterClient cluster;
    private final PrintWriter log;
    private final BackupDirectory directory;
    private final String name;
    private final String snapshotToken;
    private final Map<Integer, String> tableNameByNumber = new TreeMap<>();
    private BiConsumer<Instant, List<TableSchema>> snapshotListener = (_, _) -> {};
    private long itemCount;
    private long byteCount;

    public Backup(
            BackupOptions options,
            Location outputDirectory,
            FileCipher cipher,
            AdminClient adminClient,
            PrintWriter log) {
        this.options = options;
        this.cipher = cipher;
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
        if (options.workerCount == 1
                ? directory.hasFiles()
                : directory.getManifestFile().exists()) {
            throw new CommandException("output directory " + directory.path() + " is not empty; choose a new one");
        }
        Location partFile = directory.getPartFile(options.workerIndex, options.workerCount);
        if (!partFile.exists()) {
            return "Wrote " + writePart(partFile) + ". " + completeBackup();
        }
        String partName =
                JsonFiles.readValue(partFile, BackupPart.class).manifest().name();
        if (!partName.equals(name)) {
            throw new CommandException(partFile + " belongs to the backup with --name " + partName);
        }
        return completeBackup();
    }

    /** {@code listener} gets the snapshot's time and tables before any is read, and can end the backup with an exception. */
    public void setSnapshotListener(BiConsumer<Instant, List<TableSchema>> listener) {
        snapshotListener = listener;
    }

    public long getItemCount() {
        return itemCount;
    }

    /** Returns the size of the JSON that {@link #runBackup} has read. */
    public long getByteCount() {
        return byteCount;
    }

    /** Returns the tables that {@link #runBackup} has read. */
    public Map<Integer, String> getTableNameByNumber() {
        return tableNameByNumber;
    }

    /** Returns the description of the item count and rate. */
    private String writePart(Location partFile) {
        Instant startTime = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        List<String> tableNames = options.tableNames.stream()
                .map(this::resolveTableName)
                .sorted()
                .distinct()
                .toList();
        ClusterReport placement = cluster.describeCluster();
        var throttle = new Throttle(Objects.requireNonNullElse(
                options.maxMibPerSecond, computeDefaultRate(placement) / options.workerCount));
        boolean precedesSnapshot = options.workerCount == 1 || !SnapshotLease.hasCut(cluster, snapshotToken);
        directory.createDirectories(List.of());
        var shutdownHook = new ShutdownHook(this::abortSnapshot);
        try (var lease = SnapshotLease.createSnapshot(cluster, snapshotToken, options.leaseSeconds, log);
                var progress = new ProgressReporter(log, "shards", selectShards(lease).length)) {
            int[] shards = selectShards(lease);
            Instant snapshotTime = Instant.now().truncatedTo(ChronoUnit.MILLIS);
            Map<Integer, BackupManifest.Table> tables = new LinkedHashMap<>();
            for (int number : selectTables(lease.getTables(), tableNames)) {
                TableSchema schema = Objects.requireNonNull(lease.getTables().get(number));
                tables.put(number, new BackupManifest.Table(schema, Collections.synchronizedList(new ArrayList<>())));
                tableNameByNumber.put(number, schema.name());
            }
            List<TableSchema> schemas =
                    tables.values().stream().map(BackupManifest.Table::schema).toList();
            snapshotListener.accept(snapshotTime, schemas);
            directory.createDirectories(schemas);
            log.printf("Created snapshot %s of %d tables.%n", name, tables.size())
                    .flush();
            var exporter = new ShardExporter(cluster, placement, lease, directory.path(), cipher, throttle, progress);
            var unreadShardCount = new AtomicInteger(shards.length);
            Parallel.runTasks(shards.length, options.concurrency, index -> {
                int shard = shards[(int) index];
                tables.forEach(
                        (number, table) -> exporter.exportShard(table.schema().name(), number, shard)
                                .ifPresent(table.files()::add));
                if (unreadShardCount.decrementAndGet() == 0) {
                    lease.requireSameSnapshot();
                }
                lease.releaseShard(shard);
                progress.finishUnit();
            });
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
                                    List.copyOf(tables.values())),
                            tableNames,
                            precedesSnapshot,
                            BackupPart.addWorkerPrefix(options.workerIndex, lease.getCutDigest()),
                            cipher.getKeyId()),
                    cipher);
            itemCount = progress.getItemCount();
            byteCount = progress.getByteCount();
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

    /** Returns the limit on all workers together, in MiB/s. */
    public static double computeDefaultRate(ClusterReport placement) {
        long nodeCount = placement.followerIds().stream()
                .flatMap(List::stream)
                .distinct()
                .count();
        return (double) BackupOptions.DEFAULT_MIB_PER_SECOND_PER_NODE * nodeCount;
    }

    /** The cluster checks the account and the region of an ARN. */
    private String resolveTableName(String nameOrArn) {
        return nameOrArn.startsWith("arn:")
                ? cluster.callOperation("DescribeTable", Map.of("TableName", nameOrArn))
                        .requiredAt("/Table/TableName")
                        .asString()
                : nameOrArn;
    }

    /** Returns the numbers of the tables to read, in name order. */
    private List<Integer> selectTables(Map<Integer, TableSchema> tables, List<String> tableNames) {
        Map<String, Integer> numberByName = new TreeMap<>();
        tables.forEach((number, table) -> numberByName.put(table.name(), number));
        Function<String, Optional<TableSchema>> findTable =
                tableName -> Optional.ofNullable(numberByName.get(tableName)).map(tables::get);
        List<Integer> numbers = new ArrayList<>();
        for (String tableName : tableNames.isEmpty() ? numberByName.keySet() : tableNames) {
            Optional<TableSchema> table = findTable.apply(tableName);
            if (table.isPresent() && !RestoreTables.isInternal(table.get())) {
                RestoreTables.requireComplete(tableName, findTable);
                numbers.add(numberByName.get(tableName));
            } else if (!tableNames.isEmpty()) {
                throw new CommandException("table " + tableName
                        + (table.isEmpty()
                                ? " does not exist, or the access key does not cover it"
                                : " belongs to an incomplete restore"));
            }
        }
        return numbers;
    }

    private String completeBackup() {
        List<Location> partFiles = IntStream.range(0, options.workerCount)
                .mapToObj(index -> directory.getPartFile(index, options.workerCount))
                .toList();
        long missingCount = partFiles.stream().filter(file -> !file.exists()).count();
        if (missingCount > 0) {
            return "The backup is incomplete until %s has %d more of its %d parts."
                    .formatted(directory.path(), missingCount, options.workerCount);
        }
        Map<Location, byte[]> contentByFile = new LinkedHashMap<>();
        partFiles.forEach(file -> contentByFile.put(file, JsonFiles.readBytes(file)));
        BackupManifest manifest = BackupPart.mergeParts(contentByFile.entrySet().stream()
                .map(entry -> JsonFiles.parseValue(entry.getKey(), entry.getValue(), BackupPart.class))
                .toList());
        contentByFile.forEach((file, content) -> {
            if (!ManifestSignature.verifySignature(file, content, cipher) && cipher.signsManifests()) {
                throw new CommandException(file + " has no signature: it was changed, or its worker had no key");
            }
        });
        directory.verifyDataFiles(manifest, options.concurrency);
        directory.writeManifests(manifest, cluster.getRegion(), cipher);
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
