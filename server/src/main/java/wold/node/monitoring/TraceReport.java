package wold.node.monitoring;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import wold.trace.RecordedSpan;
import wold.trace.Rejection;
import wold.trace.Span;

/** The response of {@code DescribeTraces}. It has no token. */
public record TraceReport(
        int nodeId, List<Request> requests, List<Span.Coordinator> attempts, List<Span.Participant> votes) {
    /** The most attempts that one request may name. */
    public static final int MAX_ATTEMPT_IDS = 1000;

    /** A request that ended {@code ageMillis} ago. {@code reason} is null unless it was refused or cancelled. */
    public record Request(
            long ageMillis,
            Span.Gateway span,
            @Nullable String reason,
            @Nullable FailedAction failedAction) {}

    /** {@code item} is null if its table is deleted, or not one of the caller's. */
    public record FailedAction(int index, KeyFormatter.@Nullable Item item, int shard, int leaderId) {}

    public static TraceReport createFrom(int nodeId, List<RecordedSpan> spans, KeyFormatter keys) {
        var report = new TraceReport(nodeId, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (RecordedSpan recorded : spans) {
            Optional<Rejection> rejection = Optional.ofNullable(recorded.rejection());
            switch (recorded.span()) {
                case Span.Gateway span ->
                    report.requests.add(new Request(
                            recorded.ageMillis(),
                            span,
                            rejection.map(Rejection::reason).orElse(null),
                            rejection
                                    .map(Rejection::action)
                                    .map(action -> new FailedAction(
                                            action.index(),
                                            keys.describeItem(action.key()).orElse(null),
                                            action.shard(),
                                            action.leaderId()))
                                    .orElse(null)));
                case Span.Coordinator span -> report.attempts.add(span);
                case Span.Participant span -> report.votes.add(span);
            }
        }
        return report;
    }
}
