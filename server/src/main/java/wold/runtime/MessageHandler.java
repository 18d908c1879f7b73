package wold.runtime;

/** Receives what a peer wrote to its {@link Outbox}. */
public interface MessageHandler {
    /** Runs on the addressed loop. {@code body} and its array are valid only during the call. */
    void handleMessage(int senderId, int address, int type, ByteReader body);
}
