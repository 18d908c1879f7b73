package wold.tools.trace;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import wold.node.monitoring.TraceReport;
import wold.trace.Span;

/**
 * One request, divided into the stages of its critical path. The stages add up to its time at the gateway. A hop is the difference
 * between the durations that two nodes have measured.
 *
 * @param attempts in the order of their transmissions; the last one has the stages
 */
record Trace(
        int gatewayId, TraceReport.Request request, List<NodeSpan<Span.Coordinator>> attempts, Map<Stage, Step> steps) {
    record NodeSpan<T extends Span>(int nodeId, T span) {}

    /** {@code nodeId} is the node at which the time passed, or the far end of the hops. */
    record Step(int nodeId, int micros) {}

    private record RequestId(int gatewayId, long requestId) {}

    static List<Trace> joinReports(List<TraceReport> reports) {
        Map<RequestId, List<NodeSpan<Span.Coordinator>>> attemptsByRequest = new HashMap<>();
        Map<Long, List<NodeSpan<Span.Participant>>> votesByAttempt = new HashMap<>();
        for (TraceReport report : reports) {
            report.attempts()
                    .forEach(span -> attemptsByRequest
                            .computeIfAbsent(new RequestId(span.gatewayId(), span.requestId()), _ -> new ArrayList<>())
                            .add(new NodeSpan<>(report.nodeId(), span)));
            report.votes()
                    .forEach(span -> votesByAttempt
                            .computeIfAbsent(span.attemptId(), _ -> new ArrayList<>())
                            .add(new NodeSpan<>(report.nodeId(), span)));
        }
        List<Trace> traces = new ArrayList<>();
        for (TraceReport report : reports) {
            for (TraceReport.Request request : report.requests()) {
                var attempts =
                        attemptsByRequest
                                .getOrDefault(
                                        new RequestId(
                                                report.nodeId(), request.span().requestId()),
                                        List.of())
                                .stream()
                                .sorted(Comparator.comparingInt(
                                        attempt -> attempt.span().sendCount()))
                                .toList();
                var trace = new Trace(report.nodeId(), request, attempts, new EnumMap<>(Stage.class));
                trace.addSteps(votesByAttempt);
                traces.add(trace);
            }
        }
        return traces;
    }

    int getTotalMicros() {
        return request.span().totalMicros();
    }

    boolean hasOutcome() {
        return request.span().status() == Span.Status.COMMITTED
                || request.span().status() == Span.Status.CANCELLED;
    }

    /** Returns whether a coordinator has recorded the attempt that gave this request its outcome. */
    boolean hasDecidingAttempt() {
        return !attempts.isEmpty()
                && attempts.getLast().span().status() == request.span().status();
    }

    int getMicros(Stage stage) {
        Step step = steps.get(stage);
        return step == null ? 0 : step.micros();
    }

    private void addSteps(Map<Long, List<NodeSpan<Span.Participant>>> votesByAttempt) {
        Span.Gateway gateway = request.span();
        addStep(Stage.GATEWAY, gatewayId, gateway.sendCount() == 0 ? gateway.totalMicros() : gateway.firstSendMicros());
        if (hasDecidingAttempt()) {
            addAttemptSteps(
                    attempts.getLast(),
                    votesByAttempt.getOrDefault(attempts.getLast().span().attemptId(), List.of()));
        }
        addStep(Stage.UNRECORDED, gateway.coordinatorId(), gateway.totalMicros());
    }

    private void addAttemptSteps(NodeSpan<Span.Coordinator> coordinator, List<NodeSpan<Span.Participant>> votes) {
        Span.Gateway gateway = request.span();
        Span.Coordinator attempt = coordinator.span();
        boolean usedNotice = gateway.noticeMicros() != Span.NEVER && attempt.noticeMicros() != Span.NEVER;
        int answerMicros = usedNotice ? gateway.noticeMicros() : gateway.totalMicros();
        int attemptMicros = usedNotice ? attempt.noticeMicros() : attempt.totalMicros();
        int sendMicros = attempt.sendCount() == 1
                ? gateway.firstSendMicros()
                : Math.min(gateway.lastSendMicros(), answerMicros - attemptMicros);
        addStep(Stage.REPLY, gatewayId, gateway.totalMicros() - answerMicros);
        addStep(Stage.RESENDS, gatewayId, sendMicros - gateway.firstSendMicros());
        addStep(Stage.HOPS, coordinator.nodeId(), answerMicros - sendMicros - attemptMicros);
        addStep(Stage.QUEUE, coordinator.nodeId(), attempt.startMicros());
        addStep(Stage.EARLIER_VOTES, coordinator.nodeId(), attempt.lastRoundMicros() - attempt.startMicros());
        // A notice waits only for the appends of the votes.
        Optional<NodeSpan<Span.Participant>> lastVote = usedNotice
                ? votes.stream().max(Comparator.comparingInt(vote -> vote.span().appendMicros()))
                : votes.stream()
                        .filter(vote -> vote.span().shard() == attempt.lastVoteShard())
                        .findFirst();
        lastVote.ifPresent(vote -> {
            Span.Participant span = vote.span();
            addStep(Stage.VOTE, vote.nodeId(), span.appendMicros());
            if (!usedNotice) {
                int syncMicros = Math.max(span.syncMicros(), span.appendMicros());
                addStep(Stage.SYNC, vote.nodeId(), syncMicros - span.appendMicros());
                addStep(Stage.REPLICATION, vote.nodeId(), span.totalMicros() - syncMicros);
            }
            addStep(Stage.VOTE_HOPS, vote.nodeId(), gateway.totalMicros());
        });
    }

    /** A step gets at most the time that the earlier ones have left. */
    private void addStep(Stage stage, int nodeId, int micros) {
        int remainingMicros = getTotalMicros()
                - steps.values().stream().mapToInt(Step::micros).sum();
        int stepMicros = Math.min(micros, remainingMicros);
        if (stepMicros > 0) {
            steps.put(stage, new Step(nodeId, stepMicros));
        }
    }
}
