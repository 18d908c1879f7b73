package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FreePortsTest {
    @Test
    void reservesARangeBeforeAnythingListens() {
        int firstPort = FreePorts.findRange(3);
        assertThat(FreePorts.tryReserveRange(firstPort + 2, 1)).isFalse();
    }
}
