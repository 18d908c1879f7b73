package wold.node.admin;

import java.util.List;
import wold.storage.KeyRotation;

/**
 * The response of {@code DescribeEncryption}: a node's keys, and what else can hold plaintext or a deleted item.
 *
 * @param diskIdentity changes if the disk was emptied or may be an old copy
 */
public record EncryptionReport(
        int nodeId,
        long diskIdentity,
        KeyRotation.Status keys,
        int quarantinedStateCount,
        List<String> deletedTables,
        List<String> indexesWithDuplicateKey,
        List<Replica> replicas) {

    /**
     * The replica has applied the entries through {@code finishedIndex}, and keeps none of their attempts and votes.
     *
     * @param isOutdated whether it gets no further entries, because it was moved or predates a recovery
     */
    public record Replica(
            int shard,
            long lastIndex,
            long finishedIndex,
            long tokenOutcomeCount,
            boolean hasBackupSnapshot,
            boolean isOutdated) {}
}
