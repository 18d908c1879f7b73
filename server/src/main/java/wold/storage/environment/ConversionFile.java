package wold.storage.environment;

import java.util.Optional;
import wold.runtime.CommitWitness.Conversion;
import wold.runtime.Disk;
import wold.storage.format.Envelope;

/**
 * Stores a {@link Conversion} in the data directory before its format changes, so that the witness learns of it even if the
 * process crashes before it has loaded every replica.
 */
public final class ConversionFile {
    private static final String NAME = "conversion";
    private static final int VERSION = 1;
    private static final int MAX_BYTES = 1 << 24;

    private ConversionFile() {}

    /** Keeps the marker identity of an interrupted attempt, which has cleared the marker. */
    public static void writeConversion(Disk disk, Conversion conversion) {
        long markerIdentity = readConversion(disk)
                .filter(stored -> stored.sequence() == conversion.sequence() && conversion.markerIdentity() == 0)
                .orElse(conversion)
                .markerIdentity();
        EnvelopeFile.writeBody(
                disk,
                NAME,
                Envelope.begin(VERSION)
                        .writeLong(conversion.sequence())
                        .writeLong(markerIdentity)
                        .writeBytes(conversion.format2Records()));
    }

    /** Returns nothing if the directory was never converted, or the file is damaged. */
    public static Optional<Conversion> readConversion(Disk disk) {
        return Optional.ofNullable(EnvelopeFile.readBody(disk, NAME, VERSION, MAX_BYTES))
                .map(body -> new Conversion(body.readLong(), body.readLong(), body.readBytes()));
    }
}
