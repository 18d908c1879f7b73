package wold.history;

/**
 * One item's part of a {@link WriteRequest}.
 *
 * @param amount what {@link Action#APPEND} adds to the balance
 */
public record Mutation(String key, Action action, long amount, Condition condition) {
    /** What a mutation does if the request applies. */
    public enum Action {
        /** Appends the request id, and creates the item if it is absent. */
        APPEND,
        /** Deletes one version, named by a {@link Condition.LastWriteIs} that a recorded read has observed. */
        DELETE,
        /** Writes nothing. Only a condition that names a version, or absence, constrains the serial order. */
        CHECK,
        /** Touches an item that the history does not follow, such as one of a table that may be deleted. */
        UNTRACKED
    }

    public Mutation {
        if (action == Action.DELETE && !(condition instanceof Condition.LastWriteIs)) {
            throw new IllegalArgumentException("a delete of key=" + key + " needs LastWriteIs, got " + condition);
        }
    }

    public static Mutation createAppend(String key, long amount, Condition condition) {
        return new Mutation(key, Action.APPEND, amount, condition);
    }

    /** Returns an append that subtracts {@code amount} only if the balance covers it. */
    public static Mutation createDebit(String key, long amount) {
        return createAppend(key, -amount, new Condition.BalanceAtLeast(amount));
    }

    public static Mutation createDelete(String key, long lastWriteId) {
        return new Mutation(key, Action.DELETE, 0, new Condition.LastWriteIs(lastWriteId));
    }

    public static Mutation createCheck(String key, Condition condition) {
        return new Mutation(key, Action.CHECK, 0, condition);
    }
}
