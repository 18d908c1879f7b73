package wold.transaction.protocol;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.expression.WritePrograms;
import wold.item.IndexSchema;
import wold.item.Value;

/**
 * The program of an operation on an entry of a global index.
 *
 * @param value null for a deletion
 * @param indexName empty unless the index is unique
 * @param ownerKeys for a unique index, the key attributes of the items whose entry may be replaced. None if two actions claim the entry.
 */
public record EntryWrite(byte @Nullable [] value, String indexName, List<byte[]> ownerKeys, Claim claim) {
    private static final Claim[] CLAIMS = Claim.values();

    /** What the item's stored value says about a unique entry. The ordinal is the last byte of the program. */
    public enum Claim {
        /** The item takes the key, or gives it up during a backfill. */
        NONE,
        /** The item keeps its key during a backfill, so the entry may belong to a duplicate. */
        KEPT,
        /** The item has the key in a complete index, so the entry is its own and need not be read. */
        OWNED
    }

    /** {@code program} is that of a unique entry. */
    static boolean isOwned(byte[] program) {
        return program[program.length - 1] == Claim.OWNED.ordinal();
    }

    /** {@code item} has at least the table's key attributes. */
    public static EntryWrite create(IndexSchema index, byte[] item, byte @Nullable [] value, Claim claim) {
        return index.getDefinition().isUnique()
                ? new EntryWrite(
                        value,
                        index.getDefinition().name(),
                        List.of(index.getTableSchema().extractKeyAttributes(item)),
                        claim)
                : new EntryWrite(value, "", List.of(), Claim.NONE);
    }

    public static EntryWrite decode(byte[] program) {
        var reader = new ByteReader(program);
        reader.skip(WritePrograms.HEADER_BYTES);
        byte[] value = reader.readNullableBytes();
        return reader.hasRemaining()
                ? new EntryWrite(
                        value,
                        new String(reader.readBytes(), StandardCharsets.UTF_8),
                        FieldCodec.readList(reader, ByteReader::readBytes),
                        reader.readEnum(CLAIMS))
                : new EntryWrite(value, "", List.of(), Claim.NONE);
    }

    public byte[] encode(ByteWriter scratch) {
        WritePrograms.writeEntryHeader(scratch.truncate(0), value != null).writeNullableBytes(value);
        if (!indexName.isEmpty()) {
            FieldCodec.writeList(
                    scratch.writeBytes(indexName.getBytes(StandardCharsets.UTF_8)), ownerKeys, ByteWriter::writeBytes);
            scratch.writeByte(claim.ordinal());
        }
        return scratch.toByteArray();
    }

    /** Combines two actions' writes of one unique entry, so that an item can take the key that another gives up. */
    public EntryWrite mergeWith(EntryWrite other) {
        return new EntryWrite(
                value == null ? other.value : value,
                indexName,
                isClaimedTwice() || (value != null && other.value != null)
                        ? List.of()
                        : Stream.concat(ownerKeys.stream(), other.ownerKeys.stream())
                                .toList(),
                takesKey() || other.takesKey() ? Claim.NONE : Claim.KEPT);
    }

    public boolean takesKey() {
        return value != null && claim == Claim.NONE;
    }

    public boolean isClaimedTwice() {
        return !indexName.isEmpty() && ownerKeys.isEmpty();
    }

    /** Returns whether {@code entry}, the stored value, belongs to an item of this write. */
    public boolean ownsEntry(byte[] entry) {
        return indexName.isEmpty()
                || ownerKeys.stream().anyMatch(key -> hasMembers(Value.wrap(entry), Value.wrap(key)));
    }

    private static boolean hasMembers(Value map, Value members) {
        for (Value name = members.getFirstChild(); name != null; name = members.getNextChild(name.getMemberValue())) {
            if (!name.getMemberValue().equals(map.findMember(name))) {
                return false;
            }
        }
        return true;
    }
}
