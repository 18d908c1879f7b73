package wold.storage.environment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.runtime.Disk;
import wold.runtime.Versions;
import wold.storage.format.Envelope;

/**
 * Names the cluster and node that own the disk, and the lineage of its log and store. It is written last when a disk is
 * formatted and deleted when damage is found, so a disk without it holds nothing usable.
 */
public final class OwnerFile {
    static final String NAME = "owner";

    private static final int MAX_BYTES = 1 << 16;

    /** {@code dataFormat} covers the whole data directory. */
    public record Content(int dataFormat, long lineage) {}

    private OwnerFile() {}

    public static void write(Disk disk, String clusterId, int nodeId, long lineage) {
        byte[] content = Envelope.appendChecksum(Envelope.begin(Versions.DATA_FORMAT)
                .writeBytes(clusterId.getBytes(UTF_8))
                .writeInt(nodeId)
                .writeLong(lineage));
        try (Disk.File file = disk.openFile(NAME)) {
            file.write(ByteBuffer.wrap(content), 0);
            file.sync();
        }
    }

    /** Returns null if the file is missing or damaged, and throws if it names another owner or an unknown format. */
    public static @Nullable Content readContent(Disk disk, String clusterId, int nodeId) {
        int finalizedVersion = VersionFile.readVersion(disk);
        checkNotNewer(finalizedVersion);
        if (!disk.listFiles().contains(NAME)) {
            return null;
        }
        byte[] content;
        try (Disk.File file = disk.openFile(NAME)) {
            content = new byte[(int) Math.min(file.getSize(), MAX_BYTES)];
            file.read(ByteBuffer.wrap(content), 0);
            // The process that wrote it may have crashed before its sync.
            file.sync();
        }
        ByteReader body = Envelope.openAnyVersion(content);
        if (body == null) {
            return null;
        }
        int dataFormat = Math.max(finalizedVersion, Byte.toUnsignedInt(content[0]));
        checkNotNewer(dataFormat);
        if (dataFormat < Versions.MIN_DATA_FORMAT) {
            throw new IllegalStateException(Versions.DESCRIPTION + " is too new for a data directory with data format="
                    + dataFormat + "; first start a release that supports cluster versions " + dataFormat + " to "
                    + (dataFormat + 1) + ", and run `wold cluster finalize`");
        }
        String ownerClusterId = new String(body.readBytes(), UTF_8);
        int ownerNodeId = body.readInt();
        if (!ownerClusterId.equals(clusterId) || ownerNodeId != nodeId) {
            throw new IllegalStateException(
                    "the data directory belongs to nodeId=%d of cluster=%s, not to nodeId=%d of cluster=%s"
                            .formatted(ownerNodeId, ownerClusterId, nodeId, clusterId));
        }
        return new Content(dataFormat, body.readLong());
    }

    private static void checkNotNewer(int dataFormat) {
        if (dataFormat > Versions.SUPPORTED.max()) {
            throw new IllegalStateException(
                    Versions.DESCRIPTION + " is too old for a data directory with data format=" + dataFormat
                            + "; a finalized upgrade cannot be rolled back, so start a release that supports cluster version "
                            + dataFormat);
        }
    }
}
