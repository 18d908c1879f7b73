package wold.tools.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import tools.jackson.databind.JsonNode;
import wold.tools.backup.JsonFiles;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;
import wold.tools.encryption.ManifestSignature;
import wold.tools.location.Location;

/** The layout of an archive: {@code archive.json}, and numbered periods. Those are authenticated if {@code cipher} has keys. */
record ArchiveDirectory(Location path, FileCipher cipher) {
    private static final int VERSION = 1;

    /** The content of {@code archive.json}. */
    record Manifest(int version, String archiveId, boolean encrypted) {}

    /** Reads any archive without authentication, as for its windows and its retention, which need no key. */
    ArchiveDirectory(Location path) {
        this(path, FileCipher.PLAINTEXT);
    }

    boolean hasManifest() {
        return getManifestFile().exists();
    }

    Manifest readManifest() {
        if (!hasManifest()) {
            throw new CommandException(
                    path + " has no archive.json; expected the output directory of `backup --continuous`");
        }
        int version = JsonFiles.readValue(getManifestFile(), JsonNode.class)
                .path("version")
                .asInt(0);
        if (version != VERSION) {
            throw new CommandException("%s has version=%d, expected %d".formatted(getManifestFile(), version, VERSION));
        }
        return JsonFiles.readValue(getManifestFile(), Manifest.class);
    }

    /** Creates the archive unless it exists. */
    ArchiveLock openForWriting(boolean locksDirectory) throws IOException {
        path.createDirectories();
        if (!hasManifest()
                && path.listNames().stream()
                        .anyMatch(name -> !name.equals(ArchiveLock.FILE_NAME) && !name.endsWith(".tmp"))) {
            throw new CommandException("output directory " + path + " is neither empty nor an archive");
        }
        ArchiveLock lock = locksDirectory ? ArchiveLock.lockIfDirectory(path) : ArchiveLock.NONE;
        if (!hasManifest()) {
            getManifestFile()
                    .writeNewFile(JsonFiles.encodeLines(List.of(new Manifest(
                            VERSION,
                            UUID.randomUUID().toString(),
                            !cipher.keys().isEmpty()))));
            path.resolve("..").sync();
        }
        if (lock.equals(ArchiveLock.NONE)) {
            requireConditionalWrites();
        }
        return lock;
    }

    /** Some servers ignore the conditions, on which an archive without a lock depends. */
    private void requireConditionalWrites() {
        try {
            getManifestFile().writeNewFile(JsonFiles.readBytes(getManifestFile()));
        } catch (UncheckedIOException exception) {
            if (exception.getCause() instanceof FileAlreadyExistsException) {
                return;
            }
            throw exception;
        }
        throw new CommandException(
                "the server of " + path + " ignores If-None-Match, but an archive needs conditional writes");
    }

    void requireMatchingCipher() {
        boolean isEncrypted = readManifest().encrypted();
        if (isEncrypted == cipher.keys().isEmpty()) {
            throw new CommandException("the archive " + path
                    + (isEncrypted
                            ? " is encrypted; pass --key-file or --key-command"
                            : " is not encrypted; if that is expected, omit the key"));
        }
    }

    /** Throws unless {@code cipher} can read the last complete base and all later changes, to which new changes would apply. */
    void requireKeysOfLastBase() throws IOException {
        if (cipher.keys().isEmpty()) {
            return;
        }
        Set<String> missingIds = new TreeSet<>();
        for (Period period : new ArchiveDirectory(path).listPeriods().reversed()) {
            if (period.readIfUndamaged(_ -> {}).isEmpty()) {
                break;
            }
            period.addSigningKeyIds(missingIds);
            // A signed period can have a hundred thousand files.
            if (!period.isSigned()) {
                addKeyIds(period.path().resolve("data"), missingIds);
            }
            Optional<Period.BaseEnd> base = period.readBaseEnd();
            if (base.isPresent()) {
                if (!period.isSigned()) {
                    addKeyIds(period.getBaseDirectory(base.get()), missingIds);
                }
                break;
            }
        }
        cipher.keys().forEach(key -> missingIds.remove(key.getId()));
        if (!missingIds.isEmpty()) {
            throw new CommandException(
                    "the archive %s needs the keys with ids=%s, but the keys have ids=%s; add them, or run `backup --stop-continuous` and choose a new directory"
                            .formatted(path, missingIds, cipher.keys()));
        }
    }

    /** It parses no manifest, so that a damaged or lost file does not keep the archiver from writing the next base. */
    private static void addKeyIds(Location directory, Set<String> keyIds) throws IOException {
        for (Location file : directory.listFiles()) {
            Optional.ofNullable(
                            file.getName().equals("backup.json")
                                    ? ManifestSignature.readKeyId(JsonFiles.readBytes(file))
                                    : FileCipher.readKeyId(file))
                    .ifPresent(keyIds::add);
        }
    }

    /** Returns the periods, oldest first. */
    List<Period> listPeriods() {
        String archiveId = readSignedId();
        return listPeriodNumbers().stream()
                .map(number -> Period.openPeriod(getPeriodDirectory(number), cipher, archiveId))
                .filter(Period::hasIndex)
                .toList();
    }

    /** It skips a directory without an index, which another archiver may be writing. */
    int findNextPeriodNumber() {
        return listPeriodNumbers().stream().reduce(0, Math::max) + 1;
    }

    /** Fails if another archiver has taken {@code number}. */
    Period createPeriod(int number, Period.Header header, Checkpoint first) {
        var period = new Period(
                getPeriodDirectory(number),
                cipher,
                readSignedId(),
                header.signing() == null ? null : header.signing().startTimestamp());
        period.createFiles(header, first);
        return period;
    }

    /** Also deletes what an interrupted creation or deletion has left of a period. */
    void deletePeriodsBefore(int firstNumber) {
        listPeriodNumbers().stream()
                .filter(number -> number < firstNumber)
                .forEach(number -> new Period(getPeriodDirectory(number), cipher, "", null).deleteFiles());
    }

    private List<Integer> listPeriodNumbers() {
        return path.listNames().stream()
                .filter(name -> name.matches("[0-9]{8}"))
                .map(Integer::valueOf)
                .toList();
    }

    private Location getPeriodDirectory(int number) {
        return path.resolve(String.format(Locale.ROOT, "%08d", number));
    }

    private String readSignedId() {
        return cipher.keys().isEmpty() ? "" : readManifest().archiveId();
    }

    private Location getManifestFile() {
        return path.resolve("archive.json");
    }
}
