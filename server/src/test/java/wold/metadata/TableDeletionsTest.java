package wold.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import org.junit.jupiter.api.Test;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.ConflictMode;
import wold.item.RestorePoint;
import wold.item.TableDefinition;
import wold.ledger.RecordOrigin;

class TableDeletionsTest {
    private static final TableDefinition ACCOUNTS = createTable(7, "accounts");

    @Test
    void confirmsNoEarlierWriteAfterTheTombstoneIsEvicted() {
        TableDeletions deletions = TableDeletions.NONE.withDeletion(ACCOUNTS);
        for (int index = 0; index < TableDeletions.MAX_TOMBSTONE_COUNT; index++) {
            assertThat(createRestorePoint(deletions).epoch()).isOne();
            deletions = deletions.withDeletion(createTable(8 + index, "other" + index));
        }
        assertThat(deletions.tombstones()).hasSize(TableDeletions.MAX_TOMBSTONE_COUNT);
        assertThat(RecordOrigin.createOrigin(0, 0).mayBeRevertedBy(createRestorePoint(deletions), deletions.count()))
                .isTrue();

        var writer = new ByteWriter(0);
        deletions.writeTo(writer);
        assertThat(TableDeletions.readFrom(new ByteReader(writer.toByteArray()), 5))
                .isEqualTo(deletions);
    }

    @Test
    void keepsTheLegacyIdOfANameAfterManyDeletions() {
        TableDeletions deletions = TableDeletions.NONE.withDeletion(
                ACCOUNTS.withHistory(ACCOUNTS.history().withLegacyTableId(5)));
        for (int index = 0; index <= TableDeletions.MAX_TOMBSTONE_COUNT; index++) {
            deletions = deletions.withDeletion(createTable(8 + index, "other" + index));
        }

        assertThat(deletions.tombstones()).hasSize(TableDeletions.MAX_TOMBSTONE_COUNT + 1);
        assertThat(deletions.findLegacyTableId(ACCOUNTS.name())).isEqualTo(5);
        assertThat(deletions.findLegacyTableId("other0")).isZero();
    }

    @Test
    void keepsTheKeyNamesOfADeletedTableAfterManyDeletions() {
        TableDeletions deletions = TableDeletions.NONE.withDeletion(ACCOUNTS);
        for (int index = 0; index < 2 * TablePredecessors.MAX_NAMED_COUNT; index++) {
            deletions = deletions.withDeletion(createTable(8 + index, "other" + index));
        }

        assertThat(deletions.predecessors().entries()).hasSize(TablePredecessors.MAX_NAMED_COUNT + 1);
        assertThat(deletions.predecessors().listEntries(ACCOUNTS.name()))
                .extracting(TablePredecessors.Entry::keyNames)
                .containsExactly(TablePredecessors.KeyNames.createFrom(ACCOUNTS));
    }

    @Test
    void numbersADeletionAfterThoseThatARecoveryLost() {
        TableDeletions deletions = TableDeletions.NONE.withRecoveryGap().withDeletion(ACCOUNTS);
        RecordOrigin origin = RecordOrigin.createOrigin(0, 3).withEpoch(1);
        assertThat(origin.mayBeRevertedBy(createRestorePoint(deletions), deletions.count()))
                .isTrue();
    }

    @Test
    void confirmsNoEarlierWriteToATableThatAnEarlierReleaseDeleted() {
        TableDeletions deletions = decodeDeletionsOfFormat2();
        RestorePoint restorePoint = createRestorePoint(deletions);
        assertThat(RecordOrigin.UNKNOWN.mayBeRevertedBy(restorePoint, deletions.count()))
                .isTrue();
        assertThat(RecordOrigin.createOrigin(0, deletions.count()).mayBeRevertedBy(restorePoint, deletions.count()))
                .isFalse();
    }

    /** The map is that of the upgrade archive of release 0.2.0. */
    private static TableDeletions decodeDeletionsOfFormat2() {
        String encodedMap = """
                Bh4fiwgAAAAAAAD/Y/qZyVt+5NemDGYAEAjHYgoAAABSH4sIAAAAAAAA/+tmZGZkSjRgTOQ3NDLXMwBCQytDCzMTQ7GMkpICK319
                VGEDBiamJAPGJDTVxthVGzEwMyUbMCajqTbFrtqEAQD9HMj8jQAAABkfiwgAAAAAAAD/Y3jBzgBGABRMK/4JAAAAHR+LCAAAAAAA
                AP/jYGaEASYYYIYBAPAqOoEdAAAAHh+LCAAAAAAAAP9jYGZMZExiTGZkAACpx/T4CgAAAIwBH4sIAAAAAAAA/2NhYuJITE7OL80r
                KWbKTGFg+PF9yer1JgwMDMxsqWWpUFFGVjCb4etPsCQjV2pFQWZRanF8YgkDo0i4v4+LpbO5mZG5k6mxoZmJqamzkYaFs4mps6OL
                ibGpsYuzs6Gri4Glo5mBo6mrmbmJs6uzsYGRsYmRo4EhIyMAdlDJm4MAAAA=
                """;
        return ClusterMapCodec.decode(Base64.getMimeDecoder().decode(encodedMap))
                .tableDeletions();
    }

    private static RestorePoint createRestorePoint(TableDeletions deletions) {
        return deletions.createPointForRestoredTable(ACCOUNTS.name(), ACCOUNTS.computeUuid(), 1);
    }

    private static TableDefinition createTable(int id, String name) {
        var key = new TableDefinition.KeyAttribute("k", TableDefinition.KeyType.S);
        return new TableDefinition(id, name, key, null, 0, false, null, false, ConflictMode.EXCLUSIVE);
    }
}
