package wold.node.process;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.Thread.UncaughtExceptionHandler;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import wold.crypto.MasterKey;
import wold.gateway.GatewaySettings;
import wold.gateway.http.HttpSettings;
import wold.metadata.ClusterSettings;
import wold.node.Node;
import wold.node.NodeEnvironment;
import wold.node.NodeIdentity;
import wold.node.NodeSettings;
import wold.node.StartupException;
import wold.node.config.MasterKeySource;
import wold.node.config.NodeConfig;
import wold.node.config.Resources;
import wold.node.tls.TlsReloader;
import wold.raft.log.CommitWitness;
import wold.routing.Member;
import wold.routing.NodeEntry;
import wold.routing.Topology;
import wold.runtime.LoopContext;
import wold.runtime.StorageException;
import wold.storage.FileStorage;
import wold.storage.environment.ClusterIdFile;
import wold.storage.environment.EncryptionSettings;
import wold.storage.file.Directories;
import wold.transport.netty.InjectedConditions;
import wold.transport.netty.PeerIdentity;
import wold.transport.netty.TcpNetwork;
import wold.transport.netty.TcpSettings;

/** Translates a {@link NodeConfig} into the settings of each layer, and opens the node's files. */
final class NodeFactory {
    private static final long MIN_FILE_LIMIT = 4096;

    /** Two for each of the 3,072 sorted files at which checkpoints wait; the rest is for the open stream files, the log, snapshots and peers. */
    private static final long RESERVED_DESCRIPTOR_COUNT = 8192;

    private NodeFactory() {}

    static TcpSettings createTcpSettings(NodeConfig config, @Nullable TlsReloader tls) {
        Member self = config.identity().self();
        return new TcpSettings(
                formatClusterId(config),
                new PeerIdentity(self.id(), self.name(), self.site(), self.peerAddress()),
                tls,
                createConditions(config));
    }

    /** Returns how many of the process's {@code maxFileCount} descriptors client connections may use. */
    static long computeConnectionLimit(long maxFileCount) {
        checkFileLimit(maxFileCount);
        return Math.max(maxFileCount / 4, maxFileCount - Math.max(RESERVED_DESCRIPTOR_COUNT, maxFileCount / 8));
    }

    private static void checkFileLimit(long maxFileCount) {
        if (maxFileCount < MIN_FILE_LIMIT) {
            throw new StartupException("the open-file limit=" + maxFileCount + " is below " + MIN_FILE_LIMIT
                    + "; raise it with ulimit -n or LimitNOFILE");
        }
    }

    private static long readFileLimit() {
        return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
    }

    static GatewaySettings createGatewaySettings(NodeConfig config) {
        long connectionLimit =
                computeConnectionLimit(readFileLimit()) / config.resources().loopCount();
        return new GatewaySettings(
                GatewaySettings.DEFAULT.maxInFlightRequests(),
                HttpSettings.DEFAULT.withClientLimits(
                        Math.max(1, connectionLimit),
                        config.cluster().settings().getValue(ClusterSettings.Setting.CLIENT_TIMEOUT_MILLIS)),
                !(config.masterKeySource() instanceof MasterKeySource.None));
    }

    static Node openNode(
            NodeConfig config,
            boolean trustDisk,
            List<LoopContext> contexts,
            TcpNetwork network,
            Cycle cycle,
            UncaughtExceptionHandler errorHandler) {
        // Once the directory is open, an earlier release refuses it.
        checkFileLimit(readFileLimit());
        List<MasterKey> masterKeys = config.masterKeySource().readKeys();
        NodeIdentity nodeIdentity = config.decryptIdentity(masterKeys);
        if (nodeIdentity == null) {
            // The cluster map has the secret by the time that a master key can be replaced.
            LoggerFactory.getLogger(NodeFactory.class)
                    .info(
                            "no master key decrypts encrypted_secret_access_key; only the founding of a new cluster needs it");
            nodeIdentity = config.identity();
        }
        var encryption = new EncryptionSettings(
                masterKeys, new SecureRandom(), EncryptionSettings.DEFAULT_ROTATION_INTERVAL_MILLIS);
        Resources resources = config.resources();
        NodeSettings defaults = NodeSettings.DEFAULT;
        NodeSettings settings = new NodeSettings(
                resources.createTransportSettings(),
                defaults.forwarding(),
                defaults.storage()
                        .withMemoryBytes(resources.getStorageBytes())
                        .withLedgerBytes(resources.getLedgerBytes())
                        .withMaxReplayBytes(resources.getMaxReplayBytes())
                        .withTrustDisk(trustDisk),
                defaults.raft().withMaxLogBytes(resources.getRaftLogBytes() / resources.loopCount()),
                defaults.transaction()
                        .withClientTimeoutMillis(
                                config.cluster().settings().getValue(ClusterSettings.Setting.CLIENT_TIMEOUT_MILLIS))
                        .withMemoryLimits(resources.getLedgerBytes(), resources.getRequestBytes()),
                defaults.placement()
                        .withPolicies(
                                SECONDS.toNanos(config.cluster()
                                        .settings()
                                        .getValue(ClusterSettings.Setting.REPLACEMENT_DELAY_SECONDS)),
                                config.cluster().settings().getValue(ClusterSettings.Setting.LEADER_SITES)));
        try {
            // The directory holds the access keys.
            Directories.createDirectories(
                    config.dataDirectory(),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));

            var storage = FileStorage.createEnvironment(
                    config.dataDirectory(),
                    config.getMarkerFile(),
                    encryption,
                    logExecutor -> new SyncPacer(logExecutor, cycle),
                    errorHandler);
            ClusterIdFile.checkClusterId(storage.disk(), config.cluster().clusterId());
            var witnessFile = WitnessFile.openWitness(
                    config.getWitnessFile(),
                    config.getFormat2WitnessFile(),
                    config.identity().initialRanges().getGroupCount());
            CommitWitness witness = witnessFile.witness;
            var node = new Node(nodeIdentity, settings, new NodeEnvironment(contexts, network, storage, witness));
            ClusterIdFile.writeClusterId(storage.disk(), config.cluster().clusterId());
            Files.deleteIfExists(config.getFormat2WitnessFile());
            network.setMembershipCheck(
                    identity -> findMembershipConflict(node.getMap().topology(), identity));
            network.setReplicaPeers(peerId -> node.getMap()
                    .topology()
                    .hasCommonShard(config.identity().self().id(), peerId));
            return node;
        } catch (IllegalStateException | IllegalArgumentException exception) {
            throw new StartupException(
                    "cannot open data_directory=" + config.dataDirectory() + ": " + exception.getMessage(), exception);
        } catch (IOException | StorageException exception) {
            throw new StartupException(
                    "cannot open data_directory=" + config.dataDirectory() + ": " + exception, exception);
        }
    }

    static String formatFingerprint(NodeConfig config) {
        return HexFormat.of().toHexDigits(config.identity().createBootstrapMap().clusterId());
    }

    /** A node that the map does not list may be joining, or may be known to a newer map. */
    private static @Nullable String findMembershipConflict(Topology topology, PeerIdentity identity) {
        NodeEntry entry = topology.getNode(identity.nodeId());
        if (entry == null
                || (entry.member().name().equals(identity.name())
                        && entry.getSite().equals(identity.site()))) {
            return null;
        }
        return "id=%d belongs to the node with name=%s, site=%s, not to name=%s, site=%s"
                .formatted(identity.nodeId(), entry.member().name(), entry.getSite(), identity.name(), identity.site());
    }

    /** Includes the fingerprint of the creation settings, so that nodes whose cluster files differ refuse to connect. */
    private static String formatClusterId(NodeConfig config) {
        return config.cluster().clusterId() + "/" + formatFingerprint(config);
    }

    private static InjectedConditions createConditions(NodeConfig config) {
        var conditions = new InjectedConditions(
                config.cluster().getDelayNanosBySite(config.identity().self().site()));
        if (config.cluster().isolationFile() != null) {
            IsolationWatcher.startWatching(config.cluster().isolationFile(), conditions);
        }
        return conditions;
    }
}
