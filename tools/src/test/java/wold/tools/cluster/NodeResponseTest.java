package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import wold.node.admin.OperatorApi;
import wold.node.monitoring.ClusterReport;

/** Responses that are incomplete. */
class NodeResponseTest {
    @Test
    @Timeout(30)
    void timesOutInTheMiddleOfABody() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write('{');
            exchange.getResponseBody().flush();
        });
        server.start();
        var node = new ClusterFile.Node(
                1, "a0", "a", "http://127.0.0.1:" + server.getAddress().getPort(), null, null, false);
        try (var client =
                new AdminClient(ClusterDirectory.createClusterFile(null, null).withNode(node))) {
            assertThatThrownBy(() -> client.sendRequest(node, "ReadSnapshot", new byte[0], Duration.ofSeconds(2)))
                    .isInstanceOf(HttpTimeoutException.class);
        } finally {
            server.stop(0);
        }
    }

    @Test
    @Timeout(30)
    void receivesASlowBodyThatTakesLongerThanTheTimeout() throws IOException {
        int byteCount = 30;
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, byteCount);
                for (int index = 0; index < byteCount; index++) {
                    exchange.getResponseBody().write('x');
                    exchange.getResponseBody().flush();
                    Thread.sleep(150);
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
        server.start();
        var node = new ClusterFile.Node(
                1, "a0", "a", "http://127.0.0.1:" + server.getAddress().getPort(), null, null, false);
        try (var client =
                new AdminClient(ClusterDirectory.createClusterFile(null, null).withNode(node))) {
            assertThat(client.sendRequest(node, "ReadSnapshot", new byte[0], Duration.ofSeconds(3))
                            .body())
                    .hasSize(byteCount)
                    .containsOnly('x');
        } finally {
            server.stop(0);
        }
    }

    @Test
    void ignoresARemovedNodeOfAnOutdatedClusterFile() {
        ClusterReport report = OperatorApi.MAPPER.readValue("""
                {"Nodes":[{"Id":3,"Name":"c0","State":"REMOVED"}],"LeaderSites":["a"],"PreferredLeaderIds":[],"Splits":[],"MoveCount":0}
                """, ClusterReport.class);
        var node = new ClusterFile.Node(3, "c0", "c", "http://127.0.0.1:1", null, null, false);
        var status = new ClusterStatus(List.of(new ClusterStatus.NodeView(node, null, "refused")), report);
        assertThat(status.listDegradedNodes()).isEmpty();
        assertThat(status.isSettled()).isTrue();
    }
}
