package wold.tools.bench.workload;

import java.util.Arrays;
import java.util.List;

/**
 * The tables of the workload and their opening state, which is a function of each item's index.
 *
 * @param itemBytes the approximate size of accounts and events, or 0 for the standard sizes
 * @param historyRowsPerMember the number of each member's {@link HistoryRow}s in the event table
 */
public record Dataset(
        String tablePrefix,
        int memberCount,
        int merchantCount,
        boolean singleTable,
        KeyType keyType,
        int itemBytes,
        int historyRowsPerMember) {
    /** The largest possible number of debits in a run cannot exhaust this balance. */
    private static final long FUNDED_BALANCE = 1_000_000_000_000L;

    /** One in this many members opens with an empty balance, and one in this many merchants is suspended. */
    private static final int DECLINE_PERIOD = 200;

    /** About what an account or event occupies without its random bytes. */
    private static final int FIXED_ITEM_BYTES = 100;

    /** A table and its key attributes: the partition key, then the sort key if there is one. */
    public record Table(String name, List<String> keyNames) {}

    /** What an item represents. */
    public enum Entity {
        ACCOUNT("accounts", List.of("member_id")),
        EVENT("events", List.of("member_id", "event_id")),
        MERCHANT("merchants", List.of("merchant_id")),
        COUNTER("merchant_counters", List.of("merchant_id"));

        private final String tableName;

        @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
        private final List<String> keyNames;

        Entity(String tableName, List<String> keyNames) {
            this.tableName = tableName;
            this.keyNames = keyNames;
        }
    }

    public Table getTable(Entity entity) {
        return singleTable
                ? new Table(qualifyName("purchases"), List.of("pk"))
                : new Table(qualifyName(entity.tableName), entity.keyNames);
    }

    public long countHistoryRows() {
        return (long) memberCount * historyRowsPerMember;
    }

    public List<Table> listTables() {
        return Arrays.stream(Entity.values()).map(this::getTable).distinct().toList();
    }

    /** Each shape has its own tables, so that all of them can exist in one cluster. */
    private String qualifyName(String name) {
        return tablePrefix
                + name
                + (keyType == KeyType.STRING ? "" : "_" + keyType)
                + (itemBytes == 0 ? "" : "_" + itemBytes);
    }

    public static long getOpeningBalance(int member) {
        return member % DECLINE_PERIOD == DECLINE_PERIOD - 1 ? 0 : FUNDED_BALANCE;
    }

    public static boolean isSuspended(int merchant) {
        return merchant % DECLINE_PERIOD == DECLINE_PERIOD - 1;
    }

    /** Returns the index of the {@code rank}th merchant that is not suspended. */
    public static int getActiveMerchant(int rank) {
        return rank + rank / (DECLINE_PERIOD - 1);
    }

    int getProfileBytes() {
        return Math.max(60, itemBytes - FIXED_ITEM_BYTES);
    }

    int getDetailBytes() {
        return Math.max(40, itemBytes - FIXED_ITEM_BYTES);
    }
}
