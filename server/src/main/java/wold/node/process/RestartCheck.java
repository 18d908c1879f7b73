package wold.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.crypto.MasterKey;
import wold.metadata.distribution.MapFiles;
import wold.node.Node;
import wold.node.NodeIdentity;
import wold.node.NodeStatus;
import wold.node.StartupException;
import wold.node.config.NodeConfig;
import wold.node.config.Resources;
import wold.node.tls.TlsReloader;
import wold.routing.NodeEntry;
import wold.storage.checkpoint.ReplaySize;
import wold.storage.environment.ClusterIdFile;
import wold.time.Clock;
import wold.transport.Transport;

/** The preconditions of a planned restart. Its methods block. */
record RestartCheck(Node node, NodeConfig runningConfig, Clock clock) {
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    /** Exceeds the interval of an idle link's pings. */
    private static final long PONG_TIMEOUT_NANOS = SECONDS.toNanos(5);

    /** The limit of {@link DrainSequence}. */
    private static final int MAX_STOP_SECONDS = 22;

    /** Throws {@link StartupException} if the next start would fail on the node's present files. */
    void checkFiles() {
        NodeConfig config = NodeConfig.readFile(runningConfig.file());
        List<MasterKey> masterKeys = config.masterKeySource().readKeys();
        checkIdentity(config, masterKeys);
        if (overlapsAddress(config.clientListenAddress(), config.peerListenAddress())) {
            throw new StartupException(
                    "cannot listen on " + config.clientListenAddress() + " for both clients and peers");
        }
        checkAddress(config.clientListenAddress());
        checkAddress(config.peerListenAddress());
        if (!config.dataDirectory().equals(runningConfig.dataDirectory())) {
            throw new StartupException("data_directory=" + config.dataDirectory()
                    + " differs from the directory in use, " + runningConfig.dataDirectory());
        }
        checkDirectory("data_directory", config.dataDirectory());
        checkDirectory("witness_directory", config.getWitnessFile().resolveSibling(""));
        checkDirectory("marker_directory", config.markerDirectory());
        checkDirectory("access_log_directory", config.accessLogDirectory());
        checkReplayLimit(
                runningConfig.resources(),
                config.resources(),
                node.getStorageStatistics().replaySize());
        if (config.tls() != null) {
            TlsReloader.checkFiles(config.tls(), config.identity().self());
        }
        List<String> keyIds = masterKeys.stream().map(MasterKey::getId).toList();
        String usedKeyId = node.getKeyRotation().getStatus().masterKeyId();
        if (!usedKeyId.isEmpty() && !keyIds.contains(usedKeyId)) {
            throw new StartupException("the data is encrypted under the master key with id=" + usedKeyId
                    + ", but the configured master keys have ids=" + keyIds);
        }
    }

    /** A start with a smaller heap refuses a log that it cannot replay. The log grows until the process exits. */
    static void checkReplayLimit(Resources running, Resources next, ReplaySize replaySize) {
        long logBytes = replaySize.estimateMaxBytes(MAX_STOP_SECONDS);
        if (next.getMaxReplayBytes() < running.getMaxReplayBytes() && logBytes > next.getMaxReplayBytes()) {
            throw new StartupException(
                    ("memory_mib=%d can replay maxReplayBytes=%d, but the log may have logBytes=%d at the stop. "
                                    + "Stop writes for two minutes, or restore memory_mib=%d")
                            .formatted(next.memoryMib(), next.getMaxReplayBytes(), logBytes, running.memoryMib()));
        }
    }

    private static boolean overlapsAddress(InetSocketAddress first, InetSocketAddress second) {
        return first.getPort() == second.getPort()
                && (first.equals(second)
                        || Stream.of(first, second)
                                .anyMatch(address -> !address.isUnresolved()
                                        && address.getAddress().isAnyLocalAddress()));
    }

    /** An address that this process listens on is free at the next start, so only its host is tried. */
    private void checkAddress(InetSocketAddress address) {
        boolean isOwnPort = overlapsAddress(address, runningConfig.clientListenAddress())
                || overlapsAddress(address, runningConfig.peerListenAddress());
        try (var socket = new ServerSocket()) {
            socket.bind(isOwnPort ? new InetSocketAddress(address.getHostString(), 0) : address);
            if (isOwnPort && address.getAddress().isAnyLocalAddress()) {
                checkWildcardPort(address.getPort());
            }
        } catch (IOException exception) {
            throw new StartupException("cannot listen on " + address + ": " + exception.getMessage(), exception);
        }
    }

    /** A trial bind would fail on this process's own socket, so the kernel's list must show that no other address has the port. */
    private void checkWildcardPort(int port) throws IOException {
        List<InetSocketAddress> ownAddresses = Stream.of(
                        runningConfig.clientListenAddress(), runningConfig.peerListenAddress())
                .filter(address -> address.getPort() == port)
                .toList();
        if (ownAddresses.stream().noneMatch(address -> address.getAddress().isAnyLocalAddress())
                && ListeningSockets.countAddresses(port) > ownAddresses.size()) {
            throw new BindException("another program listens on port=" + port + " of another address");
        }
    }

    private void checkIdentity(NodeConfig config, List<MasterKey> masterKeys) {
        NodeIdentity identity = Objects.requireNonNullElse(config.decryptIdentity(masterKeys), config.identity());
        try {
            MapFiles.checkSecrets(identity.createBootstrapMap(), node.getMap());
            ClusterIdFile.checkClusterId(node.getDisk(), config.cluster().clusterId());
        } catch (IllegalStateException | IllegalArgumentException exception) {
            throw new StartupException(String.valueOf(exception.getMessage()), exception);
        }
        if (config.identity().createBootstrapMap().clusterId() != node.getMap().clusterId()
                || config.identity().self().id() != node.getLoop(0).getContext().nodeId()) {
            throw new StartupException("id, shards, replicas or the founders differ from those of the data directory");
        }
    }

    /** A start creates a missing directory. */
    private static void checkDirectory(String key, Path directory) {
        Path existing = directory.toAbsolutePath();
        while (!Files.exists(existing, LinkOption.NOFOLLOW_LINKS)) {
            existing = Objects.requireNonNull(existing.getParent());
        }
        if (!Files.isDirectory(existing) || !Files.isWritable(existing)) {
            throw new StartupException(
                    key + "=" + directory + " is unusable, because " + existing + " is no writable directory");
        }
    }

    /**
     * Returns why a shard needs this node, or null. The node's own pongs must already say that it is stopping. Each peer must answer a
     * later ping, so of two nodes in different sites that restart at once, at least one learns of the other.
     */
    @Nullable
    String findObjection() {
        long startNanos = clock.getNanos();
        Transport transport = node.getTransport();
        var future = new CompletableFuture<NodeStatus>();
        node.collectStatus(future::complete);
        NodeStatus status = future.join();
        for (NodeStatus.Peer peer : status.peers()) {
            int nodeId = peer.nodeId();
            NodeEntry entry = status.map().topology().getNode(nodeId);
            String name = entry == null ? "node " + nodeId : entry.member().name();
            while (!transport.hasAnsweredSince(nodeId, startNanos)
                    || transport.getPeerStatus().isSuspected(nodeId)) {
                if (transport.getPeerStatus().isSuspected(nodeId)
                        || clock.getNanos() - startNanos > PONG_TIMEOUT_NANOS) {
                    return name + " does not answer";
                }
                LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            }
            boolean isInSameSite =
                    entry != null && entry.getSite().equals(status.self().site());
            if (!isInSameSite && transport.declinesForwarding(nodeId)) {
                return name + " is starting or stopping";
            }
        }
        return null;
    }
}
