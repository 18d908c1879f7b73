package wold.transaction;

import static wold.transaction.FieldCodec.readDigest;
import static wold.transaction.FieldCodec.writeDigest;

import wold.runtime.ByteReader;
import wold.runtime.ByteWriter;

/** The stored encoding of a {@link Command}. */
final class CommandCodec {
    private enum Type {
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
        DROP_VOTES
    }

    private static final Type[] TYPES = Type.values();
    static final Command.Resolution[] RESOLUTIONS = Command.Resolution.values();

    private CommandCodec() {}

    static void writeCommand(ByteWriter writer, Command command) {
        switch (command) {
            case Command.Begin begin -> {
                writeDigest(writeType(writer, Type.BEGIN), begin.token());
                writeDigest(writer, begin.payload());
                writer.writeVarint(begin.operationShards().length);
                for (int shard : begin.operationShards()) {
                    writer.writeVarint(shard);
                }
            }
            case Command.Decision decision ->
                writeType(writer, Type.DECISION)
                        .writeVarint(decision.beginIndex())
                        .writeVarint(decision.clockMillis())
                        .writeBytes(decision.outcome())
                        .writeBytes(decision.voteIds());
            case Command.End end -> writeIndexes(writeType(writer, Type.END), end.beginIndexes());
            case Command.DropVotes drop -> writeIndexes(writeType(writer, Type.DROP_VOTES), drop.voteIndexes());
            case Command.Vote vote -> {
                FieldCodec.writePosition(writeType(writer, Type.VOTE), vote.attempt());
                FieldCodec.writeReasons(writer, vote.reasons());
                // The changes fill the rest of the entry.
                writer.writeRaw(vote.changes(), 0, vote.changes().length);
            }
            case Command.Resolve resolve ->
                writeType(writer, Type.RESOLVE)
                        .writeVarint(resolve.voteIndex())
                        .writeByte(resolve.resolution().ordinal())
                        .writeBoolean(resolve.drop());
            case Command.Write write -> writeType(writer, Type.WRITE).writeBytes(write.changes());
            case Command.RecordOutcome entry -> {
                writeDigest(writeType(writer, Type.RECORD_OUTCOME), entry.token());
                writeDigest(writer, entry.payload());
                writer.writeVarint(entry.clockMillis())
                        .writeBytes(entry.outcome())
                        .writeBytes(entry.changes());
            }
            case Command.Fence fence ->
                writeType(writer, Type.FENCE)
                        .writeVarint(fence.coordinatorShard())
                        .writeVarint(fence.term());
            case Command.AdvanceClock advance ->
                writeType(writer, Type.ADVANCE_CLOCK).writeVarint(advance.clockMillis());
            case Command.DropTable drop -> writeType(writer, Type.DROP_TABLE).writeVarint(drop.tableId());
        }
    }

    static Command readCommand(ByteReader reader) {
        return switch (reader.readEnum(TYPES)) {
            case BEGIN -> new Command.Begin(readDigest(reader), readDigest(reader), readShards(reader));
            case DECISION ->
                new Command.Decision(
                        reader.readVarlong(), reader.readVarlong(), reader.readBytes(), reader.readBytes());
            case END -> new Command.End(readIndexes(reader));
            case DROP_VOTES -> new Command.DropVotes(readIndexes(reader));
            case VOTE ->
                new Command.Vote(
                        FieldCodec.readPosition(reader),
                        FieldCodec.readReasons(reader),
                        reader.readRaw(reader.getRemaining()));
            case RESOLVE ->
                new Command.Resolve(reader.readVarlong(), reader.readEnum(RESOLUTIONS), reader.readBoolean());
            case WRITE -> new Command.Write(reader.readBytes());
            case RECORD_OUTCOME ->
                new Command.RecordOutcome(
                        readDigest(reader),
                        readDigest(reader),
                        reader.readVarlong(),
                        reader.readBytes(),
                        reader.readBytes());
            case FENCE -> new Command.Fence(reader.readVarint(), reader.readVarlong());
            case ADVANCE_CLOCK -> new Command.AdvanceClock(reader.readVarlong());
            case DROP_TABLE -> new Command.DropTable(reader.readVarint());
        };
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

    private static long[] readIndexes(ByteReader reader) {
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
