package wold.item;

import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/**
 * Relates a table to the deleted tables of its name, whose writes the ledger may still hold. A cluster numbers its table
 * deletions from 1, and each ledger record has the count that preceded it.
 *
 * @param deletionNumber for a restored table, a record with a lower count may be that of a deleted table; otherwise 0
 * @param previousDeletionNumber such a record with at least this count is that of the last deleted table
 * @param epoch of the restored snapshot if that is one of the last deleted table, otherwise 0
 */
public record RestorePoint(int deletionNumber, int previousDeletionNumber, int epoch) {
    /** For a table that replaces none. */
    public static final RestorePoint NONE = new RestorePoint(0, 0, 0);

    public boolean mayRevertWrites() {
        return deletionNumber > 0;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarint(deletionNumber).writeVarint(previousDeletionNumber).writeVarint(epoch);
    }

    public static RestorePoint readFrom(ByteReader reader) {
        return new RestorePoint(reader.readVarint(), reader.readVarint(), reader.readVarint());
    }
}
