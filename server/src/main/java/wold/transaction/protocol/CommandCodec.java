package wold.transaction.protocol;

import static wold.time.TimestampClock.NO_TIMESTAMP;
import static wold.transaction.protocol.FieldCodec.readDigest;
import static wold.transaction.protocol.FieldCodec.writeDigest;

import java.util.List;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.item.HashRange;
import wold.item.StreamView;
import wold.ledger.RecordOrigin;

/** The stored encoding of a {@link Command}: its type, then its body. {@link ShardState} reads only what it needs. */
public final class CommandCodec {
    public enum Type {
        BEGIN,
        DECISION,
        END,
        VOTE,
        RESOLVE,
        WRITE,
        RECORD_OUTCOME,
        FENCE,
        ADVANCE_CLOCK,
        DROP_TABLE,
        DROP_VOTES,
        SET_CLOCK_OFFSET,
        SET_SNAPSHOT,
        FENCE_MAP,
        SET_TABLE_HIDDEN,
        SET_DATE_LIMIT,
        SET_RANGE,
        ADVANCE_TIMESTAMP,
        SET_STREAM,
        SPLIT,
        IMPORT,
        FINISH_SPLIT,
        SET_INDEX,
        DROP_INDEXES,
        RETIRE_IDS,
        // These need cluster version 6, and are the forms of wold.transaction.packing.EntryPacker.
        PACKED_VOTE,
        PACKED_DECISION,
        PACKED_RESOLVE,
        // These need cluster version 6 too.
        RECORD_OPERATIONS,
        RESOLVE_RECORD,
        RAISE_RECORD
    }

    private static final Type[] TYPES = Type.values();
    private static final Command.Resolution[] RESOLUTIONS = Command.Resolution.values();

    /** Precedes a timestamp before a list of changes. No list starts with it, because no key is empty. */
    private static final int TIMESTAMP_MARKER = 0;

    /** In the record count of a vote: its write units follow. It needs cluster version 5. */
    private static final int WRITE_UNITS_FLAG = 1 << 30;

    private CommandCodec() {}

    public static void writeCommand(ByteWriter writer, Command command) {
        switch (command) {
            case Command.Begin begin -> {
                writeDigest(writeType(writer, Type.BEGIN), begin.token());
                writeDigest(writer, begin.payload());
                writer.writeVarint(begin.operationShards().length);
                for (int shard : begin.operationShards()) {
                    writer.writeVarint(shard);
                }
                FieldCodec.writeKeyLocators(writer, begin.keyLocators());
                writer.writeLong(begin.origin().word());
                if (begin.entryPlan() != null) {
                    begin.entryPlan().writeTo(writer);
                }
            }
            case Command.Decision decision -> {
                writeType(writer, Type.DECISION)
                        .writeVarint(decision.beginIndex())
                        .writeVarint(decision.clockMillis())
                        .writeBytes(decision.outcome())
                        .writeBytes(decision.voteIds());
                writer.writeVarint(decision.epoch())
                        .writeLong(decision.timestamp())
                        .writeVarint(decision.recordCount());
            }
            case Command.End end -> writeIndexes(writeType(writer, Type.END), end.beginIndexes());
            case Command.DropVotes drop -> writeIndexes(writeType(writer, Type.DROP_VOTES), drop.voteIndexes());
            case Command.Vote vote ->
                writeVoteHeader(
                                writer,
                                vote.attempt(),
                                vote.reasons(),
                                vote.timestamp(),
                                vote.recordCount(),
                                vote.writeUnits())
                        .writeRaw(vote.changes(), 0, vote.changes().length);
            case Command.Resolve resolve ->
                writeType(writer, Type.RESOLVE)
                        .writeVarint(resolve.voteIndex())
                        .writeByte(resolve.resolution().ordinal())
                        .writeBoolean(resolve.drop())
                        .writeVarint(resolve.timestampDelta())
                        .writeVarint(resolve.recordCount());
            case Command.RecordOperations entry -> entry.record().writeTo(writeType(writer, Type.RECORD_OPERATIONS));
            case Command.ResolveRecord resolve ->
                writeCommand(
                        writeType(writer, Type.RESOLVE_RECORD)
                                .writeVarint(resolve.recordTerm())
                                .writeVarint(resolve.recordIndex())
                                .writeVarint(resolve.epoch())
                                .writeVarint(resolve.recordCount()),
                        resolve.result());
            case Command.RaiseRecord raise ->
                writeType(writer, Type.RAISE_RECORD)
                        .writeVarint(raise.recordIndex())
                        .writeLong(raise.timestamp())
                        .writeVarint(raise.epoch());
            case Command.Write write ->
                writeLeadingTimestamp(writeType(writer, Type.WRITE), write.timestamp())
                        .writeRaw(write.changes(), 0, write.changes().length);
            case Command.RecordOutcome entry -> {
                writeDigest(writeType(writer, Type.RECORD_OUTCOME), entry.token());
                writeDigest(writer, entry.payload());
                writer.writeVarint(entry.clockMillis())
                        .writeBytes(entry.outcome())
                        .writeBytes(entry.changes())
                        .writeLong(entry.origin().word())
                        .writeLong(entry.timestamp());
            }
            case Command.Fence fence ->
                writeType(writer, Type.FENCE)
                        .writeVarint(fence.coordinatorShard())
                        .writeVarint(fence.term());
            case Command.AdvanceClock advance ->
                writeType(writer, Type.ADVANCE_CLOCK).writeVarint(advance.clockMillis());
            case Command.SetClockOffset offset ->
                writeType(writer, Type.SET_CLOCK_OFFSET).writeVarint(offset.offsetMillis());
            case Command.SetTableHidden change -> writeSetTableHidden(writeType(writer, Type.SET_TABLE_HIDDEN), change);
            case Command.SetDateLimit limit ->
                writeType(writer, Type.SET_DATE_LIMIT)
                        .writeVarint(limit.limitSeconds())
                        .writeVarint(limit.maxDateSeconds());
            case Command.AdvanceTimestamp advance ->
                writeType(writer, Type.ADVANCE_TIMESTAMP)
                        .writeLong(advance.timestamp())
                        .writeLong(advance.wallMillis());
            case Command.SetStream stream -> writeSetStream(writeType(writer, Type.SET_STREAM), stream);
            case Command.Split split -> {
                split.childRange().writeTo(writeType(writer, Type.SPLIT).writeVarint(split.child()));
                writer.writeLong(split.timestamp());
                FieldCodec.writeList(writer, split.keySpaceIds(), ByteWriter::writeInt);
                split.lastBatch().writeTo(writer);
            }
            case Command.Import entry -> entry.batch().writeTo(writeType(writer, Type.IMPORT));
            case Command.FinishSplit finish ->
                writeType(writer, Type.FINISH_SPLIT).writeVarint(finish.child());
            case Command.SetIndex entry -> entry.index().writeTo(writeType(writer, Type.SET_INDEX));
            case Command.DropIndexes drop ->
                writeType(writer, Type.DROP_INDEXES).writeVarint(drop.minIndexId());
            case Command.DropTable drop -> writeType(writer, Type.DROP_TABLE).writeVarint(drop.tableId());
            case Command.RetireIds retire -> retire.ids().writeTo(writeType(writer, Type.RETIRE_IDS));
            case Command.FenceMap fence -> writeType(writer, Type.FENCE_MAP).writeVarint(fence.minMapVersion());
            case Command.SetRange entry -> entry.range().writeTo(writeType(writer, Type.SET_RANGE));
            case Command.SetSnapshot snapshot -> snapshot.state().writeTo(writeType(writer, Type.SET_SNAPSHOT));
        }
    }

    /** The changes fill the rest of the entry. */
    public static ByteWriter writeVoteHeader(
            ByteWriter writer,
            Position attempt,
            List<Reason> reasons,
            long timestamp,
            int recordCount,
            List<Integer> writeUnits) {
        writeVotePrefix(writer, attempt, reasons, timestamp);
        if (timestamp != NO_TIMESTAMP && writeUnits.isEmpty()) {
            writer.writeVarint(recordCount);
        } else if (timestamp != NO_TIMESTAMP) {
            FieldCodec.writeIntegers(writer.writeVarint(recordCount | WRITE_UNITS_FLAG), writeUnits);
        }
        return writer;
    }

    /** Writes a vote up to its counts. */
    public static ByteWriter writeVotePrefix(
            ByteWriter writer, Position attempt, List<Reason> reasons, long timestamp) {
        FieldCodec.writeReasons(writeType(writer, Type.VOTE), reasons);
        FieldCodec.writePosition(writer, attempt);
        return writeLeadingTimestamp(writer, timestamp);
    }

    /** Skips the record count and the write units that follow the {@code timestamp} of a vote. They outlast the changes, which a resolved vote lacks. */
    public static void skipVoteCounts(ByteReader body, long timestamp) {
        readWriteUnits(body, readRecordCount(body, timestamp));
    }

    private static int readRecordCount(ByteReader body, long timestamp) {
        return timestamp == NO_TIMESTAMP ? 0 : body.readVarint();
    }

    private static List<Integer> readWriteUnits(ByteReader body, int countAndFlag) {
        return (countAndFlag & WRITE_UNITS_FLAG) == 0 ? List.of() : FieldCodec.readIntegers(body);
    }

    private static ByteWriter writeLeadingTimestamp(ByteWriter writer, long timestamp) {
        return timestamp == NO_TIMESTAMP
                ? writer
                : writer.writeByte(TIMESTAMP_MARKER).writeLong(timestamp);
    }

    /** Reads the timestamp, if any, that precedes the changes of a vote or a plain write. */
    public static long readLeadingTimestamp(ByteReader body) {
        if (!body.hasRemaining() || body.getArray()[body.getPosition()] != TIMESTAMP_MARKER) {
            return NO_TIMESTAMP;
        }
        body.skip(1);
        return body.readLong();
    }

    public static Type readType(ByteReader reader) {
        return reader.readEnum(TYPES);
    }

    public static Command.Begin readBegin(ByteReader body) {
        return new Command.Begin(
                readDigest(body),
                readDigest(body),
                readShards(body),
                body.hasRemaining() ? FieldCodec.readKeyLocators(body) : new long[0],
                readOrigin(body),
                body.hasRemaining() ? EntryPlan.readFrom(body) : null);
    }

    public static Command.Decision readDecision(ByteReader body) {
        return new Command.Decision(
                body.readVarlong(),
                body.readVarlong(),
                body.readBytes(),
                body.readBytes(),
                body.hasRemaining() ? body.readVarint() : 0,
                readTrailingTimestamp(body),
                body.hasRemaining() ? body.readVarint() : 0);
    }

    public static Command.Vote readVote(ByteReader body) {
        List<Reason> reasons = FieldCodec.readReasons(body);
        Position attempt = FieldCodec.readPosition(body);
        long timestamp = readLeadingTimestamp(body);
        int countAndFlag = readRecordCount(body, timestamp);
        return new Command.Vote(
                attempt,
                reasons,
                timestamp,
                countAndFlag & ~WRITE_UNITS_FLAG,
                readWriteUnits(body, countAndFlag),
                body.readRaw(body.getRemaining()));
    }

    /** Returns whether the vote's reason count is 0, without advancing {@code body}. */
    public static boolean isYesVote(ByteReader body) {
        return body.getArray()[body.getPosition()] == 0;
    }

    /** Advances the {@code body} of a vote to its changes, and returns it. */
    public static ByteReader skipToChanges(ByteReader body) {
        readVoteAttempt(body);
        skipVoteCounts(body, readLeadingTimestamp(body));
        return body;
    }

    /** Advances the {@code body} of a vote to its timestamp, and returns its attempt. */
    public static Position readVoteAttempt(ByteReader body) {
        FieldCodec.readReasons(body);
        return FieldCodec.readPosition(body);
    }

    public static Command.Resolve readResolve(ByteReader body) {
        return new Command.Resolve(
                body.readVarlong(),
                body.readEnum(RESOLUTIONS),
                body.readBoolean(),
                body.hasRemaining() ? body.readVarlong() : 0,
                body.hasRemaining() ? body.readVarint() : 0);
    }

    public static Command.ResolveRecord readResolveRecord(ByteReader body) {
        return new Command.ResolveRecord(
                body.readVarlong(), body.readVarlong(), body.readVarint(), body.readVarint(), readRecordResult(body));
    }

    public static Command.RaiseRecord readRaiseRecord(ByteReader body) {
        return new Command.RaiseRecord(body.readVarlong(), body.readLong(), body.readVarint());
    }

    private static Command readRecordResult(ByteReader reader) {
        Type type = readType(reader);
        return switch (type) {
            case VOTE -> readVote(reader);
            case WRITE -> new Command.Write(readLeadingTimestamp(reader), reader.readRaw(reader.getRemaining()));
            case RECORD_OUTCOME -> readRecordOutcome(reader);
            default -> throw new DecodingException("the result of a record has type=" + type);
        };
    }

    public static Command.RecordOutcome readRecordOutcome(ByteReader body) {
        return new Command.RecordOutcome(
                readDigest(body),
                readDigest(body),
                body.readVarlong(),
                body.readBytes(),
                body.readBytes(),
                readOrigin(body),
                readTrailingTimestamp(body));
    }

    public static Command.AdvanceTimestamp readAdvanceTimestamp(ByteReader body) {
        return new Command.AdvanceTimestamp(body.readLong(), body.readLong());
    }

    private static long readTrailingTimestamp(ByteReader body) {
        return body.hasRemaining() ? body.readLong() : NO_TIMESTAMP;
    }

    private static RecordOrigin readOrigin(ByteReader body) {
        return body.hasRemaining() ? new RecordOrigin(body.readLong()) : RecordOrigin.UNKNOWN;
    }

    public static void writeSetTableHidden(ByteWriter writer, Command.SetTableHidden command) {
        writer.writeVarint(command.tableId()).writeBoolean(command.isHidden()).writeVarint(command.mapVersion());
    }

    public static Command.SetTableHidden readSetTableHidden(ByteReader reader) {
        return new Command.SetTableHidden(reader.readVarint(), reader.readBoolean(), reader.readVarlong());
    }

    public static void writeSetStream(ByteWriter writer, Command.SetStream command) {
        writer.writeVarint(command.streamId())
                .writeVarint(command.tableId())
                .writeByte(command.view().ordinal())
                .writeBoolean(command.isOpen())
                .writeVarint(command.timestamp());
    }

    public static Command.SetStream readSetStream(ByteReader reader) {
        return new Command.SetStream(
                reader.readVarint(),
                reader.readVarint(),
                reader.readEnum(StreamView.values()),
                reader.readBoolean(),
                reader.readVarlong());
    }

    public static Command.Split readSplit(ByteReader body) {
        return new Command.Split(
                body.readVarint(),
                HashRange.readFrom(body),
                body.readLong(),
                FieldCodec.readList(body, ByteReader::readInt),
                SplitBatch.readFrom(body));
    }

    public static Command.Fence readFence(ByteReader body) {
        return new Command.Fence(body.readVarint(), body.readVarlong());
    }

    /** {@code indexes} must be ascending. */
    private static void writeIndexes(ByteWriter writer, long[] indexes) {
        writer.writeVarint(indexes.length);
        long previousIndex = 0;
        for (long index : indexes) {
            writer.writeVarint(index - previousIndex);
            previousIndex = index;
        }
    }

    public static long[] readIndexes(ByteReader reader) {
        long[] indexes = new long[reader.readCount()];
        long index = 0;
        for (int slot = 0; slot < indexes.length; slot++) {
            index += reader.readVarlong();
            indexes[slot] = index;
        }
        return indexes;
    }

    private static int[] readShards(ByteReader reader) {
        int[] shards = new int[reader.readCount()];
        for (int index = 0; index < shards.length; index++) {
            shards[index] = reader.readVarint();
        }
        return shards;
    }

    private static ByteWriter writeType(ByteWriter writer, Type type) {
        return writer.writeByte(type.ordinal());
    }
}
