package wold.gateway.http;

/** The HTTP version that a {@link Connection} speaks. */
interface Protocol {
    /** Passes the finished responses to the channel and flushes it. */
    void flush();

    /** Returns whether the next {@link #flush} may wait for the end of the {@link OutputPacer}'s period. */
    boolean canDelayOutput();

    /** Refuses each request that started before {@code cutoffNanos} and is still incomplete. */
    void expireRequests(long cutoffNanos);

    /** Closes the connection unless a request is being received or awaits its response. */
    void closeIfIdle();

    /** Asks the client to use this connection no more. Requests that are already on their way are still served. */
    void announceShutdown();

    /** Returns whether the connection has room for more requests. */
    boolean canReceive();

    /** Releases everything after the channel has closed. */
    void release();
}
