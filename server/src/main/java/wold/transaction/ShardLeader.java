package wold.transaction;

import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import wold.item.KeyLayout;
import wold.ledger.TokenLedger;
import wold.raft.Replica;
import wold.runtime.ShardStore;

/**
 * A serving leader for one term: its log, and the part of its tail state that is not in the loop's shared tables.
 * Nearly every message finds its shard cold in the CPU cache, so the common case reads this one object.
 */
final class ShardLeader extends LeaderLog {
    final ShardState state;
    final ShardStore store;
    final TokenLedger ledger;
    /** The newest of the marks and plain writes that are pending or not yet applied. */
    @Nullable
    Mark newestMark;
    /** Null while no multi-shard read is between its passes here. */
    @Nullable
    CollectedReads collectedReads;

    private final Long2LongHashMap fenceTermsByShard = new Long2LongHashMap(0);
    private final IntHashSet droppedTableIds = new IntHashSet();
    private long highestFenceTerm;
    private int highestDroppedTableId;

    ShardLeader(Replica replica, LoopServices services, ShardState state) {
        super(replica, services, state.getLedger().getClockMillis());
        this.state = state;
        store = state.getStore();
        ledger = state.getLedger();
        state.getFenceTermsByShard()
                .forEachLong((coordinatorShard, fenceTerm) -> addFence((int) coordinatorShard, fenceTerm));
        state.getDroppedTableIds().forEachInt(this::dropTable);
    }

    void addFence(int coordinatorShard, long fenceTerm) {
        fenceTermsByShard.put(coordinatorShard, fenceTerm);
        highestFenceTerm = Math.max(highestFenceTerm, fenceTerm);
    }

    boolean isFenced(int coordinatorShard, long senderTerm) {
        return senderTerm < highestFenceTerm && senderTerm < fenceTermsByShard.get(coordinatorShard);
    }

    void dropTable(int tableId) {
        droppedTableIds.add(tableId);
        highestDroppedTableId = Math.max(highestDroppedTableId, tableId);
    }

    boolean isTableDropped(byte[] key) {
        int tableId = KeyLayout.getTableId(key);
        return tableId <= highestDroppedTableId && droppedTableIds.contains(tableId);
    }
}
