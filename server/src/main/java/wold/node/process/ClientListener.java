package wold.node.process;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.function.ObjLongConsumer;
import wold.time.ArrivalBound;
import wold.time.ClusterClock;

/** Accepts client connections, each with a cluster time that precedes the arrival of its first byte. */
public final class ClientListener {
    private final ClusterClock clusterClock;
    private final ArrivalBound bound;
    private final Channel channel;

    /** Blocks until {@code eventLoop}, which must be running, has bound the socket. */
    public ClientListener(
            EventLoop eventLoop,
            InetSocketAddress address,
            ClusterClock clusterClock,
            ObjLongConsumer<Channel> onAccepted) {
        this.clusterClock = clusterClock;
        bound = new ArrivalBound(clusterClock.getMillis());
        channel = Listener.bindSocket(eventLoop, address, connection -> {
            onAccepted.accept(connection, bound.getMillis());
            bound.recordConsumption(1);
        });
    }

    public Channel getChannel() {
        return channel;
    }

    /** The listener's loop must call it on every tick. */
    public void measureAcceptQueue() {
        if (channel.isOpen()) {
            long clusterMillis = clusterClock.getMillis();
            bound.recordQueueLength(clusterMillis, SocketQueues.countUnacceptedConnections(channel));
        }
    }
}
