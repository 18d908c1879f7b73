package wold.runtime;

import wold.codec.ByteReader;

/** Receives what a peer wrote to its {@link Outbox}. */
public interface MessageHandler {
    /** Runs on the addressed loop. {@code body} and its array are valid only during the call. */
    void handleMessage(int senderId, int address, int type, ByteReader body);

    /**
     * Called for a few dozen messages in a row before they are handled, so that their cache misses can overlap. It is a
     * hint, and accepts any address and type.
     */
    default void queueMessagePrefetch(int address, int type) {}
}
