package wold.node;

import java.util.concurrent.atomic.AtomicInteger;

/** Counts the hot votes that a loop leads or replicates, and those whose item has a backlog of retries. */
public final class BacklogMeter {
    /** A few overloaded items do not justify shorter periods for all traffic. One item has at most 25 votes per second. */
    private static final int MIN_VOTE_COUNT = 100;

    private final AtomicInteger voteCount = new AtomicInteger();
    private final AtomicInteger backlogCount = new AtomicInteger();

    void recordVote(boolean hasBacklog) {
        voteCount.incrementAndGet();
        if (hasBacklog) {
            backlogCount.incrementAndGet();
        }
    }

    /** Returns the share of the votes since the previous call that had a backlog. Another thread calls it once a second. */
    public double pollShare() {
        return (double) backlogCount.getAndSet(0) / Math.max(MIN_VOTE_COUNT, voteCount.getAndSet(0));
    }
}
