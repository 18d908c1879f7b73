package wold.item;

import java.util.Locale;

/** How concurrent transactions use the items of a table. Histories are strictly serializable in both modes. */
public enum ConflictMode {
    /** The default: of two transactions that are pending on one item, at most one commits. */
    EXCLUSIVE,

    /**
     * Condition checks share their marks, and writes of a hot item follow each other in the shard's log without marks.
     * That removes the limit of one commit per item and round trip. It is off by default because two transactions in
     * flight on one item can then both commit, and each takes two round trips. Choose it for a table with items that get
     * more than about five transactions per second. See journal/pipelined-mode.md.
     */
    PIPELINED;

    /** Returns the spelling on the command line and in reports. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
