package wold.history;

/** The condition of a {@link Mutation}. */
public sealed interface Condition {

    record Always() implements Condition {}

    record Absent() implements Condition {}

    /** The item exists and {@code writeId} is its latest write. */
    record LastWriteIs(long writeId) implements Condition {}

    /** The item exists and its balance is at least {@code amount}. */
    record BalanceAtLeast(long amount) implements Condition {}

    default boolean holdsFor(ItemState state) {
        return switch (this) {
            case Always _ -> true;
            case Absent _ -> state.isAbsent();
            case LastWriteIs(long writeId) ->
                !state.isAbsent() && state.writeIds().getLast() == writeId;
            case BalanceAtLeast(long amount) -> !state.isAbsent() && state.balance() >= amount;
        };
    }
}
