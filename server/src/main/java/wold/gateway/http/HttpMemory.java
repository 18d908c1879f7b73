package wold.gateway.http;

import wold.runtime.ByteBudget;

/** One loop's view of the memory budgets of a node's client connections. */
public final class HttpMemory {

    /** Requests from their first byte until their response, and responses until they are sent. */
    private final ByteBudget buffers;
    /** The part of {@link #buffers} whose release depends on a client: incomplete requests and unsent responses. */
    private final ByteBudget transfers;
    /** The state that a connection keeps between requests. */
    private final ByteBudget connections;

    private final int loopCount;

    /** Two thirds of {@code maxBytes} are for requests and responses, and one third is for connections. */
    public HttpMemory(long maxBytes, int loopCount) {
        buffers = new ByteBudget(maxBytes / 3 * 2);
        transfers = new ByteBudget(buffers.getMaxBytes() / 8 * 7);
        connections = new ByteBudget(maxBytes / 3);
        this.loopCount = loopCount;
    }

    private HttpMemory(HttpMemory source) {
        buffers = source.buffers.createView();
        transfers = source.transfers.createView();
        connections = source.connections.createView();
        loopCount = source.loopCount;
    }

    HttpMemory createView() {
        return new HttpMemory(this);
    }

    ByteBudget getBufferBudget() {
        return buffers;
    }

    void addBufferedBytes(long deltaBytes) {
        buffers.addBytes(deltaBytes);
    }

    void addTransferBytes(long deltaBytes) {
        addBufferedBytes(deltaBytes);
        transfers.addBytes(deltaBytes);
    }

    /** Returns whether transfers exceed {@code percent} of their limit, and this loop has over half an even share of that. */
    boolean exceedsTransferLimit(int percent) {
        long maxBytes = transfers.getMaxBytes() * percent / 100;
        return 2 * transfers.getViewBytes() * loopCount > maxBytes && transfers.getUsedBytes() > maxBytes;
    }

    ByteBudget getConnectionBudget() {
        return connections;
    }

    long getLoopBufferedBytes() {
        return buffers.getViewBytes();
    }
}
