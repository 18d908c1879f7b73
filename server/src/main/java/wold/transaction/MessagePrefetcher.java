package wold.transaction;

import wold.transaction.coordinator.Attempt;
import wold.transaction.coordinator.AttemptTable;
import wold.transaction.participant.Participant;
import wold.transaction.participant.TailItems;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Request;
import wold.transaction.replica.ShardLeader;

/**
 * Reads the state that a batch of messages will need, which is cold in the CPU cache. Java has no prefetch instruction,
 * but the misses of a short loop overlap. So the messages are sorted by kind, and each loop follows one more reference
 * for all messages of one kind. See journal/commit-path-cpu.md.
 */
final class MessagePrefetcher {
    private final TailItems items;
    private final Participant participant;
    private final AttemptTable attempts;

    // The batch's messages of each kind, by their indexes.
    private final int[] submitIndexes = new int[MessageBatch.CAPACITY];
    private final int[] prepareIndexes = new int[MessageBatch.CAPACITY];
    private final long[] tokenLows = new long[MessageBatch.CAPACITY];
    private final int[] attemptHashes = new int[MessageBatch.CAPACITY];

    MessagePrefetcher(TailItems items, Participant participant, AttemptTable attempts) {
        this.items = items;
        this.participant = participant;
        this.attempts = attempts;
    }

    long prefetchState(ShardLeader[] leaders, Message.LeaderMessage[] messages, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += leaders[index].prefetchFields();
        }
        int submitCount = 0;
        int prepareCount = 0;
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
                participant.queueVotePrefetch(leader, resolve.attempt());
            } else if (messages[index] instanceof Message.Prepare prepare) {
                prepareIndexes[prepareCount++] = index;
                participant.queueVotePrefetch(leader, prepare.attempt());
                for (int position = 0; position < prepare.operations().size(); position++) {
                    items.queueItemPrefetch(
                            leader, prepare.operations().get(position).key());
                }
            } else if (messages[index] instanceof Message.Call call) {
                leader.queueAppendPrefetch();
                if (call.request() instanceof Request.Submit submit) {
                    tokenLows[submitCount] = submit.token().low();
                    submitIndexes[submitCount++] = index;
                    attempts.queueTokenPrefetch(submit.token());
                } else if (call.request() instanceof Request.Write write) {
                    items.queueItemPrefetch(leader, write.operation().key());
                }
            }
        }
        for (int index = 0; index < submitCount; index++) {
            sum += leaders[submitIndexes[index]].ledger.prefetchSlot(tokenLows[index]);
        }
        for (int index = 0; index < submitCount; index++) {
            ShardLeader leader = leaders[submitIndexes[index]];
            sum += leader.attempts.prefetchEnd() + attempts.prefetchSlot(leader.getTailPosition());
        }
        for (int index = 0; index < prepareCount; index++) {
            sum += leaders[prepareIndexes[index]].marks.prefetchEnd();
        }
        return sum
                + participant.prefetchQueued()
                + attempts.prefetchQueued()
                + attempts.prefetchAttempts(attemptHashes, reportCount);
    }
}
