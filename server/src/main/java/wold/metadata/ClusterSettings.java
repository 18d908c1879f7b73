package wold.metadata;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.ShardSplit;
import wold.transaction.support.TransactionSettings;

/** The values of settings that apply to the whole cluster. The keys are names, so a release preserves those of the next one. */
public record ClusterSettings(Map<String, Integer> valueByName) {
    public static final ClusterSettings NONE = new ClusterSettings(Map.of());

    /** docs/operators/configuration.md describes each. */
    public enum Setting {
        CLIENT_TIMEOUT_MILLIS(200, 60_000, TransactionSettings.DEFAULT.clientTimeoutMillis()),
        LEADER_SITES(1, 2, PlacementSettings.DEFAULT.leaderSiteCount()),
        MAX_SHARDS(1, ShardSplit.MAX_SHARD_COUNT, ShardSplit.MAX_SHARD_COUNT),
        /** The default is about 5,000 purchases per second, which leaves a loop several shards to balance. */
        SPLIT_ENTRIES_PER_SECOND(10, 10_000_000, 30_000),
        /** A replica of the default size moves in about 90 s. */
        SPLIT_SIZE_MIB(1, 1 << 20, 4096),
        REPLACEMENT_DELAY_SECONDS(
                5, 86_400, (int) NANOSECONDS.toSeconds(PlacementSettings.DEFAULT.replacementDelayNanos()));

        public final int minValue;
        public final int maxValue;
        public final int defaultValue;

        Setting(int minValue, int maxValue, int defaultValue) {
            this.minValue = minValue;
            this.maxValue = maxValue;
            this.defaultValue = defaultValue;
        }

        public String getName() {
            return name().toLowerCase(Locale.ROOT);
        }

        public static List<String> listNames() {
            return Stream.of(values()).map(Setting::getName).toList();
        }
    }

    public ClusterSettings {
        valueByName = Collections.unmodifiableSortedMap(new TreeMap<>(valueByName));
    }

    public int getValue(Setting setting, int valueIfAbsent) {
        return valueByName.getOrDefault(setting.getName(), valueIfAbsent);
    }

    public int getValue(Setting setting) {
        return getValue(setting, setting.defaultValue);
    }

    public boolean isComplete() {
        return valueByName.keySet().containsAll(Setting.listNames());
    }

    public ClusterSettings withValues(ClusterSettings changes) {
        Map<String, Integer> values = new TreeMap<>(valueByName);
        values.putAll(changes.valueByName);
        return new ClusterSettings(values);
    }

    public ClusterSettings withDefaults() {
        return new ClusterSettings(Stream.of(Setting.values())
                        .collect(Collectors.toMap(Setting::getName, setting -> setting.defaultValue)))
                .withValues(this);
    }

    /** Throws {@link IllegalArgumentException} for an unknown name, or a value outside its range. */
    public void checkValues() {
        valueByName.forEach((name, value) -> {
            Setting setting = Stream.of(Setting.values())
                    .filter(candidate -> candidate.getName().equals(name))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException(
                            "unknown setting \"%.64s\"; expected one of %s".formatted(name, Setting.listNames())));
            if (value < setting.minValue || value > setting.maxValue) {
                throw new IllegalArgumentException(
                        "%s is %d, expected %d to %d".formatted(name, value, setting.minValue, setting.maxValue));
            }
        });
    }

    /** Describes each of these values for which {@code cluster} has another one. */
    public List<String> listDifferences(ClusterSettings cluster) {
        return valueByName.entrySet().stream()
                .filter(entry ->
                        !entry.getValue().equals(cluster.valueByName.getOrDefault(entry.getKey(), entry.getValue())))
                .map(entry -> "%s = %d, but the cluster uses %d"
                        .formatted(entry.getKey(), entry.getValue(), cluster.valueByName.get(entry.getKey())))
                .toList();
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarint(valueByName.size());
        valueByName.forEach((name, value) -> {
            ClusterMapCodec.writeString(writer, name);
            writer.writeInt(value);
        });
    }

    static ClusterSettings readFrom(ByteReader reader) {
        Map<String, Integer> values = new TreeMap<>();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            values.put(ClusterMapCodec.readString(reader), reader.readInt());
        }
        return new ClusterSettings(values);
    }
}
