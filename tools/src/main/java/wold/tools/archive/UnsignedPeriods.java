package wold.tools.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import wold.tools.backup.DataFile;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;
import wold.tools.location.Location;

/**
 * Tells the periods of an encrypted archive that precede cluster version 5 from those whose signatures were removed. The data files of
 * a signed period start with a mark, and only a key can create a file without one.
 */
final class UnsignedPeriods {
    private UnsignedPeriods() {}

    /** Returns whether anything authentic shows that the archive was ever written without signatures. */
    static boolean hasUnsignedHistory(ArchiveDirectory archive) throws IOException {
        for (Period period : archive.listPeriods()) {
            if (period.isSigned() ? continuesUnsignedPeriod(period) : hasUnmarkedFile(period)) {
                return true;
            }
        }
        return false;
    }

    /** {@code periods} and {@code changeFiles} are those of a cut, and at least one period is unsigned. */
    static void requireNoDowngrade(ArchiveDirectory archive, List<Period> periods, List<ChangeFile> changeFiles)
            throws IOException {
        FileCipher cipher = archive.cipher();
        if (periods.getFirst().isSigned()
                || periods.getFirst().readBaseExports().stream()
                        .anyMatch(export -> export.files().stream()
                                .anyMatch(file -> file.hasSignedManifest(export.directory(), cipher)))
                || changeFiles.stream()
                        .anyMatch(change -> !change.period().isSigned()
                                && change.file()
                                        .hasSignedManifest(change.period().path(), cipher))) {
            throw new CommandException("the archive %s fails authentication: the signatures of a period were removed"
                    .formatted(archive.path()));
        }
        if (!hasUnsignedHistory(archive)) {
            throw new CommandException(
                    "the archive %s fails authentication: it has neither signatures for that time, nor an encrypted item from before cluster version 5. If it never had an item, set \"encrypted\" to false in its archive.json, and omit the key"
                            .formatted(archive.path()));
        }
    }

    private static boolean continuesUnsignedPeriod(Period period) throws IOException {
        if (period.readIfUndamaged(_ -> {}).isEmpty()) {
            return false;
        }
        Period.Signing signing = period.readHeader().signing();
        return signing != null && signing.continuesUnsignedPeriod();
    }

    private static boolean hasUnmarkedFile(Period period) {
        return period.path().listFiles().stream()
                .filter(path -> path.toString().endsWith(".json.gz"))
                .anyMatch(file -> isUnmarked(file, period.cipher()));
    }

    private static boolean isUnmarked(Location file, FileCipher cipher) {
        try {
            return !DataFile.hasSignedManifestMark(file, cipher);
        } catch (CommandException | UncheckedIOException _) {
            // A partial file, or one of another key, shows nothing.
            return false;
        }
    }
}
