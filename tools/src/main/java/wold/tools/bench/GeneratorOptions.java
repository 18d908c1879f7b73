package wold.tools.bench;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import wold.tools.bench.driver.ClientKind;

/** The options that say how this process produces its share of the load. */
final class GeneratorOptions {
    @Option(
            names = "--client",
            paramLabel = "NAME",
            description = "wold: the client library's retries. stock: an AWS SDK's, without hints.")
    ClientKind clientKind = ClientKind.WOLD;

    @Option(names = "--http", paramLabel = "VERSION", description = "2 or 1.1. Default: 2, or 1.1 with --client stock.")
    @Nullable
    String httpVersion;

    @Option(names = "--threads", paramLabel = "N", description = "Event loops. Default: one per 20000/s, 2 or more.")
    @Nullable
    Integer threadCount;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description = "HTTP/2 connections from each event loop to each node. Default: about 12 per node in all.")
    @Nullable
    Integer connectionCount;

    @Option(
            names = "--load-concurrency",
            paramLabel = "N",
            description = "Batches in flight while loading; the audit scans an eighth as many segments at once.")
    int loadConcurrency = Math.clamp(64L * Runtime.getRuntime().availableProcessors(), 256, 1024);

    @Option(names = "--load-only", description = "Stop after loading.")
    boolean loadOnly;

    @Option(
            names = "--gateways",
            paramLabel = "N",
            description = "Nodes of each site to send to; 0 is this generator's share of them.")
    int gatewayCount;

    @Option(
            names = "--phases",
            split = ",",
            paramLabel = "SECONDS",
            description = "Also report the parts of the measured period between these times.")
    List<Integer> phaseEndSeconds = new ArrayList<>();

    @Option(names = "--site", paramLabel = "SITE", description = "Send from this site alone. Default: from all.")
    @Nullable
    String site;

    @Option(names = "--generator", paramLabel = "I/N", description = "This is generator I of N, counted from 0.")
    String generator = "0/1";

    @Option(names = "--run-id", paramLabel = "ID", description = "A new name that all generators of a run share.")
    @Nullable
    String runId;

    @Option(
            names = "--start-at",
            paramLabel = "UNIX_SECONDS",
            description = "Start the warm-up no earlier. Default: as soon as all generators are ready.")
    long startAtSeconds;

    @Option(
            names = "--wait-seconds",
            paramLabel = "N",
            description = "Timeout for an unavailable cluster outside the measured load.")
    int waitSeconds = 120;

    @Option(names = "--barrier-seconds", paramLabel = "N", description = "Timeout for the other generators.")
    int barrierSeconds = 900;

    void checkOptions() {
        if (httpVersion != null && !httpVersion.equals("2") && !httpVersion.equals("1.1")) {
            throw new BenchException("--http must be 2 or 1.1, got '" + httpVersion + "'");
        }
        WorkloadOptions.checkRange("--threads", threadCount == null ? 1 : threadCount, 1, 256);
        WorkloadOptions.checkRange("--connections", connectionCount == null ? 1 : connectionCount, 1, 256);
        WorkloadOptions.checkRange("--load-concurrency", loadConcurrency, 1, 16_384);
        WorkloadOptions.checkRange("--gateways", gatewayCount, 0, 10_000);
        WorkloadOptions.checkRange("--wait-seconds", waitSeconds, 1, 86_400);
        WorkloadOptions.checkRange("--barrier-seconds", barrierSeconds, 1, 86_400);
        if (runId == null ? getGenerator().count() > 1 : !runId.matches("[A-Za-z0-9_.-]{1,100}")) {
            throw new BenchException("several generators need a common --run-id of 1 to 100 of A-Z a-z 0-9 _ . -");
        }
    }

    Generator getGenerator() {
        return Generator.parse(generator);
    }

    boolean isHttp2() {
        return httpVersion == null ? clientKind == ClientKind.WOLD : httpVersion.equals("2");
    }

    int getThreadCount(double peakRatePerSecond) {
        if (threadCount != null) {
            return threadCount;
        }
        int ratePerThread = isHttp2() ? 20_000 : 10_000;
        long neededCount = (long) Math.ceil(peakRatePerSecond / getGenerator().count() / ratePerThread);
        return (int) Math.min(Math.max(neededCount, 2), Runtime.getRuntime().availableProcessors());
    }

    /** A node's loops get equal numbers of 12 connections. In a large cluster, the generators together provide them. */
    int getConnectionCount(int threads, int nodeCount) {
        if (connectionCount != null) {
            return connectionCount;
        }
        return nodeCount > 48 || getGenerator().count() > 12 ? 1 : Math.ceilDiv(12, threads);
    }
}
