package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;
import wold.runtime.ArrivalClock;
import wold.runtime.ClusterClock;
import wold.runtime.ManualClock;

class SuspensionGuardTest {
    @Test
    void closesConnectionsAfterSuspensionButNotAfterStartOrPause() {
        var clusterClock = new ClusterClock(new ManualClock());
        var arrivalClock = new ArrivalClock(clusterClock, 4_000, 2_000);
        var guard = new SuspensionGuard(arrivalClock);
        var channel = new EmbeddedChannel();
        guard.addConnection(channel);

        arrivalClock.advanceTime(0);
        clusterClock.advanceTo(1_000_000, true);
        arrivalClock.advanceTime(5);
        assertThat(arrivalClock.isCurrent()).isTrue();
        arrivalClock.advanceTime(60_000);
        assertThat(arrivalClock.isCurrent()).isFalse();
        guard.closeStaleConnections();
        assertThat(channel.isOpen()).isTrue();

        clusterClock.advanceTo(2_000_000, true);
        arrivalClock.advanceTime(60_005);
        guard.closeStaleConnections();
        assertThat(channel.isOpen()).isFalse();
    }
}
