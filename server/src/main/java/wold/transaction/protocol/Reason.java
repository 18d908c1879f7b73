package wold.transaction.protocol;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import wold.transaction.support.RequestMemory;

/**
 * Why one item did or did not prevent a write.
 *
 * @param detail the old item for {@link Code#CONDITION_FAILED}, if requested; a UTF-8 message for {@link Code#INVALID}; the index's name for {@link Code#DUPLICATE_KEY}
 * @param keyLocator what the gateway gave for the operation, to find its key without the table's schema; otherwise 0
 */
public record Reason(Code code, byte @Nullable [] detail, long keyLocator) {
    public static final Reason NONE = new Reason(Code.NONE, null);
    public static final Reason WRONG_SHARD = new Reason(Code.WRONG_SHARD, null);
    public static final Reason CONFLICT = new Reason(Code.CONFLICT, null);
    public static final Reason TABLE_DELETED = new Reason(Code.TABLE_DELETED, null);
    public static final Reason THROTTLED = new Reason(Code.THROTTLED, null);
    public static final Reason STALE_ENTRIES = new Reason(Code.STALE_ENTRIES, null);
    public static final Reason TOO_LARGE = createInvalid(RequestMemory.TRANSACTION_TOO_LARGE);

    public Reason(Code code, byte @Nullable [] detail) {
        this(code, detail, 0);
    }

    public Reason withKeyLocator(long newKeyLocator) {
        return new Reason(code, detail, newKeyLocator);
    }

    public static Reason createInvalid(String message) {
        return new Reason(Code.INVALID, message.getBytes(StandardCharsets.UTF_8));
    }

    /** The ordinals are stored. */
    public enum Code {
        NONE,
        CONDITION_FAILED,
        CONFLICT,
        INVALID,
        /** The table is hidden or dropped, or has an index that the operation lacks. The gateway must refresh its catalog. */
        TABLE_DELETED,
        /** The action failed, and its old item or message exceeds the ledger's free capacity. */
        THROTTLED,
        /** Only in votes: the participant does not own the key, or cannot prove its reason to reject it. The attempt is abandoned. */
        WRONG_SHARD,
        /** Another item has the same key in a unique index. */
        DUPLICATE_KEY,
        /** Only in votes: the attempt's entry operations do not fit the item, or an earlier writer of the item holds the entry. */
        STALE_ENTRIES
    }
}
