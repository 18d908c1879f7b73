package wold.tools.backup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import wold.item.TableDefinition.KeyAttribute;
import wold.tools.archive.ArchiveCut;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;
import wold.tools.encryption.ManifestSignature;
import wold.tools.location.Location;

/** One table of a backup or of an archive's {@code cut}, or a DynamoDB export. {@code directory} holds its manifests and {@code data/}, and {@code epoch} is that of a backup's snapshot, or 0. */
public record TableExport(
        TableSchema schema,
        Location directory,
        List<DataFile> files,
        int epoch,
        @Nullable String snapshotToken,
        @Nullable ArchiveCut cut,
        Layout layout) {
    /** Where the data files are, and whether they are compressed. */
    public enum Layout {
        /** In {@code data/}, with a manifest. */
        EXPORT,
        /** At their keys below {@code directory}. */
        GZIP_OBJECTS,
        PLAIN_OBJECTS;

        /** The reader closes {@code input}, which has the content of {@code file}. */
        DataFileReader createReader(Location file, InputStream input) throws IOException {
            try {
                return new DataFileReader(file, this == PLAIN_OBJECTS ? input : new GZIPInputStream(input, 16 << 10));
            } catch (IOException | RuntimeException exception) {
                input.close();
                throw exception;
            }
        }
    }

    public TableExport(
            TableSchema schema,
            Location directory,
            List<DataFile> files,
            int epoch,
            @Nullable String snapshotToken,
            @Nullable ArchiveCut cut) {
        this(schema, directory, files, epoch, snapshotToken, cut, Layout.EXPORT);
    }

    /** Only an export that Wold wrote has the members with the prefix {@code wold}, since release 0.3.0. */
    private record Summary(
            String tableArn,

            long itemCount,
            @JsonSetter(nulls = Nulls.SET) @Nullable String woldTableId,
            @JsonSetter(nulls = Nulls.SET) @Nullable Integer woldEpoch,
            @JsonSetter(nulls = Nulls.SET) @Nullable String woldSnapshotToken) {}

    /** {@code keys} come from the command line: a DynamoDB export does not name its table's keys. */
    public static List<TableExport> readExports(Location inputDirectory, List<KeyAttribute> keys, FileCipher cipher) {
        var backup = new BackupDirectory(inputDirectory);
        if (backup.getManifestFile().exists()) {
            if (!keys.isEmpty()) {
                throw new CommandException("--partition-key is only for a DynamoDB export; " + backup.getManifestFile()
                        + " names the keys");
            }
            return readBackup(backup, cipher, false);
        }
        if (backup.getPartDirectory().exists()
                || !backup.getPartDirectory().listNames().isEmpty()) {
            throw new CommandException("the backup in " + inputDirectory + " is incomplete: it has no backup.json");
        }
        return List.of(readDynamoDbExport(findSummary(inputDirectory), keys, cipher));
    }

    public static List<TableExport> readExports(Location inputDirectory, List<KeyAttribute> keys) {
        return readExports(inputDirectory, keys, FileCipher.PLAINTEXT);
    }

    /** Unlike {@link #readExports}, it accepts the unsigned base without data files that release 0.4.0 wrote for empty tables. */
    public static List<TableExport> readBase(Location directory, FileCipher cipher) {
        return readBackup(new BackupDirectory(directory), cipher, true);
    }

    /** Only release 0.4.0 wrote encrypted data files without signing their manifest. */
    private static void authenticateManifest(
            Location file, byte[] content, List<TableExport> exports, FileCipher cipher, boolean acceptsNoFiles) {
        if (ManifestSignature.verifySignature(file, content, cipher)
                || cipher.keys().isEmpty()) {
            return;
        }
        if (!acceptsNoFiles && exports.stream().allMatch(export -> export.files.isEmpty())) {
            throw new CommandException(
                    file + " has neither a signature nor a data file; if that is expected, omit the key");
        }
        if (exports.stream()
                .anyMatch(export ->
                        export.files.stream().anyMatch(data -> data.hasSignedManifest(export.directory, cipher)))) {
            throw new CommandException(file + " was changed or is damaged: its signature is missing");
        }
    }

    /** Returns this export with the settings and indexes of {@code target}. */
    public TableExport withDefinitionOf(TableSchema target) {
        return new TableExport(schema.withDefinitionOf(target), directory, files, epoch, snapshotToken, cut, layout);
    }

    public long countItems() {
        return files.stream().mapToLong(DataFile::itemCount).sum();
    }

    Location locateFile(DataFile file) {
        return layout == Layout.EXPORT ? file.resolvePath(directory) : directory.resolve(file.dataFileS3Key());
    }

    /** Returns a checksum of the keys and the files, by which a restore recognizes its own earlier run. */
    String computeFingerprint() {
        return DataFile.computeMd5(JsonFiles.encodeLines(
                List.of(schema.keys(), cut == null ? files : cut.formatId() + " " + schema.tableId())));
    }

    /**
     * Returns a checksum of the table's identity, indexes and settings, in which backups with the same files can differ. Returns nothing for a
     * cut, which determines them.
     */
    Optional<String> computeSchemaChecksum() {
        return cut == null
                ? Optional.of(DataFile.computeMd5(JsonFiles.encodeLines(List.of(schema))))
                : Optional.empty();
    }

    /** Returns whether {@code cluster} has made the writes that this export contains, so that it has their outcomes. */
    boolean isInHistoryOf(ClusterClient cluster) {
        return cut != null
                ? cut.isInHistoryOf(cluster)
                : snapshotToken != null && SnapshotLease.isReleased(cluster, snapshotToken);
    }

    private static List<TableExport> readBackup(BackupDirectory backup, FileCipher cipher, boolean acceptsNoFiles) {
        byte[] content = JsonFiles.readBytes(backup.getManifestFile());
        int version = JsonFiles.parseValue(backup.getManifestFile(), content, JsonNode.class)
                .path("version")
                .asInt(0);
        if (version != BackupManifest.VERSION) {
            throw new CommandException("%s has version=%d, expected %d"
                    .formatted(backup.getManifestFile(), version, BackupManifest.VERSION));
        }
        BackupManifest manifest = JsonFiles.parseValue(backup.getManifestFile(), content, BackupManifest.class);
        List<TableExport> exports = manifest.tables().stream()
                .map(table -> new TableExport(
                        table.schema(),
                        backup.getExportDirectory(table.schema().name()),
                        table.files(),
                        manifest.epoch(),
                        manifest.snapshotToken(),
                        null))
                .toList();
        authenticateManifest(backup.getManifestFile(), content, exports, cipher, acceptsNoFiles);
        return exports;
    }

    private static Location findSummary(Location inputDirectory) {
        List<Location> summaries = inputDirectory.listFiles().stream()
                .filter(file -> file.getName().equals(BackupDirectory.SUMMARY_NAME))
                .limit(2)
                .toList();
        if (summaries.isEmpty()) {
            throw new CommandException(
                    inputDirectory + " has no complete backup or export: found neither backup.json nor "
                            + BackupDirectory.SUMMARY_NAME);
        }
        if (summaries.size() > 1) {
            throw new CommandException("--input must name one backup or export, but it contains " + summaries);
        }
        return summaries.getFirst();
    }

    private static TableExport readDynamoDbExport(Location summaryFile, List<KeyAttribute> keys, FileCipher cipher) {
        byte[] content = JsonFiles.readBytes(summaryFile);
        JsonNode json = JsonFiles.parseValue(summaryFile, content, JsonNode.class);
        String kind = json.path("exportType").stringValue("FULL_EXPORT") + " in "
                + json.path("outputFormat").stringValue("no format");
        if (!kind.equals("FULL_EXPORT in DYNAMODB_JSON")) {
            throw new CommandException(summaryFile + " describes " + kind + ", expected FULL_EXPORT in DYNAMODB_JSON");
        }
        Summary summary = JsonFiles.parseValue(summaryFile, content, Summary.class);
        Location fileList = summaryFile.getParent().resolve(BackupDirectory.FILE_LIST_NAME);
        byte[] fileListContent = JsonFiles.readBytes(fileList);
        if (!cipher.keys().isEmpty()
                && json.has("woldFileListMd5")
                && !json.path("woldFileListMd5").asString().equals(DataFile.computeMd5(fileListContent))) {
            throw new CommandException(
                    fileList + " was changed or is damaged: it differs from woldFileListMd5 in " + summaryFile);
        }
        List<DataFile> files = JsonFiles.parseLines(fileList, fileListContent, DataFile.class);
        long itemCount = files.stream().mapToLong(DataFile::itemCount).sum();
        if (itemCount != summary.itemCount()) {
            throw new CommandException(
                    "%s lists %d items, expected itemCount=%d".formatted(fileList, itemCount, summary.itemCount()));
        }
        if (keys.isEmpty()) {
            throw new CommandException(
                    "a DynamoDB export does not name its keys; pass --partition-key NAME:TYPE, and --sort-key if the table has one");
        }
        String tableName = summary.tableArn().substring(summary.tableArn().lastIndexOf('/') + 1);
        var export = new TableExport(
                TableSchema.createWithTableId(tableName, keys, summary.woldTableId()),
                summaryFile.getParent(),
                files,
                Objects.requireNonNullElse(summary.woldEpoch(), 0),
                summary.woldSnapshotToken(),
                null);
        authenticateManifest(summaryFile, content, List.of(export), cipher, false);
        return export;
    }
}
