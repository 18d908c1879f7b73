package wold.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Checks a recorded history against the store's promises, in time close to linear in its size.
 *
 * <p>The recorder must start from absent items, end with a read of every key after all writes have settled, and neither
 * resend nor revoke a token that may have expired. A read lists every write of its item, so a long run should move on to
 * fresh keys.
 */
public final class HistoryChecker {
    /**
     * What the checker assumes about time.
     *
     * @param markRetentionNanosByKey how long a request's mark on a key can outlive its answer while nothing fails
     * @param firstFaultNanos the time of the first fault, or {@link Long#MAX_VALUE}
     */
    public record Limits(long tokenWindowNanos, ToLongFunction<String> markRetentionNanosByKey, long firstFaultNanos) {}

    private HistoryChecker() {}

    /** Returns the violations, none if the history keeps every promise. {@code events} may be in any order. */
    public static List<Violation> findViolations(List<Event> events, Limits limits) {
        var violations = new ArrayList<Violation>();
        var summaries = new LedgerChecker(limits.tokenWindowNanos, violations).checkEvents(events);
        ConflictChecker.checkConflicts(summaries.values(), limits, violations);
        new SerializabilityChecker(summaries, violations).checkEvents(events);
        if (violations.isEmpty() && events.stream().anyMatch(Event.Snapshot.class::isInstance)) {
            return findSnapshotViolations(SnapshotHistory.convertEvents(events), limits);
        }
        return violations;
    }

    private static List<Violation> findSnapshotViolations(List<Event> converted, Limits limits) {
        // The ledger's rules were checked with the real times.
        var summaries = new LedgerChecker(limits.tokenWindowNanos, new ArrayList<>()).checkEvents(converted);
        var violations = new ArrayList<Violation>();
        new SerializabilityChecker(summaries, violations).checkEvents(converted);
        return violations.stream()
                .map(violation -> new Violation(Violation.Rule.SNAPSHOT, violation.message()))
                .toList();
    }
}
