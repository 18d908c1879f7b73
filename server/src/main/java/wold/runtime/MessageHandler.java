package wold.runtime;

/** Receives what a peer wrote to its {@link Outbox}. */
public interface MessageHandler {
    /** Runs on the addressed loop. {@code body} and its array are valid only during the call. */
    void handleMessage(int senderId, int address, int type, ByteReader body);

    /**
     * Called for a few dozen messages in a row before they are handled. Reads fields of the objects that handling the
     * message will need, so that their cache misses overlap. It changes nothing, and accepts any address and type.
     *
     * @return the sum of the fields, which keeps the compiler from removing the reads
     */
    default long prefetchState(int address, int type) {
        return 0;
    }
}
