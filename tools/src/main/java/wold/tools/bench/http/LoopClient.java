package wold.tools.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.netty.util.AsciiString;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wold.gateway.signature.SignatureHeaders;

/**
 * Sends signed requests from one event loop, which alone may call it. A request goes to the next available node of its
 * site, else to another site. A node that failed receives only probes until one of them succeeds.
 */
public final class LoopClient implements AutoCloseable {
    /** Bounds the connections of one loop in a large cluster; each loop draws its own subset of a site's nodes. */
    private static final int MAX_NODES_PER_SITE = 48;

    private static final int TIMEOUT_CHECK_MILLIS = 10;
    private static final int PROBE_INTERVAL_MILLIS = 100;

    /** Needs no table, but a quorum, so a node that is cut off from its peers fails it. */
    private static final AsciiString PROBE_TARGET = createTarget("DescribeTransaction");

    private static final byte[] PROBE_BODY = "{\"ClientRequestToken\":\"availability-probe\"}".getBytes(UTF_8);

    private final EventLoop loop;
    private final ClientSettings settings;
    private final RequestHeaders headers;
    private final long timeoutNanos;
    private final List<List<NodeClient>> nodesBySite = new ArrayList<>();
    private final int[] cursorBySite;
    private final List<Future<?>> timers;

    /** In deadline order, because all requests have the same timeout. */
    private final ArrayDeque<ClientExchange> exchanges = new ArrayDeque<>();

    private List<ClientSettings.Endpoint> knownEndpoints = List.of();

    public LoopClient(EventLoop loop, ClientSettings settings, int timeoutMillis) {
        this.loop = loop;
        timeoutNanos = MILLISECONDS.toNanos(timeoutMillis);
        this.settings = settings;
        headers = new RequestHeaders(settings.signerFactory().get());
        settings.sites().forEach(_ -> nodesBySite.add(List.of()));
        updateNodes();
        cursorBySite = new int[nodesBySite.size()];
        timers = List.of(
                loop.scheduleWithFixedDelay(
                        this::expireRequests, TIMEOUT_CHECK_MILLIS, TIMEOUT_CHECK_MILLIS, MILLISECONDS),
                loop.scheduleWithFixedDelay(
                        this::probeNodes, PROBE_INTERVAL_MILLIS, PROBE_INTERVAL_MILLIS, MILLISECONDS));
    }

    public static AsciiString createTarget(String operation) {
        return AsciiString.cached(SignatureHeaders.formatTarget(operation));
    }

    public EventLoop getLoop() {
        return loop;
    }

    public int getSiteCount() {
        return nodesBySite.size();
    }

    /** Sends one request, without retries. {@code callback} runs once, in a later task of the loop. */
    public void send(int site, AsciiString target, byte[] body, boolean hasInvocationId, Consumer<Reply> callback) {
        sendToNode(selectNode(site), target, body, hasInvocationId, callback);
    }

    private void sendToNode(
            NodeClient node, AsciiString target, byte[] body, boolean hasInvocationId, Consumer<Reply> callback) {
        node.send(addExchange(node, target, body, hasInvocationId, callback));
    }

    private ClientExchange addExchange(
            NodeClient node, AsciiString target, byte[] body, boolean hasInvocationId, Consumer<Reply> callback) {
        var exchange =
                new ClientExchange(target, body, hasInvocationId, System.nanoTime() + timeoutNanos, node, callback);
        exchanges.add(exchange);
        return exchange;
    }

    /** As {@link #send}, with an invocation id that the caller repeats when it resends a plain write. */
    void sendInvocation(int site, AsciiString target, byte[] body, AsciiString invocationId, Consumer<Reply> callback) {
        ClientExchange exchange = addExchange(selectNode(site), target, body, true, callback);
        exchange.invocationId = invocationId;
        // A second first attempt would be another call.
        exchange.attemptNumber = 2;
        exchange.node.send(exchange);
    }

    /** As {@link #send}. While {@code site} is down, requests with one {@code fallbackOffset} go to one other site. */
    public void sendWithFallback(
            int site,
            int fallbackOffset,
            int attemptNumber,
            AsciiString target,
            byte[] body,
            Consumer<Reply> callback) {
        ClientExchange exchange = addExchange(selectNode(site, fallbackOffset), target, body, true, callback);
        exchange.attemptNumber = attemptNumber;
        exchange.node.send(exchange);
    }

    /** A random offset splits a failed site's clients evenly between the other sites. */
    public int drawFallbackOffset() {
        return ThreadLocalRandom.current().nextInt(Math.max(nodesBySite.size() - 1, 1));
    }

    private NodeClient selectNode(int site) {
        return selectNode(site, drawFallbackOffset());
    }

    private NodeClient selectNode(int site, int fallbackOffset) {
        NodeClient node = findNearestNode(
                site, fallbackOffset, candidate -> candidate.isAvailable() && candidate.drawAdmission());
        if (node == null) {
            node = findNearestNode(site, fallbackOffset, NodeClient::isAvailable);
        }
        if (node != null) {
            return node;
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        List<NodeClient> nodes = nodesBySite.get(random.nextInt(nodesBySite.size()));
        return nodes.get(random.nextInt(nodes.size()));
    }

    private @Nullable NodeClient findNearestNode(int site, int fallbackOffset, Predicate<NodeClient> isEligible) {
        NodeClient node = findNode(site, isEligible);
        int siteCount = nodesBySite.size();
        for (int step = 0; node == null && step < siteCount - 1; step++) {
            node = findNode((site + 1 + (fallbackOffset + step) % (siteCount - 1)) % siteCount, isEligible);
        }
        return node;
    }

    private @Nullable NodeClient findNode(int site, Predicate<NodeClient> isEligible) {
        List<NodeClient> nodes = nodesBySite.get(site);
        for (int step = 0; step < nodes.size(); step++) {
            cursorBySite[site] = (cursorBySite[site] + 1) % nodes.size();
            NodeClient node = nodes.get(cursorBySite[site]);
            if (isEligible.test(node)) {
                return node;
            }
        }
        return null;
    }

    private void expireRequests() {
        long nowNanos = System.nanoTime();
        while (!exchanges.isEmpty()
                && (exchanges.element().isComplete() || nowNanos - exchanges.element().deadlineNanos >= 0)) {
            ClientExchange exchange = exchanges.remove();
            if (!exchange.isComplete()) {
                exchange.node.recordTimeout(nowNanos);
                exchange.timeoutListener.accept(exchange);
                exchange.complete(Reply.TIMEOUT);
            }
        }
    }

    /** Follows nodes that join and leave. A removed node's requests in flight finish on their connections. */
    private void updateNodes() {
        List<ClientSettings.Endpoint> endpoints = settings.endpoints().get();
        if (endpoints.equals(knownEndpoints)) {
            return;
        }
        knownEndpoints = endpoints;
        for (int site = 0; site < nodesBySite.size(); site++) {
            String siteName = settings.sites().get(site);
            List<URI> uris = endpoints.stream()
                    .filter(endpoint -> endpoint.site().equals(siteName))
                    .map(ClientSettings.Endpoint::uri)
                    .collect(Collectors.toCollection(ArrayList::new));
            if (!uris.isEmpty()) {
                nodesBySite.set(site, reconcileNodes(nodesBySite.get(site), uris));
            }
        }
    }

    private List<NodeClient> reconcileNodes(List<NodeClient> oldNodes, List<URI> uris) {
        List<NodeClient> nodes = new ArrayList<>();
        for (NodeClient node : oldNodes) {
            if (uris.remove(node.uri)) {
                nodes.add(node);
            }
        }
        Collections.shuffle(uris);
        for (URI uri : uris.subList(0, Math.min(uris.size(), MAX_NODES_PER_SITE - nodes.size()))) {
            NodeClient node = settings.http2()
                    ? new Http2NodeClient(loop, uri, settings, headers)
                    : new Http1NodeClient(loop, uri, settings, headers);
            if (!oldNodes.isEmpty()) {
                node.markUnavailable();
            }
            nodes.add(node);
        }
        return nodes;
    }

    private void probeNodes() {
        updateNodes();
        for (List<NodeClient> nodes : nodesBySite) {
            for (NodeClient node : nodes) {
                if (!node.isAvailable() && !node.probing) {
                    node.probing = true;
                    sendToNode(node, PROBE_TARGET, PROBE_BODY, true, _ -> node.probing = false);
                }
            }
        }
    }

    /** May be called from any thread. Requests in flight fail. */
    @Override
    public void close() {
        timers.forEach(timer -> timer.cancel(false));
        loop.execute(() -> nodesBySite.forEach(nodes -> nodes.forEach(NodeClient::closeConnections)));
    }
}
