package wold.tools.encryption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import wold.node.admin.EncryptionReport.Replica;
import wold.tools.cluster.ClusterFile;

class ClusterKeysTest {
    /** Node 2 is unavailable, and is replaced by node 3 after its first call. */
    @Test
    void startsAgainAfterANodeWasReplaced() throws IOException {
        var isReplaced = new AtomicBoolean();

        Set<String> names = runPurge(() -> List.of(1, isReplaced.get() ? 3 : 2), (nodeId, _) -> {
            isReplaced.compareAndSet(false, nodeId == 2);
            return nodeId == 2 ? null : formatReport(nodeId, 2, 2);
        });

        assertThat(names).containsExactly("n1", "n3");
    }

    /** The node has key version 4 in its first two reports, and then starts on an empty disk. */
    @Test
    void startsAgainAfterANodeHasLostItsDisk() throws IOException {
        var reportCount = new AtomicInteger();
        var rewrittenVersion = new AtomicInteger();

        runPurge(() -> List.of(1), (nodeId, body) -> {
            if (body.equals("{\"MinKeyVersion\":1}")) {
                rewrittenVersion.set(1);
            }
            int version = reportCount.incrementAndGet() <= 2 ? 4 : rewrittenVersion.get();
            return formatReport(nodeId, version + 1, version)
                    .replace("'DiskIdentity':100", "'DiskIdentity':" + (reportCount.get() <= 2 ? 100 : 200));
        });

        assertThat(rewrittenVersion).hasValue(1);
    }

    /** Both disks have key version 1 until they get a request. The second needs three reports to catch up. */
    @Test
    void startsAgainAfterANodeHasLostItsDiskBeforeItsFirstRotation() throws IOException {
        var reportCount = new AtomicInteger();
        List<Integer> reportCountsAtRotation = new CopyOnWriteArrayList<>();

        runPurge(() -> List.of(1), (nodeId, body) -> {
            if (body.contains("MinKeyVersion")) {
                reportCountsAtRotation.add(reportCount.get());
                return "{}";
            }
            int count = reportCount.incrementAndGet();
            int version = 1 + reportCountsAtRotation.size();
            return formatReport(nodeId, version + 1, version)
                    .replace(
                            "'DiskIdentity':100,'Replicas':[]",
                            "'DiskIdentity':%d,'Replicas':[{'Shard':0,'LastIndex':9,'FinishedIndex':%d,'TokenOutcomeCount':0,'HasBackupSnapshot':false,'IsOutdated':false}]"
                                    .formatted(count <= 2 ? 100 : 200, count <= 2 || count > 5 ? 9 : -1));
        });

        assertThat(reportCountsAtRotation).singleElement().matches(count -> count > 5);
    }

    @Test
    void failsAtOnceIfItsKeyIsRefused() {
        assertThatThrownBy(() -> runPurge(List::of, (_, _) -> null)).hasMessageStartingWith("AccessDeniedException");
    }

    private static String formatReport(int nodeId, int nextVersion, int rewrittenVersion) {
        return """
                {'NodeId':%d,'QuarantinedStateCount':0,'DiskIdentity':100,'Replicas':[],'Keys':{'NextKeyVersion':%d,'RewrittenVersion':%d,'KeyVersion':0,
                'OldestKeyVersion':0,'PurgeWallMillis':0,'HasPlaintext':false,'OutdatedFileCount':0,'IsDiskFull':false}}""".formatted(nodeId, nextVersion, rewrittenVersion);
    }

    /** {@code answerNode} gets a node's id and a request's body, and returns null for status 503. Without node ids, every request is denied. Returns the purged nodes' names. */
    private static Set<String> runPurge(
            Supplier<List<Integer>> listNodeIds, BiFunction<Integer, String, String> answerNode) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
        // As at a node that is cut off, only a consistent read shows a change.
        List<Integer> cachedNodeIds = listNodeIds.get();
        server.createContext("/", exchange -> {
            String request = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            int nodeId = Integer.parseInt(exchange.getRequestURI().getPath().replace("/", ""));
            String body = exchange.getRequestHeaders().getFirst("X-Amz-Target").endsWith("DescribeCluster")
                    ? (request.contains("ConsistentRead") ? listNodeIds.get() : cachedNodeIds)
                            .stream()
                                    .map(id ->
                                            "{'Id':%1$d,'Name':'n%1$d','Site':'a','Endpoint':'%2$s/%1$d/','State':'ACTIVE'}"
                                                    .formatted(id, endpoint))
                                    .collect(Collectors.joining(",", "{'MoveCount':0,'LeaderSites':[],'Nodes':[", "]}"))
                    : answerNode.apply(nodeId, request);
            if (cachedNodeIds.isEmpty()) {
                body = "{'__type':'#AccessDeniedException','message':'denied'}";
            }
            exchange.sendResponseHeaders(body == null ? 503 : cachedNodeIds.isEmpty() ? 400 : 200, 0);
            exchange.getResponseBody()
                    .write(Objects.requireNonNullElse(body, "{}")
                            .replace('\'', '"')
                            .getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        server.start();
        var node = new ClusterFile.Node(1, "n1", "a", endpoint + "/1/", null, null, false);
        var file = new ClusterFile("key", "secret", "region", null, null, List.of(node), List.of());
        try (var keys = new ClusterKeys(file, new PrintWriter(Writer.nullWriter()), Duration.ofSeconds(30))) {
            keys.runForAllMembers(() -> {
                keys.waitForEarlierWrites();
                keys.rotateDataKeys();
            });
            return keys.copyReports().keySet();
        } finally {
            server.stop(0);
        }
    }

    @Test
    void namesTheOutdatedReplicasThatNoPurgeReaches() {
        var current = new Replica(0, 9, 9, 0, false, false);
        var ofEarlierRelease = new Replica(1, 9, 9, 0, false, false);
        var outdated = new Replica(2, 9, 9, 0, false, true);
        Map<Integer, Long> lastIndexByShard = Map.of(0, 9L, 1, 9L, 2, 9L);

        assertThat(ClusterKeys.describeUnfinishedReplicas(List.of(current, ofEarlierRelease), lastIndexByShard))
                .isEmpty();
        assertThat(ClusterKeys.describeUnfinishedReplicas(List.of(current, outdated), lastIndexByShard))
                .contains("outdated replicas of shards=[2]");
    }
}
