package wold.transaction.split;

import static wold.transaction.split.SplitContext.RETRY_DELAY_MILLIS;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.codec.ByteWriter;
import wold.item.HashRange;
import wold.item.ShardRanges;
import wold.item.ShardSplit;
import wold.item.ShardSplit.Phase;
import wold.ledger.LedgerExport;
import wold.raft.Replica;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.SplitBatch;
import wold.transaction.replica.AppliedRange.PastSplit;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.ShardState;

/**
 * Runs one split on its parent's leader, for one term (docs/contributors/splits.md). Nothing before {@link Command.Split} is logged in the
 * parent, so a new leader without that entry serves the whole range, and starts a new session. After a recovery, an earlier ancestor
 * can take the parent's place, or the child itself once a {@link DonorCopy} has ended; neither logs {@code Split}.
 */
final class SplitParent {
    private static final Logger LOGGER = LoggerFactory.getLogger(SplitParent.class);

    /** One batch is in flight, so this and the round trip set the rate of the copy. */
    private static final int PAGE_BYTES = 256 << 10;

    private static final int MAX_CHANGED_BYTES_PER_BATCH = 4 * PAGE_BYTES;

    /** A session that falls this far behind the writes is abandoned. */
    private static final int MAX_BACKLOG_BYTES = 16 << 20;

    /** Outlasts the restart of a node. */
    private static final int ABANDON_TIMEOUT_MILLIS = 20_000;

    private static final int ANNOUNCEMENT_INTERVAL_MILLIS = 500;
    private static final int MIN_DRAIN_TIMEOUT_MILLIS = 350;
    private static final int MAX_DRAIN_TIMEOUT_MILLIS = 3_000;
    private static final int DRAIN_INTERVAL_MILLIS = 2_000;

    private final SplitContext context;
    private final SplitMap map;
    private final Replica replica;
    private final ShardLeader leader;
    private final ShardSplit split;
    private final HashRange childRange;

    /** Exceeds {@link #childRange} if a reset repeats a split whose child has split too, and so must pass rows on. */
    private final HashRange copiedRange;

    private final long startMillis;
    private long sessionCount;
    private long progressMillis;

    private boolean acceptsLaggingVoter;

    private boolean isStopped;

    SplitParent(
            SplitContext context,
            SplitMap map,
            Replica replica,
            ShardLeader leader,
            ShardSplit split,
            ShardRanges ranges) {
        this.context = context;
        this.map = map;
        this.replica = replica;
        this.leader = leader;
        this.split = split;
        copiedRange = ranges.getTransferredRange(split);
        childRange = split.isPublished() ? ranges.getRange(split.child()) : copiedRange;
        startMillis = context.timers().getNowMillis();
        progressMillis = startMillis;
    }

    /** Call it once the map lists the split as abandoned. No drain can have started. */
    void stopSplit() {
        LOGGER.warn(
                "shard={} has abandoned its split, because child={} lacked a leader, a current voter, disk space or ledger memory, or fell behind the writes",
                leader.shard,
                split.child());
        stopWork();
    }

    /** Also ends a drain, whose split a recovery can have removed from the map. */
    void stopWork() {
        isStopped = true;
        leader.limitServedHashes(HashRange.HASH_COUNT);
        leader.state.setChangeListener(null);
    }

    boolean isStopped() {
        return isStopped;
    }

    private boolean isParent() {
        return leader.shard == split.parent();
    }

    private boolean hasDiscardedRows() {
        return leader.state.getSplits().hasDiscardedHash(split.splitHash());
    }

    private boolean isRunning() {
        return leader.isServing() && !isStopped;
    }

    void startSplit() {
        monitorProgress();
        resumeSplit();
    }

    /** Continues from the parent's applied state. */
    private void resumeSplit() {
        List<PastSplit> pastSplits = leader.state.getSplits().getPastSplits();
        PastSplit past = pastSplits.stream()
                .filter(other -> other.child() == split.child())
                .findFirst()
                .orElse(null);
        if (past == null) {
            if (!isParent() && hasDiscardedRows()) {
                finishSplit(0, split.timestamp());
            } else {
                new Session().openSession();
            }
            return;
        }

        reportPhase(Phase.PUBLISHED, past.timestamp(), () -> {});
        scheduleAnnouncement();
        SplitBatch handover = leader.state.getSplits().getHandover();
        if (handover == null || hasDiscardedRows()) {
            finishSplit(past.index(), past.timestamp());
            return;
        }
        sendRequest(new Request.Import(handover), result -> {
            if (result == Result.Imported.ACTIVE) {
                finishSplit(past.index(), past.timestamp());
            } else {
                // A reset has made the child lose batches.
                new Session().openSession();
            }
        });
    }

    /** The upper half must not depend on the metadata group. */
    private void scheduleAnnouncement() {
        if (!map.getRanges().isPublished(split.child())) {
            runLater(ANNOUNCEMENT_INTERVAL_MILLIS, () -> {
                map.announceHandover(split.child());
                scheduleAnnouncement();
            });
        }
    }

    /**
     * A child can lack a leader permanently, because its first election may need every voter. A lagging voter gets the duration
     * of the copy in addition to the timeout.
     */
    private void monitorProgress() {
        long stallMillis = context.timers().getNowMillis() - progressMillis;
        ShardSplit current = map.getRanges().findSplit(split.child());
        if (current == null || current.phase().compareTo(Phase.FINISHED) >= 0) {
            return;
        }
        if (stallMillis >= ABANDON_TIMEOUT_MILLIS + progressMillis - startMillis) {
            if (current.phase() != Phase.COPYING) {
                // An earlier leader may have committed Split, so the map refuses an abandonment.
                acceptsLaggingVoter = true;
                return;
            }
            context.loop().reachFaultPoint("split.beforeAbandonment");
            map.reportProgress(
                    split.withProgress(Phase.ABANDONED, context.loop().clock().getWallMillis()), _ -> {});
        }
        runLater(DRAIN_INTERVAL_MILLIS, this::monitorProgress);
    }

    /** An attempt answers for its token until it ends, which the child replaces by expiring nothing. */
    private void finishSplit(long splitIndex, long timestamp) {
        waitUntil(
                RETRY_DELAY_MILLIS,
                () -> leader.state.findFinishedIndex(replica.getAppliedIndex()) >= splitIndex,
                () -> sendRequest(new Request.FinishSplit(), result -> {
                    if (result == Result.Imported.REJECTED && !hasDiscardedRows()) {
                        // A reset has made the child lose its range.
                        resumeSplit();
                        return;
                    }
                    context.loop().reachFaultPoint("split.beforeFinish");
                    map.reportProgress(split.withProgress(Phase.FINISHED, timestamp), isReported -> {
                        isStopped |= isReported;
                        // The child is asked again, because it can lose its disks while the map is unavailable.
                        runLater(RETRY_DELAY_MILLIS, () -> finishSplit(splitIndex, timestamp));
                    });
                }));
    }

    private void reportPhase(Phase phase, long timestamp, Runnable onReported) {
        map.reportProgress(
                split.withProgress(phase, timestamp),
                isReported -> runLater(
                        isReported ? 0 : RETRY_DELAY_MILLIS,
                        isReported ? onReported : () -> reportPhase(phase, timestamp, onReported)));
    }

    private void sendRequest(Request request, Consumer<Result> callback) {
        context.sendToChild(split.child(), request, this::isRunning, callback);
    }

    /** Returns an export of the records that may belong to {@code copiedRange}. */
    static LedgerExport exportRecords(ShardState state, HashRange copiedRange) {
        return new LedgerExport(
                state.getLedger(),
                (token, outcome) ->
                        Outcome.findOwnerHash(token, outcome).stream().allMatch(copiedRange::containsHash));
    }

    /** Passes the rows and the ledger records of the next batch. */
    static void readPage(RowExport rows, LedgerExport records, BiConsumer<ByteWriter, byte[]> onRead) {
        records.readRecords(2 * PAGE_BYTES, ledger -> {
            var changes = new ByteWriter(0);
            rows.readRows(changes, ledger.length < PAGE_BYTES ? PAGE_BYTES : 0, () -> onRead.accept(changes, ledger));
        });
    }

    private void waitUntil(int pollMillis, BooleanSupplier condition, Runnable action) {
        if (condition.getAsBoolean()) {
            action.run();
        } else {
            runLater(pollMillis, () -> waitUntil(pollMillis, condition, action));
        }
    }

    private void runLater(int delayMillis, Runnable action) {
        context.timers().scheduleTask(delayMillis, () -> {
            if (isRunning()) {
                action.run();
            }
        });
    }

    /** Passes whether all present votes and attempts were resolved, and the results applied, within {@code timeoutMillis}. */
    private void awaitPendingWork(long timeoutMillis, Consumer<Boolean> callback) {
        long deadlineMillis = context.timers().getNowMillis() + timeoutMillis;
        long index = replica.getLastIndex();
        BooleanSupplier isDrained = () -> {
            replica.requestApply();
            return leader.state.advanceDecidedIndex(replica.getAppliedIndex()) >= index
                    && leader.state.advanceResolvedIndex(replica.getAppliedIndex()) >= index;
        };
        waitUntil(
                0,
                () -> {
                    replica.expediteEntries();
                    return isDrained.getAsBoolean() || context.timers().getNowMillis() >= deadlineMillis;
                },
                () -> callback.accept(isDrained.getAsBoolean()));
    }

    /** One copy from the start: the ledger, the stored rows, and then the changes of both until a drain succeeds. */
    private final class Session {
        private final Position id = leader.getPosition(++sessionCount);
        private final RowExport rows = new RowExport(leader.state, copiedRange);
        private final LedgerExport records = exportRecords(leader.state, copiedRange);
        private long nextSequence = SplitBatch.OPENING_SEQUENCE + 1;

        /** Positive once a drain may start. */
        private long drainTimeoutMillis;

        private long minUnreadRecordBytes = Long.MAX_VALUE;
        private boolean hasCopiedRows;

        /** Whether every voter has the copy, so that the child tolerates the same faults as the parent. */
        private boolean isChildReplicated;

        private boolean isMeasuring;
        private boolean hasOverflowed;

        void openSession() {
            sendRequest(new Request.Import(SplitBatch.createOpening(id, ItemChange.NO_CHANGES)), result -> {
                if (result == Result.Imported.CLEARING) {
                    progressMillis = context.timers().getNowMillis();
                    openSession();
                } else {
                    leader.state.setChangeListener(this::recordChange);
                    handleReply(result);
                }
            });
        }

        private void recordChange(ItemChange change) {
            hasOverflowed |= rows.getChangedBytes() > MAX_BACKLOG_BYTES;
            if (!hasOverflowed) {
                rows.recordChange(change);
            }
        }

        private void handleReply(Result result) {
            isChildReplicated |= acceptsLaggingVoter || (result == Result.Imported.REPLICATED && hasCopiedRows);
            hasCopiedRows = !rows.hasUnreadRows();
            long unreadRecordBytes = records.getUnreadBytes();
            // A copy that the ledger's growth outpaces would never end.
            boolean isOutpaced = unreadRecordBytes > Math.max(MAX_CHANGED_BYTES_PER_BATCH, minUnreadRecordBytes);
            minUnreadRecordBytes = Math.min(minUnreadRecordBytes, unreadRecordBytes);
            if (!isOutpaced && (isChildReplicated || rows.hasUnreadRows())) {
                progressMillis = context.timers().getNowMillis();
            }

            if (result == Result.Imported.ACTIVE && !isParent()) {
                leader.state.setChangeListener(null);
                finishSplit(replica.getLastIndex(), split.timestamp());
            } else if (result == Result.Imported.ACTIVE) {
                // A reset has made the parent lose its Split.
                drainTimeoutMillis = MAX_DRAIN_TIMEOUT_MILLIS;
                reportPhase(Phase.COPIED, 0, this::drainRange);
            } else if (result == Result.Imported.REJECTED || hasOverflowed) {
                leader.state.setChangeListener(null);
                runLater(DRAIN_INTERVAL_MILLIS, () -> new Session().openSession());
            } else if (rows.hasUnreadRows()
                    || rows.getChangedBytes() + unreadRecordBytes > MAX_CHANGED_BYTES_PER_BATCH) {
                sendBatch();
            } else if (drainTimeoutMillis > 0 && !leader.hasOpenSnapshot && leader.isAcceptingWork()) {
                drainRange();
            } else if (leader.hasOpenSnapshot || !isChildReplicated) {
                drainTimeoutMillis = 0;
                runLater(RETRY_DELAY_MILLIS, this::sendBatch);
            } else {
                measureDrain(0);
                sendBatch();
            }
        }

        private void sendBatch() {
            readPage(rows, records, (changes, ledger) -> {
                if (isRunning()) {
                    rows.writeChanges(changes, MAX_CHANGED_BYTES_PER_BATCH);
                    sendRequest(
                            new Request.Import(new SplitBatch(id, nextSequence++, changes.toByteArray(), ledger)),
                            this::handleReply);
                }
            });
        }

        /** Without pausing any key, checks that a drain would end. The phase COPIED then excludes an abandonment, and shows that the map is writable. */
        private void measureDrain(int delayMillis) {
            if (isMeasuring) {
                return;
            }
            isMeasuring = true;
            runLater(delayMillis, () -> {
                long trialStartMillis = context.timers().getNowMillis();
                awaitPendingWork(MAX_DRAIN_TIMEOUT_MILLIS / 2, isDrained -> {
                    long elapsedMillis = context.timers().getNowMillis() - trialStartMillis;
                    reportPhase(Phase.COPIED, 0, () -> {
                        isMeasuring = false;
                        drainTimeoutMillis = isDrained ? Math.max(MIN_DRAIN_TIMEOUT_MILLIS, 2 * elapsedMillis) : 0;
                    });
                });
            });
        }

        private void drainRange() {
            long drainStartMillis = context.timers().getNowMillis();
            leader.limitServedHashes(childRange.start());
            context.loop().reachFaultPoint("split.afterDrainStart");
            awaitPendingWork(
                    drainTimeoutMillis,
                    isDrained -> records.readRecords(3 * MAX_CHANGED_BYTES_PER_BATCH, ledger -> {
                        if (!isRunning()) {
                            return;
                        }
                        var changes = new ByteWriter(0);
                        rows.writeChanges(changes, 3 * MAX_CHANGED_BYTES_PER_BATCH);
                        var batch = new SplitBatch(id, nextSequence++, changes.toByteArray(), ledger);
                        if (isDrained
                                && records.hasReadAllRecords()
                                && !hasOverflowed
                                && rows.getChangedBytes() == 0
                                && !leader.hasOpenSnapshot) {
                            appendSplit(batch, drainStartMillis);
                        } else {
                            leader.limitServedHashes(HashRange.HASH_COUNT);
                            drainTimeoutMillis = 0;
                            measureDrain(DRAIN_INTERVAL_MILLIS);
                            sendRequest(new Request.Import(batch), this::handleReply);
                        }
                    }));
        }

        private void appendSplit(SplitBatch lastBatch, long drainStartMillis) {
            leader.state.setChangeListener(null);
            if (!isParent()) {
                byte[] inheritedState = leader.state.encodeInheritedState(childRange);
                sendRequest(new Request.Import(lastBatch.withInheritedState(inheritedState)), this::handleReply);
                return;
            }
            leader.timestamps.advanceTo(split.timestamp());
            long timestamp = split.isPublished() ? split.timestamp() : leader.timestamps.assignTimestamp();
            long index = leader.appendCommand(
                    new Command.Split(split.child(), childRange, timestamp, rows.listKeySpaceIds(), lastBatch), true);
            leader.shrinkRange(childRange.start());
            context.loop().reachFaultPoint("split.afterSplitAppended");

            waitUntil(
                    0,
                    () -> {
                        replica.requestApply();
                        return leader.isApplied(index);
                    },
                    () -> {
                        LOGGER.info(
                                "shard={} has handed over to child={} after batchCount={}, pauseMillis={}",
                                leader.shard,
                                split.child(),
                                lastBatch.sequence(),
                                context.timers().getNowMillis() - drainStartMillis);
                        context.loop().reachFaultPoint("split.afterSplitApplied");
                        resumeSplit();
                    });
        }
    }
}
