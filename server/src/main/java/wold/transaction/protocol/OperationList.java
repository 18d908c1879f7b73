package wold.transaction.protocol;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.item.KeyLayout;

/** Operations that stay encoded, so that a coordinator routes and forwards them without an object for each. */
public final class OperationList extends AbstractList<Operation> implements RandomAccess {
    private final byte[] bytes;
    /** The start and end offsets of each operation. */
    private final int[] bounds;

    private OperationList(byte[] bytes, int[] bounds) {
        this.bytes = bytes;
        this.bounds = bounds;
    }

    public static OperationList readFrom(ByteReader reader) {
        int[] bounds = new int[2 * reader.readCount()];
        int startOffset = reader.getPosition();
        for (int index = 0; index < bounds.length; index += 2) {
            bounds[index] = reader.getPosition() - startOffset;
            int keyLength = FieldCodec.skipToKey(reader);
            if (keyLength < KeyLayout.PREFIX_BYTES) {
                throw new DecodingException("keyLength=" + keyLength + " is below the prefix length");
            }
            reader.skip(keyLength);
            reader.skip(reader.readVarint());
            bounds[index + 1] = reader.getPosition() - startOffset;
        }
        return new OperationList(Arrays.copyOfRange(reader.getArray(), startOffset, reader.getPosition()), bounds);
    }

    /** Writes what {@link #readFrom} and a list of {@link FieldCodec#readOperation} both read. */
    static void writeOperations(ByteWriter writer, List<Operation> operations) {
        writer.writeVarint(operations.size());
        if (operations instanceof OperationList encoded) {
            int[] bounds = encoded.bounds;
            for (int index = 0; index < bounds.length; index += 2) {
                writer.writeRaw(encoded.bytes, bounds[index], bounds[index + 1] - bounds[index]);
            }
        } else {
            for (int index = 0; index < operations.size(); index++) {
                FieldCodec.writeOperation(writer, operations.get(index));
            }
        }
    }

    public static OperationList encodeOperations(List<Operation> operations, ByteWriter scratch) {
        if (operations instanceof OperationList encoded) {
            return encoded;
        }
        writeOperations(scratch.truncate(0), operations);
        return readFrom(new ByteReader(scratch.getArray()));
    }

    /** Returns the length of the array that this list keeps alive. */
    public int getByteCount() {
        return bytes.length;
    }

    @Override
    public int size() {
        return bounds.length / 2;
    }

    @Override
    public Operation get(int index) {
        return FieldCodec.readOperation(openOperation(index));
    }

    /** For a view from {@link #selectShard}, returns the length of the whole list. */
    public int getEncodedLength() {
        return bytes.length;
    }

    public boolean hasIndexes() {
        for (int index = 0; index < size(); index++) {
            if (hasIndexes(index)) {
                return true;
            }
        }
        return false;
    }

    public boolean hasIndexes(int index) {
        return bytes[bounds[2 * index]] == FieldCodec.INDEXES_TAG;
    }

    /** Returns these operations with their {@code entryDigests}, and then {@code entries}. */
    public OperationList withEntries(long[] entryDigests, List<Operation> entries, ByteWriter scratch) {
        scratch.truncate(0).writeVarint(size() + entries.size());
        for (int index = 0; index < size(); index++) {
            int offset = bounds[2 * index];
            if (entryDigests[index] != 0) {
                int digestOffset =
                        FieldCodec.skipToEntryDigest(openOperation(index)).getPosition();
                scratch.writeRaw(bytes, offset, digestOffset - offset).writeLong(entryDigests[index]);
                offset = digestOffset + Long.BYTES;
            }
            scratch.writeRaw(bytes, offset, bounds[2 * index + 1] - offset);
        }
        entries.forEach(entry -> FieldCodec.writeOperation(scratch, entry));
        return readFrom(new ByteReader(scratch.getArray()));
    }

    /** Returns {@link KeyLayout#getPrefix} of the operation's key. */
    public long getKeyPrefix(int index) {
        ByteReader reader = openOperation(index);
        FieldCodec.skipToKey(reader);
        return reader.readLong();
    }

    /** Returns a view of the operations whose element of {@code operationShards} is {@code shard}. */
    public OperationList selectShard(int[] operationShards, int shard) {
        int count = 0;
        for (int operationShard : operationShards) {
            count += operationShard == shard ? 1 : 0;
        }
        int[] selected = new int[2 * count];
        for (int index = 0, target = 0; target < selected.length; index++) {
            if (operationShards[index] == shard) {
                selected[target++] = bounds[2 * index];
                selected[target++] = bounds[2 * index + 1];
            }
        }
        return new OperationList(bytes, selected);
    }

    private ByteReader openOperation(int index) {
        return new ByteReader(bytes).wrap(bytes, bounds[2 * index], bounds[2 * index + 1] - bounds[2 * index]);
    }
}
