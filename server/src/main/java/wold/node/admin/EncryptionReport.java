package wold.node.admin;

import java.util.List;
import wold.storage.KeyRotation;

/** The response of {@code DescribeEncryption}: a node's keys, and what else can hold plaintext or a deleted item. */
public record EncryptionReport(
        int nodeId,
        KeyRotation.Status keys,
        int quarantinedStateCount,
        List<String> deletedTables,
        List<String> indexesWithDuplicateKey,
        List<Replica> replicas) {

    /** The replica has applied the entries through {@code finishedIndex}, and keeps none of their attempts and votes. */
    public record Replica(
            int shard, long lastIndex, long finishedIndex, long tokenOutcomeCount, boolean hasBackupSnapshot) {}
}
