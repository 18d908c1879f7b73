package wold.metadata;

import static wold.metadata.ClusterMapCodec.readList;
import static wold.metadata.ClusterMapCodec.readString;
import static wold.metadata.ClusterMapCodec.writeList;
import static wold.metadata.ClusterMapCodec.writeString;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.List;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/**
 * Where and how the cluster writes its own backups. It holds no secret. An empty string or list, or 0, selects the default.
 *
 * @param destination {@code s3://BUCKET/PREFIX}, or a directory, relative to that of the runner's {@code cluster.toml}
 * @param buckets those that exports and imports may name; a trailing {@code *} matches any suffix
 * @param nodeNames the nodes that may start the runner, in order of preference
 */
@RecordBuilder
public record BackupConfiguration(
        String destination,
        String s3Endpoint,
        String s3Region,
        boolean isEncrypted,
        List<String> buckets,
        List<String> nodeNames,
        String workDirectory,
        int baseIntervalSeconds,
        int maxMibPerSecond,
        boolean skipsTokenWait) {
    public static final String S3_SCHEME = "s3://";

    /** That of a cluster whose nodes all run on one machine, until an operator sets another. */
    public static final BackupConfiguration LOCAL =
            new BackupConfiguration("backups", "", "", true, List.of(), List.of(), "", 0, 0, false);

    /** Returns whether each bucket of an export or import is a subdirectory of the destination. */
    public boolean hasDirectoryBuckets() {
        return buckets.isEmpty() && !destination.startsWith(S3_SCHEME);
    }

    /** The destination's own bucket is excluded, because it has the items of all tables. */
    public boolean allowsBucket(String bucket) {
        return hasDirectoryBuckets()
                || (!(destination + "/").startsWith(S3_SCHEME + bucket + "/")
                        && buckets.stream()
                                .anyMatch(pattern -> pattern.endsWith("*")
                                        ? bucket.startsWith(pattern.substring(0, pattern.length() - 1))
                                        : bucket.equals(pattern)));
    }

    void writeTo(ByteWriter writer) {
        List.of(destination, s3Endpoint, s3Region).forEach(text -> writeString(writer, text));
        writeList(writer.writeBoolean(isEncrypted), buckets, ClusterMapCodec::writeString);
        writeList(writer, nodeNames, ClusterMapCodec::writeString);
        writeString(writer, workDirectory);
        writer.writeVarint(baseIntervalSeconds).writeVarint(maxMibPerSecond).writeBoolean(skipsTokenWait);
    }

    static BackupConfiguration readFrom(ByteReader reader) {
        return new BackupConfiguration(
                readString(reader),
                readString(reader),
                readString(reader),
                reader.readBoolean(),
                readList(reader, ClusterMapCodec::readString),
                readList(reader, ClusterMapCodec::readString),
                readString(reader),
                reader.readVarint(),
                reader.readVarint(),
                reader.readBoolean());
    }
}
