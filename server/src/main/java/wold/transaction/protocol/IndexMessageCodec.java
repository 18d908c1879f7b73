package wold.transaction.protocol;

import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.item.HashRange;
import wold.item.IndexSchema;
import wold.item.IndexStatus;

/** The encoding of an {@link IndexRequest} and of its {@link IndexResult}. */
final class IndexMessageCodec {
    private enum Type {
        PREDICT_ENTRIES,
        WRITE_ENTRIES,
        BACKFILL,
        DROP_INDEXES,
        MEASURE_COLLECTION
    }

    private static final Type[] TYPES = Type.values();

    private IndexMessageCodec() {}

    static void writeRequest(ByteWriter writer, IndexRequest request) {
        switch (request) {
            case IndexRequest.PredictEntries predict ->
                FieldCodec.writeOperation(
                        writeType(writer, Type.PREDICT_ENTRIES).writeVarint(predict.allowedBytes()),
                        predict.operation());
            case IndexRequest.WriteEntries write ->
                OperationList.writeOperations(
                        writeType(writer, Type.WRITE_ENTRIES).writeLong(write.timestamp()), write.entries());
            case IndexRequest.DropIndexes drop ->
                writeType(writer, Type.DROP_INDEXES).writeVarint(drop.minIndexId());
            case IndexRequest.MeasureCollection measure ->
                writeType(writer, Type.MEASURE_COLLECTION).writeBytes(measure.itemKey());
            case IndexRequest.Backfill backfill ->
                RequestCodec.writeIndex(writeType(writer, Type.BACKFILL), backfill.index());
        }
    }

    static IndexRequest readRequest(ByteReader reader) {
        return switch (reader.readEnum(TYPES)) {
            case PREDICT_ENTRIES -> {
                int allowedBytes = reader.readVarint();
                yield new IndexRequest.PredictEntries(FieldCodec.readOperation(reader), allowedBytes);
            }
            case WRITE_ENTRIES ->
                new IndexRequest.WriteEntries(
                        reader.readLong(), FieldCodec.readList(reader, FieldCodec::readOperation));
            case DROP_INDEXES -> new IndexRequest.DropIndexes(reader.readVarint());
            case MEASURE_COLLECTION -> new IndexRequest.MeasureCollection(reader.readBytes());
            case BACKFILL -> {
                IndexSchema index = RequestCodec.readIndex(reader);
                if (index == null) {
                    throw new DecodingException("a Backfill request has no index");
                }
                yield new IndexRequest.Backfill(index);
            }
        };
    }

    static void writeResult(ByteWriter writer, IndexResult result) {
        switch (result) {
            case IndexResult.Predicted predicted ->
                OperationList.writeOperations(writeType(writer, Type.PREDICT_ENTRIES), predicted.entries());
            case IndexResult.EntriesWritten written -> {
                FieldCodec.writeIntegers(writeType(writer, Type.WRITE_ENTRIES), written.outdatedIndexes());
                FieldCodec.writeIntegers(writer, written.duplicateIndexes());
            }
            case IndexResult.CollectionSize size ->
                writeType(writer, Type.MEASURE_COLLECTION).writeVarint(size.byteCount());
            case IndexResult.Progress progress -> {
                progress.range().writeTo(writeType(writer, Type.BACKFILL));
                progress.status().writeTo(writer.writeVarint(progress.remainingHashCount()));
            }
        }
    }

    static IndexResult readResult(ByteReader reader) {
        return switch (reader.readEnum(TYPES)) {
            case PREDICT_ENTRIES -> new IndexResult.Predicted(FieldCodec.readList(reader, FieldCodec::readOperation));
            case WRITE_ENTRIES ->
                new IndexResult.EntriesWritten(FieldCodec.readIntegers(reader), FieldCodec.readIntegers(reader));
            case DROP_INDEXES -> throw new DecodingException("DropIndexes has no IndexResult");
            case MEASURE_COLLECTION -> new IndexResult.CollectionSize(reader.readVarlong());
            case BACKFILL ->
                new IndexResult.Progress(
                        HashRange.readFrom(reader), reader.readVarlong(), IndexStatus.readFrom(reader));
        };
    }

    private static ByteWriter writeType(ByteWriter writer, Type type) {
        return writer.writeByte(type.ordinal());
    }
}
