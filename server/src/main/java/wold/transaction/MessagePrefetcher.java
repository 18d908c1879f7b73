package wold.transaction;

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

    private final TailItems items;
    private final AttemptTable attempts;
    private final Lookups tokens = new Lookups();
    /** The attempts and items of Prepares, which are expected to be absent. */
    private final Lookups newMarkKeys = new Lookups();

    private final Lookups resolvedVotes = new Lookups();
    private final long[] tokenLows = new long[MessageBatch.CAPACITY];
    private final int[] attemptHashes = new int[MessageBatch.CAPACITY];

    MessagePrefetcher(TailItems items, AttemptTable attempts) {
        this.items = items;
        this.attempts = attempts;
    }

    long prefetchState(ShardLeader[] leaders, Message.LeaderMessage[] messages, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += leaders[index].prefetchFields();
        }
        tokens.count = 0;
        newMarkKeys.count = 0;
        resolvedVotes.count = 0;
        int reportCount = 0;
        for (int index = 0; index < count; index++) {
            ShardLeader leader = leaders[index];
            if (messages[index] instanceof Message.VoteReport report) {
                int hash = Attempt.hashId(report.attempt());
                if (reportCount == 0 || attemptHashes[reportCount - 1] != hash) {
                    attemptHashes[reportCount++] = hash;
                }
                if (report.durable()) {
                    leader.queueAppendPrefetch();
                }
            } else if (messages[index] instanceof Message.Resolve resolve) {
                leader.queueAppendPrefetch();
                resolvedVotes.addLookup(index, VoteTable.hashAttempt(resolve.attempt()));
            } else if (messages[index] instanceof Message.Prepare prepare) {
                leader.queueAppendPrefetch();
                newMarkKeys.addLookup(index, VoteTable.hashAttempt(prepare.attempt()));
                for (int position = 0; position < prepare.operations().size(); position++) {
                    queueItem(leader, index, prepare.operations().get(position).key());
                }
            } else if (messages[index] instanceof Message.Call call) {
                leader.queueAppendPrefetch();
                if (call.request() instanceof Request.Submit submit) {
                    tokenLows[tokens.count] = submit.token().low();
                    tokens.addLookup(index, attempts.hashToken(submit.token()));
                } else if (call.request() instanceof Request.Write write) {
                    queueItem(leader, index, write.operation().key());
                }
            }
        }
        for (int index = 0; index < tokens.count; index++) {
            sum += leaders[tokens.messageIndexes[index]].ledger.prefetchSlot(tokenLows[index]);
        }
        for (int index = 0; index < tokens.count; index++) {
            ShardLeader leader = leaders[tokens.messageIndexes[index]];
            sum += leader.attempts.prefetchBucket(tokens.values[index])
                    + attempts.prefetchSlot(leader.getTailPosition());
        }
        return sum
                + prefetchBuckets(leaders, newMarkKeys)
                + prefetchVotes(leaders)
                + attempts.prefetchAttempts(attemptHashes, reportCount);
    }

    private void queueItem(ShardLeader leader, int messageIndex, byte[] key) {
        leader.store.queuePrefetch(key);
        newMarkKeys.addLookup(messageIndex, items.hashKey(key));
    }

    private static long prefetchBuckets(ShardLeader[] leaders, Lookups lookups) {
        long sum = 0;
        for (int index = 0; index < lookups.count; index++) {
            sum += leaders[lookups.messageIndexes[index]].marks.prefetchBucket(lookups.values[index]);
        }
        return sum;
    }

    private long prefetchVotes(ShardLeader[] leaders) {
        long sum = prefetchBuckets(leaders, resolvedVotes);
        int[] messageIndexes = resolvedVotes.messageIndexes;
        int[] values = resolvedVotes.values;
        for (int index = 0; index < resolvedVotes.count; index++) {
            sum += leaders[messageIndexes[index]].marks.prefetchKey(
                    leaders[messageIndexes[index]].marks.prefetchBucket(values[index]));
        }
        for (int index = 0; index < resolvedVotes.count; index++) {
            SweepList<Mark> marks = leaders[messageIndexes[index]].marks;
            values[index] = marks.seekKey(values[index]) ? marks.getKeyElementIndex() : -1;
        }
        for (int index = 0; index < resolvedVotes.count; index++) {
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
