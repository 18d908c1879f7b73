package wold.trace;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import wold.time.Clock;

/**
 * One loop's spans of every transaction. Rejections and each class of durations have their own ring, so a rare slow span outlasts
 * the many fast ones, and no role has to know whether the request will be late. A further ring holds an unbiased sample.
 */
public final class SpanRecorder {
    /** One of this many payloads is in the sample, at all of its nodes. */
    public static final int SAMPLE_INTERVAL = 256;

    private static final int RING_CAPACITY = 4096;
    private static final int SAMPLE_CAPACITY = 8192;

    /** The durations below this form the first class, and each further class ends at twice the previous one's end. */
    private static final int FIRST_CLASS_MICROS = 250_000;

    private static final int CLASS_COUNT = 4;

    private final Clock clock;
    private final SpanRing[] ringsByClass = new SpanRing[CLASS_COUNT];
    private final SpanRing rejections = new SpanRing(RING_CAPACITY);
    private final SpanRing sample = new SpanRing(SAMPLE_CAPACITY);

    public SpanRecorder(Clock clock) {
        this.clock = clock;
        for (int index = 0; index < CLASS_COUNT; index++) {
            ringsByClass[index] = new SpanRing(RING_CAPACITY);
        }
    }

    /** Returns the time of a span's event, or {@link Span#NEVER} if {@code eventNanos} precedes {@code startNanos}. */
    public static int computeMicros(long startNanos, long eventNanos) {
        return eventNanos < startNanos
                ? Span.NEVER
                : (int) Math.min((eventNanos - startNanos) / 1000, Integer.MAX_VALUE);
    }

    /** {@code traceId} is the high word of the token. {@code payloadHash} is the low half of the payload digest's low word, which every role of a transaction knows. */
    public void recordSpan(
            long traceId, int payloadHash, long endNanos, Span.Gateway span, @Nullable Rejection rejection) {
        (rejection == null ? selectRing(span) : rejections).addSpan(traceId, endNanos, span, rejection);
        if (isSampled(payloadHash)) {
            sample.addSpan(traceId, endNanos, span, rejection);
        }
    }

    public void recordSpan(long traceId, int payloadHash, long endNanos, Span.Coordinator span) {
        // The request of a repeated transmission is slow, however fast this attempt was.
        SpanRing ring = span.sendCount() > 1 ? ringsByClass[CLASS_COUNT - 2] : selectRing(span);
        ring.addSpan(traceId, endNanos, span);
        if (isSampled(payloadHash)) {
            sample.addSpan(traceId, endNanos, span);
        }
    }

    public void recordSpan(int payloadHash, long endNanos, Span.Participant span) {
        selectRing(span).addSpan(endNanos, span);
        if (isSampled(payloadHash)) {
            sample.addSpan(endNanos, span);
        }
    }

    /** Returns the gateways' and coordinators' spans of {@code traceId}, and the participants' spans of {@code attemptIds}. */
    public List<RecordedSpan> findSpans(@Nullable Long traceId, Set<Long> attemptIds) {
        List<SpanRing> rings = new ArrayList<>(List.of(ringsByClass));
        rings.add(rejections);
        rings.add(sample);
        long nowNanos = clock.getNanos();
        Map<Span, RecordedSpan> distinctSpans = new LinkedHashMap<>();
        rings.forEach(ring -> ring.listSpans(
                        id -> traceId != null && id == traceId, attemptIds::contains, nowNanos, Long.MAX_VALUE)
                .forEach(recorded -> distinctSpans.putIfAbsent(recorded.span(), recorded)));
        return List.copyOf(distinctSpans.values());
    }

    public List<RecordedSpan> listSample(long maxAgeMillis) {
        return sample.listSpans(_ -> true, _ -> true, clock.getNanos(), TimeUnit.MILLISECONDS.toNanos(maxAgeMillis));
    }

    private static boolean isSampled(int payloadHash) {
        return (payloadHash & (SAMPLE_INTERVAL - 1)) == 0;
    }

    private SpanRing selectRing(Span span) {
        int classIndex = Integer.SIZE - Integer.numberOfLeadingZeros(span.totalMicros() / FIRST_CLASS_MICROS);
        return ringsByClass[Math.min(classIndex, CLASS_COUNT - 1)];
    }
}
