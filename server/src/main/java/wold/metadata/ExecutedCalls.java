package wold.metadata;

import java.util.List;
import java.util.stream.Stream;

/** The latest calls of clients that were executed against the map, newest first, so that no other attempt of one changes it. */
public record ExecutedCalls(List<Entry> entries) {
    static final ExecutedCalls NONE = new ExecutedCalls(List.of());

    /** Limits the encoding to 7 KB. */
    private static final int MAX_ENTRY_COUNT = 512;

    private static final int MAX_LOW_RATE_COUNT = 20;

    /** Describes the attempt that was executed. */
    record Entry(long callId, long signedSeconds, boolean isFirstAttempt) {}

    /** A second first attempt, with a later date, is a new call of a client that repeats its invocation ids. */
    boolean containsCall(Requester requester) {
        return entries.stream()
                .anyMatch(entry -> entry.callId() == requester.callId()
                        && !(entry.isFirstAttempt()
                                && requester.isFirstAttempt()
                                && requester.signedSeconds() > entry.signedSeconds()));
    }

    /** Returns whether over {@link #MAX_LOW_RATE_COUNT} calls are dated within 2 s of the newest one. */
    boolean hasHighRate() {
        return entries.stream()
                        .filter(entry -> Math.abs(entry.signedSeconds()
                                        - entries.getFirst().signedSeconds())
                                <= 2)
                        .count()
                > MAX_LOW_RATE_COUNT;
    }

    /** Only the count evicts a call, since the date of {@code requester} can be wrong by any amount. */
    ExecutedCalls withCall(Requester requester) {
        if (requester.callId() == Requester.NO_CALL_ID) {
            return this;
        }
        return new ExecutedCalls(Stream.concat(
                        Stream.of(new Entry(requester.callId(), requester.signedSeconds(), requester.isFirstAttempt())),
                        entries.stream())
                .limit(MAX_ENTRY_COUNT)
                .toList());
    }
}
