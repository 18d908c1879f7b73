package wold.transaction.protocol;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.load.Refusal;
import wold.runtime.Row;

/** The encoding of a {@link Result}, in replies and in the ledger. */
final class ResultCodec {
    private enum Type {
        COMMITTED,
        CANCELLED,
        REVOKED,
        MISMATCH,
        IN_PROGRESS,
        ABSENT,
        WRITTEN,
        ITEMS,
        PAGE,
        REFUSED,
        UNKNOWN,
        VERSIONS,
        VOTES,
        SIZES,
        /** A write of more than one capacity unit. */
        WRITTEN_WITH_UNITS,
        COMMITTED_WITH_UNITS,
        TABLE_SIZE,
        DUPLICATE,
        IMPORTED,
        INDEX,
        WRITTEN_WITH_INDEX_UNITS,
        PAGE_WITH_END_KEY
    }

    private static final Type[] TYPES = Type.values();
    private static final Result.Cause[] CAUSES = Result.Cause.values();
    private static final Refusal[] REFUSALS = Refusal.values();

    private ResultCodec() {}

    static void writeResult(ByteWriter writer, Result result) {
        switch (result) {
            case Result.Committed(List<Integer> units)
            when !units.isEmpty() -> FieldCodec.writeIntegers(writeType(writer, Type.COMMITTED_WITH_UNITS), units);
            case Result.Committed _ -> writeType(writer, Type.COMMITTED);
            case Result.Cancelled cancelled ->
                FieldCodec.writeReasons(
                        writeType(writer, Type.CANCELLED).writeVarint(cancelled.retryAfterMillis() + 1L),
                        cancelled.reasons());
            case Result.Imported imported -> writeType(writer, Type.IMPORTED).writeByte(imported.ordinal());
            case Result.Revoked _ -> writeType(writer, Type.REVOKED);
            case Result.Mismatch mismatch -> writeType(writer, Type.MISMATCH).writeBoolean(mismatch.isLegacyRecord());
            case Result.Duplicate duplicate ->
                writeType(writer, Type.DUPLICATE)
                        .writeBoolean(duplicate.hasApplied())
                        .writeBoolean(duplicate.isExpired());
            case Result.InProgress _ -> writeType(writer, Type.IN_PROGRESS);
            case Result.Absent _ -> writeType(writer, Type.ABSENT);
            case Result.Index index -> IndexMessageCodec.writeResult(writeType(writer, Type.INDEX), index.result());
            case Result.Written written
            when !written.indexUnits().isEmpty() ->
                FieldCodec.writeIntegers(
                        writeType(writer, Type.WRITTEN_WITH_INDEX_UNITS)
                                .writeNullableBytes(written.oldItem())
                                .writeNullableBytes(written.newItem())
                                .writeVarint(written.writeUnits()),
                        written.indexUnits());
            case Result.Written written -> {
                boolean hasUnits = written.writeUnits() > 1;
                writeType(writer, hasUnits ? Type.WRITTEN_WITH_UNITS : Type.WRITTEN)
                        .writeNullableBytes(written.oldItem())
                        .writeNullableBytes(written.newItem());
                if (hasUnits) {
                    writer.writeVarint(written.writeUnits());
                }
            }
            case Result.Items items -> {
                writeType(writer, Type.ITEMS)
                        .writeBytes(items.unread().toByteArray())
                        .writeVarint(items.items().size());
                for (int index = 0; index < items.items().size(); index++) {
                    writer.writeNullableBytes(items.items().get(index));
                }
            }
            case Result.Page page ->
                FieldCodec.writeList(
                        page.endKey() == null
                                ? writeType(writer, Type.PAGE).writeBoolean(page.exhausted())
                                : writeType(writer, Type.PAGE_WITH_END_KEY).writeBytes(page.endKey()),
                        page.rows(),
                        (target, row) -> target.writeBytes(row.key()).writeBytes(row.value()));
            case Result.Refused(Result.Cause cause, Refusal refusal) -> {
                writeType(writer, Type.REFUSED).writeByte(cause.ordinal());
                if (refusal != null) {
                    writer.writeByte(refusal.ordinal());
                }
            }
            case Result.Unknown _ -> writeType(writer, Type.UNKNOWN);
            case Result.Versions versions ->
                FieldCodec.writeList(writeType(writer, Type.VERSIONS), versions.items(), ItemVersions::writeVersions);
            case Result.Sizes sizes -> FieldCodec.writeIntegers(writeType(writer, Type.SIZES), sizes.byteCounts());
            case Result.TableSize size ->
                writeType(writer, Type.TABLE_SIZE)
                        .writeVarint(size.itemCount())
                        .writeVarint(size.byteCount())
                        .writeVarint(size.versionCount());
            case Result.Votes votes -> {
                FieldCodec.writeList(writeType(writer, Type.VOTES), votes.voteIds(), FieldCodec::writePosition);
                FieldCodec.writeNullablePosition(writer.writeBoolean(votes.decided()), votes.requestPosition());
            }
        }
    }

    static Result readResult(ByteReader reader) {
        return switch (reader.readEnum(TYPES)) {
            case COMMITTED -> Outcome.Final.COMMITTED.result();
            case CANCELLED -> {
                int retryAfterMillis = reader.readVarint() - 1;
                yield new Result.Cancelled(FieldCodec.readReasons(reader), retryAfterMillis);
            }
            case IMPORTED -> reader.readEnum(Result.Imported.values());
            case REVOKED -> new Result.Revoked();
            case MISMATCH -> new Result.Mismatch(reader.readBoolean());
            case DUPLICATE -> new Result.Duplicate(reader.readBoolean(), reader.readBoolean());
            case IN_PROGRESS -> new Result.InProgress();
            case ABSENT -> new Result.Absent();
            case WRITTEN -> new Result.Written(reader.readNullableBytes(), reader.readNullableBytes());
            case WRITTEN_WITH_UNITS ->
                new Result.Written(reader.readNullableBytes(), reader.readNullableBytes(), reader.readVarint());
            case WRITTEN_WITH_INDEX_UNITS ->
                new Result.Written(
                        reader.readNullableBytes(),
                        reader.readNullableBytes(),
                        reader.readVarint(),
                        FieldCodec.readIntegers(reader));
            case INDEX -> new Result.Index(IndexMessageCodec.readResult(reader));
            case ITEMS -> readItems(reader);
            case PAGE -> {
                boolean exhausted = reader.readBoolean();
                yield new Result.Page(readRows(reader), exhausted);
            }
            case PAGE_WITH_END_KEY -> {
                byte[] endKey = reader.readBytes();
                yield new Result.Page(readRows(reader), false, endKey);
            }
            case REFUSED -> {
                Result.Cause cause = reader.readEnum(CAUSES);
                yield new Result.Refused(cause, cause == Result.Cause.CAPACITY ? reader.readEnum(REFUSALS) : null);
            }
            case UNKNOWN -> new Result.Unknown();
            case VERSIONS -> new Result.Versions(FieldCodec.readList(reader, ItemVersions::readVersions));
            case SIZES -> new Result.Sizes(FieldCodec.readIntegers(reader));
            case COMMITTED_WITH_UNITS -> new Result.Committed(FieldCodec.readIntegers(reader));
            case TABLE_SIZE -> new Result.TableSize(reader.readVarlong(), reader.readVarlong(), reader.readVarlong());
            case VOTES ->
                new Result.Votes(
                        FieldCodec.readList(reader, FieldCodec::readPosition),
                        reader.readBoolean(),
                        FieldCodec.readNullablePosition(reader));
        };
    }

    private static Result readItems(ByteReader reader) {
        BitSet unread = BitSet.valueOf(reader.readBytes());
        int count = reader.readCount();
        if (unread.length() > count) {
            throw new DecodingException("unread index=" + (unread.length() - 1) + " is outside count=" + count);
        }
        List<byte @Nullable []> items = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            items.add(reader.readNullableBytes());
        }
        return new Result.Items(items, unread);
    }

    private static List<Row> readRows(ByteReader reader) {
        return FieldCodec.readList(reader, source -> new Row(source.readBytes(), source.readBytes()));
    }

    private static ByteWriter writeType(ByteWriter writer, Type type) {
        return writer.writeByte(type.ordinal());
    }
}
