package wold.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import org.junit.jupiter.api.Test;

class LedgerPagePoolTest {
    @Test
    void sharesPagesAndSizesBetweenLoops() {
        var memory = new LedgerMemory();
        var firstPool = new LedgerPagePool(memory, byteCount -> Arena.ofAuto().allocate(byteCount));
        var secondPool = new LedgerPagePool(memory, byteCount -> Arena.ofAuto().allocate(byteCount));
        long address = firstPool.allocatePage();
        firstPool.addSpilledBytes(300);

        assertThat(secondPool.getUsedBytes()).isZero();
        assertThat(secondPool.getNodeUsedBytes()).isEqualTo(LedgerPagePool.PAGE_BYTES);
        assertThat(secondPool.getSpilledBytes()).isEqualTo(300);

        firstPool.freePage(address);
        assertThat(secondPool.allocatePage()).isEqualTo(address);
    }
}
