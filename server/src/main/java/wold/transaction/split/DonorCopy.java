package wold.transaction.split;

import java.util.function.Consumer;
import wold.codec.ByteWriter;
import wold.item.HashRange;
import wold.item.ShardRanges;
import wold.item.ShardSplit;
import wold.ledger.LedgerExport;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.SplitBatch;
import wold.transaction.replica.ShardState;

/**
 * One session in which a recovery copies a child's rows from a donor: a replica of an ancestor that does not lead, and that stores rows
 * which the ancestor's longest log has discarded. The donor's log may be uncommitted, so a temporary state applies it above an
 * {@link OverlayStore}.
 */
public final class DonorCopy {
    private static final int POLL_MILLIS = 500;

    /** The replica that is read. */
    public interface Donor {
        int getShard();

        ShardState getState();

        /** Returns whether {@link #getState} is still the replica's state, and has applied no further entry. */
        boolean isUnchanged();

        /** Applies to {@code target} the commands that follow {@link #getState}. */
        void applyCommands(ShardState target);
    }

    private final SplitContext context;
    private final SplitMap map;
    private final Donor donor;
    private final Runnable onStopped;
    private final int child;
    private final HashRange childRange;
    private final HashRange copiedRange;
    private final ShardState state;

    /** Its shard is a nonce above all shard ids, so that the child accepts the session after any other. */
    private final Position session;

    private long nextSequence = SplitBatch.OPENING_SEQUENCE + 1;
    private boolean isStopped;

    DonorCopy(SplitContext context, SplitMap map, ShardSplit split, Donor donor, Runnable onStopped) {
        this.context = context;
        this.map = map;
        this.donor = donor;
        this.onStopped = onStopped;
        child = split.child();
        childRange = map.getRanges().getRange(child);
        copiedRange = map.getRanges().getTransferredRange(split);
        var store = new OverlayStore(donor.getState().getStore(), this::isRunning);
        state = new ShardState(
                donor.getShard(),
                store,
                new ByteWriter(0),
                context.createLedger().apply(store),
                null,
                map::isVersion6Active);
        session =
                new Position(context.loop().random().nextInt(ShardRanges.MAX_SHARD_COUNT + 1, Integer.MAX_VALUE), 1, 1);
    }

    int getChild() {
        return child;
    }

    boolean isRunning() {
        ShardSplit split = map.getRanges().findSplit(child);
        return !isStopped && donor.isUnchanged() && split != null && split.awaitsDonor();
    }

    void startCopy() {
        context.timers().repeatUntil(POLL_MILLIS, () -> {
            if (!isRunning()) {
                stopCopy();
            }
            return isStopped;
        });
        donor.getState().saveState(new ByteWriter(0));
        state.loadState(() -> {
            donor.applyCommands(state);
            state.endBatch();
            openSession();
        });
    }

    void stopCopy() {
        if (!isStopped) {
            isStopped = true;
            state.close();
            onStopped.run();
        }
    }

    private void openSession() {
        sendBatch(SplitBatch.createOpening(session, ItemChange.NO_CHANGES), result -> {
            if (result == Result.Imported.CLEARING) {
                openSession();
            } else {
                sendNextBatch(new RowExport(state, copiedRange), SplitParent.exportRecords(state, copiedRange));
            }
        });
    }

    private void sendNextBatch(RowExport rows, LedgerExport records) {
        SplitParent.readPage(rows, records, (changes, ledger) -> {
            var batch = new SplitBatch(session, nextSequence++, changes.toByteArray(), ledger);
            sendBatch(
                    rows.hasUnreadRows() || !records.hasReadAllRecords()
                            ? batch
                            : batch.withInheritedState(state.encodeInheritedState(childRange)),
                    _ -> sendNextBatch(rows, records));
        });
    }

    /** The session ends once the child has its range, or has rejected a batch. */
    private void sendBatch(SplitBatch batch, Consumer<Result> onAccepted) {
        context.sendToChild(child, new Request.Import(batch), this::isRunning, result -> {
            if (result == Result.Imported.ACTIVE || result == Result.Imported.REJECTED) {
                stopCopy();
            } else {
                onAccepted.accept(result);
            }
        });
    }
}
