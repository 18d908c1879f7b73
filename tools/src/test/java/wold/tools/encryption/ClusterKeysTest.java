package wold.tools.encryption;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.node.admin.EncryptionReport.Replica;
import wold.tools.cluster.ClusterFile;

class ClusterKeysTest {
    /** Node 2 is unavailable, and is replaced by node 3 after its first call. */
    @Test
    void startsAgainAfterANodeWasReplaced() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
        var isReplaced = new AtomicBoolean();
        server.createContext("/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            int nodeId = Integer.parseInt(exchange.getRequestURI().getPath().replace("/", ""));
            String body = "{'NodeId':" + nodeId + ",'QuarantinedStateCount':0,'Replicas':[]}";
            if (exchange.getRequestHeaders().getFirst("X-Amz-Target").endsWith("DescribeCluster")) {
                body = IntStream.of(1, isReplaced.get() ? 3 : 2)
                        .mapToObj(id -> "{'Id':%1$d,'Name':'n%1$d','Site':'a','Endpoint':'%2$s/%1$d/','State':'ACTIVE'}"
                                .formatted(id, endpoint))
                        .collect(Collectors.joining(
                                ",", "{'MoveCount':0,'LeaderSites':[],'PreferredLeaderIds':[],'Nodes':[", "]}"));
            }
            isReplaced.compareAndSet(false, nodeId == 2);
            exchange.sendResponseHeaders(nodeId == 2 ? 503 : 200, 0);
            exchange.getResponseBody().write(body.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        server.start();
        var node = new ClusterFile.Node(1, "n1", "a", endpoint + "/1/", null, null, false);
        var file = new ClusterFile("key", "secret", "region", null, null, List.of(node), List.of());

        try (var keys = new ClusterKeys(file, new PrintWriter(Writer.nullWriter()), Duration.ofSeconds(30))) {
            keys.runForAllMembers(keys::waitForEarlierWrites);

            assertThat(keys.copyReports()).containsOnlyKeys("n1", "n3");
        } finally {
            server.stop(0);
        }
    }

    @Test
    void namesTheOutdatedReplicasThatNoPurgeReaches() {
        var current = new Replica(0, 9, 9, 0, false, false);
        var ofEarlierRelease = new Replica(1, 9, 9, 0, false, null);
        var outdated = new Replica(2, 9, 9, 0, false, true);
        Map<Integer, Long> lastIndexByShard = Map.of(0, 9L, 1, 9L, 2, 9L);

        assertThat(ClusterKeys.describeUnfinishedReplicas(List.of(current, ofEarlierRelease), lastIndexByShard))
                .isEmpty();
        assertThat(ClusterKeys.describeUnfinishedReplicas(List.of(current, outdated), lastIndexByShard))
                .contains("outdated replicas of shards=[2]");
    }
}
