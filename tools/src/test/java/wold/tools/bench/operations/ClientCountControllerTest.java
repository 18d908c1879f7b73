package wold.tools.bench.operations;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.tools.bench.operations.ClientCountController.Step;

class ClientCountControllerTest {
    private static final long ROUND_TRIP_MICROS = 50_000;

    @ParameterizedTest
    @ValueSource(ints = {100, 1_000, 10_000})
    void settlesJustAboveTheClientCountThatSaturatesTheServer(int saturatingClientCount) {
        int clientCount = 100;
        var controller = new ClientCountController(clientCount);
        for (int step = 0; step < 12; step++) {
            long latencyMicros = Math.max(ROUND_TRIP_MICROS, ROUND_TRIP_MICROS * clientCount / saturatingClientCount);
            clientCount = controller.adjustClientCount(new Step(1_000, 1_000 * latencyMicros, 0));
        }
        assertThat(clientCount).isBetween(saturatingClientCount, 2 * saturatingClientCount);
    }

    @Test
    void removesClientsAfterRefusalsAndKeepsThemDuringAStall() {
        var controller = new ClientCountController(100);
        assertThat(controller.adjustClientCount(new Step(0, 0, 0))).isEqualTo(100);
        assertThat(controller.adjustClientCount(new Step(0, 0, 5))).isEqualTo(85);
    }
}
