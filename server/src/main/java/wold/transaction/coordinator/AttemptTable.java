package wold.transaction.coordinator;

import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.transaction.protocol.Position;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.ChainedTable;
import wold.transaction.support.SweepList;

/** The attempts of a loop's leaders whose End is not yet appended, by id and by token. */
@SuppressWarnings("ReferenceEquality")
public final class AttemptTable {
    private final ChainedTable<Attempt> byId = new ChainedTable<>();

    /** Clients choose tokens, so they must not be able to predict the slots. */
    private final long seed;

    public AttemptTable(long seed) {
        this.seed = seed;
    }

    public int hashToken(Digest token) {
        return ChainedTable.mixBits(token.low() ^ seed);
    }

    void addAttempt(Attempt attempt, Digest token) {
        byId.addEntry(attempt);
        attempt.leader.addAttempt(attempt);
        attempt.leader.attempts.addKey(hashToken(token), 0);
    }

    /** For an attempt that a sweep removes from its leader. */
    void removeAttempt(Attempt attempt) {
        byId.removeEntry(attempt);
    }

    /** Reads the slots of the ids next to {@code id}. */
    public int prefetchSlot(Position id) {
        return byId.prefetchSlot(Attempt.hashId(id));
    }

    /** Reads the attempts that the first {@code count} of {@code idHashes} probably denote. */
    public long prefetchAttempts(int[] idHashes, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += byId.prefetchSlot(idHashes[index]);
        }
        for (int index = 0; index < count; index++) {
            Attempt attempt = byId.getChain(idHashes[index]);
            sum += attempt == null ? 0 : attempt.prefetchFields();
        }
        for (int index = 0; index < count; index++) {
            Attempt attempt = byId.getChain(idHashes[index]);
            sum += attempt == null ? 0 : attempt.parts.length;
        }
        for (int index = 0; index < count; index++) {
            Attempt attempt = byId.getChain(idHashes[index]);
            sum += attempt == null
                    ? 0
                    : attempt.prefetchParts() + (attempt.firstCaller == null ? 0 : attempt.firstCaller.requestId());
        }
        return sum;
    }

    @Nullable
    Attempt findById(ShardLeader leader, Position id) {
        Attempt attempt = byId.getChain(Attempt.hashId(id));
        while (attempt != null
                && !(attempt.index == id.index() && attempt.term == id.term() && attempt.leader == leader)) {
            attempt = attempt.next;
        }
        return attempt;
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
