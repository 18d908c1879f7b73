package wold.transaction.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import wold.ledger.PagePool;
import wold.runtime.LoopStorage;
import wold.transaction.protocol.Result;
import wold.transaction.support.TransactionSettings;

class AdmissionTest {
    private long loadDelayMillis;
    private final LoopStorage storage = (LoopStorage) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {LoopStorage.class},
            (_, method, _) -> switch (method.getName()) {
                case "getLoadDelayNanos" -> MILLISECONDS.toNanos(loadDelayMillis);
                case "getPressure" -> LoopStorage.Pressure.NONE;
                default -> throw new UnsupportedOperationException(method.getName());
            });
    private final Admission admission = new Admission(storage, new PagePool(), TransactionSettings.DEFAULT);

    @Test
    void refusesWritesWhileLoadsAreSlowAlthoughTheLoopHasNoLag() {
        admission.addUndecided(1000);
        recordTicks(10);
        assertThat(admission.findRefusal()).isNull();
        recordTicks(100);
        assertThat(admission.findRefusal()).isEqualTo(new Result.Refused(Result.Cause.OVERLOADED));
        recordTicks(10);
        assertThat(admission.findRefusal()).isNull();
    }

    @Test
    void dropsLoadsThatWouldFinishAfterTheirRetransmission() {
        loadDelayMillis = TransactionSettings.DEFAULT.resendMillis() - 1L;
        assertThat(admission.acceptsLoad()).isTrue();
        loadDelayMillis++;
        assertThat(admission.acceptsLoad()).isFalse();
    }

    private void recordTicks(long newLoadDelayMillis) {
        loadDelayMillis = newLoadDelayMillis;
        for (int tick = 0; tick < 200; tick++) {
            admission.recordLoopLag(0);
        }
    }
}
