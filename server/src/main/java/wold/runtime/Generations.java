package wold.runtime;

/**
 * A shard's generation counts its recoveries with data loss, and is the upper half of its Raft term. A new generation
 * reuses the indexes of lost entries but never their terms, so indexes are comparable only within one generation.
 */
public final class Generations {
    private static final int TERM_BITS = 32;
    private static final int INDEX_BITS = 48;

    private Generations() {}

    public static long getGeneration(long term) {
        return term >>> TERM_BITS;
    }

    /** No leader is elected in this term. */
    public static long getFirstTerm(long generation) {
        return generation << TERM_BITS;
    }

    public static boolean isLaterGeneration(long term, long otherTerm) {
        return getGeneration(term) > getGeneration(otherTerm);
    }

    /** Returns a number that orders indexes of all generations. In generation 0 it equals {@code index}. */
    public static long qualifyIndex(long term, long index) {
        return (getGeneration(term) << INDEX_BITS) + index;
    }
}
