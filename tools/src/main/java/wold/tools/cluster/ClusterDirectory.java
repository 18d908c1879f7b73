package wold.tools.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wold.gateway.api.ArnScope;
import wold.gateway.signature.AccessKeys;
import wold.metadata.AccessKey;
import wold.metadata.ClusterSettings;
import wold.node.config.ClusterConfig;
import wold.node.config.EncryptedSecrets;
import wold.node.config.FoundersFile;
import wold.node.config.MasterKeySource;
import wold.routing.Member;
import wold.routing.Topology;
import wold.runtime.Versions;
import wold.transport.netty.HostAndPort;

/** The directory that holds a local or deployed cluster's {@code cluster.json}, {@code cluster.toml} and authority. */
public final class ClusterDirectory {
    static final String CONFIG_FILE = "cluster.toml";
    static final String FOUNDERS_FILE = "founders.txt";
    private static final String BOOTSTRAP_PENDING_FILE = "founding-pending";
    private static final String DATA_BOOTSTRAPPED_TEXT =
            "The data shards are founded. `wold cluster found` deletes this file.\n";
    private static final String RECOVERY_PENDING_FILE = "recovery-pending";
    private static final String GENERATION_FILE = "recovery-generation";
    static final String REGION = "us-east-1";
    private static final int MAX_SEED_COUNT = 9;

    private final Path path;

    public ClusterDirectory(Path path) {
        this.path = path.toAbsolutePath().normalize();
    }

    public Path getPath() {
        return path;
    }

    public Path getClusterFilePath() {
        return path.resolve("cluster.json");
    }

    public boolean exists() {
        return !Files.notExists(getClusterFilePath());
    }

    public ClusterFile readClusterFile() {
        if (!exists()) {
            throw new CommandException("no cluster in " + path + ": cluster.json is missing");
        }
        return ClusterFile.read(getClusterFilePath());
    }

    /** Returns a cluster file with a new access key and no nodes. */
    static ClusterFile createClusterFile(@Nullable String caFile, @Nullable String profile) {
        AccessKey key = AccessKeys.generateAccessKey(true, true);
        return new ClusterFile(key.id(), key.secret(), REGION, caFile, profile, List.of(), List.of());
    }

    /** Writes {@code cluster.toml}, the nodes of {@code file} as the founders and, for TLS, the authority. */
    void createConfig(
            ClusterFile file,
            int requestedShardCount,
            int replicaCount,
            NetworkProfile profile,
            @Nullable Path isolationFile,
            boolean isCopiedToHosts) {
        List<Member> founders =
                file.nodes().stream().map(ClusterDirectory::createMember).toList();
        int shardCount = requestedShardCount == LocalClusterOptions.AUTOMATIC
                ? ShardCounts.computeDefault(founders)
                : requestedShardCount;
        try {
            Topology.createBootstrap(founders, shardCount, replicaCount);
        } catch (IllegalArgumentException exception) {
            throw new CommandException("cannot create the cluster: " + exception.getMessage(), exception);
        }
        if (Files.exists(path.resolve(CONFIG_FILE))) {
            throw new CommandException(path + " has a cluster.toml but no cluster.json; use an empty directory");
        }
        PrivateFiles.writeText(path.resolve(FOUNDERS_FILE), FoundersFile.formatText(founders));
        PrivateFiles.writeText(path.resolve(BOOTSTRAP_PENDING_FILE), "`wold cluster found` deletes this file.\n");
        if (Files.notExists(path.resolve(MasterKeyFile.NAME))) {
            MasterKeyFile.addKey(path.resolve(MasterKeyFile.NAME));
        }
        if (isCopiedToHosts && Files.notExists(path.resolve(MasterKeyFile.BACKUP_NAME))) {
            MasterKeyFile.addKey(path.resolve(MasterKeyFile.BACKUP_NAME));
        }
        String clusterId = UUID.randomUUID().toString();
        String encryptedSecret = isCopiedToHosts
                ? EncryptedSecrets.encryptSecret(
                        file.secretAccessKey(),
                        new MasterKeySource.KeyFile(path.resolve(MasterKeyFile.NAME))
                                .readKeys()
                                .getFirst())
                : null;
        AccessKey key = ClusterConfig.createInitialKey(
                file.accessKeyId(),
                isCopiedToHosts ? AccessKey.UNKNOWN_SECRET : file.secretAccessKey(),
                System.currentTimeMillis());
        PrivateFiles.writeText(
                path.resolve(CONFIG_FILE),
                ConfigFiles.formatCluster(new ClusterConfig(
                        clusterId,
                        REGION,
                        ArnScope.DEFAULT_ACCOUNT_ID,
                        shardCount,
                        replicaCount,
                        Versions.SUPPORTED.max(),
                        key,
                        encryptedSecret,
                        founders,
                        ClusterSettings.NONE.withDefaults(),
                        profile.listDelays(),
                        isolationFile)));
        if (file.caFile() != null) {
            CertificateAuthority.createAuthority(path, clusterId);
        }
    }

    public boolean isBootstrapPending() {
        return Files.exists(path.resolve(BOOTSTRAP_PENDING_FILE));
    }

    /** Requires {@link #isBootstrapPending}. */
    boolean hasBootstrappedDataShards() {
        return PrivateFiles.readText(path.resolve(BOOTSTRAP_PENDING_FILE)).equals(DATA_BOOTSTRAPPED_TEXT);
    }

    void recordDataShardBootstrap() {
        PrivateFiles.writeText(path.resolve(BOOTSTRAP_PENDING_FILE), DATA_BOOTSTRAPPED_TEXT);
        syncDirectory();
    }

    void recordBootstrap() {
        deleteFile(BOOTSTRAP_PENDING_FILE);
    }

    /** Returns whether a {@code cluster recover} may have changed the cluster, and none has succeeded since. */
    boolean isRecoveryPending() {
        return !Files.notExists(path.resolve(RECOVERY_PENDING_FILE));
    }

    void recordRecoveryEnd() {
        deleteFile(RECOVERY_PENDING_FILE);
    }

    /** Returns the new file. The reports of earlier runs stay, because a reset has erased the records behind them. */
    Path writePartialTransactions(String jsonLines) {
        Path file = IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> path.resolve("partial-transactions-" + number + ".jsonl"))
                .filter(Files::notExists)
                .findFirst()
                .orElseThrow();
        PrivateFiles.writeText(file, jsonLines);
        syncDirectory();
        return file;
    }

    private void deleteFile(String name) {
        try {
            Files.deleteIfExists(path.resolve(name));
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot delete " + path.resolve(name), exception);
        }
        syncDirectory();
    }

    /** Returns the generation of the latest {@code cluster recover}, or 0. */
    int readUsedGeneration() {
        return readGeneration(path.resolve(GENERATION_FILE));
    }

    /** Returns the generation of the first run of the pending recovery, or 0. */
    int readPendingGeneration() {
        return readGeneration(path.resolve(RECOVERY_PENDING_FILE));
    }

    /** Returns the generation through which all recoveries have ended. */
    int readCompletedGeneration() {
        return isRecoveryPending() ? Math.max(0, readPendingGeneration() - 1) : readUsedGeneration();
    }

    private static int readGeneration(Path file) {
        try {
            return Files.notExists(file)
                    ? 0
                    : Integer.parseInt(PrivateFiles.readText(file).strip());
        } catch (NumberFormatException exception) {
            throw new CommandException(file + " does not contain an integer", exception);
        }
    }

    /** Also marks the recovery as pending. */
    void recordUsedGeneration(int generation) {
        if (!isRecoveryPending()) {
            PrivateFiles.writeText(path.resolve(RECOVERY_PENDING_FILE), generation + "\n");
        }
        PrivateFiles.writeText(path.resolve(GENERATION_FILE), Math.max(generation, readUsedGeneration()) + "\n");
        syncDirectory();
    }

    private void syncDirectory() {
        try (var channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot sync " + path, exception);
        }
    }

    /** Excludes other runs of {@code wold cluster COMMAND} in this directory until the result is closed. */
    Closeable lockCommand(String command) throws IOException {
        var channel = FileChannel.open(
                path.resolve("." + command + "-lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (channel.tryLock() != null) {
                return channel;
            }
        } catch (OverlappingFileLockException _) {
            // Another thread holds the lock.
        }
        channel.close();
        throw new CommandException(
                "another `wold cluster " + command + "` is running in " + path + "; wait for it, or stop it");
    }

    /** Changes {@code cluster.json} under a lock that excludes other threads and commands. */
    void updateClusterFile(UnaryOperator<ClusterFile> change) {
        synchronized (ClusterDirectory.class) {
            try (var lock =
                    FileChannel.open(path.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                lock.lock();
                change.apply(ClusterFile.readVerbatim(getClusterFilePath())).write(getClusterFilePath());
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot lock " + path, exception);
            }
        }
    }

    static String formatEndpoint(ClusterFile file, String host, int clientPort) {
        if (clientPort < 1 || clientPort >= HostAndPort.MAX_PORT) {
            throw new CommandException("port=" + clientPort + " is outside 1 to 65534; choose another --base-port");
        }
        return (file.caFile() == null ? "http://" : "https://") + new HostAndPort(host, clientPort);
    }

    static HostAndPort getClientAddress(ClusterFile.Node node) {
        return HostAndPort.parse(URI.create(node.endpoint()).getAuthority());
    }

    /** A generated node's peer port follows its client port. */
    static Member createMember(ClusterFile.Node node) {
        HostAndPort client = getClientAddress(node);
        String peerAddress = new HostAndPort(client.host(), client.port() + 1).toString();
        try {
            return new Member(node.id(), node.name(), node.site(), peerAddress, node.endpoint(), node.gatewayOnly());
        } catch (IllegalArgumentException exception) {
            throw new CommandException("invalid " + exception.getMessage(), exception);
        }
    }

    /** Returns the newest nodes of {@code file}, which are the most likely to outlive the founders. */
    static List<Member> selectSeeds(ClusterFile file) {
        return file.nodes().reversed().stream()
                .limit(MAX_SEED_COUNT)
                .map(ClusterDirectory::createMember)
                .toList();
    }
}
