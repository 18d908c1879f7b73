package wold.transaction.protocol;

import static wold.transaction.protocol.FieldCodec.readDigest;
import static wold.transaction.protocol.FieldCodec.readList;
import static wold.transaction.protocol.FieldCodec.writeDigest;
import static wold.transaction.protocol.FieldCodec.writeList;

import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.item.HashRange;
import wold.item.IndexCodec;
import wold.item.IndexSchema;
import wold.runtime.IdRuns;
import wold.runtime.KeyRange;

/** The encoding of a {@link Request}. */
final class RequestCodec {
    private enum Type {
        SUBMIT,
        DESCRIBE,
        REVOKE,
        WRITE,
        DROP_TABLE,
        SET_TABLE_HIDDEN,
        CHANGE_MAP,
        FENCE_MAP,
        READ,
        COLLECT,
        VALIDATE,
        READ_SHARDS,
        COLLECT_FINAL_VOTE,
        INSPECT,
        ESTIMATE_SIZE,
        RESET_DATE_FLOOR,
        BROADCAST,
        IMPORT,
        FINISH_SPLIT,
        INDEX,
        RETIRE_IDS
    }

    private static final Type[] TYPES = Type.values();

    private RequestCodec() {}

    static void writeRequest(ByteWriter writer, Request request) {
        switch (request) {
            case Request.Submit submit -> {
                writeDigest(writeType(writer, Type.SUBMIT), submit.token());
                writeDigest(writer, submit.payload());
                OperationList.writeOperations(writer, submit.operations());
                FieldCodec.writeKeyLocators(writer, submit.keyLocators());
                FieldCodec.writeReasons(writer, submit.rejection());
                writer.writeVarint(submit.roundTripMillis());
                submit.resendContext().writeTo(writer);
            }
            case Request.Describe describe -> {
                writeDigest(writeType(writer, Type.DESCRIBE), describe.token());
                describe.resendContext().writeTo(writer);
            }
            case Request.Revoke revoke -> {
                writeDigest(writeType(writer, Type.REVOKE), revoke.token());
                revoke.resendContext().writeTo(writer);
            }
            case Request.Write write -> {
                writeType(writer, Type.WRITE).writeBoolean(write.requestId() != null);
                if (write.requestId() != null) {
                    write.requestId().writeTo(writer);
                }
                FieldCodec.writeOperation(writer, write.operation());
                writer.writeVarint(write.roundTripMillis()).writeBoolean(write.isLookup());
                write.resendContext().writeTo(writer);
                if (write.requestId() != null) {
                    write.requestId().writeTrailer(writer);
                }
            }
            case Request.SetTableHidden(int tableId, boolean isHidden, long mapVersion) ->
                writeType(writer, Type.SET_TABLE_HIDDEN)
                        .writeVarint(tableId)
                        .writeBoolean(isHidden)
                        .writeVarint(mapVersion);
            case Request.ChangeMap change -> writeType(writer, Type.CHANGE_MAP).writeBytes(change.encodedRequest());
            case Request.Broadcast broadcast -> {
                broadcast.range().writeTo(writeType(writer, Type.BROADCAST));
                writeRequest(writer, broadcast.request());
            }
            case Request.Import(SplitBatch batch) -> batch.writeTo(writeType(writer, Type.IMPORT));
            case Request.FinishSplit _ -> writeType(writer, Type.FINISH_SPLIT);
            case Request.Index index -> IndexMessageCodec.writeRequest(writeType(writer, Type.INDEX), index.request());
            case Request.DropTable drop -> writeType(writer, Type.DROP_TABLE).writeVarint(drop.tableId());
            case Request.RetireIds retire -> retire.ids().writeTo(writeType(writer, Type.RETIRE_IDS));
            case Request.EstimateSize estimate ->
                writeType(writer, Type.ESTIMATE_SIZE)
                        .writeVarint(estimate.tableId())
                        .writeVarint(estimate.sampleCount());
            case Request.ResetDateFloor reset ->
                writeType(writer, Type.RESET_DATE_FLOOR).writeLong(reset.signedSeconds());
            case Request.FenceMap fence -> writeType(writer, Type.FENCE_MAP).writeVarint(fence.minMapVersion());
            case Request.Read read -> writeSelection(writeType(writer, Type.READ), read.selection());
            case Request.Collect collect -> {
                writeSelection(writeType(writer, Type.COLLECT).writeLong(collect.readId()), collect.selection());
                writer.writeBoolean(collect.omitsReports()).writeVarint(collect.allowedBytes());
            }
            case Request.Inspect inspect -> {
                FieldCodec.writePosition(writeType(writer, Type.INSPECT), inspect.attempt());
                writer.writeByte(inspect.awaited().ordinal());
            }
            case Request.CollectFinalVote collect -> {
                FieldCodec.writePosition(
                        writeType(writer, Type.COLLECT_FINAL_VOTE).writeLong(collect.readId()), collect.attempt());
                FieldCodec.writePosition(writer, collect.requestPosition());
            }
            case Request.Validate validate -> {
                FieldCodec.writePosition(
                        writeType(writer, Type.VALIDATE).writeLong(validate.readId()), validate.collectedAt());
                writer.writeBoolean(validate.ignoresWrites());
            }
            case Request.ReadShards read -> writeSelection(writeType(writer, Type.READ_SHARDS), read.selection());
        }
    }

    static Request readRequest(ByteReader reader) {
        return switch (reader.readEnum(TYPES)) {
            case SUBMIT ->
                new Request.Submit(
                        readDigest(reader),
                        readDigest(reader),
                        OperationList.readFrom(reader),
                        FieldCodec.readKeyLocators(reader),
                        FieldCodec.readReasons(reader),
                        reader.readVarint(),
                        ResendContext.readFrom(reader));
            case DESCRIBE -> new Request.Describe(readDigest(reader), ResendContext.readFrom(reader));
            case REVOKE -> new Request.Revoke(readDigest(reader), ResendContext.readFrom(reader));
            case WRITE -> {
                WriteId id = reader.readBoolean() ? WriteId.readFrom(reader) : null;
                Operation operation = FieldCodec.readOperation(reader);
                int roundTripMillis = reader.readVarint();
                boolean isLookup = reader.readBoolean();
                ResendContext context = ResendContext.readFrom(reader);
                yield new Request.Write(
                        id == null ? null : id.readTrailer(reader), operation, roundTripMillis, isLookup, context);
            }
            case SET_TABLE_HIDDEN ->
                new Request.SetTableHidden(reader.readVarint(), reader.readBoolean(), reader.readVarlong());
            case CHANGE_MAP -> new Request.ChangeMap(reader.readBytes());
            case BROADCAST -> new Request.Broadcast(HashRange.readFrom(reader), readRequest(reader));
            case IMPORT -> new Request.Import(SplitBatch.readFrom(reader));
            case FINISH_SPLIT -> new Request.FinishSplit();
            case INDEX -> new Request.Index(IndexMessageCodec.readRequest(reader));
            case DROP_TABLE -> new Request.DropTable(reader.readVarint());
            case RETIRE_IDS -> new Request.RetireIds(IdRuns.readFrom(reader));
            case ESTIMATE_SIZE -> new Request.EstimateSize(reader.readVarint(), reader.readVarint());
            case RESET_DATE_FLOOR -> new Request.ResetDateFloor(reader.readLong());
            case FENCE_MAP -> new Request.FenceMap(reader.readVarlong());
            case READ -> new Request.Read(readSelection(reader));
            case COLLECT ->
                new Request.Collect(
                        reader.readLong(), readSelection(reader), reader.readBoolean(), reader.readVarint());
            case INSPECT ->
                new Request.Inspect(FieldCodec.readPosition(reader), reader.readEnum(Request.Inspect.Awaited.values()));
            case COLLECT_FINAL_VOTE ->
                new Request.CollectFinalVote(
                        reader.readLong(), FieldCodec.readPosition(reader), FieldCodec.readPosition(reader));
            case VALIDATE ->
                new Request.Validate(reader.readLong(), FieldCodec.readPosition(reader), reader.readBoolean());
            case READ_SHARDS -> new Request.ReadShards(readSelection(reader));
        };
    }

    private static void writeSelection(ByteWriter writer, Request.Selection selection) {
        switch (selection) {
            case Request.Keys keys -> {
                writeList(writer.writeBoolean(true), keys.keys(), ByteWriter::writeBytes);
                writer.writeBoolean(keys.allowSubset());
            }
            case Request.Range range -> {
                writer.writeBoolean(false)
                        .writeBytes(range.range().start())
                        .writeBytes(range.range().end())
                        .writeBoolean(range.descending())
                        .writeVarint(range.maxRows())
                        .writeVarint(range.maxBytes())
                        .writeBoolean(range.waitForMarks());
                writeIndex(writer, range.fetchedIndex());
            }
        }
    }

    private static Request.Selection readSelection(ByteReader reader) {
        return reader.readBoolean()
                ? new Request.Keys(readList(reader, ByteReader::readBytes), reader.readBoolean())
                : new Request.Range(
                        new KeyRange(reader.readBytes(), reader.readBytes()),
                        reader.readBoolean(),
                        reader.readVarint(),
                        reader.readVarint(),
                        reader.readBoolean(),
                        readIndex(reader));
    }

    static void writeIndex(ByteWriter writer, @Nullable IndexSchema index) {
        writer.writeNullableBytes(index == null ? null : index.getTableSchema().getEncodedIndexes());
        if (index != null) {
            writer.writeInt(index.getKeySpaceId());
        }
    }

    static @Nullable IndexSchema readIndex(ByteReader reader) {
        byte[] indexes = reader.readNullableBytes();
        if (indexes == null) {
            return null;
        }
        int keySpaceId = reader.readInt();
        return IndexCodec.decodeIndexes(indexes).stream()
                .filter(index -> index.getKeySpaceId() == keySpaceId)
                .findFirst()
                .orElseThrow(() -> new DecodingException("the table has no index with keySpaceId=" + keySpaceId));
    }

    private static ByteWriter writeType(ByteWriter writer, Type type) {
        return writer.writeByte(type.ordinal());
    }
}
