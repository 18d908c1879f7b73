package wold.transaction.contention;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wold.runtime.ManualClock;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Position;

class ConflictWindowsTest {
    private static final byte[] KEY = {0, 0, 0, 2, 1, 1, 1, 1};
    private static final Position HOLDER = new Position(1, 2, 3);

    private final ManualClock clock = new ManualClock();
    private final ConflictWindows windows = new ConflictWindows(clock);

    @Test
    void keepsAWindowOpenForTenMilliseconds() {
        windows.openWindow(KEY, HOLDER);
        clock.nowNanos += 10_000_000;
        windows.removeExpired();
        assertThat(windows.findHolder(KEY)).isEqualTo(HOLDER);
        clock.nowNanos++;
        assertThat(windows.findHolder(KEY)).isNull();
    }

    @Test
    void closesAWindowOnlyForItsHolder() {
        List<Operation> operations = List.of(new Operation(KEY, new byte[2]));
        windows.openWindow(KEY, HOLDER);
        windows.closeWindows(new Position(1, 2, 4), operations);
        assertThat(windows.findHolder(KEY)).isEqualTo(HOLDER);
        windows.closeWindows(HOLDER, operations);
        assertThat(windows.findHolder(KEY)).isNull();
    }
}
