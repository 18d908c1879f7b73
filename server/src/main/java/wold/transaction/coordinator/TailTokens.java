package wold.transaction.coordinator;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.ledger.LedgerEntry;
import wold.runtime.TimerWheel;
import wold.transaction.loop.LoopServices;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.Result;
import wold.transaction.replica.LeaderLog;
import wold.transaction.replica.ShardLeader;

/** The ledgers of a loop's leaders in their tail state: the applied records, under those that are not yet applied. */
@SuppressWarnings("ReferenceEquality")
public final class TailTokens {
    private record UnappliedRecord(ShardLeader leader, long index, LedgerEntry entry) {}

    /** A request id is chosen by a client, who could send the same one to two shards. */
    private record ShardToken(int shard, Digest token) {}

    private final TimerWheel timers;
    private final Map<ShardToken, UnappliedRecord> unappliedByToken = new HashMap<>();

    public TailTokens(LoopServices services) {
        timers = services.timers;
    }

    public @Nullable LedgerEntry findEntry(ShardLeader leader, Digest token) {
        UnappliedRecord unapplied = findUnapplied(leader, token);
        return unapplied != null ? unapplied.entry : leader.ledger.findEntry(token);
    }

    /** Appends a final result, together with the encoded item changes that it reports, and returns the index. */
    public long appendResult(ShardLeader leader, Digest token, Digest payload, Result result, byte[] changes) {
        byte[] outcome = new Outcome.Final(result).encode();
        long index = leader.appendCommand(
                new Command.RecordOutcome(token, payload, leader.getClockMillis(), outcome, changes), true);
        var key = new ShardToken(leader.shard, token);
        var unapplied = new UnappliedRecord(leader, index, new LedgerEntry(payload, outcome));
        unappliedByToken.put(key, unapplied);
        timers.repeatUntil(LeaderLog.CLEANUP_MILLIS, () -> {
            boolean finished = !leader.isServing() || leader.isApplied(index);
            if (finished) {
                unappliedByToken.remove(key, unapplied);
            }
            return finished;
        });
        return index;
    }

    /** Sends a result that rests on the token's ledger entry. */
    public void replyFromEntry(ShardLeader leader, Caller caller, Digest token, Result result) {
        UnappliedRecord unapplied = findUnapplied(leader, token);
        if (unapplied != null && !leader.isCommitted(unapplied.index)) {
            leader.replyAfterCommit(caller, result);
        } else {
            leader.sendReply(caller, result);
        }
    }

    private @Nullable UnappliedRecord findUnapplied(ShardLeader leader, Digest token) {
        UnappliedRecord unapplied =
                unappliedByToken.isEmpty() ? null : unappliedByToken.get(new ShardToken(leader.shard, token));
        return unapplied != null && unapplied.leader == leader ? unapplied : null;
    }
}
