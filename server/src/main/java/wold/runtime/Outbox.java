package wold.runtime;

import wold.codec.ByteWriter;

/**
 * One loop's outgoing messages, batched per destination until the end of the loop iteration. Messages can be lost,
 * delayed and reordered, but none arrives twice: a refusal and a write without a request id rely on that.
 * A message to the own node is delivered later too, never inside this call.
 */
public interface Outbox {
    /** Messages of this type use a connection of their own, so that they delay no other message. */
    int BULK_TYPE = 47;

    /** Nodes of 0.5.0 send this type to ask for an early sync. It carries no state, and is ignored. */
    int RETIRED_PRIORITY_TYPE = 46;

    /** Messages of this type travel with the failure detector's probes, so they queue behind no data between sites. */
    int CONTACT_TYPE = 45;

    /**
     * Starts a message, whose body the caller appends to the returned writer before {@link #endMessage}.
     *
     * @param address 0 to 65,535; the receiving node's loop {@code address % loopCount} handles the message. It is a
     *     shard number, or the index of a loop of that node.
     * @param type 0 to 15 for transport, 16 to 47 for raft, 48 to 79 for transaction, 80 to 111 for placement
     */
    ByteWriter beginMessage(int nodeId, int address, int type);

    void endMessage();
}
