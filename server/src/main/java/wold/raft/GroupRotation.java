package wold.raft;

import java.util.List;
import java.util.function.Consumer;

/** Visits each group once per period, an even share of them in each tick. */
final class GroupRotation {
    private final List<RaftGroup> groups;
    private final long periodNanos;
    private final Consumer<RaftGroup> visitor;
    private long startNanos;
    private int visitedCount;

    GroupRotation(List<RaftGroup> groups, long periodNanos, Consumer<RaftGroup> visitor) {
        this.groups = groups;
        this.periodNanos = periodNanos;
        this.visitor = visitor;
    }

    void visitDueGroups(long nowNanos) {
        long elapsedNanos = Math.min(nowNanos - startNanos, periodNanos);
        while (visitedCount < groups.size() * elapsedNanos / periodNanos) {
            visitor.accept(groups.get(visitedCount++));
        }
        if (elapsedNanos == periodNanos) {
            startNanos = nowNanos;
            visitedCount = 0;
        }
    }
}
