package wold.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteAdmissionTest {
    private static final int INSERT_COUNT = 4 * WriteAdmission.MAX_UNUSED_INSERT_COUNT;
    private final WriteAdmission admission = new WriteAdmission();

    @Test
    void admitsWholeLoadIntoIdleStore() {
        assertThat(countAdmittedInserts(() -> {})).isEqualTo(INSERT_COUNT);
    }

    @Test
    void stopsAdmittingUnusedTableUntilItIsUsed() {
        assertThat(countAdmittedInserts(() -> admission.recordUse(3)))
                .isEqualTo(WriteAdmission.MAX_UNUSED_INSERT_COUNT);
        assertThat(countAdmittedInserts(() -> admission.recordUse(2))).isEqualTo(INSERT_COUNT);
    }

    @Test
    void stopsAdmittingALoadIntoAFullCache() {
        assertThat(IntStream.range(0, INSERT_COUNT).filter(_ -> admission.admitInsert(2, true)))
                .hasSize(WriteAdmission.MAX_UNUSED_INSERT_COUNT);
    }

    private int countAdmittedInserts(Runnable beforeInsert) {
        int admittedCount = 0;
        for (int i = 0; i < INSERT_COUNT; i++) {
            beforeInsert.run();
            admittedCount += admission.admitInsert(2, false) ? 1 : 0;
        }
        return admittedCount;
    }
}
