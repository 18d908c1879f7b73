package wold.transaction.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WatermarksTest {
    private final Watermarks watermarks = new Watermarks();

    @Test
    void commitConfirmsOnlyEarlierEntriesOfItsOwnShardAndTerm() {
        watermarks.recordCommit(1, 5, 100);

        assertThat(watermarks.isCommitted(1, 5, 100)).isTrue();
        assertThat(watermarks.isCommitted(1, 5, 99)).isTrue();
        assertThat(watermarks.isCommitted(1, 5, 101)).isFalse();
        assertThat(watermarks.isCommitted(1, 4, 99)).isFalse();
        assertThat(watermarks.isCommitted(1, 6, 99)).isFalse();
        assertThat(watermarks.isCommitted(0, 5, 99)).isFalse();
    }

    @Test
    void commitThatDoesNotFitInAWordConfirmsNoOtherTerm() {
        watermarks.recordCommit(0, 4, (1L << 40) + 7);
        watermarks.recordCommit(1, (1L << 24) + 5, 7);

        assertThat(watermarks.isCommitted(0, 5, 7)).isFalse();
        assertThat(watermarks.isCommitted(1, 5, 7)).isFalse();
    }
}
