package wold.transaction.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.item.Digest;
import wold.item.KeyLayout;
import wold.ledger.RecordOrigin;
import wold.transaction.support.RequestMemory;

/**
 * Operations that are logged before their evaluation, with every input of that except their items. Each leader that evaluates a
 * committed record therefore computes the same result.
 *
 * @param attempt null for a plain write
 * @param ledgerKey null unless it is a plain write with a request id
 * @param timestamp exceeds those of the attempt's votes that are not recorded
 * @param otherRecordCount the number of stream records of those votes
 * @param allowedBytes the size of items above which the attempt is rejected as too large
 * @param maxDetailBytes the length of the largest item that the outcome may include; -1 if a reason may not include a message either
 * @param measuresUnits whether the attempt reports its capacity units
 * @param streams the open streams of the operations' tables
 * @param droppedIndexIds the dropped ones among the global indexes that the operations name
 */
public record OperationRecord(
        @Nullable Position attempt,
        Peers peers,
        @Nullable LedgerKey ledgerKey,
        List<Operation> operations,
        long timestamp,
        int otherRecordCount,
        int allowedBytes,
        int maxDetailBytes,
        boolean measuresUnits,
        List<Command.SetStream> streams,
        List<Integer> droppedIndexIds)
        implements ShardCatalog {
    /** A release that changes the result of any evaluation must raise this, and keep the previous rules for inherited records. */
    private static final int EVALUATOR_VERSION = 1;

    private static final int ATTEMPT_FLAG = 1;
    private static final int LEDGER_KEY_FLAG = 2;
    private static final int MEASURES_UNITS_FLAG = 4;

    /** Set unless the limits are the highest ones and the catalog is empty. */
    private static final int LIMITS_AND_CATALOG_FLAG = 8;

    private static final int PEERS_FLAG = 16;

    /** The ledger entry of a plain write, without its outcome. */
    public record LedgerKey(Digest key, Digest payload, RecordOrigin origin) {}

    @Override
    public Command.@Nullable SetStream findOpenStream(byte[] key) {
        for (Command.SetStream stream : streams) {
            if (stream.tableId() == KeyLayout.getTableId(key)) {
                return stream;
            }
        }
        return null;
    }

    @Override
    public boolean hasEntries(int indexId) {
        return !droppedIndexIds.contains(indexId);
    }

    public void writeTo(ByteWriter writer) {
        boolean hasLimitsOrCatalog = allowedBytes != RequestMemory.MAX_TRANSACTION_BYTES
                || maxDetailBytes != Integer.MAX_VALUE
                || !streams.isEmpty()
                || !droppedIndexIds.isEmpty();
        writer.writeByte(EVALUATOR_VERSION)
                .writeLong(timestamp)
                .writeByte((attempt == null ? 0 : ATTEMPT_FLAG)
                        | (peers.isEmpty() ? 0 : PEERS_FLAG)
                        | (ledgerKey == null ? 0 : LEDGER_KEY_FLAG)
                        | (measuresUnits ? MEASURES_UNITS_FLAG : 0)
                        | (hasLimitsOrCatalog ? LIMITS_AND_CATALOG_FLAG : 0));
        if (attempt != null) {
            FieldCodec.writePosition(writer, attempt);
        }
        if (!peers.isEmpty()) {
            peers.writeTo(writer);
        }
        if (ledgerKey != null) {
            FieldCodec.writeDigest(writer, ledgerKey.key);
            FieldCodec.writeDigest(writer, ledgerKey.payload);
            writer.writeLong(ledgerKey.origin.word());
        }
        OperationList.writeOperations(writer, operations);
        writer.writeVarint(otherRecordCount);
        if (hasLimitsOrCatalog) {
            writer.writeVarint(allowedBytes).writeInt(maxDetailBytes);
            FieldCodec.writeList(writer, streams, CommandCodec::writeSetStream);
            FieldCodec.writeIntegers(writer, droppedIndexIds);
        }
    }

    /** Reads the start of a record, through its timestamp. */
    public static long readTimestamp(ByteReader reader) {
        int version = reader.readByte();
        if (version != EVALUATOR_VERSION) {
            throw new DecodingException("a record has evaluatorVersion=" + version + ", expected " + EVALUATOR_VERSION);
        }
        return reader.readLong();
    }

    public static OperationRecord readFrom(ByteReader reader) {
        long timestamp = readTimestamp(reader);
        int flags = reader.readByte();
        boolean hasLimitsOrCatalog = (flags & LIMITS_AND_CATALOG_FLAG) != 0;
        return new OperationRecord(
                (flags & ATTEMPT_FLAG) == 0 ? null : FieldCodec.readPosition(reader),
                (flags & PEERS_FLAG) == 0 ? Peers.NONE : Peers.readFrom(reader),
                (flags & LEDGER_KEY_FLAG) == 0
                        ? null
                        : new LedgerKey(
                                FieldCodec.readDigest(reader),
                                FieldCodec.readDigest(reader),
                                new RecordOrigin(reader.readLong())),
                FieldCodec.readList(reader, FieldCodec::readOperation),
                timestamp,
                reader.readVarint(),
                hasLimitsOrCatalog ? reader.readVarint() : RequestMemory.MAX_TRANSACTION_BYTES,
                hasLimitsOrCatalog ? reader.readInt() : Integer.MAX_VALUE,
                (flags & MEASURES_UNITS_FLAG) != 0,
                hasLimitsOrCatalog ? FieldCodec.readList(reader, CommandCodec::readSetStream) : List.of(),
                hasLimitsOrCatalog ? FieldCodec.readIntegers(reader) : List.of());
    }
}
