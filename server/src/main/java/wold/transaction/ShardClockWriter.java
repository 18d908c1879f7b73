package wold.transaction;

import java.util.function.Supplier;
import wold.ledger.LedgerPagePool;
import wold.routing.Router;
import wold.time.ClusterClock;
import wold.transaction.protocol.Command;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.TransactionSettings;

/**
 * Logs a shard's clock and its offset from cluster time during one term. A later leader so learns a cluster time that
 * includes all the time by which the ledger has aged, even if every node has restarted.
 */
final class ShardClockWriter {
    /** An idle shard's ledger expires by clock entries; they come this many times per retention period. */
    private static final int CLOCK_ENTRIES_PER_RETENTION = 60;

    private static final int MAX_OFFSET_ERROR_MILLIS = 1_000;

    private final ClusterClock clusterClock;
    private final LedgerPagePool ledgerPages;
    private final Supplier<TransactionSettings> settings;
    private final ShardLeader leader;
    private final boolean isMetadataGroup;
    private final long entryIntervalMillis;
    private long loggedOffsetMillis;
    private long clockEntryIndex;

    ShardClockWriter(
            Router router,
            ClusterClock clusterClock,
            LedgerPagePool ledgerPages,
            Supplier<TransactionSettings> settings,
            ShardLeader leader) {
        this.clusterClock = clusterClock;
        this.ledgerPages = ledgerPages;
        this.settings = settings;
        this.leader = leader;
        isMetadataGroup = leader.shard == router.getRanges().getMetadataShard();
        entryIntervalMillis = settings.get().tokenRetentionMillis() / CLOCK_ENTRIES_PER_RETENTION;
        loggedOffsetMillis = leader.ledger.getClockOffsetMillis();
    }

    /** Must precede the leader's first request. */
    void restoreClusterTime() {
        long clusterMillis = leader.getClockMillis() + loggedOffsetMillis;
        boolean isRestart = isMetadataGroup && !clusterClock.isSynchronized() && leader.ledger.getClockMillis() > 0;
        clusterClock.advanceTo(clusterMillis, isMetadataGroup && !isRestart);
        if (isRestart) {
            skipUnloggedTime();
        }
    }

    /**
     * Earlier processes counted on while this group could not log, for any duration. The skip commits before a stamp includes
     * it, so that the next restart skips further.
     */
    private void skipUnloggedTime() {
        loggedOffsetMillis = clusterClock.getMillis() - leader.getClockMillis() + ClusterClock.RESTART_SKIP_MILLIS;
        leader.awaitCommit(
                leader.appendCommand(new Command.SetClockOffset(loggedOffsetMillis), true),
                () -> clusterClock.advanceTo(leader.getClockMillis() + loggedOffsetMillis, true));
    }

    void appendDueEntries() {
        if ((leader.ledger.getRecordCount() == 0 && !isMetadataGroup) || mustSaveLogSpace()) {
            return;
        }
        leader.dateLimit.appendAwaitedLimit();
        long clusterMillis = clusterClock.getMillis();
        long clockMillis = leader.getClockMillis();
        if (clusterMillis - clockMillis > loggedOffsetMillis + MAX_OFFSET_ERROR_MILLIS) {
            loggedOffsetMillis = clusterMillis - clockMillis;
            leader.appendCommand(new Command.SetClockOffset(loggedOffsetMillis), false);
        } else if (leader.isCommitted(clockEntryIndex)
                && clockMillis - leader.ledger.getClockMillis() > getEntryIntervalMillis()) {
            leader.appendCommand(new Command.AdvanceClock(clockMillis), false);
            clockEntryIndex = leader.getTailPosition().index();
        }
    }

    /** A clock entry still follows any other entry, so that no time in the shard's state is ahead of its logged clock. */
    private boolean mustSaveLogSpace() {
        return leader.getTailPosition().index() == clockEntryIndex && leader.isQuorumLogSpaceLow();
    }

    /** A failover loses the time since the last entry, and a full ledger admits no writes that would log it. */
    private long getEntryIntervalMillis() {
        long ledgerBytes = ledgerPages.getNodeUsedBytes() + ledgerPages.getSpilledBytes();
        return ledgerBytes > settings.get().maxLedgerBytes() ? 0 : entryIntervalMillis;
    }
}
