package wold.transport.netty;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import wold.transport.stripe.RetransmissionRate;

class LossyPeerTest {
    @Test
    void cutsOffALossyPeerOnlyWhileAThirdSiteIsHealthy() {
        var self = new PeerIdentity(1, "a0", "a", "127.0.0.1:1");
        var network = new TcpNetwork(
                new TcpSettings("cluster", self, null, new InjectedConditions(Map.of())),
                List.of(new EmbeddedChannel().eventLoop()),
                List.of());
        network.recordIdentity(new PeerIdentity(2, "b0", "b", "127.0.0.2:1"));
        // Samples from the future do not decay while the test runs.
        long futureNanos = System.nanoTime() + HOURS.toNanos(1);
        RetransmissionRate lossyRate = network.probePool.getRetransmissionRate(2);
        lossyRate.recordPackets(futureNanos, 100, 36);
        var healthyRate = new RetransmissionRate(null, futureNanos);

        network.healthySites.recordProbe("b", healthyRate, futureNanos);
        network.healthySites.recordProbe("c", healthyRate, futureNanos - HOURS.toNanos(2));
        assertThat(network.isUnusable(2)).as("site c is silent").isFalse();
        network.healthySites.recordProbe("c", lossyRate, futureNanos);
        assertThat(network.isUnusable(2)).as("site c is lossy too").isFalse();
        network.healthySites.recordProbe("c", healthyRate, futureNanos);
        assertThat(network.isUnusable(2)).isTrue();
    }
}
