package wold.tools.bench.http;

import io.netty.channel.EventLoop;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** Multiplexes requests over a few connections. One loop iteration's requests share a connection and one write. */
final class Http2NodeClient extends NodeClient {
    private final @Nullable Http2Link[] links;
    private int linkIndex;
    private boolean flushScheduled;

    Http2NodeClient(EventLoop loop, URI uri, ClientSettings settings, RequestHeaders headers) {
        super(loop, uri, settings, headers);
        links = new @Nullable Http2Link[settings.connectionsPerNode()];
    }

    @Override
    void send(ClientExchange exchange) {
        Http2Link link = links[linkIndex];
        if (link == null || !link.acceptsRequests()) {
            link = new Http2Link(this);
            links[linkIndex] = link;
        }
        link.send(exchange);
        if (!flushScheduled) {
            flushScheduled = true;
            loop.execute(this::flushRequests);
        }
    }

    private void flushRequests() {
        flushScheduled = false;
        Http2Link link = links[linkIndex];
        // A node assigns each connection to one of its loops, so rotation spreads the load over them.
        linkIndex = (linkIndex + 1) % links.length;
        if (link != null) {
            link.flush();
        }
    }

    @Override
    void closeConnections() {
        for (Http2Link link : links) {
            if (link != null) {
                link.close("the node is not responding");
            }
        }
    }
}
