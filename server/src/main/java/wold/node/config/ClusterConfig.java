package wold.node.config;

import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.gateway.api.ArnScope;
import wold.item.ShardRanges;
import wold.metadata.AccessKey;
import wold.metadata.ClusterSettings;
import wold.metadata.ClusterVersions;
import wold.metadata.rights.Rights;
import wold.node.NodeIdentity;
import wold.routing.Member;
import wold.routing.Topology;
import wold.runtime.Versions;

/**
 * The file that is the same on every node of a cluster.
 *
 * @param accountId the account that table ARNs must name, or null for the default
 * @param initialVersion the cluster version that the cluster was created with, which a node assumes until it has a map
 * @param encryptedSecret if present, the secret of {@code initialKey}, which then has {@link AccessKey#UNKNOWN_SECRET}
 * @param settings those in the file, which apply until the cluster map has values
 * @param isolationFile lists the sites and nodes that are cut off; set in local test clusters only
 */
public record ClusterConfig(
        String clusterId,
        String region,
        @Nullable String accountId,
        int shardCount,
        int replicaCount,
        int initialVersion,
        AccessKey initialKey,
        @Nullable String encryptedSecret,
        List<Member> founders,
        ClusterSettings settings,
        List<InjectedDelay> injectedDelays,
        @Nullable Path isolationFile) {
    private static final List<String> KEYS = List.of(
            "cluster_id",
            "region",
            "account_id",
            "shards",
            "replicas",
            "initial_cluster_version",
            "access_key_id",
            "secret_access_key",
            "encrypted_secret_access_key",
            "access_key_creation_time",
            "founders",
            "founders_file",
            "replacement_delay_seconds",
            "leader_sites",
            "max_shards",
            "split_entries_per_second",
            "split_size_mib",
            // Ignored. Version 0.1.0 wrote it into every file.
            "avoid_slow_nodes",
            "client_timeout_millis",
            "injected_delays",
            "isolation_file");
    private static final int MAX_ROUND_TRIP_MILLIS = 1000;

    /** A round trip that the nodes add between two sites. */
    public record InjectedDelay(String firstSite, String secondSite, int roundTripMillis) {}

    /** Throws {@code StartupException} if the file is wrong. */
    public static ClusterConfig readFile(Path file) {
        ConfigTable table = ConfigTable.readFile(file, KEYS);
        if (table.hasKey("founders") && table.hasKey("founders_file")) {
            throw table.createError("founders_file", "cannot be combined with founders");
        }
        if (!table.hasKey("founders") && !table.hasKey("founders_file")) {
            throw table.createError("founders_file", "is missing");
        }
        boolean isEncrypted = table.hasKey("encrypted_secret_access_key");
        if (isEncrypted && table.hasKey("secret_access_key")) {
            throw table.createError("encrypted_secret_access_key", "cannot be combined with secret_access_key");
        }
        List<Member> founders = table.hasKey("founders_file")
                ? FoundersFile.readFile(table.getPath("founders_file"))
                : MemberConfig.readMembers(table, "founders");
        int shardCount = table.getInt("shards", 1, ShardRanges.MAX_SHARD_COUNT, NodeIdentity.DEFAULT_SHARD_COUNT);
        int replicaCount = table.getInt("replicas", 3, 5, NodeIdentity.DEFAULT_REPLICA_COUNT);
        List<String> sites = table.runConstructor(() -> Topology.createBootstrap(founders, shardCount, replicaCount))
                .getSites();
        return new ClusterConfig(
                table.parseString("cluster_id", ClusterConfig::checkIdentifier),
                table.parseString("region", ClusterConfig::checkIdentifier),
                table.hasKey("account_id") ? table.parseString("account_id", ClusterConfig::checkAccountId) : null,
                shardCount,
                replicaCount,
                Math.max(
                        ClusterVersions.MIN_VERSION,
                        table.getInt("initial_cluster_version", 4, Versions.SUPPORTED.max(), 4)),
                createInitialKey(
                        table.parseString("access_key_id", ClusterConfig::checkIdentifier),
                        isEncrypted ? AccessKey.UNKNOWN_SECRET : table.getString("secret_access_key"),
                        table.hasKey("access_key_creation_time")
                                ? table.parseString("access_key_creation_time", ClusterConfig::parseWallMillis)
                                : 0),
                isEncrypted ? table.parseString("encrypted_secret_access_key", EncryptedSecrets::checkSyntax) : null,
                founders,
                readSettings(table),
                table.getTables("injected_delays", List.of("from_site", "to_site", "round_trip_millis")).stream()
                        .map(delay -> new InjectedDelay(
                                readSite(delay, "from_site", sites),
                                readSite(delay, "to_site", sites),
                                delay.getInt("round_trip_millis", 0, MAX_ROUND_TRIP_MILLIS)))
                        .toList(),
                table.hasKey("isolation_file") ? table.getPath("isolation_file") : null);
    }

    public static AccessKey createInitialKey(String id, String secret, long creationMillis) {
        return new AccessKey(id, secret, Rights.ALL, "initial", creationMillis, 0, 0);
    }

    private static ClusterSettings readSettings(ConfigTable table) {
        return new ClusterSettings(Stream.of(ClusterSettings.Setting.values())
                .filter(setting -> table.hasKey(setting.getName()))
                .collect(Collectors.toMap(
                        ClusterSettings.Setting::getName,
                        setting -> table.getInt(setting.getName(), setting.minValue, setting.maxValue))));
    }

    private static long parseWallMillis(String text) {
        try {
            return Math.max(0, Instant.parse(text).toEpochMilli());
        } catch (DateTimeParseException | ArithmeticException exception) {
            throw new IllegalArgumentException("expected the form 2027-01-31T00:00:00Z", exception);
        }
    }

    /** Returns the injected one-way delay between {@code site} and each site that has one. */
    public Map<String, Long> getDelayNanosBySite(String site) {
        Map<String, Long> delayNanosBySite = new HashMap<>();
        for (InjectedDelay delay : injectedDelays) {
            long delayNanos = TimeUnit.MILLISECONDS.toNanos(delay.roundTripMillis()) / 2;
            if (delay.firstSite().equals(site)) {
                delayNanosBySite.put(delay.secondSite(), delayNanos);
            } else if (delay.secondSite().equals(site)) {
                delayNanosBySite.put(delay.firstSite(), delayNanos);
            }
        }
        return delayNanosBySite;
    }

    private static String readSite(ConfigTable table, String key, List<String> sites) {
        String site = table.getString(key);
        if (!sites.contains(site)) {
            throw table.createError(key, "is \"" + site + "\", expected one of " + sites);
        }
        return site;
    }

    private static String checkIdentifier(String text) {
        if (!text.matches("[A-Za-z0-9_-]{1,64}")) {
            throw new IllegalArgumentException("expected 1 to 64 letters, digits, hyphens or underscores");
        }
        return text;
    }

    public ArnScope createArnScope() {
        return new ArnScope(region, Objects.requireNonNullElse(accountId, ArnScope.DEFAULT_ACCOUNT_ID));
    }

    private static String checkAccountId(String text) {
        if (!text.matches("[0-9]{12}")) {
            throw new IllegalArgumentException("expected 12 digits");
        }
        return text;
    }
}
