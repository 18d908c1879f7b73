package wold.transaction.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.item.Digest;

/** The encodings that log commands, messages and ledger outcomes share. */
public final class FieldCodec {
    /** Precedes the indexes at the start of an operation that has them. It is not the length of any key. */
    static final int INDEXES_TAG = 0;

    private static final Reason.Code[] REASON_CODES = Reason.Code.values();

    private static final int SHARD_BITS = 14;
    private static final int TERM_BITS = 14;
    private static final int INDEX_BITS = 35;
    private static final long UNPACKED_POSITION = -1;

    /** In the byte of a reason's code. */
    private static final int KEY_LOCATOR_FLAG = 0x40;

    private FieldCodec() {}

    public static void writeDigest(ByteWriter writer, Digest digest) {
        writer.writeLong(digest.high()).writeLong(digest.low());
    }

    public static Digest readDigest(ByteReader reader) {
        return new Digest(reader.readLong(), reader.readLong());
    }

    /** A transaction has about 40 positions, so one that fits is a single word, and any other follows a word of ones. */
    public static void writePosition(ByteWriter writer, Position position) {
        if ((position.shard() >>> SHARD_BITS | position.term() >>> TERM_BITS | position.index() >>> INDEX_BITS) == 0) {
            writer.writeLong(((long) position.shard() << TERM_BITS | position.term()) << INDEX_BITS | position.index());
        } else {
            writer.writeLong(UNPACKED_POSITION)
                    .writeVarint(position.shard())
                    .writeVarint(position.term())
                    .writeVarint(position.index());
        }
    }

    public static Position readPosition(ByteReader reader) {
        long word = reader.readLong();
        boolean isPacked = word >= 0;
        // One allocation site, which the compiler can remove.
        return new Position(
                isPacked ? (int) (word >>> (TERM_BITS + INDEX_BITS)) : reader.readVarint(),
                isPacked ? (word >>> INDEX_BITS) & ((1 << TERM_BITS) - 1) : reader.readVarlong(),
                isPacked ? word & ((1L << INDEX_BITS) - 1) : reader.readVarlong());
    }

    static void writeNullablePosition(ByteWriter writer, @Nullable Position position) {
        writer.writeBoolean(position != null);
        if (position != null) {
            writePosition(writer, position);
        }
    }

    static @Nullable Position readNullablePosition(ByteReader reader) {
        return reader.readBoolean() ? readPosition(reader) : null;
    }

    public static void writeOperation(ByteWriter writer, Operation operation) {
        writeIndexes(writer, operation);
        writer.writeBytes(operation.key()).writeBytes(operation.program());
    }

    /** Writes what precedes the key of {@code operation}. */
    public static void writeIndexes(ByteWriter writer, Operation operation) {
        if (operation.indexes() != null) {
            writer.writeVarint(INDEXES_TAG).writeBytes(operation.indexes()).writeLong(operation.entryDigest());
        }
    }

    public static Operation readOperation(ByteReader reader) {
        int keyLength = reader.readVarint();
        if (keyLength != INDEXES_TAG) {
            return new Operation(reader.readRaw(keyLength), reader.readBytes());
        }
        byte[] indexes = reader.readBytes();
        long entryDigest = reader.readLong();
        return new Operation(reader.readBytes(), reader.readBytes(), indexes, entryDigest);
    }

    /** Advances from the start of an operation that has indexes. */
    static ByteReader skipToEntryDigest(ByteReader reader) {
        reader.readVarint();
        reader.skip(reader.readVarint());
        return reader;
    }

    /** Advances from the start of an operation to its key, and returns the key's length. */
    static int skipToKey(ByteReader reader) {
        int keyLength = reader.readVarint();
        if (keyLength != INDEXES_TAG) {
            return keyLength;
        }
        reader.skip(reader.readVarint());
        reader.skip(Long.BYTES);
        return reader.readVarint();
    }

    // Reasons and positions are in most messages, so they avoid the indirect calls of writeList.
    static void writeReasons(ByteWriter writer, List<Reason> reasons) {
        writer.writeVarint(reasons.size());
        for (int index = 0; index < reasons.size(); index++) {
            Reason reason = reasons.get(index);
            boolean hasLocator = reason.keyLocator() != 0;
            writer.writeByte(reason.code().ordinal() | (hasLocator ? KEY_LOCATOR_FLAG : 0))
                    .writeNullableBytes(reason.detail());
            if (hasLocator) {
                writer.writeVarint(reason.keyLocator());
            }
        }
    }

    static List<Reason> readReasons(ByteReader reader) {
        int count = reader.readCount();
        if (count == 0) {
            return List.of();
        }
        Reason[] reasons = new Reason[count];
        Arrays.setAll(reasons, _ -> readReason(reader));
        return List.of(reasons);
    }

    private static Reason readReason(ByteReader reader) {
        int header = reader.readByte();
        int ordinal = header & 0xFF & ~KEY_LOCATOR_FLAG;
        if (ordinal >= REASON_CODES.length) {
            throw new DecodingException("a reason has the unknown code=" + ordinal);
        }
        return new Reason(
                REASON_CODES[ordinal],
                reader.readNullableBytes(),
                (header & KEY_LOCATOR_FLAG) == 0 ? 0 : reader.readVarlong());
    }

    static void writeKeyLocators(ByteWriter writer, long[] keyLocators) {
        writer.writeVarint(keyLocators.length);
        for (long keyLocator : keyLocators) {
            writer.writeVarint(keyLocator);
        }
    }

    static long[] readKeyLocators(ByteReader reader) {
        long[] keyLocators = new long[reader.readCount()];
        Arrays.setAll(keyLocators, _ -> reader.readVarlong());
        return keyLocators;
    }

    static void writePositions(ByteWriter writer, List<Position> positions) {
        writer.writeVarint(positions.size());
        for (int index = 0; index < positions.size(); index++) {
            writePosition(writer, positions.get(index));
        }
    }

    public static <T extends @Nullable Object> void writeList(
            ByteWriter writer, List<T> elements, BiConsumer<ByteWriter, T> elementWriter) {
        writer.writeVarint(elements.size());
        for (int index = 0; index < elements.size(); index++) {
            elementWriter.accept(writer, elements.get(index));
        }
    }

    @SuppressWarnings("MixedMutabilityReturnType")
    public static <T> List<T> readList(ByteReader reader, Function<ByteReader, T> elementReader) {
        int count = reader.readCount();
        if (count == 0) {
            return List.of();
        }
        List<T> elements = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            elements.add(elementReader.apply(reader));
        }
        return elements;
    }

    static void writeIntegers(ByteWriter writer, List<Integer> values) {
        writeList(writer, values, (target, value) -> target.writeVarint(value));
    }

    static List<Integer> readIntegers(ByteReader reader) {
        return readList(reader, ByteReader::readVarint);
    }
}
