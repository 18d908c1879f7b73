package wold.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.ConflictMode;
import wold.item.RestorePoint;
import wold.item.TableDefinition;
import wold.ledger.RecordOrigin;
import wold.routing.Topologies;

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
        assertThat(TableDeletions.readFrom(new ByteReader(writer.toByteArray()), 4))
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

    private static TableDeletions decodeDeletionsOfFormat2() {
        ClusterMap map = ClusterMap.createBootstrap(
                        Topologies.createTopology(1, 1, 3), new AccessKey("id", "secret", true, true))
                .withTable(ACCOUNTS)
                .withoutTable(ACCOUNTS.name());
        // Without tables, format 2 is a prefix of the current format.
        byte[] content = MapSections.decompressSections(ClusterMapCodec.encode(map));
        content[0] = 2;
        var writer = new ByteWriter(0);
        for (byte value : content) {
            writer.writeByte(value);
        }
        return ClusterMapCodec.decode(MapSections.compressSections(List.of(writer)))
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
