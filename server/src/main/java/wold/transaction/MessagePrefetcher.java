package wold.transaction;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import wold.transaction.contention.ContentionTracker;
import wold.transaction.coordinator.Attempt;
import wold.transaction.coordinator.AttemptTable;
import wold.transaction.participant.Mark;
import wold.transaction.participant.TailItems;
import wold.transaction.participant.VoteTable;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Request;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.SweepList;

/**
 * Reads the state that a batch of messages will need, which is cold in the CPU cache. Java has no prefetch instruction,
 * but the misses of a short loop overlap. So the messages are sorted by kind, and each loop follows one more reference
 * for all messages of one kind. See journal/commit-path-cpu.md.
 */
final class MessagePrefetcher {
    /** Fewer cache misses cost less than reading the whole filters. */
    private static final int MIN_FILTER_LOOKUP_COUNT = 12;

    /** Lookups of one kind: the index of each one's message, and its hash or log index. */
    private static final class Lookups {
        final int[] messageIndexes = new int[4 * MessageBatch.CAPACITY];
        final long[] values = new long[messageIndexes.length];
        int count;

        void addLookup(int messageIndex, long value) {
            if (count < values.length) {
                messageIndexes[count] = messageIndex;
                values[count++] = value;
            }
        }
    }

    private final ContentionTracker contention;
    private final TailItems items;
    private final AttemptTable attempts;
    /** Two bits for each shard: whether its state as a coordinator, and as a participant, was read in this iteration. */
    private final BitSet warmRoles = new BitSet();

    private final Lookups coldCoordinators = new Lookups();
    private final Lookups coldParticipants = new Lookups();
    private final Lookups tokens = new Lookups();
    private final Lookups markKeys = new Lookups();
    private final long[] tokenLows = new long[MessageBatch.CAPACITY];
    private final Lookups attemptIndexes = new Lookups();
    private final Lookups voteIndexes = new Lookups();
    private boolean areFiltersWarm;

    MessagePrefetcher(ContentionTracker contention, TailItems items, AttemptTable attempts) {
        this.contention = contention;
        this.items = items;
        this.attempts = attempts;
    }

    /** Little of the CPU cache survives the loop's sleep. */
    void endIteration() {
        warmRoles.clear();
        areFiltersWarm = false;
    }

    long prefetchState(ShardLeader[] leaders, Message.LeaderMessage[] messages, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += leaders[index].prefetchFields();
        }
        coldCoordinators.count = 0;
        coldParticipants.count = 0;
        tokens.count = 0;
        markKeys.count = 0;
        attemptIndexes.count = 0;
        voteIndexes.count = 0;
        for (int index = 0; index < count; index++) {
            queueLookups(leaders[index], index, messages[index]);
        }
        if (!areFiltersWarm && markKeys.count + tokens.count >= MIN_FILTER_LOOKUP_COUNT) {
            areFiltersWarm = true;
            sum += contention.prefetchFilters();
        }
        return sum
                + prefetchShards(leaders, coldCoordinators, true)
                + prefetchShards(leaders, coldParticipants, false)
                + prefetchTokens(leaders)
                + prefetchMarks(leaders)
                + prefetchElements(leaders);
    }

    private void queueLookups(ShardLeader leader, int messageIndex, Message.LeaderMessage message) {
        boolean isCoordinator = false;
        if (message instanceof Message.VoteReport report) {
            isCoordinator = true;
            attemptIndexes.addLookup(messageIndex, report.attempt().index());
        } else if (message instanceof Message.Resolve resolve) {
            if (resolve.voteId() != null) {
                voteIndexes.addLookup(messageIndex, resolve.voteId().index());
            }
        } else if (message instanceof Message.Prepare prepare) {
            markKeys.addLookup(messageIndex, VoteTable.hashAttempt(prepare.attempt()));
            for (int index = 0; index < prepare.operations().size(); index++) {
                queueItem(leader, messageIndex, prepare.operations().get(index).key());
            }
        } else if (message instanceof Message.Call call) {
            if (call.request() instanceof Request.Submit submit) {
                isCoordinator = true;
                tokenLows[tokens.count] = submit.token().low();
                tokens.addLookup(messageIndex, attempts.hashToken(submit.token()));
            } else if (call.request() instanceof Request.Write write) {
                queueItem(leader, messageIndex, write.operation().key());
            } else if (call.request() instanceof Request.Read(Request.Keys selection)) {
                selection.keys().forEach(key -> queueItem(leader, messageIndex, key));
            }
        }
        int roleBit = 2 * leader.shard + (isCoordinator ? 0 : 1);
        if (!warmRoles.get(roleBit)) {
            warmRoles.set(roleBit);
            (isCoordinator ? coldCoordinators : coldParticipants).addLookup(messageIndex, 0);
        }
    }

    private void queueItem(ShardLeader leader, int messageIndex, byte[] key) {
        leader.store.queuePrefetch(key);
        markKeys.addLookup(messageIndex, items.hashKey(key));
    }

    private static long prefetchShards(ShardLeader[] leaders, Lookups lookups, boolean isCoordinator) {
        long sum = 0;
        for (int index = 0; index < lookups.count; index++) {
            ShardLeader leader = leaders[lookups.messageIndexes[index]];
            leader.queueAppendPrefetch();
            sum += isCoordinator
                    ? leader.attempts.getElementCount() + leader.ledger.prefetchIndex()
                    : leader.marks.getElementCount();
        }
        for (int index = 0; index < lookups.count; index++) {
            ShardLeader leader = leaders[lookups.messageIndexes[index]];
            sum += (isCoordinator ? leader.attempts : leader.marks).prefetchArrays();
        }
        return sum;
    }

    private long prefetchTokens(ShardLeader[] leaders) {
        long sum = 0;
        for (int index = 0; index < tokens.count; index++) {
            ShardLeader leader = leaders[tokens.messageIndexes[index]];
            sum += leader.ledger.prefetchSlot(tokenLows[index])
                    + leader.attempts.prefetchBucket((int) tokens.values[index]);
        }

        return sum;
    }

    private long prefetchMarks(ShardLeader[] leaders) {
        long sum = 0;
        for (int index = 0; index < markKeys.count; index++) {
            sum += leaders[markKeys.messageIndexes[index]].marks.prefetchBucket((int) markKeys.values[index]);
        }
        return sum;
    }

    private long prefetchElements(ShardLeader[] leaders) {
        List<Attempt> foundAttempts = new ArrayList<>(attemptIndexes.count);
        List<Mark> foundVotes = new ArrayList<>(voteIndexes.count);
        long sum = findElements(leaders, attemptIndexes, leader -> leader.attempts, foundAttempts)
                + findElements(leaders, voteIndexes, leader -> leader.marks, foundVotes);
        for (int index = 0; index < foundVotes.size(); index++) {
            sum += foundVotes.get(index).prefetchFields();
        }
        for (int index = 0; index < foundAttempts.size(); index++) {
            sum += foundAttempts.get(index).prefetchFields();
        }
        for (int index = 0; index < foundAttempts.size(); index++) {
            sum += foundAttempts.get(index).prefetchReferences();
        }
        for (int index = 0; index < foundAttempts.size(); index++) {
            sum += foundAttempts.get(index).prefetchParts();
        }
        return sum;
    }

    private static <T> long findElements(
            ShardLeader[] leaders, Lookups logIndexes, Function<ShardLeader, SweepList<T>> getList, List<T> found) {
        long sum = 0;
        for (int index = 0; index < logIndexes.count; index++) {
            SweepList<T> list = getList.apply(leaders[logIndexes.messageIndexes[index]]);
            sum += list.prefetchSlot(list.estimateSlot(logIndexes.values[index]));
        }
        for (int index = 0; index < logIndexes.count; index++) {
            SweepList<T> list = getList.apply(leaders[logIndexes.messageIndexes[index]]);
            list.copyElement(list.findSlot(logIndexes.values[index]), found);
        }
        return sum;
    }
}
