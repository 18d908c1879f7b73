package wold.transaction.support;

import java.util.List;

/**
 * One loop's state and counters.
 *
 * @param markCount the items that are marked on the shards that this loop leads
 * @param resolvedLagMillis the age of the lowest resolved timestamp among this loop's replicas
 * @param voteCount the votes that are not yet dropped, over all of this loop's replicas
 * @param attemptCount the attempts that have not ended, over all of this loop's replicas
 * @param committedCount transactions that this loop's coordinators have decided to commit; likewise the next three
 * @param declinedCount transactions cancelled without a conflict
 * @param refusedCount writes that this loop's leaders have refused before any durable work
 * @param undecidedCount the writes that count toward admission control now
 * @param contendedKeys the items with the most recent conflicts, most contended first
 */
public record TransactionStatistics(
        long markCount,
        long oldestMarkMillis,
        long resolvedLagMillis,
        long voteCount,
        long attemptCount,
        long ledgerEntryCount,
        long ledgerBytes,
        long committedCount,
        long declinedCount,
        long conflictCount,
        long abandonedCount,
        long refusedCount,
        long undecidedCount,
        List<ContendedKey> contendedKeys) {

    /** An item key and its conflicts since it last went without one for ten seconds. */
    public record ContendedKey(byte[] key, long conflictCount) {}
}
