package wold.transaction;

import java.util.BitSet;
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

    /** Lookups of one kind: the index of each one's message, and its hash. */
    private static final class Lookups {
        final int[] messageIndexes = new int[4 * MessageBatch.CAPACITY];
        final int[] values = new int[messageIndexes.length];
        int count;

        void addLookup(int messageIndex, int hash) {
            if (count < values.length) {
                messageIndexes[count] = messageIndex;
                values[count++] = hash;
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
    private final int[] attemptHashes = new int[MessageBatch.CAPACITY];
    private int attemptCount;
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
        attemptCount = 0;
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
                + attempts.prefetchAttempts(attemptHashes, attemptCount);
    }

    private void queueLookups(ShardLeader leader, int messageIndex, Message.LeaderMessage message) {
        boolean isCoordinator = false;
        if (message instanceof Message.VoteReport report) {
            isCoordinator = true;
            int hash = Attempt.hashId(report.attempt());
            if (attemptCount == 0 || attemptHashes[attemptCount - 1] != hash) {
                attemptHashes[attemptCount++] = hash;
            }
        } else if (message instanceof Message.Resolve resolve) {
            markKeys.addLookup(messageIndex, VoteTable.hashAttempt(resolve.attempt()));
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
            sum += (isCoordinator ? leader.attempts : leader.marks).prefetchEnd();
        }
        return sum;
    }

    private long prefetchTokens(ShardLeader[] leaders) {
        long sum = 0;
        for (int index = 0; index < tokens.count; index++) {
            ShardLeader leader = leaders[tokens.messageIndexes[index]];
            sum += leader.ledger.prefetchSlot(tokenLows[index]) + leader.attempts.prefetchBucket(tokens.values[index]);
        }
        for (int index = 0; index < tokens.count; index++) {
            sum += attempts.prefetchSlot(leaders[tokens.messageIndexes[index]].getTailPosition());
        }
        return sum;
    }

    private long prefetchMarks(ShardLeader[] leaders) {
        int[] messageIndexes = markKeys.messageIndexes;
        int[] values = markKeys.values;
        long sum = 0;
        for (int index = 0; index < markKeys.count; index++) {
            sum += leaders[messageIndexes[index]].marks.prefetchBucket(values[index]);
        }
        // The remaining passes follow only the keys that may be present.
        int count = 0;
        for (int index = 0; index < markKeys.count; index++) {
            messageIndexes[count] = messageIndexes[index];
            values[count] = values[index];
            count += leaders[messageIndexes[index]].marks.mayContainKey(values[index]) ? 1 : 0;
        }
        for (int index = 0; index < count; index++) {
            sum += leaders[messageIndexes[index]].marks.prefetchNewestKey(values[index]);
        }
        for (int index = 0; index < count; index++) {
            SweepList<Mark> marks = leaders[messageIndexes[index]].marks;
            values[index] = marks.seekKey(values[index]) ? marks.getKeyElementIndex() : -1;
        }
        for (int index = 0; index < count; index++) {
            sum += values[index] < 0
                    ? 0
                    : leaders[messageIndexes[index]]
                            .marks
                            .getElement(values[index])
                            .prefetchFields();
        }
        return sum;
    }
}
