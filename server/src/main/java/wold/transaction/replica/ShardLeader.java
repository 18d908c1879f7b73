package wold.transaction.replica;

import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.Digest;
import wold.item.HashRange;
import wold.item.IndexSchema;
import wold.item.KeyLayout;
import wold.ledger.TokenLedger;
import wold.raft.Replica;
import wold.routing.Router;
import wold.runtime.IdRuns;
import wold.runtime.Invariants;
import wold.runtime.LoopContext;
import wold.runtime.ShardStore;
import wold.time.ClusterClock;
import wold.time.TimerWheel;
import wold.transaction.changelog.StreamStates;
import wold.transaction.coordinator.Attempt;
import wold.transaction.loop.Admission;
import wold.transaction.loop.MessageSender;
import wold.transaction.loop.NodeHooks;
import wold.transaction.packing.EntryUnpacker;
import wold.transaction.participant.CollectedReads;
import wold.transaction.participant.Mark;
import wold.transaction.participant.PredictionHolds;
import wold.transaction.participant.RecentEntries;
import wold.transaction.participant.RecordQueue;
import wold.transaction.participant.Vote;
import wold.transaction.protocol.AddedIndex;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.CommandCodec;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.ShardCatalog;
import wold.transaction.support.BatchClock;
import wold.transaction.support.RequestMemory;
import wold.transaction.support.SweepList;

/**
 * A serving leader for one term: its log, and the attempts, marks and fences of its tail state.
 * Nearly every message finds its shard cold in the CPU cache, so the common case reads this one object.
 */
public final class ShardLeader extends LeaderLog implements ShardCatalog {
    public final ShardState state;
    public final ShardStore store;
    public final TokenLedger ledger;
    public final LeaderSnapshot snapshot;
    public final LeaderTimestamps timestamps;
    public final DateLimitWriter dateLimit;

    /** Only {@link #shrinkRange} changes it. */
    public HashRange range;
    /** The attempts whose End is not yet appended. */
    public final SweepList<Attempt> attempts = new SweepList<>();
    /** The votes that are not yet dropped, and the votes and plain writes whose items the store lacks. */
    public final SweepList<Mark> marks = new SweepList<>();

    /** The votes that are not yet reported as durable are among this many last elements of {@link #marks}. */
    public int tentativeMarkCount;
    /** A lower bound of their log indexes. */
    public long firstTentativeIndex = Long.MAX_VALUE;

    public boolean isSweepScheduled;
    /** The highest index of a vote that was dropped in this term. */
    public long highestDroppedVoteIndex;

    /** Set by {@link #snapshot}, so that a write reads that object only while a snapshot is open. */
    public boolean hasOpenSnapshot;

    /** Null while no multi-shard read is between its passes here. */
    public @Nullable CollectedReads collectedReads;
    /** Null while every record is resolved. */
    public @Nullable RecordQueue records;

    /** Null while no backfill writes entries here. */
    public @Nullable RecentEntries recentEntries;
    /** Null unless a recent vote has found a prediction of index entries stale. */
    public @Nullable PredictionHolds predictionHolds;

    /** Whether this term has had an attempt for a plain write. */
    public boolean hasPlainAttempt;

    /** The plain writes that admission control counts. */
    public int uncommittedWriteCount;

    private final Long2LongHashMap fenceTermsByShard = new Long2LongHashMap(0);

    private final TableStates tables = new TableStates();

    /** Lacks the streams that were closed before this term. */
    private final StreamStates streams = new StreamStates();

    private final IndexStates indexes = new IndexStates();
    private final Consumer<ShardLeader> scheduleSweep;
    private final NodeHooks hooks;
    // Copies of the bounds of range, which save a cache miss for each message. A drain lowers endHash.
    private final long startHash;
    private long endHash;
    private long minMapVersion;
    private long highestFenceTerm;
    private int highestDroppedTableId;
    private boolean hasOpenStream;

    public ShardLeader(
            Replica replica,
            LoopContext context,
            Router router,
            TimerWheel timers,
            ClusterClock clusterClock,
            BatchClock markClock,
            Admission admission,
            RequestMemory memory,
            ByteWriter scratch,
            MessageSender sender,
            NodeHooks hooks,
            ShardState state,
            Consumer<ShardLeader> scheduleSweep) {
        super(
                replica,
                context,
                router,
                admission,
                memory,
                sender,
                clusterClock,
                state.getLedger().getClockMillis());
        this.state = state;
        this.hooks = hooks;
        this.scheduleSweep = scheduleSweep;
        store = state.getStore();
        // A shard without a logged range is new, was reset, or has data of an earlier release.
        range = Objects.requireNonNullElseGet(
                state.getRange(), () -> router.getRanges().getRange(shard));
        startHash = range.start();
        endHash = range.end();
        ledger = state.getLedger();
        dateLimit = new DateLimitWriter(this, admission, hooks, ledger.getDateFloor());
        snapshot = new LeaderSnapshot(this, context, timers, scratch, state.getSnapshot());
        timestamps = new LeaderTimestamps(
                this,
                timers,
                clusterClock,
                markClock,
                hooks,
                state.getTimestamps().getLastTimestamp());
        state.getFenceTermsByShard()
                .forEachLong((coordinatorShard, fenceTerm) -> addFence((int) coordinatorShard, fenceTerm));
        minMapVersion = state.getMinMapVersion();
        tables.copyFrom(state.getTables());
        highestDroppedTableId = tables.getHighestId();
        indexes.copyFrom(state.getIndexes());
        state.getStreams().getStates().listStates().stream()
                .filter(Command.SetStream::isOpen)
                .forEach(streams::applyCommand);
        hasOpenStream = streams.hasOpenStream();
    }

    public long prefetchFields() {
        return shard
                + term
                + firstTentativeIndex
                + highestDroppedTableId
                + (collectedReads == null ? 0 : 1)
                + (isSweepScheduled ? 1 : 0);
    }

    /** Returns the epoch of the latest snapshot if the entry at {@code index} follows its cut, and otherwise 0. */
    public int getEpoch(long index) {
        return snapshot.getEpoch(index);
    }

    @Override
    public boolean isVersion6Active() {
        return hooks.isVersion6Active.getAsBoolean();
    }

    /** Encodes {@code outcome} for the ledger, so that a split copies its record only to the shard that owns {@code ownerHash}. */
    public byte[] encodeOutcome(Outcome outcome, int ownerHash) {
        return outcome.encode(OptionalInt.of(ownerHash));
    }

    public boolean ownsToken(Digest token) {
        return ownsHash(KeyLayout.getTokenHash(token));
    }

    public boolean ownsKey(byte[] key) {
        long prefix = KeyLayout.getPrefix(key);
        return KeyLayout.isMetadataPrefix(prefix) ? range.equals(HashRange.EMPTY) : ownsHash((int) prefix);
    }

    public boolean ownsSelection(Request.Selection selection) {
        if (selection instanceof Request.Range page) {
            return new HashRange(startHash, endHash).containsKeys(page.range());
        }
        List<byte[]> keys = ((Request.Keys) selection).keys();
        for (int index = 0; index < keys.size(); index++) {
            if (!ownsKey(keys.get(index))) {
                return false;
            }
        }
        return true;
    }

    public void refuseForeignRequest(Caller caller) {
        sendReply(caller, new Result.Refused(Result.Cause.WRONG_SHARD));
    }

    /** Returns whether the request was refused. A split can take its token while it waits. */
    public boolean refuseForeignToken(Caller caller, Digest token) {
        boolean isForeign = !ownsToken(token);
        if (isForeign) {
            refuseForeignRequest(caller);
        }
        return isForeign;
    }

    /** Serves only the hashes of {@link #range} below {@code newEndHash}, until the next call or the end of the term. */
    public void limitServedHashes(long newEndHash) {
        endHash = Math.min(newEndHash, range.end());
    }

    public void shrinkRange(long newEndHash) {
        range = new HashRange(range.start(), Math.min(range.end(), newEndHash));
        limitServedHashes(newEndHash);
    }

    private boolean ownsHash(int hash) {
        long unsignedHash = Integer.toUnsignedLong(hash);
        return unsignedHash >= startHash && unsignedHash < endHash;
    }

    public void addAttempt(Attempt attempt) {
        attempts.addElement(attempt);
        requestSweep();
    }

    public void addMark(Mark mark) {
        marks.addElement(mark);
        tentativeMarkCount++;
        firstTentativeIndex = Math.min(firstTentativeIndex, mark.index);
        requestSweep();
    }

    /** Returns the changes of the yes vote at {@code index}, whose resolution must not be applied yet. */
    public List<ItemChange> readVoteChanges(long index) {
        return ItemChange.decodeAll(openVoteChanges(index));
    }

    private ByteReader openVoteChanges(long index) {
        if (isApplied(index)) {
            return state.openPendingChanges(index);
        }
        ByteReader body = readUnappliedCommand(index);
        CommandCodec.Type type = CommandCodec.readType(body);
        if ((type != CommandCodec.Type.VOTE && type != CommandCodec.Type.PACKED_VOTE) || !isServing()) {
            throw Invariants.createViolation(
                    "shard=%d cannot read a vote at index=%d: type=%s, serving=%b", shard, index, type, isServing());
        }
        return CommandCodec.skipToChanges(
                type == CommandCodec.Type.VOTE
                        ? body
                        : EntryUnpacker.unpackVote(
                                index, body, this::openVoteChanges, new ByteWriter(4 * body.getRemaining())));
    }

    public void requestSweep() {
        if (!isSweepScheduled) {
            isSweepScheduled = true;
            scheduleSweep.accept(this);
        }
    }

    /** Returns whether {@code position} is of this term, and no vote that was appended after it has been dropped. */
    public boolean retainsVotesAfter(Position position) {
        return position.term() == term && highestDroppedVoteIndex <= position.index();
    }

    /** Returns whether an unresolved record writes or checks the item with {@code key}. */
    public boolean hasRecord(byte[] key) {
        return records != null && records.findLastRecord(key) != null;
    }

    /** Runs {@code action} once the present records are resolved, unless the term ends first. */
    public void awaitRecords(Runnable action) {
        if (records == null) {
            action.run();
        } else {
            records.awaitRecords(() -> {
                if (isServing()) {
                    action.run();
                }
            });
        }
    }

    /** Also holds for an unresolved record. */
    public boolean hasPendingVoteBefore(long logIndex) {
        if (records != null && records.getFirstIndex() < logIndex) {
            return true;
        }
        for (int index = 0; index < marks.getElementCount(); index++) {
            if (marks.getElement(index) instanceof Vote vote && vote.isPending() && vote.index < logIndex) {
                return true;
            }
        }
        return false;
    }

    public void addFence(int coordinatorShard, long fenceTerm) {
        fenceTermsByShard.put(coordinatorShard, fenceTerm);
        highestFenceTerm = Math.max(highestFenceTerm, fenceTerm);
    }

    public boolean isFenced(int coordinatorShard, long senderTerm) {
        return senderTerm < highestFenceTerm && senderTerm < fenceTermsByShard.get(coordinatorShard);
    }

    public void fenceMap(long version) {
        minMapVersion = Math.max(minMapVersion, version);
    }

    /** Returns whether the request was refused, because a newer cluster map may no longer authorize it. */
    public boolean refuseOldMap(Caller caller) {
        boolean isOld = caller.mapVersion() != Caller.NO_MAP_VERSION && caller.mapVersion() < minMapVersion;
        if (isOld) {
            sendReply(caller, new Result.Refused(Result.Cause.OLD_MAP));
        }
        return isOld;
    }

    /** Returns whether the table of {@code key} is active, but the caller's cluster map precedes its undeletion. */
    public boolean hasMissedUndeletion(Caller caller, byte[] key) {
        return caller.mapVersion() != Caller.NO_MAP_VERSION
                && tables.hasChangedAfter(KeyLayout.getTableId(key), caller.mapVersion())
                && !isTableDropped(key);
    }

    public void setTableHidden(Command.SetTableHidden command) {
        tables.setTableHidden(command);
        highestDroppedTableId = tables.getHighestId();
    }

    /** Returns the stream's state in the tail. */
    public Command.SetStream setStream(Command.SetStream command) {
        if (tables.isDropped(command.streamId())) {
            return command;
        }
        Command.SetStream applied = state.getStreams().getStates().findState(command.streamId());
        if (applied != null && !applied.isOpen()) {
            return applied;
        }
        Command.SetStream streamState = streams.applyCommand(command);
        hasOpenStream = streams.hasOpenStream();
        return streamState;
    }

    @Override
    public Command.@Nullable SetStream findOpenStream(byte[] key) {
        return hasOpenStream ? streams.findOpenState(KeyLayout.getTableId(key)) : null;
    }

    /** Makes the shard refuse the table's writes that lack {@code index}, unless that is dropped. Idempotent. */
    public void requireIndex(IndexSchema index) {
        int indexId = index.getDefinition().id();
        if (indexes.findAddedIndex(indexId) == null && hasEntries(indexId)) {
            appendIndex(
                    new AddedIndex(index.getTableSchema().getKeySpaceId(), indexId, new byte[0], range.start(), 0, 0));
        }
    }

    public void appendIndex(AddedIndex index) {
        appendCommand(new Command.SetIndex(index), true);
        indexes.setIndex(index);
    }

    public @Nullable AddedIndex findAddedIndex(int indexId) {
        return indexes.findAddedIndex(indexId);
    }

    /** Returns whether the table of the item with {@code key} has an added index that is not among {@code knownIndexes}. */
    public boolean requiresOtherIndex(byte[] key, List<IndexSchema> knownIndexes) {
        return indexes.requiresOtherIndex(KeyLayout.getTableId(key), knownIndexes);
    }

    public void dropIndexesBelow(int minIndexId, Runnable onAppended) {
        if (minIndexId > state.getIndexes().getMinIndexId()) {
            indexes.dropIndexesBelow(minIndexId);
            appendDrop(new Command.DropIndexes(minIndexId), onAppended);
        } else {
            onAppended.run();
        }
    }

    /** Applying {@code command} discards rows, which a later leader would need for each record whose result follows it in the log. */
    private void appendDrop(Command command, Runnable onAppended) {
        awaitRecords(() -> {
            appendCommand(command, true);
            onAppended.run();
        });
    }

    @Override
    public boolean hasEntries(int indexId) {
        return !precedesRecovery(indexId) && !tables.isDropped(indexId);
    }

    /** Returns whether a recovery has replaced the index by one with a new id. */
    public boolean precedesRecovery(int indexId) {
        return indexId < indexes.getMinIndexId();
    }

    public void dropTable(int tableId, Runnable onAppended) {
        indexes.dropIndex(tableId);
        tables.dropTable(tableId);
        highestDroppedTableId = tables.getHighestId();
        appendDrop(new Command.DropTable(tableId), onAppended);
    }

    public void retireIds(IdRuns ids, Runnable onAppended) {
        tables.retireIds(ids);
        highestDroppedTableId = tables.getHighestId();
        indexes.dropIndexes(tables::isDropped);
        streams.removeStreams(tables::isDropped);
        hasOpenStream = streams.hasOpenStream();
        appendDrop(new Command.RetireIds(ids), onAppended);
    }

    /** Also holds for a hidden table. */
    public boolean isTableDropped(byte[] key) {
        int tableId = KeyLayout.getTableId(key);
        return (tableId <= highestDroppedTableId && tables.isDroppedOrHidden(tableId))
                || (KeyLayout.isGlobalEntry(key) && tableId < indexes.getMinIndexId());
    }
}
