package wold.raft.replication;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** Leaders that may have entries that are not urgent and not yet written. A tick loads only those that are due. */
public final class LazyLeaders {
    private final List<Leader> leaders = new ArrayList<>();
    /** For each leader, a time at or before its current deadline. */
    private final LongArrayList deadlines = new LongArrayList();

    void addLeader(Leader leader, long deadlineNanos) {
        leaders.add(leader);
        deadlines.addLong(deadlineNanos);
    }

    public void expireEntries(long nowNanos) {
        for (int index = leaders.size() - 1; index >= 0; index--) {
            if (deadlines.getLong(index) > nowNanos) {
                continue;
            }
            Leader leader = leaders.get(index);
            if (leader.expireLazyEntries()) {
                deadlines.fastUnorderedRemove(index);
                leaders.set(index, leaders.getLast());
                leaders.removeLast();
            } else {
                deadlines.setLong(index, leader.getLazyDeadlineNanos());
            }
        }
    }
}
