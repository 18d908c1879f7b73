package wold.tools.trace;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.json.JsonMapper;
import wold.node.monitoring.KeyFormatter;
import wold.node.monitoring.TraceReport;
import wold.tools.cluster.ClusterFile;
import wold.trace.Span;
import wold.trace.SpanRecorder;

/** Prints single traces, and the stages of a sample. */
final class TracePrinter {
    private static final int SLOWEST_TRACE_COUNT = 3;
    private static final JsonMapper KEY_MAPPER =
            JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

    private final PrintWriter output;
    private final Map<Integer, ClusterFile.Node> nodesById;

    TracePrinter(PrintWriter output, List<ClusterFile.Node> nodes) {
        this.output = output;
        nodesById = nodes.stream().collect(Collectors.toMap(ClusterFile.Node::id, node -> node));
    }

    /** A key is quoted as a JSON string, so that its control characters do not reach the terminal. */
    static String formatItem(KeyFormatter.Item item) {
        return item.table() + " " + KEY_MAPPER.writeValueAsString(item.key());
    }

    /** Prints a token's requests, oldest first. Only one of them can have decided it, so the other outcomes are replays. */
    void printToken(List<Trace> traces) {
        List<Trace> sorted = traces.stream()
                .sorted(Comparator.comparingLong(trace -> -trace.request().ageMillis()))
                .toList();
        boolean hasOriginal = sorted.stream().anyMatch(Trace::hasDecidingAttempt);
        for (Trace trace : sorted) {
            printTrace(trace, trace.hasOutcome() && hasOriginal && !trace.hasDecidingAttempt());
            hasOriginal |= trace.hasOutcome();
        }
    }

    private void printTrace(Trace trace, boolean isReplay) {
        TraceReport.Request request = trace.request();
        output.printf(
                Locale.ROOT,
                "%.1f s ago at %s: %s after %.1f ms%n",
                request.ageMillis() / 1e3,
                getNodeName(trace.gatewayId()),
                (isReplay ? "replayed the outcome " : "")
                        + formatStatus(request.span().status()),
                trace.getTotalMicros() / 1e3);
        TraceReport.FailedAction action = request.failedAction();
        if (action != null) {
            output.printf(
                    Locale.ROOT,
                    "  action %d: %s on %s, in shard %d at %s%n",
                    action.index(),
                    request.reason(),
                    action.item() == null ? "an item of a deleted or inaccessible table" : formatItem(action.item()),
                    action.shard(),
                    getNodeName(action.leaderId()));
        } else if (request.reason() != null) {
            output.println("  reason: " + request.reason());
        }
        if (request.span().sendCount() > 1) {
            output.printf(
                    Locale.ROOT,
                    "  sent %d times, last to %s%n",
                    request.span().sendCount(),
                    getNodeName(request.span().coordinatorId()));
        }
        trace.attempts().stream()
                .filter(attempt -> attempt.span().status() == Span.Status.ABANDONED)
                .forEach(attempt -> output.printf(
                        Locale.ROOT,
                        "  %s abandoned an attempt after %.1f ms; its last or missing vote was that of shard %d%n",
                        getNodeName(attempt.nodeId()),
                        attempt.span().totalMicros() / 1e3,
                        attempt.span().lastVoteShard()));
        if (isReplay) {
            return;
        }
        trace.steps()
                .forEach((stage, step) -> output.printf(
                        Locale.ROOT,
                        "  %-14s%9.1f ms  %s%n",
                        stage.label,
                        step.micros() / 1e3,
                        getNodeName(step.nodeId())));
    }

    /** For each site of gateways, the mean stages of the middle tenth of the requests, and of the slowest hundredth. */
    void printSample(List<Trace> sample) {
        List<Trace> traces = sample.stream()
                .filter(trace -> trace.request().span().status() != Span.Status.REFUSED)
                .toList();
        output.printf(
                Locale.ROOT,
                "Stages in ms, of %d transactions (one in %d), without %d refused ones:%n",
                traces.size(),
                SpanRecorder.SAMPLE_INTERVAL,
                sample.size() - traces.size());
        if (traces.isEmpty()) {
            return;
        }
        List<Trace> sorted = traces.stream()
                .sorted(Comparator.comparingInt(Trace::getTotalMicros))
                .toList();
        List<List<Trace>> columns = new ArrayList<>();
        output.printf("%-14s", "STAGE");
        sorted.stream()
                .collect(Collectors.groupingBy(this::getSite, TreeMap::new, Collectors.toList()))
                .forEach((site, siteTraces) -> {
                    int count = siteTraces.size();
                    columns.add(siteTraces.subList(count * 45 / 100, count - count * 45 / 100));
                    columns.add(siteTraces.subList(count * 99 / 100, count));
                    output.printf("%14s%14s", site + " TYPICAL", site + " SLOWEST 1%");
                });
        output.println();
        for (Stage stage : Stage.values()) {
            printMeans(stage.label, columns, trace -> trace.getMicros(stage));
        }
        printMeans("total", columns, Trace::getTotalMicros);
        output.printf("%nThe slowest of them:%n");
        sorted.reversed().stream().limit(SLOWEST_TRACE_COUNT).forEach(trace -> printTrace(trace, false));
    }

    private void printMeans(String label, List<List<Trace>> columns, ToIntFunction<Trace> getMicros) {
        output.printf("%-14s", label);
        for (List<Trace> column : columns) {
            output.printf(
                    Locale.ROOT,
                    "%14.1f",
                    column.stream().mapToInt(getMicros).average().orElseThrow() / 1e3);
        }
        output.println();
    }

    private String getSite(Trace trace) {
        ClusterFile.Node node = nodesById.get(trace.gatewayId());
        return node == null ? "?" : node.site();
    }

    private String getNodeName(int nodeId) {
        ClusterFile.Node node = nodesById.get(nodeId);
        return node == null ? "node id=" + nodeId : node.name();
    }

    private static String formatStatus(Span.Status status) {
        return status == Span.Status.OTHER
                ? "answered from the ledger without an outcome"
                : status.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
