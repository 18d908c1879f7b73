package wold.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.item.RestorePoint;

class RecordOriginTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1 << 22, 15 << 22})
    void recognizesRevertedWriteInEachGeneration(int firstId) {
        RecordOrigin origin =
                RecordOrigin.createOrigin(0, 2).withEpoch(firstId + 1).withEpoch(firstId + 5);

        assertThat(origin.mayBeRevertedBy(new RestorePoint(3, 0, firstId + 5), 3))
                .isTrue();
        assertThat(origin.mayBeRevertedBy(new RestorePoint(3, 0, firstId + 6), 3))
                .isFalse();
        assertThat(origin.mayBeRevertedBy(new RestorePoint(2, 0, firstId + 5), 3))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1 << 19, 16 << 22, 511 << 22})
    void confirmsNoRevertedWriteAfterSaturation(int epoch) {
        var restorePoint = new RestorePoint(1, 0, epoch);
        assertThat(RecordOrigin.createOrigin(0, 0).withEpoch(epoch).mayBeRevertedBy(restorePoint, 1))
                .isTrue();
        assertThat(RecordOrigin.createOrigin(0, 1).withEpoch(epoch).mayBeRevertedBy(restorePoint, 1))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 1 << 21, 1 << 22, (1 << 22) + 1, 1 << 30})
    void ordersDeletionCountsBeyondItsField(int count) {
        RecordOrigin origin = RecordOrigin.createOrigin(0, count - 1).withEpoch(1);
        assertThat(origin.mayBeRevertedBy(new RestorePoint(count, 0, 1), count + 9))
                .isTrue();
        assertThat(origin.mayBeRevertedBy(new RestorePoint(count - 1, 0, 1), count + 9))
                .isFalse();
        assertThat(origin.mayBeRevertedBy(new RestorePoint(1, 0, 1), count - 2)).isFalse();
    }

    @Test
    void confirmsNoWriteOfAnEarlierReleaseToAReplacedTable() {
        assertThat(RecordOrigin.UNKNOWN.mayBeRevertedBy(new RestorePoint(1, 0, 5), 1))
                .isTrue();
        assertThat(RecordOrigin.UNKNOWN.mayBeRevertedBy(new RestorePoint(0, 0, 0), 1))
                .isFalse();
    }
}
