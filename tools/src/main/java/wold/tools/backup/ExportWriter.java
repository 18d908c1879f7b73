package wold.tools.backup;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import wold.tools.encryption.FileCipher;
import wold.tools.location.Location;

/**
 * Writes a table's files in plaintext, where DynamoDB puts an export. Several attempts can overlap: each has its own data files, and the
 * first list of files counts.
 */
public record ExportWriter(Location bucket, String bucketName, String prefix, ExportSummary summary) {
    private static final int CONCURRENCY = 4;

    /** Returns the export's directory in its bucket. */
    public String getExportKey() {
        return (prefix.isEmpty() || prefix.endsWith("/") ? prefix : prefix + "/") + "AWSDynamoDB/" + summary.exportId();
    }

    /** {@code cipher} decrypts the files of {@code export}. */
    public void writeExport(TableExport export, FileCipher cipher) {
        Location directory = bucket.resolve(getExportKey());
        Location data = directory.resolve("data");
        Location fileList = directory.resolve(BackupDirectory.FILE_LIST_NAME);
        if (!fileList.exists()) {
            data.createDirectories();
            List<DataFile> copies = export.files().stream()
                    .gather(Gatherers.mapConcurrent(CONCURRENCY, file -> copyFile(export, file, cipher)))
                    .toList();
            data.sync();
            fileList.writeNewFile(JsonFiles.encodeLines(copies));
        }
        List<DataFile> files = JsonFiles.parseLines(fileList, JsonFiles.readBytes(fileList), DataFile.class);
        // Query engines read every file of the directory.
        Set<Location> listedFiles =
                files.stream().map(file -> file.resolvePath(directory)).collect(Collectors.toSet());
        data.listFiles().stream().filter(file -> !listedFiles.contains(file)).forEach(Location::deleteTree);
        Location summaryFile = directory.resolve(BackupDirectory.SUMMARY_NAME);
        if (!summaryFile.exists()) {
            summaryFile.writeNewFile(JsonFiles.encodeLines(List.of(summary.createJson(getExportKey(), files)
                    .put("s3Bucket", bucketName)
                    .put("s3Prefix", prefix.isEmpty() ? null : prefix)
                    .put("exportType", "FULL_EXPORT")
                    .put("woldTableId", summary.tableId()))));
        }
    }

    private DataFile copyFile(TableExport export, DataFile file, FileCipher cipher) {
        String key = getExportKey() + "/data/" + UUID.randomUUID() + ".json.gz";
        MessageDigest md5 = DataFile.createMd5();
        try (InputStream input = cipher.openInput(export.locateFile(file));
                Location.NewFile copy = bucket.resolve(key).createFile()) {
            input.transferTo(new DigestOutputStream(copy.getOutput(), md5));
            copy.commitFile();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + bucket.resolve(key), exception);
        }
        return DataFile.createFrom(file.itemCount(), md5.digest(), key);
    }
}
