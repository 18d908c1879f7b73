package wold.transaction.protocol;

import java.util.List;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/**
 * The other participants that record an attempt. Needs cluster version 6, unless it is {@link #NONE}.
 *
 * @param orderKey the same at all of them. The keys of an item's unresolved records rise in log order, so their waits form no cycle
 */
public record Peers(List<Integer> shards, long orderKey) {
    public static final Peers NONE = new Peers(List.of(), 0);

    public boolean isEmpty() {
        return shards.isEmpty();
    }

    void writeTo(ByteWriter writer) {
        FieldCodec.writeIntegers(writer, shards);
        writer.writeLong(orderKey);
    }

    static Peers readFrom(ByteReader reader) {
        return new Peers(FieldCodec.readIntegers(reader), reader.readLong());
    }
}
