package wold.node.admin;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import wold.gateway.api.AccessDeniedException;
import wold.gateway.api.ApiError;
import wold.gateway.api.RequestDigests;
import wold.gateway.http.Response;
import wold.metadata.AccessKey;
import wold.metadata.rights.Right;
import wold.node.Node;
import wold.node.NodeLoop;
import wold.node.monitoring.KeyFormatter;
import wold.node.monitoring.OperationLatencies;
import wold.node.monitoring.TraceReport;
import wold.node.monitoring.TrafficReport;
import wold.trace.RecordedSpan;
import wold.trace.SpanRecorder;

/** The operations {@code DescribeTraces} and {@code DescribeTraffic}, which report what this node's loops have recorded. */
final class TraceApi {
    /** With {@code sampleSeconds}, it selects the sample of that period; otherwise the spans of the token and of the attempts. */
    record TraceQuery(
            @Nullable String clientRequestToken,
            @Nullable Set<Long> attemptIds,
            @Nullable Integer sampleSeconds) {}

    private final Executor executor;
    private final Map<NodeLoop, OperationLatencies> latenciesByLoop = new ConcurrentHashMap<>();

    /** Reports are created and encoded on {@code executor}, so that the loops only copy their records. */
    TraceApi(Executor executor) {
        this.executor = executor;
    }

    /** Only {@code loop} may use the result. */
    OperationLatencies getLatencies(NodeLoop loop) {
        return latenciesByLoop.computeIfAbsent(
                loop, _ -> new OperationLatencies(name -> loop.getCatalog().getTable(name) != null));
    }

    void describeTraces(Node node, int nodeId, AccessKey caller, byte[] body, Consumer<Response> callback) {
        TraceQuery query = parseQuery(body);
        if (query == null || (query.attemptIds() != null && query.attemptIds().size() > TraceReport.MAX_ATTEMPT_IDS)) {
            callback.accept(
                    ApiError.VALIDATION.toResponse("Expected a JSON object with the integer SampleSeconds, or with"
                            + " the string ClientRequestToken and up to " + TraceReport.MAX_ATTEMPT_IDS
                            + " integer AttemptIds"));
            return;
        }
        if (query.clientRequestToken() != null && !caller.rights().hasRight(Right.DESCRIBE_TRANSACTION)) {
            callback.accept(new AccessDeniedException(
                            caller, "trace a token, which needs the right " + Right.DESCRIBE_TRANSACTION.formatName())
                    .toResponse());
            return;
        }
        Function<SpanRecorder, List<RecordedSpan>> selectSpans = createSelector(query);
        OperatorApi.sendJson(
                collectFromLoops(
                                node,
                                loop -> selectSpans.apply(loop.getTransactions().getSpans()))
                        .thenApply(spans ->
                                TraceReport.createFrom(nodeId, spans, new KeyFormatter(node.getMap(), caller))),
                callback);
    }

    void describeTraffic(Node node, AccessKey caller, Consumer<Response> callback) {
        OperatorApi.sendJson(
                collectFromLoops(node, loop -> getLatencies(loop).listSeries())
                        .thenCombine(
                                collectFromLoops(
                                        node,
                                        loop -> loop.getTransactions()
                                                .getBusyKeys()
                                                .getEntries()),
                                (series, busyKeys) -> TrafficReport.createFrom(
                                        ManagementFactory.getRuntimeMXBean().getStartTime(),
                                        series,
                                        busyKeys,
                                        new KeyFormatter(node.getMap(), caller))),
                callback);
    }

    private static @Nullable TraceQuery parseQuery(byte[] body) {
        try {
            return OperatorApi.MAPPER.readValue(body, TraceQuery.class);
        } catch (JacksonException _) {
            return null;
        }
    }

    private static Function<SpanRecorder, List<RecordedSpan>> createSelector(TraceQuery query) {
        if (query.sampleSeconds() != null) {
            long maxAgeMillis = 1000L * query.sampleSeconds();
            return spans -> spans.listSample(maxAgeMillis);
        }
        Set<Long> attemptIds = Objects.requireNonNullElse(query.attemptIds(), Set.of());
        Long traceId = query.clientRequestToken() == null
                ? null
                : new RequestDigests().digestToken(query.clientRequestToken()).high();
        return spans -> spans.findSpans(traceId, attemptIds);
    }

    private <T> CompletableFuture<List<T>> collectFromLoops(Node node, Function<NodeLoop, List<T>> query) {
        return node.queryLoops(query)
                .thenApplyAsync(lists -> lists.stream().flatMap(List::stream).toList(), executor);
    }
}
