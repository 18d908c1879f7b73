package wold.history;

import java.util.List;

/**
 * An item of the list-append model: each write appends its request id and adds to the balance, so one read shows the
 * order of all writes since the item was created.
 *
 * @param writeIds empty if the item is absent
 */
public record ItemState(List<Long> writeIds, long balance) {
    public static final ItemState ABSENT = new ItemState(List.of(), 0);

    public boolean isAbsent() {
        return writeIds.isEmpty();
    }
}
