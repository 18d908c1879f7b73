package wold.storage.cache;

/**
 * Predicts for each table whether the next key is absent. An absent key is settled by the key filter alone and a cached
 * one by the row cache alone, so asking the right one first saves a cache miss. A wrong prediction only costs that miss.
 */
final class TablePredictor {
    private static final int MAX_SCORE = 8;

    /** Saturating counters. Tables share one if their ids agree in the low bits. */
    private final byte[] scores = new byte[256];

    boolean predictsAbsent(int tableId) {
        return scores[tableId & (scores.length - 1)] > 0;
    }

    void recordLookup(int tableId, boolean wasAbsent) {
        int index = tableId & (scores.length - 1);
        scores[index] = (byte) Math.max(-MAX_SCORE, Math.min(MAX_SCORE, scores[index] + (wasAbsent ? 1 : -1)));
    }
}
