package wold.tools.bench;

import com.sun.management.OperatingSystemMXBean;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.client.RetryPolicy;
import wold.gateway.signature.RequestSigner;
import wold.tools.bench.driver.LoadRun;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.http.ClientSettings;
import wold.tools.bench.report.Report;
import wold.tools.cluster.ClusterFile;

/** The cluster under test, and this generator's event loops and connections to it. */
public final class Target implements AutoCloseable {
    /** Longer than a node's own deadline, so that a loader's write cannot apply after its retry has. */
    private static final int UNMEASURED_TIMEOUT_MILLIS = 15_000;

    private final ClusterWatcher watcher;
    private final EventLoopGroup group;
    private final List<EventLoop> loops;
    private final RetryPolicy unmeasuredPolicy;
    private final LoadRun.Source loadSource;
    private final BlockingClient client;
    private final NodeSampler sampler;

    Target(Path clusterPath, GeneratorOptions options, double peakRatePerSecond) throws IOException {
        watcher = new ClusterWatcher(
                clusterPath,
                nodes -> GatewaySelector.selectGateways(nodes, options.getGenerator(), options.gatewayCount));
        ClusterFile cluster = watcher.getCluster();
        int threadCount = options.getThreadCount(peakRatePerSecond);
        List<ClientSettings.Endpoint> endpoints = watcher.getEndpoints();
        boolean secure = "https".equals(endpoints.getFirst().uri().getScheme());
        var settings = new ClientSettings(
                cluster.listSites().stream().sorted().toList(),
                watcher::getEndpoints,
                () -> new RequestSigner(cluster.accessKeyId(), cluster.secretAccessKey(), cluster.region()),
                secure ? configureTls(cluster.caFile(), options.isHttp2()).build() : null,
                options.isHttp2(),
                options.getConnectionCount(threadCount, cluster.nodes().size()));
        int[] sites = selectSites(settings.sites(), options.site);
        sampler = new NodeSampler(((JdkSslContext) configureTls(cluster.caFile(), false)
                        .sslProvider(SslProvider.JDK)
                        .build())
                .context());
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        // Loading and scanning need more threads than a low rate does.
        int groupSize = Math.max(threadCount, Math.min(4, Runtime.getRuntime().availableProcessors()));
        group = new MultiThreadIoEventLoopGroup(
                groupSize, new DefaultThreadFactory("bench", true), EpollIoHandler.newFactory());
        loops = Stream.generate(group::next).limit(groupSize).toList();
        loadSource = new LoadRun.Source(loops.subList(0, threadCount), settings, sites, options.getGenerator());
        unmeasuredPolicy = new RetryPolicy(UNMEASURED_TIMEOUT_MILLIS, 1000 * options.waitSeconds, true);
        client = new BlockingClient(loops, settings, sites, unmeasuredPolicy);
    }

    private static int[] selectSites(List<String> siteNames, @Nullable String site) {
        if (site == null) {
            return IntStream.range(0, siteNames.size()).toArray();
        }
        if (!siteNames.contains(site)) {
            throw new BenchException("--site must be one of " + siteNames + ", got '" + site + "'");
        }
        return new int[] {siteNames.indexOf(site)};
    }

    public static SslContextBuilder configureTls(@Nullable String caFile, boolean http2) {
        SslContextBuilder builder = SslContextBuilder.forClient()
                .applicationProtocolConfig(new ApplicationProtocolConfig(
                        ApplicationProtocolConfig.Protocol.ALPN,
                        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                        http2 ? ApplicationProtocolNames.HTTP_2 : ApplicationProtocolNames.HTTP_1_1));
        if (caFile != null) {
            builder.trustManager(new File(caFile));
        }
        return builder;
    }

    public BlockingClient getClient() {
        return client;
    }

    /** Asks for the current placement, and returns clients that the caller closes. */
    ShardClients connectToReplicas(ShardClients.Role role) {
        ClientSettings base = loadSource.settings();
        return new ShardClients(
                client,
                watcher.getEndpoints(),
                loadSource.generator(),
                IntStream.of(loadSource.sites()).mapToObj(base.sites()::get).toList(),
                role,
                (sites, endpoints) -> new BlockingClient(
                        loops,
                        new ClientSettings(
                                sites,
                                () -> endpoints,
                                base.signerFactory(),
                                base.sslContext(),
                                base.http2(),
                                base.connectionsPerNode()),
                        new int[] {0},
                        unmeasuredPolicy));
    }

    LoadRun.Source getLoadSource() {
        return loadSource;
    }

    List<String> listSites() {
        return loadSource.settings().sites();
    }

    /** Returns a monitor of this generator's share of the nodes. */
    public ResourceMonitor createMonitor() {
        return new ResourceMonitor(watcher, loadSource.generator(), sampler);
    }

    void addConditions(Report.Line line) {
        ClusterFile cluster = watcher.getCluster();
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long hostCount = cluster.nodes().stream()
                .map(node -> URI.create(node.endpoint()).getHost())
                .distinct()
                .count();
        line.add("tls", loadSource.settings().sslContext() != null)
                .add("profile", Objects.requireNonNullElse(cluster.profile(), "unknown"))
                .add("nodes", cluster.nodes().size())
                .add("hosts", hostCount)
                .add("generator_threads", loadSource.loops().size())
                .add("generator_host_cores", system.getAvailableProcessors())
                .add("generator_host_gib", system.getTotalMemorySize() >> 30);
    }

    /** Adds the size of the data directories, if the nodes run on this machine. */
    void addDiskUsage(Report.Line line) {
        long byteCount = 0;
        for (ClusterFile.Node node : watcher.getCluster().nodes()) {
            if (node.dataDirectory() != null && NodeSampler.isLocal(node)) {
                byteCount += sumFileSizes(new File(node.dataDirectory()));
            }
        }
        if (byteCount > 0) {
            line.add("disk_mib", byteCount >> 20);
        }
    }

    /** Unlike {@code Files.walk}, tolerates the files that a running node deletes meanwhile. */
    private static long sumFileSizes(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Stream.of(children).mapToLong(Target::sumFileSizes).sum();
    }

    @Override
    public void close() {
        watcher.close();
        client.close();
        sampler.close();
        group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
