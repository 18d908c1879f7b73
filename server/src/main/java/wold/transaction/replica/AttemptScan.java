package wold.transaction.replica;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.expression.WritePrograms;
import wold.item.KeyLayout;
import wold.time.TimestampClock;
import wold.transaction.packing.EntryUnpacker;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.CommandCodec;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.OperationRecord;
import wold.transaction.protocol.Position;
import wold.transaction.replica.ShardState.StoredAttempt;
import wold.transaction.replica.ShardState.StoredRecord;
import wold.transaction.replica.ShardState.StoredVote;

/**
 * Reads a replica's state and log, and changes neither. It selects the Begins and votes whose attempts may depend on
 * {@link LostEntries}, and those of given attempts.
 */
public final class AttemptScan {
    private static final int MAX_RESULT_BYTES = 4 << 20;
    private static final int BYTES_PER_POSITION = 100;

    private final int shard;
    private final LostEntries lostEntries;
    private final Set<Position> requestedAttempts;
    private final Function<byte[], String> formatKey;
    private final long appliedIndex;
    private final long committedIndex;
    private final Map<Long, StoredAttempt> attemptsByIndex = new TreeMap<>();
    private final Map<Long, StoredVote> votesByIndex = new TreeMap<>();
    private final Map<Long, StoredRecord> recordsByIndex = new TreeMap<>();
    private final List<AttemptRecords.Begin> begins = new ArrayList<>();
    private final List<AttemptRecords.Vote> votes = new ArrayList<>();
    private long resultBytes;
    private AttemptRecords.@Nullable ResolvedTime resolvedTime;

    /** The last committed clock entry that is not applied, until {@link #resolvedTime} includes it. */
    private Command.@Nullable AdvanceTimestamp clockEntry;

    /** An entry after {@code committedIndex} proves no time: another leader may have committed earlier writes in its place. */
    public AttemptScan(
            int shard,
            LostEntries lostEntries,
            Set<Position> requestedAttempts,
            Function<byte[], String> formatKey,
            long appliedIndex,
            long committedIndex) {
        this.appliedIndex = appliedIndex;
        this.committedIndex = committedIndex;
        this.shard = shard;
        this.lostEntries = lostEntries;
        this.requestedAttempts = requestedAttempts;
        this.formatKey = formatKey;
    }

    public void addState(ShardState state) {
        if (state.getRange() != null) {
            recordResolvedTime(state.computeResolvedTimestamp(), state.getTimestamps());
        }
        state.listAttempts().forEach(attempt -> attemptsByIndex.put(attempt.index(), attempt));
        state.listVotes().forEach(vote -> votesByIndex.put(vote.entryIndex(), vote));
        state.listRecords().forEach(record -> recordsByIndex.put(record.index(), record));
    }

    /** Follows {@link #addState}, for each command in log order. The first ones may be part of that state already. */
    public void addCommand(long term, long index, ByteReader command) {
        if (index > committedIndex) {
            applyClockEntry();
        }
        switch (CommandCodec.readType(command)) {
            case ADVANCE_TIMESTAMP -> {
                if (index > appliedIndex && index <= committedIndex) {
                    clockEntry = CommandCodec.readAdvanceTimestamp(command);
                }
            }
            case BEGIN ->
                attemptsByIndex.put(index, new StoredAttempt(term, index, CommandCodec.readBegin(command), null));
            case DECISION -> decideAttempt(CommandCodec.readDecision(command));
            case PACKED_DECISION -> decideAttempt(EntryUnpacker.readDecision(index, command));
            case END ->
                Arrays.stream(CommandCodec.readIndexes(command))
                        .forEach(beginIndex -> selectBegin(attemptsByIndex.remove(beginIndex), true));
            case VOTE -> {
                Resolution resolution = CommandCodec.isYesVote(command) ? Resolution.PENDING : Resolution.RELEASED;
                votesByIndex.put(index, new StoredVote(term, index, CommandCodec.readVote(command), resolution));
            }
            case RECORD_OPERATIONS ->
                recordsByIndex.put(index, new StoredRecord(term, index, OperationRecord.readFrom(command), null));
            case RESOLVE_RECORD -> {
                Command.ResolveRecord resolve = CommandCodec.readResolveRecord(command);
                recordsByIndex.remove(resolve.recordIndex());
                if (resolve.result() instanceof Command.Vote vote) {
                    votesByIndex.put(index, StoredVote.createFromRecord(resolve, index, vote));
                }
            }
            case PACKED_VOTE -> addPackedVote(term, index, command);
            case PACKED_RESOLVE -> resolveVote(EntryUnpacker.readResolve(index, command));
            case RESOLVE -> resolveVote(CommandCodec.readResolve(command));
            case DROP_VOTES ->
                Arrays.stream(CommandCodec.readIndexes(command))
                        .forEach(voteIndex -> selectVote(votesByIndex.remove(voteIndex), true));
            default -> {}
        }
    }

    private void decideAttempt(Command.Decision decision) {
        attemptsByIndex.computeIfPresent(
                decision.beginIndex(),
                (_, stored) -> new StoredAttempt(stored.term(), stored.index(), stored.begin(), decision));
    }

    /** The log may have lost the references of its first votes, which then lack changes like those that the state has resolved. */
    private void addPackedVote(long term, long index, ByteReader body) {
        StoredVote stored = votesByIndex.get(index);
        Command.Vote vote = stored != null && stored.resolution() == Resolution.PENDING
                ? stored.vote()
                : CommandCodec.readVote(EntryUnpacker.unpackVote(index, body, this::findChanges, new ByteWriter(0)));
        votesByIndex.put(index, new StoredVote(term, index, vote, Resolution.PENDING));
    }

    private @Nullable ByteReader findChanges(long voteIndex) {
        StoredVote stored = votesByIndex.get(voteIndex);
        return stored == null || stored.vote().changes().length == 0
                ? null
                : new ByteReader(stored.vote().changes());
    }

    private void applyClockEntry() {
        if (clockEntry != null) {
            var timestamps = new AppliedTimestamps();
            timestamps.applyClockEntry(clockEntry);
            recordResolvedTime(
                    LongStream.concat(
                                    votesByIndex.values().stream()
                                            .filter(stored -> stored.resolution() == Resolution.PENDING)
                                            .mapToLong(stored -> stored.vote().timestamp() - 1),
                                    recordsByIndex.values().stream()
                                            .mapToLong(stored -> stored.record().timestamp() - 1))
                            .reduce(clockEntry.timestamp(), Math::min),
                    timestamps);
            clockEntry = null;
        }
    }

    private void recordResolvedTime(long timestamp, AppliedTimestamps timestamps) {
        // The wall time of an earlier generation's timestamp is unknown.
        if (timestamp > TimestampClock.NO_TIMESTAMP
                && TimestampClock.getGeneration(timestamp)
                        == TimestampClock.getGeneration(timestamps.getLastTimestamp())) {
            resolvedTime = new AttemptRecords.ResolvedTime(shard, timestamps.getWallMillis(timestamp));
        }
    }

    public AttemptRecords finishScan() {
        applyClockEntry();
        attemptsByIndex.values().forEach(attempt -> selectBegin(attempt, false));
        votesByIndex.values().forEach(vote -> selectVote(vote, false));
        recordsByIndex.values().forEach(this::selectRecord);
        return new AttemptRecords(begins, votes, resultBytes > MAX_RESULT_BYTES, resolvedTime);
    }

    private void resolveVote(Command.Resolve resolve) {
        StoredVote stored = votesByIndex.get(resolve.voteIndex());
        if (stored != null && stored.resolution() == Resolution.PENDING) {
            votesByIndex.put(
                    stored.index(), new StoredVote(stored.term(), stored.index(), stored.vote(), resolve.resolution()));
        }
        if (resolve.drop()) {
            selectVote(votesByIndex.remove(resolve.voteIndex()), true);
        }
    }

    private void selectBegin(@Nullable StoredAttempt stored, boolean isEnded) {
        if (stored == null) {
            return;
        }
        var attempt = new Position(shard, stored.term(), stored.index());
        List<Integer> shards = Arrays.stream(stored.begin().operationShards())
                .distinct()
                .sorted()
                .boxed()
                .toList();
        Command.Decision decision = stored.decision();
        List<Position> voteIds = decision == null ? List.of() : readVoteIds(decision, shards);
        boolean isAffected = decision == null
                ? lostEntries.isReset(shard) || shards.stream().anyMatch(lostEntries::isReset)
                : voteIds.stream().anyMatch(lostEntries::isLost);
        if ((isAffected || requestedAttempts.contains(attempt))
                && reserveBytes((1L + shards.size()) * BYTES_PER_POSITION)) {
            String tokenDigest =
                    HexFormat.of().toHexDigits(stored.begin().token().high())
                            + HexFormat.of().toHexDigits(stored.begin().token().low());
            begins.add(new AttemptRecords.Begin(attempt, tokenDigest, shards, decision != null, voteIds, isEnded));
        }
    }

    private static List<Position> readVoteIds(Command.Decision decision, List<Integer> shards) {
        List<Position> voteIds = new ArrayList<>();
        for (var reader = new ByteReader(decision.voteIds()); reader.hasRemaining(); ) {
            voteIds.add(new Position(shards.get(voteIds.size()), reader.readVarlong(), reader.readVarlong()));
        }
        return voteIds;
    }

    private void selectVote(@Nullable StoredVote stored, boolean isDropped) {
        if (stored == null) {
            return;
        }
        Position attempt = stored.vote().attempt();
        boolean isAffected = switch (stored.resolution()) {
            case PENDING -> lostEntries.isReset(shard) || lostEntries.isReset(attempt.shard());
            case INSTALLED -> lostEntries.isLost(attempt);
            case RELEASED -> false;
        };
        if (!isAffected && !requestedAttempts.contains(attempt)) {
            return;
        }
        List<String> items = ItemChange.decodeAll(new ByteReader(stored.vote().changes())).stream()
                .filter(change -> !KeyLayout.isIndexEntry(change.key()))
                .filter(ItemChange::isWrite)
                .map(change -> formatKey.apply(change.key()))
                .toList();
        if (reserveBytes(2 * BYTES_PER_POSITION
                + items.stream().mapToLong(String::length).sum())) {
            var id = new Position(shard, stored.term(), stored.index());
            votes.add(new AttemptRecords.Vote(attempt, id, stored.resolution(), isDropped, items));
        }
    }

    /** The record of an attempt is reported as a pending vote. */
    private void selectRecord(StoredRecord stored) {
        OperationRecord record = stored.record();
        if (record.attempt() != null) {
            List<ItemChange> changes = record.operations().stream()
                    .map(operation -> new ItemChange(operation.key(), WritePrograms.isWrite(operation.program()), null))
                    .toList();
            var vote = new Command.Vote(
                    record.attempt(),
                    List.of(),
                    record.timestamp(),
                    0,
                    ItemChange.encodeAll(changes, new ByteWriter(0)));
            selectVote(new StoredVote(stored.term(), stored.index(), vote, Resolution.PENDING), false);
        }
    }

    private boolean reserveBytes(long byteCount) {
        resultBytes += byteCount;
        return resultBytes <= MAX_RESULT_BYTES;
    }
}
