package wold.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import wold.runtime.ManualClock;

class SpanRecorderTest {
    private static final int SAMPLED = 0;
    private static final int NOT_SAMPLED = 1;

    private final ManualClock clock = new ManualClock();
    private final SpanRecorder spans = new SpanRecorder(clock);

    @Test
    void keepsLateAndRejectedRequestsWhileFastOnesAreDisplaced() {
        var rejection = new Rejection("write_queue", null);
        spans.recordSpan(-1, NOT_SAMPLED, clock.getNanos(), createRequest(1, 1_200_000), null);
        spans.recordSpan(-2, NOT_SAMPLED, clock.getNanos(), createRequest(2, 10), rejection);
        spans.recordSpan(-3, NOT_SAMPLED, clock.getNanos(), createRequest(3, 80_000), null);

        for (int index = 0; index < 20_000; index++) {
            spans.recordSpan(index, NOT_SAMPLED, clock.getNanos(), createRequest(index, 40 * index), null);
            spans.recordSpan(index, NOT_SAMPLED, clock.getNanos(), createRequest(index, 80_000), null);
        }

        assertThat(spans.findSpans(-1L, Set.of()))
                .containsExactly(new RecordedSpan(0, createRequest(1, 1_200_000), null));
        assertThat(spans.findSpans(-2L, Set.of()))
                .containsExactly(new RecordedSpan(0, createRequest(2, 10), rejection));
        assertThat(spans.findSpans(-3L, Set.of())).isEmpty();
        assertThat(spans.findSpans(19_999L, Set.of())).hasSize(2);
    }

    @Test
    void returnsEachRoleOnceWithAllItsFields() {
        var attempt = new Span.Coordinator(3, Long.MIN_VALUE, 2, -77, Span.Status.ABANDONED, 5, 6, 7, Span.NEVER, 9);
        var vote = new Span.Participant(-77, 5, 10, Span.NEVER, 12);
        spans.recordSpan(1, SAMPLED, clock.getNanos(), createRequest(1, 50), null);
        spans.recordSpan(1, SAMPLED, clock.getNanos(), attempt);
        spans.recordSpan(SAMPLED, clock.getNanos(), vote);

        assertThat(spans.findSpans(1L, Set.of(-77L)))
                .extracting(RecordedSpan::span)
                .containsExactlyInAnyOrder(createRequest(1, 50), attempt, vote);
    }

    /** A token's spans need a further right, so its trace id must not match as an attempt's id. */
    @Test
    void attemptIdsMatchOnlyParticipants() {
        spans.recordSpan(1, SAMPLED, clock.getNanos(), createRequest(1, 50), null);

        assertThat(spans.findSpans(null, Set.of(1L))).isEmpty();
    }

    @Test
    void sampleHasRecentSampledPayloads() {
        spans.recordSpan(1, SAMPLED, clock.getNanos() - 2_000_000_000L, createRequest(1, 50), null);
        spans.recordSpan(2, SAMPLED, clock.getNanos(), createRequest(2, 50), new Rejection("conflict", null));
        spans.recordSpan(3, NOT_SAMPLED, clock.getNanos(), createRequest(3, 50), null);

        assertThat(spans.listSample(1000))
                .containsExactly(new RecordedSpan(0, createRequest(2, 50), new Rejection("conflict", null)));
    }

    private static Span.Gateway createRequest(long requestId, int totalMicros) {
        return new Span.Gateway(requestId, Span.Status.COMMITTED, 4, 1, 2, 3, Span.NEVER, totalMicros);
    }
}
