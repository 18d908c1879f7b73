package wold.tools.archive;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import wold.tools.backup.DataFile;
import wold.tools.backup.JsonFiles;
import wold.tools.backup.TableExport;
import wold.tools.backup.TableSchema;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;
import wold.tools.encryption.ManifestSignature;

/**
 * A directory with one base backup, and the changes from just before that backup until just before the next. Its first checkpoint has no
 * changes, and repeats the last one of the period that it continues.
 *
 * <p>In a signed period, each signature also covers the archive's id, the period's number and its start, and that of an index line
 * the timestamp of the previous line.
 *
 * @param cipher verifies the signatures if it has keys
 * @param signedStartTimestamp that of the header; null in a period without signatures
 */
record Period(
        Path path,
        FileCipher cipher,
        String archiveId,
        @Nullable Long signedStartTimestamp) {
    /** Precedes the checksum of a {@link DeltaLine} and of a signed period's first line, so that release 0.4.0 neither misreads nor continues the index. */
    private static final String VERSION_5_PREFIX = "+";

    /**
     * The content of {@code period.json}.
     *
     * @param streamArn names the cluster's stream of all tables
     * @param nextTableNumber the tables from it on have no write before the period
     * @param signing null in a period without signatures
     */
    record Header(
            String streamArn,
            int nextTableNumber,
            @JsonSetter(nulls = Nulls.SET) @Nullable Signing signing) {}

    /** {@code startTimestamp} is that of the first checkpoint. */
    record Signing(long startTimestamp, boolean continuesUnsignedPeriod) {}

    /** The base has no write above {@code timestamp}, which the cluster passed before {@code wallMillis}. Release 0.4.0 wrote no {@code manifestMd5}. */
    record BaseEnd(
            long timestamp,
            long wallMillis,
            Map<Integer, String> tableNames,
            int nextTableNumber,
            @JsonSetter(nulls = Nulls.SET) @Nullable String manifestMd5) {
        /** Returns whether the base and the later changes have all items of the table. */
        boolean coversTable(int number) {
            return number >= nextTableNumber || tableNames.containsKey(number);
        }
    }

    /** Verifies nothing. The period counts as unsigned if its header is damaged, which {@link #readHeader} reports. */
    static Period openPeriod(Path path, FileCipher cipher, String archiveId) {
        Signing signing;
        try {
            signing = JsonFiles.readValue(path.resolve("period.json"), Header.class)
                    .signing();
        } catch (CommandException _) {
            signing = null;
        } catch (UncheckedIOException exception) {
            if (!(exception.getCause() instanceof NoSuchFileException)) {
                throw exception;
            }
            signing = null;
        }
        return new Period(path, cipher, archiveId, signing == null ? null : signing.startTimestamp());
    }

    boolean isSigned() {
        return signedStartTimestamp != null;
    }

    int getNumber() {
        return Integer.parseInt(path.toFile().getName());
    }

    /** Returns the cipher for the period's new files. */
    FileCipher getWritingCipher() {
        return isSigned() ? cipher : cipher.withoutSignatures();
    }

    String computeManifestMd5() {
        return DataFile.computeMd5(JsonFiles.readBytes(getBaseDirectory().resolve("backup.json")));
    }

    /** The base must be complete. */
    List<TableExport> readBaseExports() {
        List<TableExport> exports = TableExport.readBase(getBaseDirectory(), cipher);
        if (isSigned()
                && !computeManifestMd5().equals(readBaseEnd().orElseThrow().manifestMd5())) {
            throw new CommandException(
                    getBaseDirectory() + " is another backup than base.json names: it fails authentication");
        }
        return exports;
    }

    Path getBaseDirectory() {
        return path.resolve("base");
    }

    Header readHeader() {
        return readFile("period.json", Header.class);
    }

    String readStreamArn() {
        return readHeader().streamArn();
    }

    /** A period continues another without a gap if its first checkpoint has the position of the other's last. */
    String formatPosition(Checkpoint checkpoint) {
        return ArchiveDescription.extractResource(readStreamArn()) + " " + checkpoint.timestamp();
    }

    /** The index is written last, and deleted first. */
    boolean hasIndex() {
        return Files.exists(getIndexFile());
    }

    void createFiles(Header header, Checkpoint first) throws IOException {
        deleteFiles();
        ArchiveDirectory.createPrivateDirectory(path.resolve("data"));
        writeFile("period.json", header);
        JsonFiles.writeFile(getIndexFile(), encodeLine(first, 0, null));
        JsonFiles.syncPath(path.resolve(".."));
    }

    void deleteFiles() throws IOException {
        if (Files.deleteIfExists(getIndexFile())) {
            JsonFiles.syncPath(path);
        }
        IoUtil.delete(path.toFile(), false);
    }

    /** Returns nothing until the base is complete. */
    Optional<BaseEnd> readBaseEnd() {
        return Optional.of(path.resolve("base.json"))
                .filter(Files::exists)
                .map(_ -> readFile("base.json", BaseEnd.class));
    }

    void writeBaseEnd(BaseEnd end) {
        writeFile("base.json", end);
    }

    /**
     * The checkpoint's files must be synced, and {@code previous} must have its tables. Replaces a partial last line, which a crash leaves.
     * From cluster version 5 on, the line has only the tables that have changed.
     */
    void appendCheckpoint(Checkpoint checkpoint, Checkpoint previous) throws IOException {
        if (!checkpoint.files().isEmpty()) {
            JsonFiles.syncPath(path.resolve("data"));
        }
        try (var file = new RandomAccessFile(getIndexFile().toFile(), "rwd")) {
            long length = file.length();
            for (file.seek(length - 1); file.read() != '\n'; file.seek(length - 1)) {
                length--;
            }
            file.setLength(length);
            file.write(encodeLine(checkpoint, length, previous));
        }
    }

    /** Returns at least one checkpoint. They lack their tables, of which the index can have more versions than fit into memory. */
    List<Checkpoint> readCheckpoints() throws IOException {
        List<Checkpoint> checkpoints = new ArrayList<>();
        visitCheckpoints((checkpoint, _) -> checkpoints.add(checkpoint.withoutDefinitions()));
        return checkpoints;
    }

    /** Returns the existing checkpoints from {@code firstIndex} through {@code lastIndex}, with their tables. */
    List<Checkpoint> readCheckpointsWithTables(int firstIndex, int lastIndex) throws IOException {
        List<Checkpoint> checkpoints = new ArrayList<>();
        visitCheckpoints((checkpoint, index) -> {
            if (firstIndex <= index && index <= lastIndex) {
                checkpoints.add(checkpoint);
            }
        });
        return checkpoints;
    }

    /** Passes at least one checkpoint, each with its tables and its index. Ignores a partial last line. */
    void visitCheckpoints(ObjIntConsumer<Checkpoint> visitor) throws IOException {
        Checkpoint previous = null;
        int lineCount = 0;
        long offset = 0;
        var line = new ByteArrayOutputStream();
        byte[] buffer = new byte[64 << 10];
        try (InputStream input = Files.newInputStream(getIndexFile())) {
            for (int length; (length = input.read(buffer)) > 0; ) {
                int start = 0;
                for (int end = 0; end < length; end++) {
                    if (buffer[end] == '\n') {
                        line.write(buffer, start, end - start);
                        previous = decodeLine(line.toString(StandardCharsets.UTF_8), offset, lineCount, previous);
                        visitor.accept(previous, lineCount++);
                        offset += line.size() + 1;
                        line.reset();
                        start = end + 1;
                    }
                }
                line.write(buffer, start, length - start);
            }
        }
        if (lineCount == 0) {
            throw new CommandException(getIndexFile() + " is damaged: it has no complete line");
        }
    }

    /** Returns the checkpoints; or none, after a call of {@code onDamage}, if the index, the header or the end of the base is damaged. */
    List<Checkpoint> readIfUndamaged(Consumer<String> onDamage) throws IOException {
        try {
            var _ = readHeader();
            var _ = readBaseEnd();
            return readCheckpoints();
        } catch (CommandException exception) {
            onDamage.accept(String.valueOf(exception.getMessage()));
        } catch (UncheckedIOException exception) {
            if (!(exception.getCause() instanceof NoSuchFileException)) {
                throw exception;
            }
            onDamage.accept(exception.getMessage() + ": it does not exist");
        }
        return List.of();
    }

    private Path getIndexFile() {
        return path.resolve("index");
    }

    /** Adds the ids of the keys that have signed the index. Those of the other files are among them. */
    void addSigningKeyIds(Set<String> keyIds) throws IOException {
        try (Stream<String> lines = Files.lines(getIndexFile(), StandardCharsets.ISO_8859_1)) {
            lines.map(line -> ManifestSignature.readKeyId((line + "\n").getBytes(StandardCharsets.ISO_8859_1)))
                    .filter(Objects::nonNull)
                    .forEach(keyIds::add);
        }
    }

    private <T> T readFile(String name, Class<T> type) {
        byte[] content = JsonFiles.readBytes(path.resolve(name));
        T value = JsonFiles.parseValue(path.resolve(name), content, type);
        verifySignature(name, 0, content);
        return value;
    }

    private void writeFile(String name, Object value) {
        JsonFiles.writeFile(path.resolve(name), encodeSigned(name, 0, value));
    }

    private byte[] encodeSigned(String name, long previousTimestamp, Object value) {
        return ManifestSignature.addSignature(
                JsonFiles.encodeLines(List.of(value)), formatContext(name, previousTimestamp), getWritingCipher());
    }

    private void verifySignature(String name, long previousTimestamp, byte[] line) {
        if (!cipher.keys().isEmpty()
                && !ManifestSignature.verifySignature(
                        path.resolve(name), line, formatContext(name, previousTimestamp), cipher)
                && isSigned()) {
            throw new CommandException(path.resolve(name) + " lacks a signature: it fails authentication");
        }
    }

    private String formatContext(String name, long previousTimestamp) {
        return "period " + getNumber() + " " + signedStartTimestamp + " " + name + " " + previousTimestamp + " "
                + archiveId;
    }

    private byte[] encodeLine(Checkpoint checkpoint, long offset, @Nullable Checkpoint previous) {
        Object value = checkpoint;
        String prefix = previous == null && isSigned() ? VERSION_5_PREFIX : "";
        if (previous != null && checkpoint.tables() != null) {
            if (checkpoint.requireTables().equals(previous.tables())) {
                value = checkpoint.withTables(null);
            } else if (checkpoint.eventCount() != null) {
                value = DeltaLine.createDelta(checkpoint, previous.requireTables());
                prefix = VERSION_5_PREFIX;
            }
        }
        String json = new String(
                        encodeSigned("index", previous == null ? 0 : previous.timestamp(), value),
                        StandardCharsets.UTF_8)
                .stripTrailing();
        return (prefix + computeChecksum(json, offset) + " " + json + "\n").getBytes(StandardCharsets.UTF_8);
    }

    private Checkpoint decodeLine(String line, long offset, int index, @Nullable Checkpoint previous) {
        String[] fields = line.split(" ", 2);
        // The JSON decides on the form, because the signature does not cover the prefix.
        boolean isDelta = fields.length == 2 && fields[1].startsWith(DeltaLine.JSON_START);
        boolean hasPrefix = isDelta || (index == 0 && line.startsWith(VERSION_5_PREFIX));
        if (fields.length < 2
                || !fields[0].equals((hasPrefix ? VERSION_5_PREFIX : "") + computeChecksum(fields[1], offset))) {
            throw new CommandException("%s is damaged at line %d".formatted(getIndexFile(), index + 1));
        }
        verifySignature(
                "index",
                previous == null ? 0 : previous.timestamp(),
                (fields[1] + "\n").getBytes(StandardCharsets.UTF_8));
        Map<Integer, TableSchema> previousTables = previous == null ? Map.of() : previous.requireTables();
        if (isDelta) {
            return JsonFiles.MAPPER.readValue(fields[1], DeltaLine.class).applyTo(previousTables);
        }
        Checkpoint stored = JsonFiles.MAPPER.readValue(fields[1], Checkpoint.class);
        return stored.withTables(Objects.requireNonNullElse(stored.tables(), previousTables));
    }

    /** It covers the line's {@code offset}, so that a missing line is detected. */
    private static String computeChecksum(String json, long offset) {
        var checksum = new CRC32C();
        checksum.update((offset + json).getBytes(StandardCharsets.UTF_8));
        return Long.toHexString(checksum.getValue());
    }
}
