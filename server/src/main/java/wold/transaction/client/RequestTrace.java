package wold.transaction.client;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import wold.routing.Router;
import wold.trace.Rejection;
import wold.trace.Span;
import wold.trace.SpanRecorder;
import wold.trace.TracedKeys;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;

/** The times of a transaction at its gateway. It copies what its span needs, since the request leaves the CPU cache meanwhile. */
final class RequestTrace {
    private final Request.Submit submit;
    private final long traceId;
    private final int payloadHash;
    private final long startNanos;
    private int sendCount;
    private int coordinatorId;
    private int firstSendMicros = Span.NEVER;
    private int lastSendMicros = Span.NEVER;
    private int noticeMicros = Span.NEVER;

    RequestTrace(Request.Submit submit, long startNanos) {
        this.submit = submit;
        this.startNanos = startNanos;
        traceId = submit.token().high();
        payloadHash = (int) submit.payload().low();
    }

    void recordTransmission(int targetId, long nowNanos) {
        coordinatorId = targetId;
        lastSendMicros = SpanRecorder.computeMicros(startNanos, nowNanos);
        if (++sendCount == 1) {
            firstSendMicros = lastSendMicros;
        }
    }

    void recordNotice(long nowNanos) {
        noticeMicros = SpanRecorder.computeMicros(startNanos, nowNanos);
    }

    void recordResult(SpanRecorder spans, Router router, long requestId, Result result, long nowNanos) {
        var span = new Span.Gateway(
                requestId,
                getStatus(result),
                coordinatorId,
                sendCount,
                firstSendMicros,
                lastSendMicros,
                noticeMicros,
                SpanRecorder.computeMicros(startNanos, nowNanos));
        spans.recordSpan(traceId, payloadHash, nowNanos, span, findRejection(router, result));
    }

    private static Span.Status getStatus(Result result) {
        return switch (result) {
            case Result.Committed _ -> Span.Status.COMMITTED;
            case Result.Cancelled _ -> Span.Status.CANCELLED;
            case Result.Refused _ -> Span.Status.REFUSED;
            case Result.InProgress _ -> Span.Status.IN_PROGRESS;
            case Result.Unknown _ -> Span.Status.UNKNOWN;
            default -> Span.Status.OTHER;
        };
    }

    private @Nullable Rejection findRejection(Router router, Result result) {
        if (result instanceof Result.Refused refused) {
            return new Rejection(
                    refused.refusal() == null
                            ? formatName(refused.cause())
                            : refused.refusal().getMetricLabel(),
                    null);
        }
        List<Reason> reasons = result instanceof Result.Cancelled cancelled ? cancelled.reasons() : List.of();
        // A lookup has no operations.
        for (int index = 0; index < Math.min(reasons.size(), submit.operations().size()); index++) {
            if (reasons.get(index).code() != Reason.Code.NONE) {
                byte[] key = submit.operations().get(index).key();
                int shard = router.getRanges().getShardOfKey(key);
                return new Rejection(
                        formatName(reasons.get(index).code()),
                        new Rejection.Action(index, TracedKeys.limitKey(key), shard, router.getTarget(shard)));
            }
        }
        return null;
    }

    private static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
