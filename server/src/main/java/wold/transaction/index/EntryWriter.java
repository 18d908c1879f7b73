package wold.transaction.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import wold.codec.ByteWriter;
import wold.item.KeyLayout;
import wold.runtime.LoopContext;
import wold.runtime.ShardStore;
import wold.time.TimerWheel;
import wold.transaction.loop.Admission;
import wold.transaction.participant.Mark;
import wold.transaction.participant.RecentEntries;
import wold.transaction.participant.TailItems;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.EntryWrite;
import wold.transaction.protocol.IndexRequest;
import wold.transaction.protocol.IndexResult;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Result;
import wold.transaction.replica.ShardLeader;

/**
 * Writes a backfill's entries without marking their items. An entry is current unless its item's writer has changed it since the backfill's timestamp,
 * or holds it now. A later writer replaces it.
 */
public final class EntryWriter {
    /** Changes are kept for one to two of these. That exceeds the lag of a resolved timestamp plus the time for one page. */
    private static final int EXPIRY_MILLIS = 5_000;

    private final LoopContext context;
    private final TimerWheel timers;
    private final Admission admission;
    private final ByteWriter scratch;
    private final TailItems items;

    public EntryWriter(
            LoopContext context, TimerWheel timers, Admission admission, ByteWriter scratch, TailItems items) {
        this.context = context;
        this.timers = timers;
        this.admission = admission;
        this.scratch = scratch;
        this.items = items;
    }

    @SuppressWarnings("ReferenceEquality")
    void writeEntries(ShardLeader leader, Caller caller, IndexRequest.WriteEntries request) {
        List<Operation> entries = request.entries();
        if (!leader.isAcceptingWork() || !entries.stream().allMatch(entry -> leader.ownsKey(entry.key()))) {
            leader.requestRetry(caller, false);
            return;
        }
        RecentEntries recent = trackEntries(leader);
        Result refusal = recent.coversChangesAfter(request.timestamp())
                ? admission.findBulkRefusal(caller, leader.lacksSpace(entries))
                : new Result.Refused(Result.Cause.STALE);
        if (refusal != null || leader.isTableDropped(entries.getFirst().key())) {
            leader.sendReply(caller, refusal == null ? new Result.Refused(Result.Cause.TABLE_DELETED) : refusal);
            return;
        }
        List<ItemChange> changes = new ArrayList<>(entries.size());
        List<Integer> outdatedIndexes = new ArrayList<>();
        List<Integer> duplicateIndexes = new ArrayList<>();
        List<byte[]> readKeys = new ArrayList<>();
        boolean needsLoad = false;
        int readBytes = 0;
        for (int index = 0; index < entries.size(); index++) {
            byte[] key = entries.get(index).key();
            EntryWrite write = EntryWrite.decode(entries.get(index).program());
            // The entries are sorted. Of two with one unique key, either can be outdated, so the second waits until the
            // first is stored.
            Mark mark = items.findConflictingMark(leader, entries.get(index));
            boolean mayBeOutdated = leader.hasRecord(key)
                    || (mark != null && !recent.isLaterMarkOfOtherItem(mark, key, write.ownerKeys()))
                    || recent.mayHaveChangedAfter(key, write.ownerKeys(), request.timestamp())
                    || (index > 0 && Arrays.equals(key, entries.get(index - 1).key()))
                    || readBytes > ShardStore.MAX_LOAD_BYTES;
            byte[] stored = null;
            if ((mayBeOutdated || KeyLayout.isUniqueEntry(key)) && readBytes <= ShardStore.MAX_LOAD_BYTES) {
                stored = items.getValue(leader, key);
                readKeys.add(key);
                readBytes += PayloadSizes.getItemBytes(stored);
            }
            // A marked entry can prove a duplicate, but cannot be written.
            mayBeOutdated |= mark != null && stored == null;
            if (stored == ShardStore.NOT_CACHED) {
                needsLoad = true;
            } else if (stored == null && !mayBeOutdated) {
                changes.add(new ItemChange(key, true, write.value()));
            } else if (stored == null || !write.ownsEntry(stored)) {
                (mayBeOutdated ? outdatedIndexes : duplicateIndexes).add(index);
            }
        }
        if (needsLoad) {
            items.loadItems(
                    leader,
                    readKeys,
                    PayloadSizes.getOperationBytes(entries),
                    () -> writeEntries(leader, caller, request));
            return;
        }
        for (int index : outdatedIndexes) {
            Operation entry = entries.get(index);
            recent.recordRefusal(
                    entry.key(),
                    EntryWrite.decode(entry.program()).ownerKeys(),
                    leader.getTailPosition().index());
        }
        appendChanges(leader, changes);
        var result = new Result.Index(new IndexResult.EntriesWritten(outdatedIndexes, duplicateIndexes));
        if (duplicateIndexes.isEmpty()) {
            leader.replyAfterCommit(caller, result);
        } else {
            leader.replyAfterConfirmation(caller, result);
        }
    }

    private void appendChanges(ShardLeader leader, List<ItemChange> changes) {
        if (!changes.isEmpty()) {
            var command =
                    new Command.Write(leader.timestamps.assignTimestamp(), ItemChange.encodeAll(changes, scratch));
            items.addWrite(leader, changes, leader.appendCommand(command, true));
            context.reachFaultPoint("backfill.afterEntriesAppended");
        }
    }

    /** Records the changes of entries for at least another {@link #EXPIRY_MILLIS}. */
    RecentEntries trackEntries(ShardLeader leader) {
        RecentEntries recent = leader.recentEntries == null ? createRecentEntries(leader) : leader.recentEntries;
        recent.extendLifetime();
        return recent;
    }

    private RecentEntries createRecentEntries(ShardLeader leader) {
        var recent = new RecentEntries(leader.timestamps.getLastTimestamp());
        leader.recentEntries = recent;
        timers.repeatUntil(EXPIRY_MILLIS, () -> {
            boolean isUsed = leader.isServing() && recent.expireChanges(leader.timestamps.getLastTimestamp());
            leader.recentEntries = isUsed ? recent : null;
            return !isUsed;
        });
        return recent;
    }
}
