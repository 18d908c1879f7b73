package wold.metadata;

/**
 * The result of a read or a change of the cluster map. Except after UNAVAILABLE and THROTTLED, the node's cache holds the map from
 * which the result was computed.
 */
public enum MapStatus {
    OK,
    ALREADY_EXISTS,
    NOT_FOUND,
    /** The table has deletion protection, or the key is the last one with admin rights. */
    PROTECTED,

    /** Another table, key or node would exceed the size limit of the cluster map. */
    LIMIT_EXCEEDED,
    /** The map that would have been changed does not have the requester's access key. */
    UNAUTHORIZED,
    /** The change was skipped, because another attempt of the requester's call has been executed. */
    REPEATED,
    /** The metadata group did not answer; a change may or may not apply. */
    UNAVAILABLE,
    /** The change was not sent, because too many others are unanswered. No message has this status. */
    THROTTLED,
    /** The table or its stream is between two states. */
    IN_TRANSITION,
    /** The stream already has the requested state. */
    STREAM_UNCHANGED;

    /** Clients that create their tables and streams at each start get many of these. */
    boolean isConflict() {
        return this == ALREADY_EXISTS || this == IN_TRANSITION || this == STREAM_UNCHANGED;
    }
}
