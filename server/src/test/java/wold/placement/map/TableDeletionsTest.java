package wold.placement.map;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.item.ConflictMode;
import wold.item.RestorePoint;
import wold.item.TableDefinition;
import wold.ledger.RecordOrigin;
import wold.runtime.ByteReader;
import wold.runtime.ByteWriter;

class TableDeletionsTest {
    private static final TableDefinition ACCOUNTS = createTable(7, "accounts");

    @Test
    void confirmsNoEarlierWriteAfterTheTombstoneIsEvicted() {
        TableDeletions deletions = TableDeletions.NONE.withDeletion(ACCOUNTS);
        for (int index = 0; index < TableDeletions.MAX_TOMBSTONE_COUNT; index++) {
            assertThat(createRestorePoint(deletions).originalTableId()).isEqualTo(ACCOUNTS.id());
            deletions = deletions.withDeletion(createTable(8 + index, "other" + index));
        }
        assertThat(deletions.tombstones()).hasSize(TableDeletions.MAX_TOMBSTONE_COUNT);
        assertThat(RecordOrigin.createOrigin(0, 0).mayBeRevertedBy(createRestorePoint(deletions), deletions.count()))
                .isTrue();

        var writer = new ByteWriter(0);
        deletions.writeTo(writer);
        assertThat(TableDeletions.readFrom(new ByteReader(writer.toByteArray())))
                .isEqualTo(deletions);
    }

    @Test
    @ExpectedToFail(
            value = "L8: an evicted tombstone had the id of the plain writes",
            withExceptions = AssertionError.class)
    void keepsTheOriginalIdAfterAnyNumberOfDeletions() {
        TableDeletions deletions = TableDeletions.NONE.withDeletion(ACCOUNTS);
        for (int index = 0; index < TableDeletions.MAX_TOMBSTONE_COUNT; index++) {
            deletions = deletions.withDeletion(createTable(8 + index, "other" + index));
        }
        assertThat(createRestorePoint(deletions).originalTableId()).isEqualTo(ACCOUNTS.id());
    }

    @Test
    void numbersADeletionAfterThoseThatARecoveryLost() {
        TableDeletions deletions = TableDeletions.NONE.withRecoveryGap().withDeletion(ACCOUNTS);
        RecordOrigin origin = RecordOrigin.createOrigin(0, 3).withEpoch(1);
        assertThat(origin.mayBeRevertedBy(createRestorePoint(deletions), deletions.count()))
                .isTrue();
    }

    private static RestorePoint createRestorePoint(TableDeletions deletions) {
        return deletions.createPointForRestoredTable(ACCOUNTS.name(), ACCOUNTS.computeUuid(), 1);
    }

    private static TableDefinition createTable(int id, String name) {
        var key = new TableDefinition.KeyAttribute("k", TableDefinition.KeyType.S);
        return new TableDefinition(id, name, key, null, 0, false, null, false, ConflictMode.EXCLUSIVE);
    }
}
