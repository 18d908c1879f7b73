package wold.transaction;

import java.util.Collection;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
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
        final Command.Vote vote;
        Resolution resolution = Resolution.PENDING;

        StoredVote(long term, long index, Command.Vote vote) {
            this.term = term;
            this.index = index;
            this.vote = vote;
        }
    }

    private final ShardStore store;
    private final TokenLedger ledger;
    private final Long2ObjectHashMap<StoredAttempt> attemptsByIndex = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<StoredVote> votesByIndex = new Long2ObjectHashMap<>();
    private final Long2LongHashMap fenceTermsByShard = new Long2LongHashMap(0);
    private final IntHashSet droppedTableIds = new IntHashSet();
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

    Collection<StoredAttempt> getAttempts() {
        return attemptsByIndex.values();
    }

    Collection<StoredVote> getVotes() {
        return votesByIndex.values();
    }

    Long2LongHashMap getFenceTermsByShard() {
        return fenceTermsByShard;
    }

    IntHashSet getDroppedTableIds() {
        return droppedTableIds;
    }

    void applyCommand(long term, long index, Command command) {
        switch (command) {
            case Command.Begin begin -> attemptsByIndex.put(index, new StoredAttempt(term, index, begin));
            case Command.Decision decision -> {
                StoredAttempt attempt = requireEntry(attemptsByIndex.get(decision.beginIndex()), index, command);
                attempt.decision = decision;
                ledger.advanceClock(decision.clockMillis());
                ledger.addRecord(attempt.begin.token(), attempt.begin.payload(), decision.outcome());
            }
            case Command.End end -> requireEntry(attemptsByIndex.remove(end.beginIndex()), index, command);
            case Command.Vote vote -> votesByIndex.put(index, new StoredVote(term, index, vote));
            case Command.Resolve resolve -> {
                long voteIndex = resolve.voteIndex();
                StoredVote stored = requireEntry(
                        resolve.drop() ? votesByIndex.remove(voteIndex) : votesByIndex.get(voteIndex), index, command);
                if (stored.resolution == Resolution.PENDING) {
                    stored.resolution = resolve.resolution();
                    if (resolve.resolution() == Resolution.INSTALLED) {
                        ItemChange.installAll(stored.vote.changes(), store, droppedTableIds);
                    }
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
        writer.writeVarint(attemptsByIndex.size());
        for (StoredAttempt attempt : attemptsByIndex.values()) {
            CommandCodec.writeCommand(writer.writeVarint(attempt.term).writeVarint(attempt.index), attempt.begin);
            writer.writeBoolean(attempt.decision != null);
            if (attempt.decision != null) {
                CommandCodec.writeCommand(writer, attempt.decision);
            }
        }
        writer.writeVarint(votesByIndex.size());
        for (StoredVote vote : votesByIndex.values()) {
            CommandCodec.writeCommand(writer.writeVarint(vote.term).writeVarint(vote.index), vote.vote);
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
            attemptsByIndex.put(attempt.index, attempt);
        }
        for (int count = reader.readCount(); count > 0; count--) {
            var vote = new StoredVote(
                    reader.readVarlong(), reader.readVarlong(), (Command.Vote) CommandCodec.readCommand(reader));
            vote.resolution = reader.readEnum(CommandCodec.RESOLUTIONS);
            votesByIndex.put(vote.index, vote);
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

    private static <T> T requireEntry(@Nullable T entry, long index, Command command) {
        if (entry == null) {
            throw Invariants.createViolation("command=%s at index=%d refers to no earlier entry", command, index);
        }
        return entry;
    }
}
