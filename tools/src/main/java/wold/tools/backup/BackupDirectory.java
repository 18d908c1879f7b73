package wold.tools.backup;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import tools.jackson.databind.node.ObjectNode;
import wold.tools.bench.Parallel;
import wold.tools.encryption.FileCipher;
import wold.tools.encryption.ManifestSignature;
import wold.tools.location.Location;

/** The layout of a backup: one DynamoDB export for each table, each worker's manifest, and {@code backup.json}. */
record BackupDirectory(Location path) {
    static final String SUMMARY_NAME = "manifest-summary.json";
    static final String FILE_LIST_NAME = "manifest-files.json";

    /** No AWS account has this id. */
    private static final String ARN_ACCOUNT = ":000000000000:";

    Location getManifestFile() {
        return path.resolve("backup.json");
    }

    /** It is created first, so it marks a backup that has started. */
    Location getPartDirectory() {
        return path.resolve("backup-parts");
    }

    Location getPartFile(int workerIndex, int workerCount) {
        return getPartDirectory().resolve(workerIndex + "-of-" + workerCount + ".json");
    }

    Location getExportDirectory(String tableName) {
        return path.resolve(getExportKey(tableName));
    }

    static String getDataFileKey(String tableName, int shard) {
        return String.format(Locale.ROOT, "%s/data/%05d.json.gz", getExportKey(tableName), shard);
    }

    boolean hasFiles() {
        return !path.listNames().isEmpty();
    }

    /** Only its owner can read a directory that this creates. */
    void createDirectories(List<TableSchema> tables) {
        getPartDirectory().createDirectories();
        tables.forEach(table -> getExportDirectory(table.name()).resolve("data").createDirectories());
    }

    /** The part's data files must be synced. */
    void writePart(Location partFile, BackupPart part, FileCipher cipher) {
        syncDirectories(part.manifest());
        writeManifest(partFile, part, cipher);
    }

    /** Verifies and syncs every data file, because those of other workers may be incomplete copies. */
    void verifyDataFiles(BackupManifest manifest, int concurrency) {
        // A copy can lack the directories of an empty table.
        createDirectories(manifest.listSchemas());
        for (BackupManifest.Table table : manifest.tables()) {
            Location exportDirectory = getExportDirectory(table.schema().name());
            Parallel.runTasks(table.files().size(), concurrency, index -> {
                DataFile file = table.files().get((int) index);
                file.verifyChecksum(exportDirectory);
                file.resolvePath(exportDirectory).sync();
            });
        }
        syncDirectories(manifest);
    }

    private void syncDirectories(BackupManifest manifest) {
        for (TableSchema table : manifest.listSchemas()) {
            for (String directory : List.of("data", ".", "..")) {
                getExportDirectory(table.name()).resolve(directory).sync();
            }
        }
    }

    /** No table has a manifest before every part is complete, so other tools cannot read an incomplete backup either. */
    void writeManifests(BackupManifest manifest, String region, FileCipher cipher) {
        for (BackupManifest.Table table : manifest.tables()) {
            TableSchema schema = table.schema();
            String tableArn = "arn:aws:dynamodb:" + region + ARN_ACCOUNT + "table/" + schema.name();
            byte[] fileList = JsonFiles.encodeLines(table.files());
            ObjectNode summary = new ExportSummary(
                            tableArn,
                            UUID.nameUUIDFromBytes(
                                            (schema.name() + schema.creationTime()).getBytes(StandardCharsets.UTF_8))
                                    .toString(),
                            manifest.name(),
                            manifest.startTime(),
                            manifest.snapshotTime())
                    .createJson(getExportKey(schema.name()), table.files())
                    .put("woldTableId", schema.tableId())
                    .put("woldFileListMd5", DataFile.computeMd5(fileList))
                    .put("woldEpoch", manifest.epoch())
                    .put("woldSnapshotToken", manifest.snapshotToken());
            getExportDirectory(schema.name()).resolve(FILE_LIST_NAME).writeFile(fileList);
            writeManifest(getExportDirectory(schema.name()).resolve(SUMMARY_NAME), summary, cipher);
        }
        writeManifest(getManifestFile(), manifest, cipher);
    }

    private static void writeManifest(Location file, Object manifest, FileCipher cipher) {
        file.writeFile(ManifestSignature.addSignature(JsonFiles.encodeLines(List.of(manifest)), cipher));
    }

    private static String getExportKey(String tableName) {
        return "AWSDynamoDB/" + tableName;
    }
}
