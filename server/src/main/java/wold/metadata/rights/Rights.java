package wold.metadata.rights;

import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * What an access key may do.
 *
 * @param mask one bit for the ordinal of each {@link Right}, as the cluster map stores it. {@link #hasRight} interprets it
 * @param tableNames the only tables that its requests may name, or empty for all
 */
public record Rights(int mask, Set<String> tableNames) {
    private static final int ITEM_READ_MASK =
            createMask(Right.GET, Right.QUERY, Right.SCAN, Right.STREAM, Right.DESCRIBE_TRANSACTION);
    private static final int WRITE_MASK = createMask(Right.PUT, Right.UPDATE, Right.DELETE, Right.CONDITION_CHECK);

    /** Releases through 0.5.0 stored these for the group read, without and with tables. They grant no backup. */
    private static final int LEGACY_READ_MASK = ITEM_READ_MASK | createMask(Right.BACKUP, Right.MONITOR);

    private static final int LEGACY_TABLE_READ_MASK =
            createMask(Right.GET, Right.QUERY, Right.SCAN, Right.STREAM, Right.BACKUP);

    /** Distinguishes a key that names the right backup from the two masks above. Release 0.5.0 keeps and ignores this bit. */
    private static final int EXPLICIT_BACKUP_FLAG = 1 << 30;

    /** The group all of releases through 0.5.0 has these on its tables. Such a key also gets {@link #JOB_MASK}, which it could not name. */
    private static final int LEGACY_TABLE_ALL_MASK =
            LEGACY_TABLE_READ_MASK | WRITE_MASK | createMask(Right.MANAGE_TABLES);

    private static final int JOB_MASK = createMask(
            EnumSet.range(Right.UPDATE_CONTINUOUS_BACKUPS, Right.IMPORT_TABLE).toArray(Right[]::new));

    /** None of its rights changes anything. A backup holds the only snapshot, and can stop another backup. */
    public static final Rights READ = new Rights(ITEM_READ_MASK | createMask(Right.MONITOR), Set.of());

    public static final Rights WRITE = new Rights(WRITE_MASK, Set.of());
    public static final Rights DATA =
            new Rights(ITEM_READ_MASK | WRITE_MASK | createMask(Right.CANCEL_TRANSACTION), Set.of());
    public static final Rights ADMIN =
            createFrom(Right.MONITOR, Right.MANAGE_TABLES, Right.MANAGE_KEYS, Right.MANAGE_CLUSTER);
    public static final Rights ALL = createFrom(Right.values());

    private static final Map<String, Rights> GROUPS =
            Map.of("read", READ, "write", WRITE, "data", DATA, "admin", ADMIN, "all", ALL);

    public Rights {
        tableNames = Set.copyOf(tableNames);
    }

    public static Rights createFrom(Right... rights) {
        return new Rights(createMask(rights), Set.of());
    }

    /** Converts the members DataRights, AdminRights and ReadOnly, which cluster maps before format 4 store. */
    public static Rights createFromFlags(boolean dataRights, boolean adminRights, boolean readOnly) {
        if (adminRights) {
            return dataRights ? ALL : ADMIN;
        }
        if (!dataRights) {
            return createFrom();
        }
        return readOnly ? READ : DATA;
    }

    /**
     * Parses the names of rights and groups. With {@code tableNames}, a group omits the rights that those cannot limit. Throws
     * {@link IllegalArgumentException} for an unknown name or a limit that would not hold.
     */
    public static Rights parseNames(Collection<String> names, Set<String> tableNames) {
        int groupFilter = createMask(Arrays.stream(Right.values())
                .filter(right -> tableNames.isEmpty() || right.namesTables())
                .toArray(Right[]::new));
        int mask = 0;
        for (String name : names) {
            String lowerCaseName = name.toLowerCase(Locale.ROOT);
            Rights group = GROUPS.get(lowerCaseName);
            mask |= group == null ? createMask(parseRight(lowerCaseName)) : group.mask & groupFilter;
        }
        var rights = new Rights(isLegacyReadMask(mask) ? mask | EXPLICIT_BACKUP_FLAG : mask, tableNames);
        if (!tableNames.isEmpty() && rights.hasRight(Right.MANAGE_CLUSTER)) {
            throw new IllegalArgumentException(
                    "The right manage-cluster affects all tables, and cannot be limited to some");
        }
        return rights;
    }

    public boolean hasRight(Right right) {
        return (getGrantedMask() & (1 << right.ordinal())) != 0;
    }

    public boolean hasAnyRightOf(Rights other) {
        return (getGrantedMask() & other.getGrantedMask()) != 0;
    }

    public boolean coversTable(String tableName) {
        return tableNames.isEmpty() || tableNames.contains(tableName);
    }

    /** Returns whether these rights permit everything that {@code other} does. */
    public boolean coversRights(Rights other) {
        return (other.getGrantedMask() & ~getGrantedMask()) == 0
                && (tableNames.isEmpty() || (!other.tableNames.isEmpty() && tableNames.containsAll(other.tableNames)));
    }

    public boolean mayGetEveryItem() {
        return hasRight(Right.GET) && tableNames.isEmpty();
    }

    public List<String> listNames() {
        return Arrays.stream(Right.values())
                .filter(this::hasRight)
                .map(Right::formatName)
                .toList();
    }

    public List<String> listSortedTableNames() {
        return tableNames.stream().sorted().toList();
    }

    private int getGrantedMask() {
        int impliedMask = (mask & LEGACY_TABLE_ALL_MASK) == LEGACY_TABLE_ALL_MASK ? JOB_MASK : 0;
        return (mask | impliedMask) & ~(isLegacyReadMask(mask) ? 1 << Right.BACKUP.ordinal() : EXPLICIT_BACKUP_FLAG);
    }

    private static boolean isLegacyReadMask(int mask) {
        return mask == LEGACY_READ_MASK || mask == LEGACY_TABLE_READ_MASK;
    }

    private static Right parseRight(String name) {
        return Arrays.stream(Right.values())
                .filter(right -> right.formatName().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("Unknown right \"%.64s\"; expected one of %s or %s"
                        .formatted(name, new TreeSet<>(GROUPS.keySet()), ALL.listNames())));
    }

    private static int createMask(Right... rights) {
        return Arrays.stream(rights)
                .mapToInt(right -> 1 << right.ordinal())
                .reduce(0, (first, second) -> first | second);
    }
}
