package wold.catalog;

import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.item.TableDefinition;
import wold.item.Value;
import wold.item.ValueType;
import wold.time.ClusterClock;
import wold.time.RetentionPolicy;

/**
 * The minimum retention of the Java client's idempotency items, whose expiry time can come from a wrong wall clock. Item
 * expiry stamps such an item with the cluster time, and deletes it once the stamp is {@link RetentionPolicy#IDEMPOTENCY_ITEM_RETENTION} old.
 */
final class IdempotencyRetention {
    static final String STAMP_ATTRIBUTE = "wold_expiry_stamp";

    private static final String TABLE_ID_MEMBER = "table_id";
    private static final String TIME_MEMBER = "cluster_millis";

    private IdempotencyRetention() {}

    /** Recognizes the commits and declines of every release of the client. */
    static boolean isIdempotencyItem(Value item, TableDefinition table) {
        return Objects.equals(table.timeToLiveAttribute(), "expires_at")
                && Stream.of(table.partitionKey(), table.sortKey())
                        .noneMatch(key -> key != null && key.name().equals(STAMP_ATTRIBUTE))
                && item.findMember("idempotency_key") != null
                && (item.findMember("payload_digest") != null || item.findMember("declined_digest") != null);
    }

    static Map<String, Object> createStamp(TableDefinition table, long clusterMillis) {
        return Map.of(TABLE_ID_MEMBER, table.computeUuid().toString(), TIME_MEMBER, clusterMillis);
    }

    /**
     * Returns empty if the item needs a new stamp. That of a restored item can have another cluster's time, and a recovery
     * can set cluster time back.
     */
    static OptionalLong computeStampAgeMillis(@Nullable Value stamp, TableDefinition table, long clusterMillis) {
        if (stamp == null
                || stamp.getType() != ValueType.M
                || !Value.ofString(table.computeUuid().toString()).equals(stamp.findMember(TABLE_ID_MEMBER))) {
            return OptionalLong.empty();
        }
        Value time = stamp.findMember(TIME_MEMBER);
        if (time == null || time.getType() != ValueType.N) {
            return OptionalLong.empty();
        }
        long ageMillis = ClusterClock.getElapsedMillis(time.getDecimal().longValue(), clusterMillis);
        return ageMillis < 0 ? OptionalLong.empty() : OptionalLong.of(ageMillis);
    }
}
