package wold.item;

import java.nio.ByteBuffer;
import wold.runtime.ByteReader;
import wold.runtime.ByteWriter;

/**
 * Relates a restored table to the deleted table of this cluster that it replaces, whose writes the ledger may still hold.
 *
 * @param originalTableId the id of the first table in the chain of backups and restores
 * @param epoch of the snapshot that was restored
 * @param sequenceNumber orders the restores of a cluster; it is the next free table id at the publication
 */
public record RestorePoint(int originalTableId, int epoch, int sequenceNumber) {
    /** For a table that replaces none.  */
    public static final RestorePoint NONE = new RestorePoint(0, 0, 0);

    public boolean isPresent() {
        return epoch > 0;
    }

    /** Returns the key that the item of {@code key} had in the original table. */
    public byte[] getOriginalKey(byte[] key) {
        return isPresent()
                ? ByteBuffer.wrap(key.clone()).putInt(originalTableId).array()
                : key;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarint(originalTableId).writeVarint(epoch).writeVarint(sequenceNumber);
    }

    public static RestorePoint readFrom(ByteReader reader) {
        return new RestorePoint(reader.readVarint(), reader.readVarint(), reader.readVarint());
    }
}
