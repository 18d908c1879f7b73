package wold.transaction.split;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wold.codec.ByteWriter;
import wold.item.HashRange;
import wold.item.KeyLayout;
import wold.transaction.protocol.ItemChange;
import wold.transaction.replica.BeforeImages;

class RowExportTest {
    /** The parent discards the upper half of each listed key space, and key space 0 holds its own state. */
    @Test
    void omitsABeforeImageWhoseKeyResemblesAHashOfTheRange() {
        byte[] itemKey = KeyLayout.createHashBound(KeyLayout.FIRST_USER_TABLE_ID, 7);
        RowExport export = new RowExport(null, new HashRange(0, HashRange.HASH_COUNT));

        export.recordChange(new ItemChange(BeforeImages.createKey(1, itemKey, 1), true, new byte[] {1}));
        export.recordChange(new ItemChange(itemKey, true, new byte[] {2}));
        export.writeChanges(new ByteWriter(64), 1_000);

        assertThat(export.listKeySpaceIds()).containsExactly(KeyLayout.FIRST_USER_TABLE_ID);
    }
}
