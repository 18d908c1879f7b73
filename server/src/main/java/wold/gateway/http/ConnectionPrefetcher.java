package wold.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Reads the objects of a connection before Netty follows the pointers between them, so that their cache misses overlap. An
 * HTTP/1.1 connection leaves the CPU cache both before each request and before its response (journal/gateway.md).
 */
final class ConnectionPrefetcher {
    private Object[] objects = {};

    @SuppressWarnings("UnusedVariable") // The compiler would remove reads whose result is not stored.
    private int prefetchSum;

    /** Must be called whenever the handlers of {@code channel} have changed. */
    void listObjects(Channel channel) {
        ChannelPipeline pipeline = channel.pipeline();
        List<Object> listed = new ArrayList<>(List.of(channel, channel.config(), channel.unsafe(), pipeline));
        listed.add(Objects.requireNonNullElse(channel.unsafe().outboundBuffer(), channel));
        if (channel instanceof UnixChannel socket) {
            listed.add(socket.fd());
        }
        SslHandler tls = pipeline.get(SslHandler.class);
        if (tls != null) {
            listed.addAll(List.of(tls.engine(), tls.engine().getSession()));
        }
        pipeline.forEach(entry -> listed.addAll(List.of(entry.getValue(), pipeline.context(entry.getValue()))));
        objects = listed.toArray();
    }

    void prefetchObjects() {
        int sum = 0;
        for (Object object : objects) {
            sum += object instanceof ConnectionPrefetcher ? 1 : 0;
        }
        prefetchSum = sum;
    }
}
