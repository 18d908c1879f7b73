package wold.node.warmup;

import java.util.ArrayDeque;
import wold.item.Digest;
import wold.node.NodeLoop;
import wold.runtime.KeyRange;
import wold.transaction.backup.SnapshotClient;
import wold.transaction.backup.SnapshotResult;

/**
 * Creates, reads and releases one snapshot of a {@link ShadowCluster}. Without it, a cluster's first backup deoptimizes
 * the commit path on all nodes at once (journal/backup.md).
 */
final class ShadowBackup {
    private static final int LEASE_MILLIS = 10_000;
    private static final int PAGE_ROWS = 64;

    private final NodeLoop loop;
    private final SnapshotClient snapshots;
    private final Digest token;
    private final ArrayDeque<Runnable> dueReads = new ArrayDeque<>();
    private int unreadRangeCount;
    private boolean released;

    ShadowBackup(NodeLoop loop, Digest token) {
        this.loop = loop;
        this.token = token;
        snapshots = loop.getTransactions().getSnapshots();
    }

    boolean isReleased() {
        return released;
    }

    void createSnapshot() {
        snapshots.createSnapshot(token, LEASE_MILLIS, result -> {
            if (result instanceof SnapshotResult.Created(int epoch)) {
                loop.getCatalog().getTables().forEach(table -> queueReads(epoch, table.id()));
            }
        });
    }

    void sendDueReads() {
        while (!dueReads.isEmpty()) {
            dueReads.remove().run();
        }
    }

    private void queueReads(int epoch, int tableId) {
        int shardCount = snapshots.getShardCount();
        for (int shard = 0; shard < shardCount; shard++) {
            KeyRange range = snapshots.createKeyRange(tableId, shard);
            unreadRangeCount++;
            dueReads.add(() -> readFirstPage(epoch, range));
        }
    }

    private void readFirstPage(int epoch, KeyRange range) {
        snapshots.readPage(epoch, range, PAGE_ROWS, result -> {
            if (result == SnapshotResult.Failure.UNAVAILABLE) {
                dueReads.add(() -> readFirstPage(epoch, range));
            } else if (--unreadRangeCount == 0) {
                snapshots.releaseShards(token, 0, snapshots.getShardCount(), _ -> released = true);
            }
        });
    }
}
