package wold.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.SslContext;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import wold.placement.Catalog;
import wold.runtime.LoopContext;
import wold.transaction.Database;

/** The DynamoDB API on one event loop. Only that loop calls it, and its connections are registered with that loop. */
public final class Gateway {
    public Gateway(
            LoopContext context,
            Database database,
            Catalog catalog,
            String region,
            GatewayExtensions extensions,
            GatewaySettings settings) {}

    public ChannelInitializer<Channel> createChannelInitializer(@Nullable SslContext sslContext) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {}
        };
    }

    public void tick() {}

    public void flush() {}

    public void recordLoopLag(long nanos) {}

    public void startDraining() {}

    public GatewayStatistics getStatistics() {
        return new GatewayStatistics(0, 0, 0, 0, 0, 0, 0, new Histogram(2));
    }
}
