package wold.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.item.RestorePoint;

class RecordOriginTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1 << 22, 15 << 22})
    void recognizesRevertedWriteInEachGeneration(int firstId) {
        RecordOrigin origin =
                RecordOrigin.createOrigin(0, firstId + 2).withEpoch(firstId + 1).withEpoch(firstId + 5);

        assertThat(origin.isRevertedBy(new RestorePoint(2, firstId + 5, firstId + 3)))
                .isTrue();
        assertThat(origin.isRevertedBy(new RestorePoint(2, firstId + 6, firstId + 3)))
                .isFalse();
        assertThat(origin.isRevertedBy(new RestorePoint(2, firstId + 5, firstId + 2)))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1 << 19, 16 << 22, 511 << 22})
    void revertsNoPresentWriteAfterSaturation(int id) {
        assertThat(RecordOrigin.createOrigin(0, 0).withEpoch(id).isRevertedBy(new RestorePoint(2, id + 1, id)))
                .isFalse();
        assertThat(RecordOrigin.createOrigin(0, id).withEpoch(id).isRevertedBy(new RestorePoint(2, 1, id)))
                .isFalse();
    }
}
