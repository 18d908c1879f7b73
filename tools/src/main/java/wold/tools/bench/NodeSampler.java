package wold.tools.bench;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import wold.tools.cluster.ClusterFile;

/** Reads a node's CPU time and resident memory: from procfs if it runs on this machine, else from its metrics. */
final class NodeSampler implements AutoCloseable {
    /** Shorter than the sampling interval, so that a silent node does not delay the other samples. */
    private static final Duration TIMEOUT = Duration.ofMillis(900);

    private static final Pattern PROCFS_RESIDENT_KIB = Pattern.compile("(?m)^VmRSS:\\s+(\\d+) kB");
    private static final Pattern CPU_SECONDS = Pattern.compile("(?m)^process_cpu_seconds_total\\S* (\\S+)");
    private static final Pattern RESIDENT_BYTES = Pattern.compile("(?m)^process_resident_memory_bytes\\S* (\\S+)");

    private final HttpClient httpClient;

    record Sample(double cpuSeconds, long residentBytes) {}

    NodeSampler(SSLContext sslContext) {
        httpClient = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(sslContext)
                .build();
    }

    static boolean isLocal(ClusterFile.Node node) {
        String host = URI.create(node.endpoint()).getHost();
        return node.pid() != null && (host.startsWith("127.") || host.equals("localhost"));
    }

    /** Returns nothing if the node is down or does not answer. */
    Optional<Sample> sampleNode(ClusterFile.Node node) {
        try {
            Long pid = node.pid();
            return pid != null && isLocal(node) ? readProcfs(pid) : readMetrics(node);
        } catch (IOException e) {
            return Optional.empty();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        }
    }

    private static Optional<Sample> readProcfs(long pid) throws IOException {
        long residentKib = findNumber(PROCFS_RESIDENT_KIB, Files.readString(Path.of("/proc/" + pid + "/status")))
                .orElse(0.0)
                .longValue();
        return ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .map(cpuTime -> new Sample(cpuTime.toNanos() / 1e9, residentKib << 10));
    }

    private Optional<Sample> readMetrics(ClusterFile.Node node) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(node.endpoint()).resolve("/metrics"))
                .timeout(TIMEOUT)
                .build();
        String metrics =
                httpClient.send(request, HttpResponse.BodyHandlers.ofString()).body();
        long residentBytes = findNumber(RESIDENT_BYTES, metrics).orElse(0.0).longValue();
        return findNumber(CPU_SECONDS, metrics).map(cpuSeconds -> new Sample(cpuSeconds, residentBytes));
    }

    private static Optional<Double> findNumber(Pattern pattern, String text) {
        Matcher matcher = pattern.matcher(text);
        return matcher.find() ? Optional.of(Double.parseDouble(matcher.group(1))) : Optional.empty();
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }
}
