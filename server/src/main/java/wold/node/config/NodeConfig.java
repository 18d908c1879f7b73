package wold.node.config;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.crypto.MasterKey;
import wold.item.ShardRanges;
import wold.metadata.Seed;
import wold.node.NodeIdentity;
import wold.node.warmup.WarmUp;
import wold.routing.Member;
import wold.transport.Transport;
import wold.transport.netty.HostAndPort;

/** A node's configuration file, with the cluster file that it names. docs/operators/configuration.md describes every key. */
public record NodeConfig(
        Path file,
        Path clusterFile,
        ClusterConfig cluster,
        NodeIdentity identity,
        InetSocketAddress peerListenAddress,
        InetSocketAddress clientListenAddress,
        Path dataDirectory,
        Path markerDirectory,
        Path witnessDirectory,
        Path accessLogDirectory,
        int accessLogMib,
        MasterKeySource masterKeySource,
        Resources resources,
        boolean warmUp,
        @Nullable TlsFiles tls,
        List<Path> recoveryCaFiles) {
    /** The directory, beside {@code cluster.toml}, of an optional authority that signs nothing but recoveries and requests for status reports. */
    public static final String RECOVERY_AUTHORITY_DIRECTORY = "recovery-authority";

    private static final List<String> KEYS = Stream.concat(
                    MemberConfig.KEYS.stream(),
                    Stream.of(
                            "cluster_file",
                            "listen_host",
                            "data_directory",
                            "marker_directory",
                            "witness_directory",
                            "access_log_directory",
                            "access_log_mib",
                            "master_key_file",
                            "master_key_command",
                            "nodes_per_machine",
                            "loops",
                            "memory_mib",
                            "warm_up",
                            "allow_plaintext",
                            "seeds",
                            "tls"))
            .toList();

    /** Throws {@code StartupException} if either file is wrong. */
    public static NodeConfig readFile(Path file) {
        ConfigTable table = ConfigTable.readFile(file, KEYS);
        Member self = MemberConfig.readMember(table);
        ClusterConfig cluster = ClusterConfig.readFile(table.getPath("cluster_file"));
        List<Seed> seeds = table.getTables("seeds", List.of("id", "peer_address")).stream()
                .map(seed -> new Seed(
                        seed.getInt("id", 1, Integer.MAX_VALUE),
                        seed.parseString("peer_address", HostAndPort::parse).toString()))
                .toList();
        List<String> sites =
                cluster.founders().stream().map(Member::site).distinct().toList();
        if (!sites.contains(self.site())) {
            throw table.createError("site", "is \"" + self.site() + "\", expected one of " + sites);
        }
        NodeIdentity identity = table.runConstructor(() -> new NodeIdentity(
                self,
                cluster.founders(),
                seeds,
                ShardRanges.createEqual(cluster.shardCount()),
                cluster.replicaCount(),
                cluster.initialKey(),
                cluster.initialVersion()));
        TlsFiles tls = readTlsFiles(table);
        if (self.endpoint().startsWith("https:") != (tls != null)) {
            throw table.createError("endpoint", "must start with https:// if and only if there is a [tls] table");
        }
        boolean loopbackOnly = !table.getBoolean("allow_plaintext") && tls == null;
        int nodesPerMachine = table.getInt("nodes_per_machine", 1, 1024, 1);
        Resources share = Resources.computeShare(nodesPerMachine);
        Resources resources = new Resources(
                table.getInt("loops", 1, Transport.MAX_LOOP_COUNT, share.loopCount()),
                table.getInt("memory_mib", Resources.MIN_MEMORY_MIB, Resources.MAX_MEMORY_MIB, share.memoryMib()),
                share.sharesCore());
        Path witnessDirectory = table.hasKey("witness_directory")
                ? table.getPath("witness_directory")
                : file.toAbsolutePath().resolveSibling("");
        Path recoveryCaFile = table.getPath("cluster_file")
                .resolveSibling(RECOVERY_AUTHORITY_DIRECTORY)
                .resolve("ca.pem");
        return new NodeConfig(
                file.toAbsolutePath(),
                table.getPath("cluster_file"),
                cluster,
                identity,
                resolveListenAddress(table, "peer_address", HostAndPort.parse(self.peerAddress()), loopbackOnly),
                resolveListenAddress(table, "endpoint", MemberConfig.parseEndpoint(self.endpoint()), loopbackOnly),
                table.getPath("data_directory"),
                table.hasKey("marker_directory") ? table.getPath("marker_directory") : Path.of("/dev/shm"),
                witnessDirectory,
                table.hasKey("access_log_directory")
                        ? table.getPath("access_log_directory")
                        : witnessDirectory.resolve(self.name() + "-access-log"),
                table.getInt("access_log_mib", 8, 1 << 24, 1024),
                readMasterKeySource(table, file),
                resources,
                table.hasKey("warm_up")
                        ? table.getBoolean("warm_up")
                        : !self.gatewayOnly() && (resources.sharesCore() || resources.hasMemoryForWarmUp()),
                tls,
                tls == null ? List.of(recoveryCaFile) : List.of(tls.caFile(), recoveryCaFile));
    }

    /** Returns the identity with the first access key's secret, or null if none of {@code masterKeys} decrypts that. */
    public @Nullable NodeIdentity decryptIdentity(List<MasterKey> masterKeys) {
        if (cluster.encryptedSecret() == null) {
            return identity;
        }
        String secret = EncryptedSecrets.decryptSecret(cluster.encryptedSecret(), masterKeys);
        return secret == null
                ? null
                : new NodeIdentity(
                        identity.self(),
                        identity.founders(),
                        identity.seeds(),
                        identity.initialRanges(),
                        identity.replicaCount(),
                        identity.initialKey().withSecret(secret),
                        identity.initialVersion());
    }

    public NodeConfig withResources(Resources newResources) {
        return new NodeConfig(
                file,
                clusterFile,
                cluster,
                identity,
                peerListenAddress,
                clientListenAddress,
                dataDirectory,
                markerDirectory,
                witnessDirectory,
                accessLogDirectory,
                accessLogMib,
                masterKeySource,
                newResources,
                warmUp,
                tls,
                recoveryCaFiles);
    }

    public List<String> createJvmOptions() {
        return Stream.concat(resources.createJvmOptions().stream(), warmUp ? WarmUp.JVM_OPTIONS.stream() : Stream.of())
                .toList();
    }

    public Path getMarkerFile() {
        return markerDirectory.resolve(formatFileName("marker"));
    }

    public Path getPendingLineFile() {
        return markerDirectory.resolve(formatFileName("pending-lines"));
    }

    /** Release 0.3.0 shares this file. Release 0.2.0, whose start would erase it, has another name. */
    public Path getWitnessFile() {
        return witnessDirectory.resolve(formatFileName("format3.witness"));
    }

    public Path getFormat2WitnessFile() {
        return witnessDirectory.resolve(formatFileName("witness"));
    }

    private String formatFileName(String extension) {
        return "wold-" + cluster.clusterId() + "-" + identity.self().id() + "." + extension;
    }

    private static MasterKeySource readMasterKeySource(ConfigTable table, Path file) {
        if (table.hasKey("master_key_command")) {
            if (table.hasKey("master_key_file")) {
                throw table.createError("master_key_command", "cannot be combined with master_key_file");
            }
            return new MasterKeySource.KeyCommand(
                    table.getString("master_key_command"),
                    file.toAbsolutePath().resolveSibling(""),
                    MasterKeySource.COMMAND_TIMEOUT);
        }
        if (!table.hasKey("master_key_file")) {
            return new MasterKeySource.None();
        }
        if (table.getPath("master_key_file").startsWith(table.getPath("data_directory"))) {
            throw table.createError("master_key_file", "is inside data_directory; keep the key on another volume");
        }
        return new MasterKeySource.KeyFile(table.getPath("master_key_file"));
    }

    private static @Nullable TlsFiles readTlsFiles(ConfigTable table) {
        ConfigTable tls = table.findTable("tls", List.of("certificate_file", "private_key_file", "ca_file"));
        return tls == null
                ? null
                : new TlsFiles(
                        tls.getPath("certificate_file"), tls.getPath("private_key_file"), tls.getPath("ca_file"));
    }

    private static InetSocketAddress resolveListenAddress(
            ConfigTable table, String advertisedKey, HostAndPort advertised, boolean loopbackOnly) {
        boolean overridden = table.hasKey("listen_host");
        String key = overridden ? "listen_host" : advertisedKey;
        String host = overridden ? table.getString(key) : advertised.host();
        InetSocketAddress address = new InetSocketAddress(host, advertised.port());
        if (address.isUnresolved()) {
            throw table.createError(key, "has host \"" + host + "\", which does not resolve");
        }
        if (loopbackOnly && !address.getAddress().isLoopbackAddress()) {
            throw table.createError(
                    key,
                    "has host \"" + host + "\", which is not loopback; add a [tls] table, or set allow_plaintext ="
                            + " true if everyone who can reach the peer port may read and change all data");
        }
        return address;
    }
}
