package wold.tools.trace;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import wold.node.monitoring.TraceReport;
import wold.node.monitoring.TrafficReport;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFileOption;
import wold.tools.cluster.CommandException;
import wold.trace.Span;

@Command(
        name = "trace",
        description =
                "Show why a token was slow or cancelled; without one, the stages of a sample, latencies and the busiest keys.")
public final class TraceCommand implements Callable<Integer> {
    private static final int MAX_SECONDS = 3600;

    /** A sampled request's spans end at different times, and the nodes are not asked at the same moment. */
    private static final int SAMPLE_MARGIN_SECONDS = 10;

    @Spec
    @SuppressWarnings("NullAway.Init") // Picocli sets it.
    CommandSpec spec;

    @Mixin
    ClusterFileOption cluster = new ClusterFileOption();

    @Parameters(paramLabel = "TOKEN", arity = "0..1", description = "A client request token.")
    @Nullable
    String token;

    @Option(names = "--seconds", paramLabel = "N", description = "Without a token, how long to observe. Default: 10.")
    int seconds = 10;

    @Override
    public Integer call() throws InterruptedException {
        if (seconds < 1 || seconds > MAX_SECONDS) {
            throw new CommandException("--seconds must be from 1 to " + MAX_SECONDS + ", got " + seconds);
        }
        PrintWriter output = spec.commandLine().getOut();
        try (var client = new AdminClient(cluster.readFile())) {
            var printer = new TracePrinter(output, client.getClusterFile().nodes());
            if (token == null) {
                printTraffic(client, output, printer);
            } else {
                printToken(client, token, printer);
            }
        }
        output.flush();
        return 0;
    }

    private void printToken(AdminClient client, String requestToken, TracePrinter printer) {
        List<TraceReport> reports = fetchTraces(client, Map.of("ClientRequestToken", requestToken));
        List<Long> attemptIds = reports.stream()
                .flatMap(report -> report.attempts().stream())
                .map(Span.Coordinator::attemptId)
                .limit(TraceReport.MAX_ATTEMPT_IDS)
                .toList();
        if (!attemptIds.isEmpty()) {
            reports = Stream.concat(reports.stream(), fetchTraces(client, Map.of("AttemptIds", attemptIds)).stream())
                    .toList();
        }
        List<Trace> traces = Trace.joinReports(reports);
        if (traces.isEmpty()) {
            throw new CommandException(
                    "no gateway has a trace of this token. Its request was refused unread, has not ended, "
                            + "or was displaced by newer ones; `wold transaction describe` shows its outcome");
        }
        printer.printToken(traces);
    }

    private void printTraffic(AdminClient client, PrintWriter output, TracePrinter printer)
            throws InterruptedException {
        var firstReports = fetchReports(client, "DescribeTraffic", Map.of(), TrafficReport.class);
        Thread.sleep(Duration.ofSeconds(seconds));
        var traffic = new TrafficPrinter(
                output, firstReports, fetchReports(client, "DescribeTraffic", Map.of(), TrafficReport.class));
        printer.printSample(
                Trace.joinReports(fetchTraces(client, Map.of("SampleSeconds", seconds + SAMPLE_MARGIN_SECONDS)))
                        .stream()
                        .filter(trace -> trace.request().ageMillis() <= 1000L * seconds)
                        .toList());
        output.println();
        traffic.printLatencies(seconds);
        output.println();
        traffic.printBusyPartitions();
    }

    private List<TraceReport> fetchTraces(AdminClient client, Map<String, ?> query) {
        return List.copyOf(
                fetchReports(client, "DescribeTraces", query, TraceReport.class).values());
    }

    /** Returns the reports by node id. A trace matters most while a node is down, so such a node only causes a warning. */
    private <T> Map<Integer, T> fetchReports(
            AdminClient client, String operation, Map<String, ?> request, Class<T> type) {
        Map<Integer, T> reports = new ConcurrentHashMap<>();
        List<String> failures = client.callEveryNode(
                node -> reports.put(node.id(), client.sendOperation(node, operation, request, type)));
        if (reports.isEmpty()) {
            throw new CommandException("no node answered " + operation + ":\n  " + String.join("\n  ", failures));
        }
        failures.forEach(failure -> spec.commandLine().getErr().println("wold: no report from " + failure));
        return reports;
    }
}
