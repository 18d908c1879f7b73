package wold.storage.environment;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.runtime.Disk;
import wold.storage.format.Envelope;

/**
 * Binds a data directory to a {@code cluster_id}. The {@link OwnerFile} has only a fingerprint of the founders, which two
 * clusters can share. A directory of data format 1 or 2 gets this file at its first start.
 */
public final class ClusterIdFile {
    private static final String NAME = "cluster-id";
    private static final int VERSION = 1;
    private static final int MAX_BYTES = 1 << 16;

    private ClusterIdFile() {}

    /** Throws {@link IllegalStateException} if the disk names another cluster. */
    public static void checkClusterId(Disk disk, String clusterId) {
        String storedId = readClusterId(disk);
        if (storedId != null && !storedId.equals(clusterId)) {
            throw new IllegalStateException(
                    "the data directory belongs to cluster_id=" + storedId + ", not to cluster_id=" + clusterId);
        }
    }

    /** Runs after the disk has been formatted, and before any replica uses it. */
    public static void writeClusterId(Disk disk, String clusterId) {
        if (readClusterId(disk) == null) {
            EnvelopeFile.writeBody(disk, NAME, Envelope.begin(VERSION).writeBytes(clusterId.getBytes(UTF_8)));
        } else {
            // The process that wrote it may have crashed before its sync.
            try (Disk.File file = disk.openFile(NAME)) {
                file.sync();
            }
        }
    }

    /** Returns null if the file is missing or damaged. */
    private static @Nullable String readClusterId(Disk disk) {
        ByteReader body = EnvelopeFile.readBody(disk, NAME, VERSION, MAX_BYTES);
        return body == null ? null : new String(body.readBytes(), UTF_8);
    }
}
