package wold.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Timeouts and limits of the transport.
 *
 * @param pingIntervalNanos the shortest time between two pings to one node
 * @param suspicionTimeoutNanos the silence after which a node is suspected
 * @param monitorDurationNanos how long a node stays monitored after the last query about it
 * @param maxInboxBytes the size of the undelivered peer frames of one loop above which further frames are dropped
 */
public record TransportSettings(
        long pingIntervalNanos, long suspicionTimeoutNanos, long monitorDurationNanos, long maxInboxBytes) {
    public static final TransportSettings DEFAULT =
            new TransportSettings(MILLISECONDS.toNanos(50), MILLISECONDS.toNanos(300), SECONDS.toNanos(5), 128L << 20);
}
