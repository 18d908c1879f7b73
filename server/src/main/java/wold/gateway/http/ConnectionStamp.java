package wold.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import wold.time.ArrivalBound;

/**
 * The arrival stamp of the requests that one connection completes. It must be first in the pipeline, to count the socket's
 * own bytes. A stale stamp never recovers: the client's send buffer can hold equally old requests, which TCP may
 * retransmit minutes later.
 */
final class ConnectionStamp extends ChannelInboundHandlerAdapter {
    /**
     * The stamp advances at most this many times as fast as the monotonic clock. It so follows a faster peer, but not the
     * time of a suspension, even if the node learns that in small steps.
     */
    private static final int MAX_CLOCK_RATE = 2;

    private final ArrivalContext arrivals;
    private final ArrivalBound bound;
    private long measurementMillis;
    private long measurementNanos;
    private boolean isStale;

    ConnectionStamp(ArrivalContext arrivals, long acceptMillis, long nowNanos) {
        this.arrivals = arrivals;
        bound = new ArrivalBound(acceptMillis);
        measurementMillis = arrivals.clusterClock().getMillis();
        measurementNanos = nowNanos;
    }

    long getMillis() {
        return bound.getMillis();
    }

    boolean isStale() {
        isStale |= arrivals.clusterClock().getMillis() - bound.getMillis() > arrivals.maxAgeMillis();
        return isStale;
    }

    /** Returns the number of unread bytes, after which the stamp will advance to the current time. */
    int measureUnreadBytes(Channel channel, long nowNanos) {
        measurementMillis = Math.min(
                arrivals.clusterClock().getMillis(),
                measurementMillis + MAX_CLOCK_RATE * (nowNanos - measurementNanos) / 1_000_000);
        measurementNanos = nowNanos;
        int unreadBytes = arrivals.unreadByteCounter().applyAsInt(channel);
        if (!isStale()) {
            bound.recordQueueLength(measurementMillis, unreadBytes);
        }
        return unreadBytes;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        int byteCount = ((ByteBuf) message).readableBytes();
        // The decoders dispatch each request that these bytes complete before the call returns.
        context.fireChannelRead(message);
        bound.recordConsumption(byteCount);
    }
}
