package wold.transaction.replica;

import static wold.time.TimestampClock.NO_TIMESTAMP;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.item.HashRange;
import wold.item.KeyLayout;
import wold.ledger.TokenLedger;
import wold.runtime.IdRuns;
import wold.runtime.Invariants;
import wold.runtime.KeyRange;
import wold.runtime.ShardStore;
import wold.transaction.changelog.AppliedStreams;
import wold.transaction.changelog.ChangeRecord;
import wold.transaction.packing.EntryUnpacker;
import wold.transaction.protocol.AddedIndex;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.CommandCodec;
import wold.transaction.protocol.FieldCodec;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.OperationRecord;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.SnapshotState;
import wold.transaction.protocol.SplitBatch;

/** A shard's state after its committed commands, the same on every replica. */
public final class ShardState {
    private static final int FORMAT_VERSION = 4;
    private static final int MIN_FORMAT_VERSION = 2;
    private static final int FIRST_VERSION_WITH_TIMESTAMPS = 4;
    private static final int MIN_PREFETCHED_BATCH_ENTRIES = 64;
    private static final byte[] STATE_KEY = {0, 0, 0, 0, 1};

    // The tags of retained entries. A decided Begin has the index of its Decision, which is positive.
    private static final long UNDECIDED_BEGIN = -1;
    private static final long DECISION = -2;
    private static final long PENDING_VOTE = -3;
    private static final long INSTALLED_VOTE = -4;
    private static final long RELEASED_VOTE = -5;
    private static final long PENDING_RECORD = -6;
    private static final long RESOLVED_RECORD = -7;
    private static final long RAISE = -8;

    /** An attempt between its Begin and its End. It answers for its token even after the ledger's record expires. */
    public record StoredAttempt(long term, long index, Command.Begin begin, Command.@Nullable Decision decision) {}

    /**
     * A vote that has not been dropped. It has no changes once it is resolved.
     *
     * @param entryIndex by which later entries refer to it. It differs from {@code index} for the vote of a record
     * @param minEpoch the epoch that the vote of a record can have although it precedes the cut
     */
    public record StoredVote(
            long term, long index, long entryIndex, int minEpoch, Command.Vote vote, Resolution resolution) {
        StoredVote(long term, long index, Command.Vote vote, Resolution resolution) {
            this(term, index, index, 0, vote, resolution);
        }

        /** Returns the {@code vote} that is the result of the entry {@code resolve} at {@code entryIndex}. */
        static StoredVote createFromRecord(Command.ResolveRecord resolve, long entryIndex, Command.Vote vote) {
            return new StoredVote(
                    resolve.recordTerm(),
                    resolve.recordIndex(),
                    entryIndex,
                    resolve.epoch(),
                    vote,
                    vote.reasons().isEmpty() ? Resolution.INSTALLED : Resolution.RELEASED);
        }
    }

    /** A record without a result, and its latest {@code raise}. */
    public record StoredRecord(long term, long index, OperationRecord record, Command.@Nullable RaiseRecord raise) {}

    private final int shard;
    private final ShardStore store;
    private final TokenLedger ledger;
    private final AppliedSnapshot snapshot;
    private final @Nullable CommitListener listener;
    private final BooleanSupplier isVersion6Active;
    private final AppliedTimestamps timestamps = new AppliedTimestamps();
    private final AppliedRange range;
    private final AppliedStreams streams;
    private final RetainedEntries entries;
    private final LongFunction<@Nullable ByteReader> openPendingChanges = this::openPendingChanges;
    private final Long2LongHashMap fenceTermsByShard = new Long2LongHashMap(0);
    private final Long2LongHashMap raiseIndexByRecordIndex = new Long2LongHashMap(0);
    private final TableStates tables = new TableStates();
    private final IntPredicate isDropped = tables::isDropped;
    private final IndexStates indexes = new IndexStates();
    private long minMapVersion;
    private int attemptCount;
    private int voteCount;
    private long decidedIndex;
    private long resolvedIndex;
    private @Nullable Consumer<ItemChange> changeListener;

    private boolean closed;

    private long prefetchedIndex;
    /** Keeps the compiler from removing the prefetching reads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    /** The shards of a loop share {@code batchBuffer}, which is empty between batches. */
    public ShardState(
            int shard,
            ShardStore store,
            ByteWriter batchBuffer,
            TokenLedger ledger,
            @Nullable CommitListener listener,
            BooleanSupplier isVersion6Active) {
        this.isVersion6Active = isVersion6Active;
        this.shard = shard;
        this.listener = listener;
        this.store = store;
        entries = new RetainedEntries(batchBuffer);
        this.ledger = ledger;
        snapshot = new AppliedSnapshot(store);
        range = new AppliedRange(store, ledger);
        streams = new AppliedStreams(store, this::computeResolvedTimestamp);
    }

    public ShardStore getStore() {
        return store;
    }

    public TokenLedger getLedger() {
        return ledger;
    }

    public AppliedSnapshot getSnapshot() {
        return snapshot;
    }

    /** Returns null until the entry of the first leader with data format 4 is applied. */
    public @Nullable HashRange getRange() {
        return range.getRange();
    }

    public AppliedRange getSplits() {
        return range;
    }

    /** {@code newListener} gets each item change that is applied from now on. */
    public void setChangeListener(@Nullable Consumer<ItemChange> newListener) {
        changeListener = newListener;
    }

    public AppliedStreams getStreams() {
        return streams;
    }

    public AppliedTimestamps getTimestamps() {
        return timestamps;
    }

    /** Returns a timestamp at or below which this replica has applied every write that the shard will ever commit. */
    public long computeResolvedTimestamp() {
        long voteIndex = entries.findFirstIndex(resolvedIndex + 1, ShardState::isPending, 0);
        if (voteIndex == 0) {
            return timestamps.getLastTimestamp();
        }
        // The timestamps of votes and records rise with their indexes.
        if (entries.seekEntry(voteIndex) == PENDING_RECORD) {
            return OperationRecord.readTimestamp(entries.openBody()) - 1;
        }
        ByteReader vote = openPendingVote(voteIndex);
        CommandCodec.readVoteAttempt(vote);
        return Math.max(NO_TIMESTAMP, CommandCodec.readLeadingTimestamp(vote) - 1);
    }

    public int getAttemptCount() {
        return attemptCount;
    }

    public int getVoteCount() {
        return voteCount;
    }

    /** Returns the index through which no attempt or vote remains, given that this state is as of {@code appliedIndex}. */
    public long findFinishedIndex(long appliedIndex) {
        return entries.getFirstIndex(appliedIndex + 1) - 1;
    }

    public List<StoredAttempt> listAttempts() {
        return entries.listEntries().stream()
                .filter(entry -> isBegin(entry.tag()))
                .map(entry -> new StoredAttempt(
                        entry.term(),
                        entry.index(),
                        CommandCodec.readBegin(entry.body()),
                        entries.seekEntry(entry.tag()) == DECISION
                                ? CommandCodec.readDecision(entries.openBody())
                                : null))
                .toList();
    }

    public List<StoredVote> listVotes() {
        return entries.listEntries().stream()
                .filter(entry -> isVote(entry.tag()) && entry.tag() != PENDING_RECORD)
                .map(ShardState::readVote)
                .toList();
    }

    private static StoredVote readVote(RetainedEntries.Entry entry) {
        if (entry.tag() != RESOLVED_RECORD) {
            return new StoredVote(
                    entry.term(), entry.index(), CommandCodec.readVote(entry.body()), getResolution(entry.tag()));
        }
        Command.ResolveRecord resolve = CommandCodec.readResolveRecord(entry.body());
        return StoredVote.createFromRecord(resolve, entry.index(), (Command.Vote) resolve.result());
    }

    /** Returns the records without a result, in log order. */
    public List<StoredRecord> listRecords() {
        return entries.listEntries().stream()
                .filter(entry -> entry.tag() == PENDING_RECORD)
                .map(entry -> new StoredRecord(
                        entry.term(),
                        entry.index(),
                        OperationRecord.readFrom(entry.body()),
                        entries.seekEntry(raiseIndexByRecordIndex.get(entry.index())) == RAISE
                                ? CommandCodec.readRaiseRecord(entries.openBody())
                                : null))
                .toList();
    }

    ByteReader openPendingChanges(long voteIndex) {
        return CommandCodec.skipToChanges(openPendingVote(voteIndex));
    }

    /** Returns the body of the vote at {@code index}, which must be pending. */
    private ByteReader openPendingVote(long index) {
        long tag = entries.seekEntry(index);
        if (tag != PENDING_VOTE) {
            throw Invariants.createViolation("expected a pending vote at index=%d, got tag=%d", index, tag);
        }
        return entries.openBody();
    }

    /** Returns the watermark of {@link Watermarks#getDecidedIndex}, given that this state is as of {@code appliedIndex}. */
    public long advanceDecidedIndex(long appliedIndex) {
        decidedIndex = entries.findFirstIndex(decidedIndex + 1, tag -> tag == UNDECIDED_BEGIN, appliedIndex + 1) - 1;
        return decidedIndex;
    }

    /** Like {@link #advanceDecidedIndex}, for {@link Watermarks#getResolvedIndex}. */
    public long advanceResolvedIndex(long appliedIndex) {
        resolvedIndex = entries.findFirstIndex(resolvedIndex + 1, ShardState::isPending, appliedIndex + 1) - 1;
        return resolvedIndex;
    }

    Long2LongHashMap getFenceTermsByShard() {
        return fenceTermsByShard;
    }

    public long getMinMapVersion() {
        return minMapVersion;
    }

    IndexStates getIndexes() {
        return indexes;
    }

    TableStates getTables() {
        return tables;
    }

    /** Is false for a table that is only hidden. */
    public boolean isTableDropped(int tableId) {
        return tables.isDropped(tableId);
    }

    /** {@code batchEndIndex} is an estimate of the last index before {@link #endBatch}. */
    public void applyCommand(long term, long index, ByteReader command, long batchEndIndex) {
        if (index > prefetchedIndex && batchEndIndex - index >= MIN_PREFETCHED_BATCH_ENTRIES) {
            prefetchedIndex = batchEndIndex;
            prefetchSum += entries.prefetchSegments();
        }
        switch (CommandCodec.readType(command)) {
            case BEGIN -> retainEntry(term, index, UNDECIDED_BEGIN, command, batchEndIndex);
            case DECISION -> {
                retainEntry(term, index, DECISION, command, batchEndIndex);
                applyDecision(index, CommandCodec.readDecision(command));
            }
            case PACKED_DECISION -> {
                Command.Decision decision = EntryUnpacker.readDecision(index, command);
                ByteWriter buffer = entries.getBatchBuffer();
                int bodyOffset = buffer.getLength() + 1;
                CommandCodec.writeCommand(buffer, decision);
                command.wrap(buffer.getArray(), bodyOffset, buffer.getLength() - bodyOffset);
                retainEntry(term, index, DECISION, command, batchEndIndex);
                applyDecision(index, decision);
            }
            case END -> {
                for (long beginIndex : CommandCodec.readIndexes(command)) {
                    long decisionIndex = entries.removeEntry(beginIndex);
                    entries.removeEntry(decisionIndex);
                    attemptCount--;
                }
            }
            case VOTE -> applyVote(term, index, command, batchEndIndex);
            case PACKED_VOTE ->
                applyVote(
                        term,
                        index,
                        EntryUnpacker.unpackVote(index, command, openPendingChanges, entries.getBatchBuffer()),
                        batchEndIndex);
            case PACKED_RESOLVE -> applyResolve(term, index, EntryUnpacker.readResolve(index, command));
            case RESOLVE -> applyResolve(term, index, CommandCodec.readResolve(command));
            case DROP_VOTES -> {
                for (long voteIndex : CommandCodec.readIndexes(command)) {
                    dropVote(voteIndex);
                }
            }
            case WRITE ->
                installChanges(term, index, null, CommandCodec.readLeadingTimestamp(command), 1, false, command);
            case RECORD_OUTCOME -> applyOutcome(term, index, CommandCodec.readRecordOutcome(command), false);
            case RECORD_OPERATIONS -> {
                retainEntry(term, index, PENDING_RECORD, command, batchEndIndex);
                timestamps.advanceTo(OperationRecord.readTimestamp(command));
            }
            case RAISE_RECORD -> retainEntry(term, index, RAISE, command, batchEndIndex);
            case RESOLVE_RECORD -> applyResolveRecord(term, index, command, batchEndIndex);
            case FENCE -> {
                Command.Fence fence = CommandCodec.readFence(command);
                fenceTermsByShard.put(fence.coordinatorShard(), fence.term());
            }
            case ADVANCE_CLOCK -> ledger.advanceClock(command.readVarlong());
            case SET_CLOCK_OFFSET -> ledger.setClockOffsetMillis(command.readVarlong());
            case SET_TABLE_HIDDEN -> tables.setTableHidden(CommandCodec.readSetTableHidden(command));
            case SET_DATE_LIMIT -> ledger.setDateLimitSeconds(command.readVarlong(), command.readVarlong());
            case ADVANCE_TIMESTAMP -> timestamps.applyClockEntry(CommandCodec.readAdvanceTimestamp(command));
            case SET_INDEX -> indexes.setIndex(AddedIndex.readFrom(command));
            case DROP_INDEXES -> {
                indexes.dropIndexesBelow(command.readVarint());
                discardOldEntries();
            }
            case DROP_TABLE -> dropTable(command.readVarint());
            case RETIRE_IDS -> retireIds(IdRuns.readFrom(command));
            case FENCE_MAP -> minMapVersion = Math.max(minMapVersion, command.readVarlong());
            case SET_STREAM -> {
                Command.SetStream stream = CommandCodec.readSetStream(command);
                if (!tables.isDropped(stream.streamId())) {
                    streams.getStates().applyCommand(stream);
                }
                timestamps.advanceTo(stream.timestamp());
            }
            case SET_RANGE -> range.applyRange(HashRange.readFrom(command));
            case SPLIT -> applySplit(index, CommandCodec.readSplit(command));
            case IMPORT -> applyImport(SplitBatch.readFrom(command));
            case FINISH_SPLIT -> {
                int child = command.readVarint();
                if (child == shard) {
                    range.finishAsChild();
                } else {
                    range.finishAsParent(child);
                }
            }
            case SET_SNAPSHOT -> snapshot.applyState(command);
        }
    }

    public void endBatch() {
        entries.endBatch();
        ledger.indexNewRecords();
        streams.finishRows();
        if (listener != null) {
            listener.onResolved(computeResolvedTimestamp());
        }
    }

    public void saveState(ByteWriter writer) {
        ledger.saveChunks();
        HashRange ownedRange = range.getRange();
        if (ownedRange != null) {
            indexes.limitCursors(ownedRange);
        }
        writer.truncate(0)
                .writeByte(FORMAT_VERSION)
                .writeVarint(ledger.getHeadOffset())
                .writeVarint(ledger.getClockMillis());
        FieldCodec.writeList(writer, entries.listEntries(), ShardState::writeEntry);
        writeInheritedState(writer);
        streams.writeWallTimes(writer);
        store.put(STATE_KEY, writer.toByteArray());
    }

    /** Whether this node's map permits the stored formats of cluster version 6. The effect of an entry must not depend on it. */
    public boolean isVersion6Active() {
        return isVersion6Active.getAsBoolean();
    }

    /** Writes the part of the state that the child of a split starts with. */
    private void writeInheritedState(ByteWriter writer) {
        writer.writeVarint(fenceTermsByShard.size());
        fenceTermsByShard.forEachLong((shard, term) -> writer.writeVarint(shard).writeVarint(term));
        tables.writeDroppedIds(writer);
        writer.writeVarint(minMapVersion);
        timestamps.writeState(writer);
        tables.writeHiddenIds(writer);
        streams.writeState(writer);
        indexes.writeState(writer);
    }

    public void loadState(Runnable onLoaded) {
        range.loadRange(() -> closed, () -> snapshot.loadState(() -> loadStateRow(onLoaded)));
    }

    private void loadStateRow(Runnable onLoaded) {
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

    public void close() {
        closed = true;
        ledger.close();
        snapshot.close();
    }

    private void readState(ByteReader reader, Runnable onLoaded) {
        int version = reader.readByte();
        if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
            throw new DecodingException("shard state has version=" + version + ", expected " + FORMAT_VERSION);
        }
        long ledgerHeadOffset = reader.readVarlong();
        long clockMillis = reader.readVarlong();
        for (int count = reader.readCount(); count > 0; count--) {
            long term = reader.readVarlong();
            long index = reader.readVarlong();
            retainEntry(term, index, reader.readLong(), new ByteReader(reader.readBytes()), index);
        }
        entries.endBatch();
        readInheritedState(reader, version);
        if (reader.hasRemaining()) {
            streams.readWallTimes(reader);
        }
        ledger.loadChunks(ledgerHeadOffset, clockMillis, onLoaded);
    }

    private void readInheritedState(ByteReader reader, int version) {
        for (int count = reader.readCount(); count > 0; count--) {
            fenceTermsByShard.put(reader.readVarint(), reader.readVarlong());
        }
        tables.readDroppedIds(reader);
        // A snapshot or a split can bring rows that its source had not discarded yet.
        tables.visitDroppedIds((firstId, endId, _) -> store.discardTables(firstId, endId));
        minMapVersion = Math.max(minMapVersion, version == MIN_FORMAT_VERSION ? 0 : reader.readVarlong());
        if (version >= FIRST_VERSION_WITH_TIMESTAMPS) {
            timestamps.readState(reader);
            tables.readHiddenIds(reader);
            streams.readState(reader);
            indexes.readState(reader);
            discardOldEntries();
        }
    }

    private void applySplit(long index, Command.Split split) {
        // No row of stream records spans a split.
        streams.finishRows();
        timestamps.advanceTo(split.timestamp());
        range.applySplit(split, index, encodeInheritedState(split.childRange()));
    }

    /** Returns the part of a split's last batch that makes its child serve {@code childRange}. */
    public byte[] encodeInheritedState(HashRange childRange) {
        var inherited = new ByteWriter(256);
        childRange.writeTo(inherited);
        writeInheritedState(inherited);
        SnapshotState snapshotState = snapshot.getState();
        snapshotState.withPhase(snapshotState.phase(), 0).withIdleMillis(0).writeTo(inherited);
        ledger.writeClocks(inherited);
        return inherited.toByteArray();
    }

    private void applyImport(SplitBatch batch) {
        if (!range.acceptBatch(batch)) {
            return;
        }
        // A deletion must also reach the rows of a table that a reset has dropped.
        ItemChange.installAll(new ByteReader(batch.changes()), store, _ -> false);
        if (batch.ledger().length > 0) {
            ledger.importRecords(new ByteReader(batch.ledger()));
        }

        var inherited = new ByteReader(batch.inheritedState());
        if (inherited.hasRemaining()) {
            range.applyRange(HashRange.readFrom(inherited));
            readInheritedState(inherited, FORMAT_VERSION);
            streams.resetPositions();
            snapshot.inheritState(SnapshotState.readWithoutIdleTime(inherited));
            ledger.importRecords(inherited);
        }
    }

    private void retainEntry(long term, long index, long tag, ByteReader body, long batchEndIndex) {
        entries.addEntry(term, index, tag, body, batchEndIndex);
        attemptCount += isBegin(tag) ? 1 : 0;
        voteCount += isVote(tag) ? 1 : 0;
        if (tag == RAISE) {
            long recordIndex = CommandCodec.readRaiseRecord(body).recordIndex();
            removeRaise(recordIndex);
            raiseIndexByRecordIndex.put(recordIndex, index);
        }
    }

    private void removeRaise(long recordIndex) {
        long raiseIndex = raiseIndexByRecordIndex.remove(recordIndex);
        if (raiseIndex != 0) {
            entries.removeEntry(raiseIndex);
        }
    }

    private void applyDecision(long index, Command.Decision decision) {
        long tag = entries.seekEntry(decision.beginIndex());
        if (tag != UNDECIDED_BEGIN) {
            throw Invariants.createViolation(
                    "the Decision at index=%d refers to beginIndex=%d with tag=%d", index, decision.beginIndex(), tag);
        }
        entries.updateEntry(index, 0);
        Command.Begin begin = CommandCodec.readBegin(entries.openBody());
        boolean isCommit = decision.voteIds().length > 0;
        int epoch = isCommit ? Math.max(begin.origin().getEpoch(), decision.epoch()) : 0;
        ledger.advanceClock(decision.clockMillis());
        ledger.addRecord(
                begin.token(),
                begin.payload(),
                decision.outcome(),
                begin.origin().withEpoch(epoch));
    }

    private void applyVote(long term, long index, ByteReader body, long batchEndIndex) {
        retainEntry(term, index, CommandCodec.isYesVote(body) ? PENDING_VOTE : RELEASED_VOTE, body, batchEndIndex);
        CommandCodec.readVoteAttempt(body);
        timestamps.advanceTo(CommandCodec.readLeadingTimestamp(body));
    }

    private void applyOutcome(long term, long index, Command.RecordOutcome entry, boolean isInherited) {
        ledger.advanceClock(entry.clockMillis());
        ledger.addRecord(entry.token(), entry.payload(), entry.outcome(), entry.origin());
        installChanges(term, index, null, entry.timestamp(), 1, isInherited, new ByteReader(entry.changes()));
    }

    private void applyResolveRecord(long term, long index, ByteReader body, long batchEndIndex) {
        int offset = body.getPosition();
        int length = body.getRemaining();
        Command.ResolveRecord resolve = CommandCodec.readResolveRecord(body);
        long tag = entries.seekEntry(resolve.recordIndex());
        if (tag != PENDING_RECORD) {
            throw Invariants.createViolation(
                    "the ResolveRecord at index=%d refers to recordIndex=%d with tag=%d",
                    index, resolve.recordIndex(), tag);
        }
        dropVote(resolve.recordIndex());
        removeRaise(resolve.recordIndex());
        boolean isInherited = resolve.recordTerm() < term;
        if (resolve.result() instanceof Command.Vote vote) {
            retainEntry(
                    term,
                    index,
                    RESOLVED_RECORD,
                    body.wrap(body.getArray(), offset, length - vote.changes().length),
                    batchEndIndex);

            installChanges(
                    term,
                    index,
                    vote.attempt(),
                    vote.timestamp(),
                    resolve.recordCount(),
                    isInherited,
                    new ByteReader(vote.changes()));
        } else if (resolve.result() instanceof Command.Write write) {
            installChanges(
                    term,
                    index,
                    null,
                    write.timestamp(),
                    resolve.recordCount(),
                    isInherited,
                    new ByteReader(write.changes()));
        } else {
            applyOutcome(term, index, (Command.RecordOutcome) resolve.result(), isInherited);
        }
    }

    private void applyResolve(long term, long index, Command.Resolve resolve) {
        long tag = entries.seekEntry(resolve.voteIndex());
        if (tag != RESOLVED_RECORD && getResolution(tag) == Resolution.PENDING) {
            boolean isInstalled = resolve.resolution() == Resolution.INSTALLED;
            boolean isInherited = entries.getTerm() < term;
            ByteReader changes = entries.openBody();
            Position attempt = CommandCodec.readVoteAttempt(changes);
            long voteTimestamp = CommandCodec.readLeadingTimestamp(changes);
            CommandCodec.skipVoteCounts(changes, voteTimestamp);
            long timestamp = voteTimestamp + resolve.timestampDelta();
            entries.updateEntry(isInstalled ? INSTALLED_VOTE : RELEASED_VOTE, changes.getRemaining());
            if (isInstalled) {
                installChanges(term, index, attempt, timestamp, resolve.recordCount(), isInherited, changes);
            }
        }
        if (resolve.drop()) {
            dropVote(resolve.voteIndex());
        }
    }

    private void installChanges(
            long term,
            long index,
            @Nullable Position attempt,
            long timestamp,
            int recordCount,
            boolean isInherited,
            ByteReader changes) {
        timestamps.advanceTo(timestamp);
        int offset = changes.getPosition();
        int length = changes.getRemaining();
        boolean hasCapture = ItemChange.installAll(changes, store, isDropped);
        if (!hasCapture
                && (length == 0 || (listener == null && changeListener == null && !streams.recordsAllWrites()))) {
            return;
        }
        List<ItemChange> decoded = ItemChange.decodeAll(changes.wrap(changes.getArray(), offset, length));
        if (changeListener != null) {
            decoded.forEach(changeListener);
        }
        long wallMillis = timestamps.getWallMillis(timestamp);
        Position id = attempt == null ? new Position(shard, term, index) : attempt;
        streams.appendRecords(
                new ChangeRecord.Origin(id, timestamp, wallMillis, recordCount),
                isInherited,
                decoded,
                timestamps.getLastTimestamp());
        if (listener != null) {
            listener.onCommit(new CommitListener.Commit(term, index, attempt, timestamp, wallMillis, decoded));
        }
    }

    private void dropVote(long voteIndex) {
        entries.removeEntry(voteIndex);
        voteCount--;
    }

    private void discardOldEntries() {
        for (int number = KeyLayout.GLOBAL_INDEX_NUMBER;
                indexes.getMinIndexId() > 0 && number <= KeyLayout.UNIQUE_INDEX_NUMBER;
                number++) {
            store.discardRange(new KeyRange(
                    KeyLayout.createHashBound(KeyLayout.getKeySpaceId(0, number), 0),
                    KeyLayout.createHashBound(
                            KeyLayout.getKeySpaceId(
                                    Math.min(indexes.getMinIndexId() - 1, KeyLayout.MAX_TABLE_ID), number),
                            HashRange.HASH_COUNT)));
        }
    }

    private void dropTable(int tableId) {
        indexes.dropIndex(tableId);
        tables.dropTable(tableId);
        store.discardTables(tableId, tableId + 1);
    }

    private void retireIds(IdRuns ids) {
        tables.retireIds(ids).visitRuns((firstId, endId, _) -> store.discardTables(firstId, endId));
        indexes.dropIndexes(isDropped);
        streams.removeStreams(isDropped);
        range.removeKeySpaces(isDropped);
    }

    private static void writeEntry(ByteWriter writer, RetainedEntries.Entry entry) {
        ByteReader body = entry.body();
        writer.writeVarint(entry.term()).writeVarint(entry.index()).writeLong(entry.tag());
        writer.writeVarint(body.getRemaining()).writeRaw(body.getArray(), body.getPosition(), body.getRemaining());
    }

    private static boolean isBegin(long tag) {
        return tag == UNDECIDED_BEGIN || tag > 0;
    }

    private static boolean isPending(long tag) {
        return tag == PENDING_VOTE || tag == PENDING_RECORD;
    }

    /** Also holds for a record. */
    private static boolean isVote(long tag) {
        return tag <= PENDING_VOTE && tag != RAISE;
    }

    private static Resolution getResolution(long tag) {
        if (!isVote(tag) || tag < RELEASED_VOTE) {
            throw Invariants.createViolation("expected the tag of a vote, got tag=%d", tag);
        }
        return tag == PENDING_VOTE
                ? Resolution.PENDING
                : tag == INSTALLED_VOTE ? Resolution.INSTALLED : Resolution.RELEASED;
    }
}
