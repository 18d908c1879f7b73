package wold.transaction.coordinator;

import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.transaction.protocol.Position;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.ChainedTable;
import wold.transaction.support.SweepList;

/** Finds a leader's attempts whose End is not yet appended, by id and by token. */
public final class AttemptTable {

    /** Clients choose tokens, so they must not be able to predict the slots. */
    private final long seed;

    AttemptTable(long seed) {
        this.seed = seed;
    }

    public int hashToken(Digest token) {
        return ChainedTable.mixBits(token.low() ^ seed);
    }

    void addAttempt(Attempt attempt, Digest token) {

        attempt.leader.addAttempt(attempt);
        attempt.leader.attempts.addKey(hashToken(token), 0);
    }

    static @Nullable Attempt findById(ShardLeader leader, Position id) {
        Attempt attempt = leader.attempts.findElement(id.index());
        return attempt != null && attempt.term == id.term() ? attempt : null;
    }

    @Nullable
    Attempt findByToken(ShardLeader leader, Digest token) {
        SweepList<Attempt> attempts = leader.attempts;
        for (boolean found = attempts.seekKey(hashToken(token)); found; found = attempts.seekOlderKey()) {
            Attempt attempt = attempts.getKeyElement();
            if (attempt.ownsToken && attempt.hasToken(token)) {
                return attempt;
            }
        }
        return null;
    }
}
