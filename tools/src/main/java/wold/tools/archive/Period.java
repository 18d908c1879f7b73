package wold.tools.archive;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import wold.tools.backup.DataFile;
import wold.tools.backup.JsonFiles;
import wold.tools.backup.TableExport;
import wold.tools.backup.TableSchema;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;
import wold.tools.encryption.ManifestSignature;
import wold.tools.location.Location;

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
        Location path,
        FileCipher cipher,
        String archiveId,
        @Nullable Long signedStartTimestamp) {
    /** Precedes the checksum of a {@link DeltaLine} and of a signed period's first line, so that release 0.4.0 neither misreads nor continues the index. */
    private static final String VERSION_5_PREFIX = "+";

    private static final String BASE_NAME = "base";

    /**
     * The content of {@code period.json}.
     *
     * @param streamArn names the cluster's stream of all tables
     * @param nextTableNumber the tables from it on have no write before the period
     * @param signing null in a period without signatures
     * @param earliestMillisByTableId the {@link TableWindows} at its start; null before release 0.6.0
     */
    record Header(
            String streamArn,
            int nextTableNumber,
            @JsonSetter(nulls = Nulls.SET) @Nullable Signing signing,

            @JsonInclude(JsonInclude.Include.NON_NULL) @JsonSetter(nulls = Nulls.SET) @Nullable
            Map<String, Long> earliestMillisByTableId) {
        Header(String streamArn, int nextTableNumber, @Nullable Signing signing) {
            this(streamArn, nextTableNumber, signing, null);
        }
    }

    /** {@code startTimestamp} is that of the first checkpoint. */
    record Signing(long startTimestamp, boolean continuesUnsignedPeriod) {}

    /** The base has no write above {@code timestamp}, which the cluster passed before {@code wallMillis}. Release 0.4.0 wrote no {@code manifestMd5}. {@code nameSuffix} is that of its directory, if any. */
    record BaseEnd(
            long timestamp,
            long wallMillis,
            Map<Integer, String> tableNames,
            int nextTableNumber,
            @JsonSetter(nulls = Nulls.SET) @Nullable String manifestMd5,

            @JsonInclude(JsonInclude.Include.NON_NULL) @JsonSetter(nulls = Nulls.SET) @Nullable
            String nameSuffix) {
        /** Returns whether the base and the later changes have all items of the table. */
        boolean coversTable(int number) {
            return number >= nextTableNumber || tableNames.containsKey(number);
        }
    }

    /** Verifies nothing. The period counts as unsigned if its header is damaged, which {@link #readHeader} reports. */
    static Period openPeriod(Location path, FileCipher cipher, String archiveId) {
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
        return Integer.parseInt(path.getName());
    }

    /** Returns the cipher for the period's new files. */
    FileCipher getWritingCipher() {
        return isSigned() ? cipher : cipher.withoutSignatures();
    }

    static String computeManifestMd5(Location baseDirectory) {
        return DataFile.computeMd5(JsonFiles.readBytes(baseDirectory.resolve("backup.json")));
    }

    /** The base must be complete. */
    List<TableExport> readBaseExports() {
        BaseEnd end = readBaseEnd().orElseThrow();
        Location directory = getBaseDirectory(end);
        List<TableExport> exports = TableExport.readBase(directory, cipher);
        if (isSigned() && !computeManifestMd5(directory).equals(end.manifestMd5())) {
            throw new CommandException(directory + " is another backup than base.json names: it fails authentication");
        }
        return exports;
    }

    Location getBaseDirectory(String nameSuffix) {
        return path.resolve(BASE_NAME + nameSuffix);
    }

    Location getBaseDirectory(BaseEnd end) {
        return getBaseDirectory(Objects.requireNonNullElse(end.nameSuffix(), ""));
    }

    /** Deletes the attempts of other archivers. The base must be complete, so that none of those can become it. */
    void deleteOtherBases() {
        String completeName = getBaseDirectory(readBaseEnd().orElseThrow()).getName();
        path.listNames().stream()
                .filter(name -> name.matches(BASE_NAME + "(-[0-9a-f]+)?") && !name.equals(completeName))
                .forEach(name -> path.resolve(name).deleteTree());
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
        return getIndexFile().exists();
    }

    void createFiles(Header header, Checkpoint first) {
        path.resolve("data").createDirectories();
        writeFile("period.json", header);
        getIndexFile().writeNewFile(encodeLine(first, 0, null));
        path.resolve("..").sync();
    }

    void deleteFiles() {
        if (hasIndex()) {
            getIndexFile().deleteTree();
            path.sync();
        }
        path.deleteTree();
    }

    /** Returns nothing until the base is complete. */
    Optional<BaseEnd> readBaseEnd() {
        return Optional.of(path.resolve("base.json"))
                .filter(Location::exists)
                .map(_ -> readFile("base.json", BaseEnd.class));
    }

    void writeBaseEnd(BaseEnd end) {
        writeFile("base.json", end);
    }

    /**
     * The checkpoint's files must be synced, and {@code previous} must have its tables. Fails unless it is the last checkpoint.
     * From cluster version 5 on, the line has only the tables that have changed.
     */
    void appendCheckpoint(Checkpoint checkpoint, Checkpoint previous) throws IOException {
        if (!checkpoint.files().isEmpty()) {
            path.resolve("data").sync();
        }
        new IndexFiles(path).appendLine((lastLine, offset) -> {
            if (!lastLine.contains("\"timestamp\":" + previous.timestamp() + ",\"wallMillis\":" + previous.wallMillis()
                    + ",\"files\":")) {
                throw new FileAlreadyExistsException(
                        getIndexFile().toString(), null, "another archiver has appended to it");
            }
            return encodeLine(checkpoint, offset, previous);
        });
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
        var position = new Object() {
            @Nullable
            Checkpoint previous;

            int lineCount;
            long offset;
        };
        new IndexFiles(path).visitLines(line -> {
            Checkpoint checkpoint = decodeLine(
                    new String(line, StandardCharsets.UTF_8), position.offset, position.lineCount, position.previous);
            visitor.accept(checkpoint, position.lineCount++);
            position.previous = checkpoint;
            position.offset += line.length + 1;
        });
        if (position.lineCount == 0) {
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

    private Location getIndexFile() {
        return new IndexFiles(path).getFirstFile();
    }

    /** Adds the ids of the keys that have signed the index. Those of the other files are among them. */
    void addSigningKeyIds(Set<String> keyIds) throws IOException {
        new IndexFiles(path).visitLines(line -> {
            byte[] terminated = Arrays.copyOf(line, line.length + 1);
            terminated[line.length] = '\n';
            Optional.ofNullable(ManifestSignature.readKeyId(terminated)).ifPresent(keyIds::add);
        });
    }

    private <T> T readFile(String name, Class<T> type) {
        byte[] content = JsonFiles.readBytes(path.resolve(name));
        T value = JsonFiles.parseValue(path.resolve(name), content, type);
        verifySignature(name, 0, content);
        return value;
    }

    private void writeFile(String name, Object value) {
        path.resolve(name).writeNewFile(encodeSigned(name, 0, value));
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
