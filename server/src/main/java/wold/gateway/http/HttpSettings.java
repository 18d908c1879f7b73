package wold.gateway.http;

/**
 * The limits of one loop's client connections.
 *
 * @param transferTimeoutMillis the time to receive one request, and the time that a response may make no progress
 * @param idleTimeoutMillis the time that a connection may stay open without a request
 * @param clientTimeoutMillis how long clients wait for a connection or a response
 */
public record HttpSettings(
        int maxConnections,
        int maxStreamsPerConnection,
        int transferTimeoutMillis,
        int idleTimeoutMillis,
        int clientTimeoutMillis) {

    public static final HttpSettings DEFAULT = new HttpSettings(16_384, 8_192, 20_000, 120_000, 1_000);

    public static final int MAX_HEADER_BYTES = 16 << 10;
    public static final int MAX_BODY_BYTES = 16 << 20;

    /** Returns these settings with at most {@code connectionLimit} connections, and another client timeout. */
    public HttpSettings withClientLimits(long connectionLimit, int newClientTimeoutMillis) {
        return new HttpSettings(
                (int) Math.min(maxConnections, connectionLimit),
                maxStreamsPerConnection,
                transferTimeoutMillis,
                idleTimeoutMillis,
                newClientTimeoutMillis);
    }
}
