package wold.transaction;

import java.util.List;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import wold.ledger.TokenLedger;
import wold.runtime.ByteReader;
import wold.runtime.ByteWriter;
import wold.runtime.DecodingException;
import wold.runtime.Invariants;
import wold.runtime.KeyRange;
import wold.runtime.ShardStore;
import wold.transaction.Command.Resolution;

/** A shard's state after its committed commands, the same on every replica. */
final class ShardState {
    private static final int FORMAT_VERSION = 1;
    private static final byte[] STATE_KEY = {0, 0, 0, 0, 1};

    /** An attempt between its Begin and its End. It answers for its token even after the ledger's record expires. */
    static final class StoredAttempt {
        final long term;
        final long index;
        final Command.Begin begin;
        Command.@Nullable Decision decision;

        StoredAttempt(long term, long index, Command.Begin begin) {
            this.term = term;
            this.index = index;
            this.begin = begin;
        }
    }

    /** A vote that has not been dropped. */
    static final class StoredVote {
        final long term;
        final long index;
        final Position attempt;
        final List<Reason> reasons;
        /** Empty once the vote is resolved. */
        byte[] changes;

        Resolution resolution;

        StoredVote(long term, long index, Command.Vote vote) {
            this.term = term;
            this.index = index;
            attempt = vote.attempt();
            reasons = vote.reasons();
            changes = vote.changes();
            resolution = reasons.isEmpty() ? Resolution.PENDING : Resolution.RELEASED;
        }
    }

    private final ShardStore store;
    private final TokenLedger ledger;
    private final IndexedQueue<StoredAttempt> attemptsByIndex = new IndexedQueue<>();
    private final IndexedQueue<StoredVote> votesByIndex = new IndexedQueue<>();
    private final Long2LongHashMap fenceTermsByShard = new Long2LongHashMap(0);
    private final IntHashSet droppedTableIds = new IntHashSet();
    private long decidedIndex;
    private long resolvedIndex;
    private boolean closed;

    ShardState(ShardStore store, TokenLedger ledger) {
        this.store = store;
        this.ledger = ledger;
    }

    ShardStore getStore() {
        return store;
    }

    TokenLedger getLedger() {
        return ledger;
    }

    IndexedQueue<StoredAttempt> getAttempts() {
        return attemptsByIndex;
    }

    IndexedQueue<StoredVote> getVotes() {
        return votesByIndex;
    }

    /** Returns the watermark of {@link Watermarks#getDecidedIndex}, given that this state is as of {@code appliedIndex}. */
    long advanceDecidedIndex(long appliedIndex) {
        decidedIndex =
                attemptsByIndex.findFirstIndex(decidedIndex + 1, attempt -> attempt.decision == null, appliedIndex + 1)
                        - 1;
        return decidedIndex;
    }

    /** Like {@link #advanceDecidedIndex}, for {@link Watermarks#getResolvedIndex}. */
    long advanceResolvedIndex(long appliedIndex) {
        resolvedIndex = votesByIndex.findFirstIndex(
                        resolvedIndex + 1, vote -> vote.resolution == Resolution.PENDING, appliedIndex + 1)
                - 1;
        return resolvedIndex;
    }

    Long2LongHashMap getFenceTermsByShard() {
        return fenceTermsByShard;
    }

    IntHashSet getDroppedTableIds() {
        return droppedTableIds;
    }

    void applyCommand(long term, long index, Command command) {
        switch (command) {
            case Command.Begin begin -> attemptsByIndex.addValue(index, new StoredAttempt(term, index, begin));
            case Command.Decision decision -> {
                StoredAttempt attempt = requireEntry(attemptsByIndex.findValue(decision.beginIndex()), index, command);
                attempt.decision = decision;
                ledger.advanceClock(decision.clockMillis());
                ledger.addRecord(attempt.begin.token(), attempt.begin.payload(), decision.outcome());
            }
            case Command.End end -> removeEntries(attemptsByIndex, end.beginIndexes(), index);
            case Command.DropVotes drop -> removeEntries(votesByIndex, drop.voteIndexes(), index);
            case Command.Vote vote -> votesByIndex.addValue(index, new StoredVote(term, index, vote));
            case Command.Resolve resolve -> {
                StoredVote stored = requireEntry(votesByIndex.findValue(resolve.voteIndex()), index, command);
                if (stored.resolution == Resolution.PENDING) {
                    stored.resolution = resolve.resolution();
                    if (resolve.resolution() == Resolution.INSTALLED) {
                        ItemChange.installAll(stored.changes, store, droppedTableIds);
                    }
                    stored.changes = ItemChange.NO_CHANGES;
                }
                if (resolve.drop()) {
                    votesByIndex.removeValue(resolve.voteIndex());
                }
            }
            case Command.Write write -> ItemChange.installAll(write.changes(), store, droppedTableIds);
            case Command.RecordOutcome entry -> {
                ledger.advanceClock(entry.clockMillis());
                ledger.addRecord(entry.token(), entry.payload(), entry.outcome());
                ItemChange.installAll(entry.changes(), store, droppedTableIds);
            }
            case Command.Fence fence -> fenceTermsByShard.put(fence.coordinatorShard(), fence.term());
            case Command.AdvanceClock advance -> ledger.advanceClock(advance.clockMillis());
            case Command.DropTable drop -> {
                droppedTableIds.add(drop.tableId());
                store.discardTable(drop.tableId());
            }
        }
    }

    void saveState(ByteWriter writer) {
        ledger.saveChunks();
        writer.truncate(0)
                .writeByte(FORMAT_VERSION)
                .writeVarint(ledger.getHeadOffset())
                .writeVarint(ledger.getClockMillis());
        writer.writeVarint(attemptsByIndex.getValueCount());
        for (StoredAttempt attempt : attemptsByIndex.listValues()) {
            CommandCodec.writeCommand(writer.writeVarint(attempt.term).writeVarint(attempt.index), attempt.begin);
            writer.writeBoolean(attempt.decision != null);
            if (attempt.decision != null) {
                CommandCodec.writeCommand(writer, attempt.decision);
            }
        }
        writer.writeVarint(votesByIndex.getValueCount());
        for (StoredVote vote : votesByIndex.listValues()) {
            FieldCodec.writePosition(writer.writeVarint(vote.term).writeVarint(vote.index), vote.attempt);
            FieldCodec.writeReasons(writer, vote.reasons);
            writer.writeBytes(vote.changes);
            writer.writeByte(vote.resolution.ordinal());
        }
        writer.writeVarint(fenceTermsByShard.size());
        fenceTermsByShard.forEachLong((shard, term) -> writer.writeVarint(shard).writeVarint(term));
        writer.writeVarint(droppedTableIds.size());
        droppedTableIds.forEachInt(writer::writeVarint);
        store.put(STATE_KEY, writer.toByteArray());
    }

    void loadState(Runnable onLoaded) {
        store.scan(new KeyRange(STATE_KEY, KeyRange.getSuccessor(STATE_KEY)), false, 1, Integer.MAX_VALUE, rows -> {
            if (closed) {
                return;
            }
            if (rows.isEmpty()) {
                onLoaded.run();
            } else {
                readState(new ByteReader(rows.getFirst().value()), onLoaded);
            }
        });
    }

    void close() {
        closed = true;
        ledger.close();
    }

    private void readState(ByteReader reader, Runnable onLoaded) {
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw new DecodingException("shard state has version=" + version + ", expected " + FORMAT_VERSION);
        }
        long ledgerHeadOffset = reader.readVarlong();
        long clockMillis = reader.readVarlong();
        for (int count = reader.readCount(); count > 0; count--) {
            var attempt = new StoredAttempt(
                    reader.readVarlong(), reader.readVarlong(), (Command.Begin) CommandCodec.readCommand(reader));
            attempt.decision = reader.readBoolean() ? (Command.Decision) CommandCodec.readCommand(reader) : null;
            attemptsByIndex.addValue(attempt.index, attempt);
        }
        for (int count = reader.readCount(); count > 0; count--) {
            var vote = new StoredVote(
                    reader.readVarlong(),
                    reader.readVarlong(),
                    new Command.Vote(
                            FieldCodec.readPosition(reader), FieldCodec.readReasons(reader), reader.readBytes()));
            vote.resolution = reader.readEnum(CommandCodec.RESOLUTIONS);
            votesByIndex.addValue(vote.index, vote);
        }
        for (int count = reader.readCount(); count > 0; count--) {
            fenceTermsByShard.put(reader.readVarint(), reader.readVarlong());
        }
        for (int count = reader.readCount(); count > 0; count--) {
            int tableId = reader.readVarint();
            droppedTableIds.add(tableId);
            store.discardTable(tableId);
        }
        ledger.loadChunks(ledgerHeadOffset, clockMillis, onLoaded);
    }

    private static void removeEntries(IndexedQueue<?> entries, long[] removedIndexes, long index) {
        for (long removedIndex : removedIndexes) {
            if (!entries.removeValue(removedIndex)) {
                throw Invariants.createViolation(
                        "the entry at index=%d removes the absent index=%d", index, removedIndex);
            }
        }
    }

    private static <T> T requireEntry(@Nullable T entry, long index, Command command) {
        if (entry == null) {
            throw Invariants.createViolation("command=%s at index=%d refers to no earlier entry", command, index);
        }
        return entry;
    }
}
