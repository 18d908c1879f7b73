package wold.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import wold.load.AdmissionPolicy;
import wold.load.PolicyFixture;
import wold.load.Refusal;
import wold.runtime.ManualClock;
import wold.time.ClusterClock;

class ConnectionAdmissionTest {
    private final ManualClock clock = new ManualClock();
    private final AdmissionPolicy policy = PolicyFixture.createPolicy();
    private final ArrivalContext arrivals = new ArrivalContext(new ClusterClock(clock), 4_000, _ -> 0);
    private final HttpServer server =
            new HttpServer(clock, arrivals, _ -> 0, 0, HttpSettings.DEFAULT, new HttpMemory(1 << 20, 1), policy, null);
    private final ConnectionAdmission admission = new ConnectionAdmission(clock, HttpSettings.DEFAULT, policy);
    private final List<HttpConnection> connections = Stream.generate(
                    () -> new HttpConnection(server, new EmbeddedChannel(), new ConnectionStamp(arrivals, 0, 0)))
            .limit(100)
            .toList();

    @Test
    void startsFewHandshakesNewestFirstAndClosesTheExpired() {
        List<Integer> startedIndexes = new ArrayList<>();
        connections.forEach(connection ->
                admission.queueConnection(connection, true, () -> startedIndexes.add(connections.indexOf(connection))));
        connections.get(98).close();
        admission.startConnections();
        assertThat(startedIndexes).containsExactly(99, 97, 96, 95);

        clock.nowNanos += MILLISECONDS.toNanos(HttpSettings.DEFAULT.clientTimeoutMillis() + 1L);
        admission.closeExpiredConnections();
        assertThat(connections)
                .filteredOn(connection -> connection.getChannel().isOpen())
                .hasSize(startedIndexes.size());
        assertThat(policy.getRefusalCounts()).containsEntry(Refusal.CONNECTIONS, 95L);
    }

    @Test
    void silentConnectionsCannotOccupyTheReserve() {
        assertThat(connections).allMatch(admission::tryReserveConnection);
        assertThat(connections.getFirst().getChannel().isOpen()).isFalse();
        assertThat(connections.getLast().getChannel().isOpen()).isTrue();
    }
}
