package wold.item;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.List;
import java.util.stream.Stream;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;

/**
 * A secondary index as the metadata group stores it.
 *
 * @param number identifies a local index within its table, from 1 to {@link KeyLayout#MAX_INDEX_NUMBER}. The two higher numbers are the kinds of global index.
 * @param id of a global index, which is never reused, and otherwise 0
 * @param includedAttributes the NonKeyAttributes of {@link Projection#INCLUDE}, and otherwise empty
 */
@RecordBuilder
public record IndexDefinition(
        int number,
        int id,
        String name,
        List<KeyAttribute> partitionKeys,
        List<KeyAttribute> sortKeys,
        Projection projection,
        List<String> includedAttributes,
        Provisioning provisioning,
        IndexStatus status) {

    /** The attributes of an entry besides the keys of the table and of the index. The ordinals are stored. */
    public enum Projection {
        ALL,
        INCLUDE,
        KEYS_ONLY
    }

    public IndexDefinition(
            int number,
            String name,
            List<KeyAttribute> partitionKeys,
            List<KeyAttribute> sortKeys,
            Projection projection,
            List<String> includedAttributes) {
        this(
                number,
                0,
                name,
                partitionKeys,
                sortKeys,
                projection,
                includedAttributes,
                Provisioning.NONE,
                IndexStatus.ACTIVE);
    }

    public IndexDefinition withStatus(int newId, IndexStatus newStatus) {
        return IndexDefinitionBuilder.builder(this).id(newId).status(newStatus).build();
    }

    public IndexDefinition withProvisioning(Provisioning newProvisioning) {
        return IndexDefinitionBuilder.builder(this)
                .provisioning(newProvisioning)
                .build();
    }

    public boolean isGlobal() {
        return number >= KeyLayout.GLOBAL_INDEX_NUMBER;
    }

    public boolean isUnique() {
        return number == KeyLayout.UNIQUE_INDEX_NUMBER;
    }

    public int getKeySpaceId(int tableId) {
        return KeyLayout.getKeySpaceId(isGlobal() ? id : tableId, number);
    }

    public List<KeyAttribute> listKeys() {
        return Stream.concat(partitionKeys.stream(), sortKeys.stream()).toList();
    }

    public void writeTo(ByteWriter writer) {
        writeSchema(writer);
        provisioning.writeTo(writer);
        status.writeTo(writer);
    }

    public static IndexDefinition readFrom(ByteReader reader) {
        IndexDefinition index = readSchema(reader);
        return index.withProvisioning(Provisioning.readFrom(reader)).withStatus(index.id, IndexStatus.readFrom(reader));
    }

    /** Writes only what the derivation of entries needs. */
    void writeSchema(ByteWriter writer) {
        writer.writeByte(number).writeVarint(id).writeBytes(name.getBytes(UTF_8));
        writeKeys(writer, partitionKeys);
        writeKeys(writer, sortKeys);
        writer.writeByte(projection.ordinal()).writeVarint(includedAttributes.size());
        includedAttributes.forEach(attribute -> writer.writeBytes(attribute.getBytes(UTF_8)));
        writer.writeByte(status.state().ordinal());
    }

    static IndexDefinition readSchema(ByteReader reader) {
        return new IndexDefinition(
                reader.readByte(),
                reader.readVarint(),
                readName(reader),
                readKeys(reader),
                readKeys(reader),
                reader.readEnum(Projection.values()),
                Stream.generate(() -> readName(reader))
                        .limit(reader.readCount())
                        .toList(),
                Provisioning.NONE,
                new IndexStatus(reader.readEnum(IndexStatus.State.values())));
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
