package wold.history;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import wold.history.RecordedOutcome.ReasonCode;
import wold.history.Violation.Rule;

/**
 * Checks that each conflict has an overlapping writer of its item. It skips conflicts after the first fault, since a
 * mark can then outlive its request for any time, and a request can meet the mark of its own lost attempt.
 */
final class ConflictChecker {
    private ConflictChecker() {}

    static void checkConflicts(
            Collection<RequestSummary> summaries, HistoryChecker.Limits limits, List<Violation> violations) {
        Map<String, List<RequestSummary>> writersByKey = new HashMap<>();
        List<RequestSummary> byStart = summaries.stream()
                .filter(summary -> summary.earliestNanos < limits.firstFaultNanos())
                .sorted(Comparator.comparingLong(summary -> summary.earliestNanos))
                .toList();
        for (RequestSummary summary : byStart) {
            for (Mutation mutation : summary.request.mutations()) {
                writersByKey
                        .computeIfAbsent(mutation.key(), _ -> new ArrayList<>())
                        .add(summary);
            }
        }
        for (RequestSummary loser : byStart) {
            for (RequestSummary.Cancellation cancellation : loser.listCancellations()) {
                if (cancellation.endNanos() < limits.firstFaultNanos()) {
                    checkCancellation(loser, cancellation, writersByKey, limits, violations);
                }
            }
        }
    }

    private static void checkCancellation(
            RequestSummary loser,
            RequestSummary.Cancellation cancellation,
            Map<String, List<RequestSummary>> writersByKey,
            HistoryChecker.Limits limits,
            List<Violation> violations) {
        List<RecordedOutcome.Reason> reasons = cancellation.reasons();
        List<Mutation> mutations = loser.request.mutations();
        for (int index = 0; index < Math.min(reasons.size(), mutations.size()); index++) {
            String key = mutations.get(index).key();
            if (reasons.get(index).code() == ReasonCode.CONFLICT
                    && mutations.get(index).action() != Mutation.Action.UNTRACKED
                    && !hasOverlap(
                            loser,
                            cancellation.endNanos(),
                            writersByKey.getOrDefault(key, List.of()),
                            limits.markRetentionNanosByKey().applyAsLong(key))) {
                violations.add(Violation.create(Rule.REASONS, "no other writer of key=%s overlaps %s", key, loser));
            }
        }
    }

    /** {@code writers} are in start order. */
    private static boolean hasOverlap(
            RequestSummary loser, long endNanos, List<RequestSummary> writers, long markRetentionNanos) {
        return writers.stream()
                .takeWhile(writer -> writer.earliestNanos <= endNanos)
                .anyMatch(writer -> writer.request.id() != loser.request.id()
                        && writer.latestNanos >= loser.earliestNanos - markRetentionNanos);
    }
}
