package wold.storage.environment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.OptionalLong;
import wold.runtime.ByteReader;
import wold.runtime.Disk;
import wold.storage.format.Envelope;

/**
 * Names the cluster and node that own the disk, and the lineage of its log and store. It is written last when a disk is
 * formatted and deleted when damage is found, so a disk without it holds nothing usable.
 */
public final class OwnerFile {
    static final String NAME = "owner";
    private static final int VERSION = 1;
    private static final int MAX_BYTES = 1 << 16;

    private OwnerFile() {}

    public static void write(Disk disk, String clusterId, int nodeId, long lineage) {
        byte[] content = Envelope.appendChecksum(Envelope.begin(VERSION)
                .writeBytes(clusterId.getBytes(UTF_8))
                .writeInt(nodeId)
                .writeLong(lineage));
        try (Disk.File file = disk.openFile(NAME)) {
            file.write(ByteBuffer.wrap(content), 0);
            file.sync();
        }
    }

    /** Returns nothing if the file is missing or damaged, and throws if it names another owner. */
    public static OptionalLong readLineage(Disk disk, String clusterId, int nodeId) {
        if (!disk.listFiles().contains(NAME)) {
            return OptionalLong.empty();
        }
        byte[] content;
        try (Disk.File file = disk.openFile(NAME)) {
            content = new byte[(int) Math.min(file.getSize(), MAX_BYTES)];
            file.read(ByteBuffer.wrap(content), 0);
            // The process that wrote it may have crashed before its sync.
            file.sync();
        }
        ByteReader body = Envelope.open(content, "owner file", VERSION);
        if (body == null) {
            return OptionalLong.empty();
        }
        String ownerClusterId = new String(body.readBytes(), UTF_8);
        int ownerNodeId = body.readInt();
        if (!ownerClusterId.equals(clusterId) || ownerNodeId != nodeId) {
            throw new IllegalStateException(
                    "the data directory belongs to nodeId=%d of cluster=%s, not to nodeId=%d of cluster=%s"
                            .formatted(ownerNodeId, ownerClusterId, nodeId, clusterId));
        }
        return OptionalLong.of(body.readLong());
    }
}
