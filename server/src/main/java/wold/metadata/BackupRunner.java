package wold.metadata;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.metadata.rights.Right;
import wold.metadata.rights.Rights;

/**
 * The one process that runs the cluster's backups. Each start has a new epoch, and with it a new access key, so an earlier
 * process can change nothing in the cluster.
 *
 * @param nodeId 0 if no process may run
 * @param reportCount of this epoch. The other nodes take over once it stands still
 * @param failure why the continuous backup or the process does not work, or empty; it outlives the epoch
 */
public record BackupRunner(long epoch, int nodeId, String secret, long reportCount, String failure) {
    public static final BackupRunner NONE = new BackupRunner(0, 0, "", 0, "");

    private static final String KEY_ID_PREFIX = "WOLDBACKUPRUNNER";
    private static final Rights RIGHTS =
            new Rights(Rights.ALL.mask() & ~Rights.createFrom(Right.MANAGE_KEYS).mask(), Set.of());

    /** Returns the process's key if it has {@code id}. Its last use is never recorded. */
    public @Nullable AccessKey findAccessKey(String id) {
        return nodeId != 0 && id.equals(getKeyId())
                ? new AccessKey(id, secret, RIGHTS, "backup-runner", 0, 0, Long.MAX_VALUE)
                : null;
    }

    public String getKeyId() {
        return KEY_ID_PREFIX + epoch;
    }

    public boolean isRequester(@Nullable Requester requester) {
        return requester != null
                && requester
                        .accessKey()
                        .isSameKey(findAccessKey(requester.accessKey().id()));
    }

    public BackupRunner withoutProcess() {
        return new BackupRunner(epoch, 0, "", 0, "");
    }

    @Override
    public String toString() {
        return "BackupRunner[epoch=" + epoch + ", nodeId=" + nodeId + ", reportCount=" + reportCount + "]";
    }

    void writeTo(ByteWriter writer) {
        ClusterMapCodec.writeString(writer.writeVarint(epoch).writeVarint(nodeId), secret);
        ClusterMapCodec.writeString(writer.writeVarint(reportCount), failure);
    }

    static BackupRunner readFrom(ByteReader reader) {
        return new BackupRunner(
                reader.readVarlong(),
                reader.readVarint(),
                ClusterMapCodec.readString(reader),
                reader.readVarlong(),
                ClusterMapCodec.readString(reader));
    }
}
