package wold.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.ConflictMode;
import wold.item.RestorePoint;
import wold.item.TableDefinition;
import wold.ledger.RecordOrigin;
import wold.routing.Topologies;
import wold.time.ClusterClock;

class TableDeletionsTest {
    private static final TableDefinition ACCOUNTS = createTable(7, "accounts");
    private static final long WINDOW_MILLIS = 22 * 60_000;

    @Test
    void confirmsNoEarlierWriteAfterTheTombstoneIsEvicted() {
        TableDeletions deletions = TableDeletions.NONE.withDeletion(ACCOUNTS, 5);
        for (int index = 0; index < TableDeletions.MAX_TOMBSTONE_COUNT; index++) {
            assertThat(createRestorePoint(deletions).originalTableId()).isEqualTo(ACCOUNTS.id());
            deletions = deletions.withDeletion(createTable(8 + index, "other" + index), 1_000);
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
    void reportsAMissingOriginalIdUntilTheEvictedDeletionIsOld() {
        TableDeletions deletions = TableDeletions.NONE.withDeletion(ACCOUNTS, 5);
        for (int index = 0; index < TableDeletions.MAX_TOMBSTONE_COUNT; index++) {
            assertThat(mayLackOriginalId(deletions, 5)).isFalse();
            deletions = deletions.withDeletion(createTable(8 + index, "other" + index), 1_000);
        }
        assertThat(mayLackOriginalId(deletions, 5 + WINDOW_MILLIS - 1)).isTrue();
        assertThat(mayLackOriginalId(deletions, 5 + WINDOW_MILLIS)).isFalse();
    }

    @Test
    void numbersADeletionAfterThoseThatARecoveryLost() {
        TableDeletions deletions = TableDeletions.NONE.withRecoveryGap(0).withDeletion(ACCOUNTS, 5);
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

    @Test
    void reportsAMissingOriginalIdOfATableThatAnEarlierReleaseDeleted() {
        TableDeletions deletions = decodeDeletionsOfFormat2();
        assertThat(mayLackOriginalId(deletions, 100 * WINDOW_MILLIS)).isTrue();
        deletions = deletions.withUpgradeTime(5).withUpgradeTime(1_000);
        assertThat(mayLackOriginalId(deletions, 5 + WINDOW_MILLIS - 1)).isTrue();
        assertThat(mayLackOriginalId(deletions, 5 + WINDOW_MILLIS)).isFalse();
    }

    @Test
    void knowsTheOriginalIdAfterAnUpgradeOnlyForABackupOfTheLastDeletedTable() {
        TableDeletions deletions = decodeDeletionsOfFormat2().withUpgradeTime(5);
        assertThat(mayLackOriginalId(deletions.withDeletion(ACCOUNTS, 6), 7)).isFalse();
        assertThat(mayLackOriginalId(deletions.withDeletion(createTable(8, ACCOUNTS.name()), 6), 7))
                .isTrue();
    }

    @Test
    void measuresTheAgeOfADeletionAcrossARestartAndARecovery() {
        long skipMillis = ClusterClock.RESTART_SKIP_MILLIS;
        TableDeletions deletions = decodeDeletionsOfFormat2().withUpgradeTime(skipMillis);
        assertThat(deletions.mayLackRecentDeletion(2 * skipMillis + WINDOW_MILLIS - 1))
                .isTrue();
        assertThat(deletions.mayLackRecentDeletion(2 * skipMillis + WINDOW_MILLIS))
                .isFalse();

        deletions = deletions.withDeletion(ACCOUNTS, skipMillis).withRecoveryGap(5);
        assertThat(deletions.mayLackRecentDeletion(5 + WINDOW_MILLIS - 1)).isTrue();
        assertThat(deletions.mayLackRecentDeletion(5 + WINDOW_MILLIS)).isFalse();
        assertThat(deletions.tombstones().getFirst().clusterMillis()).isEqualTo(5);
    }

    @Test
    void givesNoNameTheOriginalIdOfAnother() {
        int hashId = TableDeletions.NONE
                .createPointForNewTable("accounts", List.of())
                .originalTableId();
        TableDefinition other = createTable(hashId, "other");

        assertThat(hashId).isPositive();
        assertThat(TableDeletions.NONE.createPointForNewTable("accounts", List.of(other)))
                .isEqualTo(RestorePoint.NONE);
        assertThat(TableDeletions.NONE.withDeletion(other, 5).createPointForNewTable("accounts", List.of()))
                .isEqualTo(RestorePoint.NONE);
    }

    @Test
    @ExpectedToFail(
            value = "L8: an earlier release keeps neither the name nor the id of a deleted table",
            withExceptions = AssertionError.class)
    void givesANewTableTheIdOfOneThatAnEarlierReleaseDeleted() {
        assertThat(decodeDeletionsOfFormat2()
                        .createPointForNewTable(ACCOUNTS.name(), List.of())
                        .originalTableId())
                .isEqualTo(ACCOUNTS.id());
    }

    private static boolean mayLackOriginalId(TableDeletions deletions, long clusterMillis) {
        return deletions.mayLackOriginalId(ACCOUNTS.name(), ACCOUNTS.computeUuid(), clusterMillis);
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
        return deletions.createPointForRestoredTable(ACCOUNTS.name(), ACCOUNTS.computeUuid(), 1, List.of());
    }

    private static TableDefinition createTable(int id, String name) {
        var key = new TableDefinition.KeyAttribute("k", TableDefinition.KeyType.S);
        return new TableDefinition(id, name, key, null, 0, false, null, false, ConflictMode.EXCLUSIVE);
    }
}
