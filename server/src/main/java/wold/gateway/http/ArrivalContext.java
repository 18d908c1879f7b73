package wold.gateway.http;

import io.netty.channel.Channel;
import java.util.function.ToIntFunction;
import wold.time.ClusterClock;

/**
 * What a server needs to stamp its requests with their arrival.
 *
 * @param maxAgeMillis the age of its stamp beyond which a connection is stale
 * @param unreadByteCounter returns the bytes that the kernel has received for an open channel, and that are not read yet
 */
public record ArrivalContext(ClusterClock clusterClock, long maxAgeMillis, ToIntFunction<Channel> unreadByteCounter) {}
