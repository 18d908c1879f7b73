package wold.transaction.loop;

import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.Result;

/** The number of attempts that a loop's coordinators have decided, by outcome. */
public final class OutcomeCounters {
    private long committedCount;
    private long declinedCount;
    private long conflictCount;
    private long abandonedCount;

    public void countOutcome(Outcome outcome) {
        switch (outcome) {
            case Outcome.Abandoned _ -> abandonedCount++;
            case Outcome.Final(Result.Cancelled cancelled) when cancelled.hasConflict() -> conflictCount++;
            case Outcome.Final(Result.Cancelled _) -> declinedCount++;
            case Outcome.Final _ -> committedCount++;
        }
    }

    public long getCommittedCount() {
        return committedCount;
    }

    public long getDeclinedCount() {
        return declinedCount;
    }

    public long getConflictCount() {
        return conflictCount;
    }

    public long getAbandonedCount() {
        return abandonedCount;
    }
}
