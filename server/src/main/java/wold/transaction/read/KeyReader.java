package wold.transaction.read;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.item.KeyLayout;
import wold.runtime.ShardStore;
import wold.transaction.participant.Mark;
import wold.transaction.participant.TailItems;
import wold.transaction.participant.Vote;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.ItemVersions;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.RequestMemory;

/** Reads items by key. The commit behind a write mark may already have been reported, so a read waits for the mark, and a first pass returns it. */
final class KeyReader {
    private final ReadContext context;
    private final TailItems items;

    KeyReader(ReadContext context) {
        this.context = context;
        items = context.items();
    }

    void readInRounds(ShardLeader leader, Caller caller, Request.Keys keys) {
        new MultiShardKeyRead(
                        context.loop(),
                        context.router(),
                        context.timers(),
                        context.memory(),
                        context.settings(),
                        context.requests(),
                        keys,
                        caller,
                        context.createReservation(leader, caller, keys))
                .startRound();
    }

    /** Waits for one mark. Several hot items may never be free of marks together, so they are then read in rounds. */
    void readKeys(ShardRead read, Request.Keys selection, boolean hasWaitedForMark) {
        List<byte[]> keys = selection.keys();
        Runnable retry = () -> readKeys(read, selection, hasWaitedForMark);
        int knownBytes = sumKnownBytes(read.leader, keys);
        if (knownBytes > 0 && !read.hasExpired() && read.delayWithoutMemory(knownBytes, retry)) {
            return;
        }
        List<byte @Nullable []> values = getValues(read, keys, retry);
        if (values == null) {
            return;
        }
        Mark mark = null;
        for (int index = 0; mark == null && index < keys.size(); index++) {
            mark = items.findWriteMark(read.leader, keys.get(index));
        }
        if (mark == null) {
            completeKeys(read, selection, values, retry);
        } else if (hasWaitedForMark && keys.size() > 1) {
            readInRounds(read.leader, read.caller, selection);
        } else {
            read.awaitMark(mark, () -> readKeys(read, selection, true));
        }
    }

    int sumKnownBytes(ShardLeader leader, List<byte[]> keys) {
        int byteCount = 0;
        for (byte[] key : keys) {
            byteCount += items.getKnownBytes(leader, key);
        }
        return byteCount;
    }

    private void completeKeys(ShardRead read, Request.Keys selection, List<byte @Nullable []> values, Runnable retry) {
        var result = new Result.Items(values, new BitSet());
        // Release 0.4.0 could write a larger cluster map, and only a node that reads it can shrink it.
        if (PayloadSizes.getResultBytes(result) > RequestMemory.MAX_TRANSACTION_BYTES
                && !KeyLayout.isMetadataPrefix(KeyLayout.getPrefix(selection.getFirstKey()))) {
            if (!selection.allowSubset()) {
                read.leader.replyAfterConfirmation(read.caller, new Result.Refused(Result.Cause.TOO_LARGE));
                return;
            }
            values.removeLast();
            result.unread().set(values.size(), selection.keys().size());
            while (values.size() < selection.keys().size()) {
                values.add(null);
            }
        }
        read.completeRead(result, retry);
    }

    void collectKeys(ShardRead read, List<byte[]> keys, List<Mark> returnedMarks) {
        List<byte @Nullable []> values = getValues(read, keys, () -> collectKeys(read, keys, returnedMarks));
        if (values == null) {
            return;
        }
        List<ItemVersions> versions = new ArrayList<>(keys.size());
        for (int index = 0; index < values.size(); index++) {
            ItemVersions.PendingWrite pending = null;
            if (items.findWriteMark(read.leader, keys.get(index)) instanceof Vote vote) {
                returnedMarks.add(vote);
                pending = context.createPendingWrite(read.leader, keys.get(index), vote);
            }
            versions.add(new ItemVersions(values.get(index), pending));
        }
        read.onEvaluation.run();
        read.onResult.accept(new Result.Versions(versions));
    }

    /**
     * Returns the values without pending writes, through the one with which they exceed the limit of a transaction; or
     * null if the read has ended, or continues with {@code onLoaded}.
     */
    @SuppressWarnings("ReferenceEquality")
    private @Nullable List<byte @Nullable []> getValues(ShardRead read, List<byte[]> keys, Runnable onLoaded) {
        if (read.hasExpired() || read.awaitRecord(onLoaded)) {
            return null;
        }
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        for (int index = 0, byteCount = 0;
                index < keys.size() && byteCount <= RequestMemory.MAX_TRANSACTION_BYTES;
                index++) {
            if (read.leader.isTableDropped(keys.get(index))) {
                read.refuseRead(Result.Cause.TABLE_DELETED);
                return null;
            }
            byte[] value = items.getValue(read.leader, keys.get(index));
            if (value == ShardStore.NOT_CACHED) {
                items.loadItems(read.leader, keys, PayloadSizes.getKeyBytes(keys), onLoaded);
                return null;
            }
            values.add(value);
            byteCount += PayloadSizes.getItemBytes(value);
        }
        return values;
    }
}
