package wold.tools.trace;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static wold.trace.Span.NEVER;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import wold.node.monitoring.TraceReport;
import wold.tools.trace.Trace.Step;
import wold.trace.Span;
import wold.trace.Span.Status;

class TraceTest {
    private static final int GATEWAY = 1;
    private static final int COORDINATOR = 2;
    private static final int PARTICIPANT = 3;
    private static final long REQUEST_ID = 9;
    private static final long ATTEMPT_ID = 77;

    private static final List<Span.Participant> VOTES = List.of(
            new Span.Participant(ATTEMPT_ID, 4, 9, 12, 30),
            new Span.Participant(ATTEMPT_ID, 5, 2, 7, 47),
            new Span.Participant(ATTEMPT_ID + 1, 5, 500, 600, 700));

    @Test
    void replyFollowsTheLastDurableVote() {
        assertThat(computeSteps(
                        createRequest(1, 1, NEVER, 150), List.of(createAttempt(1, Status.COMMITTED, NEVER)), VOTES))
                .containsExactly(
                        entry(Stage.GATEWAY, new Step(GATEWAY, 1)),
                        entry(Stage.HOPS, new Step(COORDINATOR, 49)),
                        entry(Stage.QUEUE, new Step(COORDINATOR, 3)),
                        entry(Stage.EARLIER_VOTES, new Step(COORDINATOR, 40)),
                        entry(Stage.VOTE_HOPS, new Step(PARTICIPANT, 10)),
                        entry(Stage.VOTE, new Step(PARTICIPANT, 2)),
                        entry(Stage.SYNC, new Step(PARTICIPANT, 5)),
                        entry(Stage.REPLICATION, new Step(PARTICIPANT, 40)));
    }

    @Test
    void noticeFollowsTheSlowestAppend() {
        assertThat(computeSteps(createRequest(1, 1, 101, 107), List.of(createAttempt(1, Status.COMMITTED, 60)), VOTES))
                .containsExactly(
                        entry(Stage.GATEWAY, new Step(GATEWAY, 1)),
                        entry(Stage.HOPS, new Step(COORDINATOR, 40)),
                        entry(Stage.QUEUE, new Step(COORDINATOR, 3)),
                        entry(Stage.EARLIER_VOTES, new Step(COORDINATOR, 40)),
                        entry(Stage.VOTE_HOPS, new Step(PARTICIPANT, 8)),
                        entry(Stage.VOTE, new Step(PARTICIPANT, 9)),
                        entry(Stage.REPLY, new Step(GATEWAY, 6)));
    }

    @Test
    void abandonedAttemptCountsAsResends() {
        var attempts = List.of(createAttempt(2, Status.COMMITTED, NEVER), createAttempt(1, Status.ABANDONED, NEVER));

        assertThat(computeSteps(createRequest(2, 801, NEVER, 950), attempts, VOTES))
                .contains(entry(Stage.RESENDS, new Step(GATEWAY, 800)), entry(Stage.HOPS, new Step(COORDINATOR, 49)))
                .doesNotContainKey(Stage.UNRECORDED);
    }

    @Test
    void missingSpansAreUnrecorded() {
        Span.Gateway request = createRequest(1, 1, NEVER, 150);

        assertThat(computeSteps(request, List.of(createAttempt(1, Status.COMMITTED, NEVER)), List.of()))
                .contains(entry(Stage.UNRECORDED, new Step(COORDINATOR, 57)));
        assertThat(computeSteps(request, List.of(), VOTES))
                .containsExactly(
                        entry(Stage.GATEWAY, new Step(GATEWAY, 1)),
                        entry(Stage.UNRECORDED, new Step(COORDINATOR, 149)));
    }

    private static Span.Gateway createRequest(int sendCount, int lastSendMicros, int noticeMicros, int totalMicros) {
        return new Span.Gateway(
                REQUEST_ID, Status.COMMITTED, COORDINATOR, sendCount, 1, lastSendMicros, noticeMicros, totalMicros);
    }

    private static Span.Coordinator createAttempt(int sendCount, Status status, int noticeMicros) {
        return new Span.Coordinator(GATEWAY, REQUEST_ID, sendCount, ATTEMPT_ID, status, 5, 3, 43, noticeMicros, 100);
    }

    private static Map<Stage, Step> computeSteps(
            Span.Gateway request, List<Span.Coordinator> attempts, List<Span.Participant> votes) {
        return Trace.joinReports(List.of(
                        new TraceReport(
                                GATEWAY,
                                List.of(new TraceReport.Request(0, request, null, null)),
                                List.of(),
                                List.of()),
                        new TraceReport(COORDINATOR, List.of(), attempts, List.of()),
                        new TraceReport(PARTICIPANT, List.of(), List.of(), votes)))
                .getFirst()
                .steps();
    }
}
