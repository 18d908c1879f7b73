package wold.item;

/**
 * A stream as the metadata group stores it. It outlives its table.
 *
 * @param id from the sequence of table ids
 * @param table has only the id, the name, the keys, and the state in which it disabled the stream
 * @param creationMillis differs between the streams of a cluster
 */
public record StreamDefinition(
        int id, TableDefinition table, StreamView view, long creationMillis, State state, Bounds bounds) {
    /** Stands for the table of a continuous backup's stream, which has every write of every table. It needs no old items. */
    public static final TableDefinition ALL_TABLES = new TableDefinition(
            0,
            "*",
            new TableDefinition.KeyAttribute("key", TableDefinition.KeyType.B),
            null,
            0,
            false,
            null,
            false,
            ConflictMode.EXCLUSIVE);

    /** Each of the states in -ING lasts until every shard has confirmed it. */
    public enum State {
        ENABLING,
        ENABLED,
        DISABLING,
        DISABLED
    }

    /**
     * The stream has all of its table's changes that commit above {@code startTimestamp} and through {@code endTimestamp}. Of a
     * transaction outside that interval it can have a part. No record's position exceeds {@code lastTimestamp}.
     */
    public record Bounds(long startTimestamp, long endTimestamp, long lastTimestamp) {
        public static final Bounds UNKNOWN = new Bounds(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    public boolean hasAllTables() {
        return table.id() == ALL_TABLES.id();
    }

    public boolean isOpen() {
        return state == State.ENABLING || state == State.ENABLED;
    }

    public boolean isChanging() {
        return state == State.ENABLING || state == State.DISABLING;
    }

    public StreamDefinition withState(State newState, Bounds newBounds) {
        return new StreamDefinition(id, table, view, creationMillis, newState, newBounds);
    }
}
