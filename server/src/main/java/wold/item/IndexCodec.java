package wold.item;

import java.util.List;
import java.util.stream.Stream;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.item.TableDefinition.KeyAttribute;

/** Encodes what a shard needs to derive a table's index entries. Requests carry it, because a leader's cluster map may lack the table. */
public final class IndexCodec {
    private IndexCodec() {}

    static byte[] encodeIndexes(TableDefinition table) {
        ByteWriter writer = new ByteWriter(64).writeVarint(table.id());
        IndexDefinition.writeKeys(writer, table.listKeys());
        writer.writeVarint(table.indexes().size());
        table.indexes().forEach(index -> index.writeSchema(writer));
        return writer.toByteArray();
    }

    /** Decodes {@link KeySchema#getEncodedIndexes}. The table of the result has only its id, keys and indexes. */
    public static List<IndexSchema> decodeIndexes(byte[] encoded) {
        var reader = new ByteReader(encoded);
        int tableId = reader.readVarint();
        List<KeyAttribute> keys = IndexDefinition.readKeys(reader);
        if (keys.isEmpty()) {
            throw new DecodingException("tableId=" + tableId + " has no key attribute");
        }
        var table = new TableDefinition(
                tableId,
                "",
                keys.getFirst(),
                keys.size() == 1 ? null : keys.getLast(),
                0,
                false,
                null,
                false,
                ConflictMode.EXCLUSIVE);
        List<IndexDefinition> indexes = Stream.generate(() -> IndexDefinition.readSchema(reader))
                .limit(reader.readCount())
                .toList();
        return new KeySchema(table.withIndexes(indexes)).getIndexes();
    }
}
