package wold.item;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.Stream;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;

/**
 * A secondary index as the metadata group stores it.
 *
 * @param number identifies the index within its table, from 1 to {@link KeyLayout#MAX_INDEX_NUMBER}
 * @param includedAttributes the NonKeyAttributes of {@link Projection#INCLUDE}, and otherwise empty
 */
public record IndexDefinition(
        int number,
        String name,
        List<KeyAttribute> partitionKeys,
        List<KeyAttribute> sortKeys,
        Projection projection,
        List<String> includedAttributes) {

    /** The attributes of an entry besides the keys of the table and of the index. The ordinals are stored. */
    public enum Projection {
        ALL,
        INCLUDE,
        KEYS_ONLY
    }

    public List<KeyAttribute> listKeys() {
        return Stream.concat(partitionKeys.stream(), sortKeys.stream()).toList();
    }

    public void writeTo(ByteWriter writer) {
        writer.writeByte(number).writeBytes(name.getBytes(UTF_8));
        writeKeys(writer, partitionKeys);
        writeKeys(writer, sortKeys);
        writer.writeByte(projection.ordinal()).writeVarint(includedAttributes.size());
        includedAttributes.forEach(attribute -> writer.writeBytes(attribute.getBytes(UTF_8)));
    }

    public static IndexDefinition readFrom(ByteReader reader) {
        return new IndexDefinition(
                reader.readByte(),
                readName(reader),
                readKeys(reader),
                readKeys(reader),
                reader.readEnum(Projection.values()),
                Stream.generate(() -> readName(reader))
                        .limit(reader.readCount())
                        .toList());
    }

    static void writeKeys(ByteWriter writer, List<KeyAttribute> keys) {
        writer.writeVarint(keys.size());
        keys.forEach(key -> writer.writeBytes(key.name().getBytes(UTF_8))
                .writeByte(key.type().ordinal()));
    }

    static List<KeyAttribute> readKeys(ByteReader reader) {
        return Stream.generate(() -> new KeyAttribute(readName(reader), reader.readEnum(KeyType.values())))
                .limit(reader.readCount())
                .toList();
    }

    private static String readName(ByteReader reader) {
        return new String(reader.readBytes(), UTF_8);
    }
}
