package wold.transaction.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

class ChainedTableTest {
    private final ChainedTable<Entry> table = new ChainedTable<>();
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private long nextKey;

    private static final class Entry extends ChainedTable.Entry<Entry> {
        Entry(long key) {
            super(ChainedTable.mixBits(key));
        }
    }

    @Test
    void returnsToItsEarlierSizeAfterABurstAndKeepsEveryEntry() {
        replaceEntries(700, 5_000);
        int normalSlotCount = table.getSlotCount();
        replaceEntries(20_000, 20_000);
        assertThat(table.getSlotCount()).isGreaterThan(16 * normalSlotCount);
        replaceEntries(700, 3_000);
        assertThat(table.getSlotCount()).isEqualTo(normalSlotCount);
        assertThat(entries).allMatch(this::containsEntry);
    }

    /** Adds {@code additionCount} entries, and removes the oldest ones beyond {@code maxEntryCount}. */
    private void replaceEntries(int maxEntryCount, int additionCount) {
        for (int count = 0; count < additionCount; count++) {
            while (entries.size() >= maxEntryCount) {
                assertThat(containsEntry(entries.getFirst())).isTrue();
                table.removeEntry(entries.removeFirst());
            }
            entries.add(new Entry(nextKey++));
            table.addEntry(entries.getLast());
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean containsEntry(Entry expected) {
        Entry entry = table.getChain(expected.hash);
        while (entry != null && entry != expected) {
            entry = entry.next;
        }
        return entry != null;
    }
}
