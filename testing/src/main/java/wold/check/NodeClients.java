package wold.check;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;
import wold.client.RetryPolicy;
import wold.gateway.signature.RequestSigner;
import wold.tools.bench.Target;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.http.ClientSettings;
import wold.tools.bench.http.Reply;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.ClusterFile.Node;

/** Sends each request to the node that the caller names, without failover, over a random HTTP version. Thread-safe. */
final class NodeClients implements AutoCloseable {
    private record Route(String endpoint, boolean http2) {}

    /** Longer than a node's own deadline, so that its answer to a stalled request is recorded. */
    private static final int REQUEST_TIMEOUT_MILLIS = 3000;

    private static final int MAX_NODES_PER_SITE = 16;
    private static final int MAX_DRAW_COUNT = 5;

    /** Member order and spacing must not change a payload's identity, so each send draws a format. */
    private static final List<ObjectWriter> WRITERS = List.of(
            JsonMapper.shared().writer(),
            JsonMapper.shared().writerWithDefaultPrettyPrinter().with(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS));

    private final ClusterFile cluster;
    private final EventLoopGroup group =
            new MultiThreadIoEventLoopGroup(2, new DefaultThreadFactory("check", true), EpollIoHandler.newFactory());
    private final Map<Route, BlockingClient> clientByRoute = new ConcurrentHashMap<>();
    private final Set<Node> unresponsiveNodes = ConcurrentHashMap.newKeySet();
    private volatile List<Node> nodes = List.of();

    NodeClients(ClusterFile cluster) {
        this.cluster = cluster;
        updateNodes(cluster);
    }

    static <T> T drawElement(List<T> elements) {
        return elements.get(ThreadLocalRandom.current().nextInt(elements.size()));
    }

    void updateNodes(ClusterFile file) {
        nodes = file.listSites().stream()
                .flatMap(site -> file.nodes().stream()
                        .filter(node -> node.site().equals(site))
                        .limit(MAX_NODES_PER_SITE))
                .toList();
    }

    /** Returns any node, whether or not it is running. */
    Node drawNode() {
        return drawElement(nodes);
    }

    /**
     * Prefers a node whose last request got a reply, because each request to a dead host costs a timeout. The others
     * are still drawn at a low rate, which detects their recovery.
     */
    Node drawResponsiveNode() {
        Node node = drawNode();
        for (int drawCount = 1; drawCount < MAX_DRAW_COUNT && unresponsiveNodes.contains(node); drawCount++) {
            node = drawNode();
        }
        return node;
    }

    Reply sendRequest(Node node, Requests.Request request, @Nullable String invocationId) {
        byte[] body = drawElement(WRITERS).writeValueAsBytes(request.members());
        Reply reply = invocationId == null
                ? getClient(node).send(request.operation(), body, false)
                : getClient(node).sendInvocation(request.operation(), body, invocationId);
        if (!reply.hasResponse()) {
            unresponsiveNodes.add(node);
        } else {
            unresponsiveNodes.remove(node);
        }
        return reply;
    }

    BlockingClient getClient(Node node) {
        var route = new Route(node.endpoint(), ThreadLocalRandom.current().nextBoolean());
        return clientByRoute.computeIfAbsent(route, _ -> createClient(node, route.http2()));
    }

    private BlockingClient createClient(Node node, boolean http2) {
        var endpoints = List.of(new ClientSettings.Endpoint(node.site(), URI.create(node.endpoint())));
        var settings = new ClientSettings(
                List.of(node.site()),
                () -> endpoints,
                () -> new RequestSigner(cluster.accessKeyId(), cluster.secretAccessKey(), cluster.region()),
                node.endpoint().startsWith("https:") ? createSslContext(http2) : null,
                http2,
                1);
        var policy = new RetryPolicy(REQUEST_TIMEOUT_MILLIS, REQUEST_TIMEOUT_MILLIS, true);
        return new BlockingClient(List.of(group.next()), settings, new int[] {0}, policy);
    }

    private SslContext createSslContext(boolean http2) {
        try {
            return Target.configureTls(cluster.caFile(), http2).build();
        } catch (SSLException exception) {
            throw new UncheckedIOException("cannot load ca_file=" + cluster.caFile(), exception);
        }
    }

    @Override
    public void close() {
        clientByRoute.values().forEach(BlockingClient::close);
        group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
