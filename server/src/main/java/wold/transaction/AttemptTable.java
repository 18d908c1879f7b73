package wold.transaction;

import org.jspecify.annotations.Nullable;
import wold.item.Digest;

/** The attempts of a loop's leaders whose End is not yet appended, by id and by token. */
@SuppressWarnings("ReferenceEquality")
final class AttemptTable {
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

    void announceToken(Digest token) {
        byToken.announceLookup(hashToken(token));
    }

    void announceId(Position id) {
        byId.announceLookup(Attempt.hashId(id));
    }

    void announceRemoval(Attempt attempt) {
        byId.announceLookup(attempt.hash);
        byToken.announceLookup(attempt.tokenEntry.hash);
    }

    long prefetchAnnounced() {
        return byId.prefetchAnnounced() + byToken.prefetchAnnounced();
    }

    /** Reads the rest of an attempt whose first line {@link #prefetchAnnounced} has read. */
    long prefetchAttempt(Position id) {
        Attempt attempt = byId.getChain(Attempt.hashId(id));
        return attempt == null ? 0 : attempt.prefetchFields();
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
