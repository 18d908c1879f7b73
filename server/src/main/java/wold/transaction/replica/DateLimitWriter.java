package wold.transaction.replica;

import static wold.ledger.DateFloor.LIMIT_LAG_SECONDS;
import static wold.ledger.DateFloor.MAX_DATE_LEAD_SECONDS;

import wold.ledger.DateFloor;
import wold.ledger.RecordOrigin;
import wold.transaction.loop.LoopServices;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.Result;

/** Logs the limit of a shard's {@link DateFloor} during one term, and checks the date of each request that would add a record. */
public final class DateLimitWriter {
    private final ShardLeader leader;
    private final LoopServices services;
    private final DateFloor floor;
    private long appendedLimitSeconds;

    DateLimitWriter(ShardLeader leader, LoopServices services, DateFloor floor) {
        this.leader = leader;
        this.services = services;
        this.floor = floor;
        appendedLimitSeconds = floor.getLimitSeconds();
    }

    /** Returns whether the request was refused. Only applied entries discard records, so the applied floor suffices. */
    public boolean refuseDate(Caller caller, long signedSeconds) {
        if (signedSeconds == RecordOrigin.UNSIGNED) {
            return false;
        }
        if (signedSeconds < floor.getFloorSeconds()) {
            leader.sendReply(caller, new Result.Refused(Result.Cause.DATE_BELOW_FLOOR));
            return true;
        }
        if (signedSeconds > appendedLimitSeconds + MAX_DATE_LEAD_SECONDS) {
            long limitSeconds = computeLimitSeconds();
            if (signedSeconds > limitSeconds + MAX_DATE_LEAD_SECONDS) {
                leader.sendReply(caller, new Result.Refused(Result.Cause.DATE_AHEAD));
                return true;
            }
            appendLimit(limitSeconds);
        }
        return false;
    }

    /** Raises the limit if that discards a record. */
    public void appendAwaitedLimit() {
        long awaitedSeconds = leader.ledger.getAwaitedLimitSeconds();
        if (awaitedSeconds > appendedLimitSeconds && computeLimitSeconds() >= awaitedSeconds) {
            appendLimit(Math.max(awaitedSeconds, computeLimitSeconds()));
        }
    }

    /** Lowers the limit only as far as both the sites' clocks and the operator's {@code signedSeconds} permit. */
    public void handleReset(Caller caller, long signedSeconds) {
        if (services.isStale(caller)) {
            leader.sendReply(caller, new Result.Refused(Result.Cause.STALE));
            return;
        }
        appendLimit(Math.min(appendedLimitSeconds, Math.max(computeLimitSeconds(), signedSeconds - LIMIT_LAG_SECONDS)));
        leader.replyAfterCommit(caller, Outcome.Final.COMMITTED.result());
    }

    private long computeLimitSeconds() {
        return services.medianWallMillis.getAsLong() / 1000 - LIMIT_LAG_SECONDS;
    }

    private void appendLimit(long limitSeconds) {
        appendedLimitSeconds = limitSeconds;
        leader.appendCommand(new Command.SetDateLimit(limitSeconds), true);
    }
}
