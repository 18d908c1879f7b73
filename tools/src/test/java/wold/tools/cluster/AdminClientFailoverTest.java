package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdminClientFailoverTest {
    @Test
    void startsLaterCallsAfterTheNodeThatFailed() throws IOException {
        List<String> requestPaths = new CopyOnWriteArrayList<>();
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        requestPaths.add(exchange.getRequestURI().getPath());
                        exchange.sendResponseHeaders(requestPaths.getLast().equals("/a/") ? 503 : 200, 2);
                        exchange.getResponseBody().write(new byte[] {'{', '}'});
                    }
                });
        server.start();
        String endpointPrefix = "http://127.0.0.1:" + server.getAddress().getPort() + "/";
        List<ClusterFile.Node> nodes = Stream.of("a", "b", "c")
                .map(site -> new ClusterFile.Node(0, site + "0", site, endpointPrefix + site, null, null, false))
                .toList();
        try (var client = new AdminClient(new ClusterFile("key", "secret", "region", null, null, nodes, List.of()))) {
            for (int callCount = 0; callCount < 3; callCount++) {
                client.callCluster("ListTables", Map.of());
            }
        } finally {
            server.stop(0);
        }
        assertThat(requestPaths).containsExactly("/a/", "/b/", "/b/", "/b/");
    }
}
