package wold.transaction.participant;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import wold.runtime.Invariants;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.ChainedTable;

/** The pending condition checks that share an item, for all leaders of a loop. They exclude writes, but not each other. */
@SuppressWarnings("ReferenceEquality")
final class SharedMarks {
    /** The checks of one item. */
    static final class Holders extends ChainedTable.Entry<Holders> {
        private final byte[] key;
        /** It may already be resolved. */
        Mark newestMark;

        int pendingCount;
        /** Whether several checks have been pending at once, so that the item may never become free by itself. */
        boolean overlapped;

        private Holders(int hash, byte[] key, Mark newestMark) {
            super(hash);
            this.key = key;
            this.newestMark = newestMark;
        }
    }

    private final ChainedTable<Holders> table = new ChainedTable<>();
    private int itemCount;

    @Nullable
    Holders findHolders(ShardLeader leader, byte[] key, int hash) {
        Holders holders = itemCount == 0 ? null : table.getChain(hash);
        while (holders != null
                && !(holders.hash == hash && holders.newestMark.leader == leader && Arrays.equals(holders.key, key))) {
            holders = holders.next;
        }
        return holders;
    }

    void addHolder(Mark mark, byte[] key, int hash) {
        Holders holders = findHolders(mark.leader, key, hash);
        if (holders == null) {
            holders = new Holders(hash, key, mark);
            table.addEntry(holders);
            itemCount++;
        }
        holders.newestMark = mark;
        holders.overlapped = ++holders.pendingCount > 1;
    }

    void removeHolder(Mark mark, byte[] key, int hash) {
        Holders holders = findHolders(mark.leader, key, hash);
        if (holders == null) {
            throw Invariants.createViolation(
                    "shard=%d releases a shared mark that it does not hold", mark.leader.shard);
        }
        if (--holders.pendingCount == 0) {
            table.removeEntry(holders);
            itemCount--;
        }
    }
}
