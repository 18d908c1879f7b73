package wold.node.warmup;

import wold.item.Digest;
import wold.item.KeyLayout;
import wold.node.NodeLoop;
import wold.runtime.KeyRange;
import wold.transaction.snapshot.SnapshotClient;
import wold.transaction.snapshot.SnapshotResult;

/**
 * Creates, reads and releases one snapshot of a {@link ShadowCluster}. Without it, a node's first backup deoptimizes the
 * commit path on all nodes at once (journal/backup.md).
 */
final class ShadowBackup {
    private static final int LEASE_MILLIS = 2_000;
    private static final int PAGE_ROWS = 64;

    private final NodeLoop loop;
    private final SnapshotClient snapshots;
    private final Digest token;
    private final Runnable onPage;
    private int runningReadCount;

    ShadowBackup(NodeLoop loop, Digest token, Runnable onPage) {
        this.loop = loop;
        this.token = token;
        this.onPage = onPage;
        snapshots = loop.getTransactions().getSnapshots();
    }

    void createSnapshot() {
        snapshots.createSnapshot(token, LEASE_MILLIS, result -> {
            if (result instanceof SnapshotResult.Created(int epoch)) {
                loop.getCatalog().getTables().forEach(table -> readFirstPages(epoch, table.id()));
            }
        });
    }

    private void readFirstPages(int epoch, int tableId) {
        int shardCount = snapshots.getShardCount();
        for (int shard = 0; shard < shardCount; shard++) {
            var range = new KeyRange(
                    KeyLayout.createBound(tableId, shard, shardCount),
                    KeyLayout.createBound(tableId, shard + 1, shardCount));
            runningReadCount++;
            snapshots.readPage(epoch, range, PAGE_ROWS, result -> {
                if (result instanceof SnapshotResult.Page) {
                    onPage.run();
                }
                if (--runningReadCount == 0) {
                    snapshots.releaseShards(token, 0, shardCount, _ -> {});
                }
            });
        }
    }
}
