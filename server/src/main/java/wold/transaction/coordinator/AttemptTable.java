package wold.transaction.coordinator;

import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.transaction.protocol.Position;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.ChainedTable;

/** The attempts of a loop's leaders whose End is not yet appended, by id and by token. */
@SuppressWarnings("ReferenceEquality")
public final class AttemptTable {
    private final ChainedTable<Attempt> byId = new ChainedTable<>();
    private final ChainedTable<Attempt.TokenEntry> byToken = new ChainedTable<>();
    /** Clients choose tokens, so they must not be able to predict the slots. */
    private final long seed;

    AttemptTable(long seed) {
        this.seed = seed;
    }

    int hashToken(Digest token) {
        return ChainedTable.mixBits(token.low() ^ seed);
    }

    void addAttempt(Attempt attempt) {
        byId.addEntry(attempt);
        byToken.addEntry(attempt.tokenEntry);
    }

    void removeAttempt(Attempt attempt) {
        byId.removeEntry(attempt);
        removeToken(attempt);
    }

    void removeToken(Attempt attempt) {
        byToken.removeEntry(attempt.tokenEntry);
    }

    public void queueTokenPrefetch(Digest token) {
        byToken.queuePrefetch(hashToken(token));
    }

    /** Reads the slots of the ids next to {@code id}. */
    public int prefetchSlot(Position id) {
        return byId.prefetchSlot(Attempt.hashId(id));
    }

    public long prefetchQueued() {
        return byToken.prefetchQueued();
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
        int hash = hashToken(token);
        for (Attempt.TokenEntry entry = byToken.getChain(hash); entry != null; entry = entry.next) {
            if (entry.hash == hash && entry.token.equals(token) && entry.attempt.leader == leader) {
                return entry.attempt;
            }
        }
        return null;
    }
}
