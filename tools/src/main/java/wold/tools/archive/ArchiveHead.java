package wold.tools.archive;

import java.io.IOException;
import java.util.List;
import wold.tools.backup.JsonFiles;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.ManifestSignature;
import wold.tools.location.Location;

/** The signed content of {@code head.json}: a restorable checkpoint. It follows the index, and shows the removal of the last lines or periods. */
record ArchiveHead(int periodNumber, long timestamp) {
    static final ArchiveHead NONE = new ArchiveHead(0, 0);

    /** Returns {@link #NONE} unless the archive has a signed period. Call it before reading any index. */
    static ArchiveHead readHead(ArchiveDirectory archive) throws IOException {
        if (!hasSignedPeriod(archive)) {
            return NONE;
        }
        Location file = getFile(archive);
        byte[] content = file.exists() ? JsonFiles.readBytes(file) : new byte[0];
        if (!ManifestSignature.verifySignature(file, content, formatContext(archive), archive.cipher())) {
            throw new CommandException(
                    "the latest time is unknown, because %s is missing or fails authentication; choose a time. The archive covers %s"
                            .formatted(file, Coverage.readCoverage(archive).describeWindows()));
        }
        return JsonFiles.parseValue(file, content, ArchiveHead.class);
    }

    /** Must precede the first signed period. */
    static void initializeHead(ArchiveDirectory archive) {
        if (!hasSignedPeriod(archive)) {
            NONE.writeHead(archive);
        }
    }

    /** Keeps the file if it names a later checkpoint, which another archiver has appended. */
    void writeHead(ArchiveDirectory archive) {
        String context = formatContext(archive);
        getFile(archive)
                .updateFile(content -> isPassedBy(content, context, archive)
                        ? content
                        : ManifestSignature.addSignature(
                                JsonFiles.encodeLines(List.of(this)), context, archive.cipher()));
    }

    private boolean isPassedBy(byte[] content, String context, ArchiveDirectory archive) {
        try {
            ArchiveHead stored = JsonFiles.parseValue(getFile(archive), content, ArchiveHead.class);
            return ManifestSignature.verifySignature(getFile(archive), content, context, archive.cipher())
                    && stored.periodNumber >= periodNumber
                    && stored.timestamp >= timestamp;
        } catch (CommandException _) {
            return false;
        }
    }

    /** Throws if {@code latest} precedes this checkpoint. */
    void requireReached(CheckpointInterval latest, Coverage coverage) {
        int number = latest.getPeriod().getNumber();
        if (number < periodNumber || (number == periodNumber && latest.after().timestamp() < timestamp)) {
            throw new CommandException(
                    "the archive fails authentication: head.json names timestamp=%d in period %d, which is not restorable. To accept that loss, choose a time. The archive covers %s"
                            .formatted(timestamp, periodNumber, coverage.describeWindows()));
        }
    }

    private static boolean hasSignedPeriod(ArchiveDirectory archive) {
        return !archive.cipher().keys().isEmpty()
                && archive.listPeriods().stream().anyMatch(Period::isSigned);
    }

    private static Location getFile(ArchiveDirectory archive) {
        return archive.path().resolve("head.json");
    }

    private static String formatContext(ArchiveDirectory archive) {
        return "head " + archive.readManifest().archiveId();
    }
}
