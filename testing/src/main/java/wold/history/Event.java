package wold.history;

import java.util.Map;

/** One client call. All times come from one monotonic clock. */
public sealed interface Event {
    long startNanos();

    long endNanos();

    /** One send of a request. */
    record Write(long startNanos, long endNanos, WriteRequest request, RecordedOutcome outcome) implements Event {}

    /** A call that describes a token or, if {@code revoking}, cancels it. */
    record Lookup(long startNanos, long endNanos, String token, boolean revoking, RecordedOutcome outcome)
            implements Event {}

    /**
     * A successful atomic read. A Query or Scan page lists every key of the workload in the range that the page covers,
     * with {@link ItemState#ABSENT} for those that it did not return.
     */
    record Read(long startNanos, long endNanos, Map<String, ItemState> items) implements Event {}

    /**
     * A snapshot of every key. It follows every call that ended before {@code startNanos} and precedes every call that
     * started after {@code endNanos}. Between those, it respects the order of requests that share an item, and of
     * two writes of which one was confirmed before the other started.
     */
    record Snapshot(long startNanos, long endNanos, Map<String, ItemState> items) implements Event {}
}
