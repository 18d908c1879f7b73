package wold.gateway.http;

import org.jspecify.annotations.Nullable;
import wold.load.AdmissionPolicy;
import wold.load.Refusal;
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

    @Nullable
    Refusal checkTransfers(AdmissionPolicy policy, int percent) {
        return policy.checkTransfers(transfers, percent, loopCount);
    }

    ByteBudget getConnectionBudget() {
        return connections;
    }

    long getLoopBufferedBytes() {
        return buffers.getViewBytes();
    }
}
