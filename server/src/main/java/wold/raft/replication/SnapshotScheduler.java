package wold.raft.replication;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import wold.raft.RaftLoop;

/**
 * Limits the number and the rate of one loop's snapshots to all peers. A dead node's replicas are rebuilt on many nodes,
 * but from few leaders (journal/four-billion-items.md).
 */
public final class SnapshotScheduler {
    /**
     * This many snapshots reach the rate limit. More would only finish later, while each retains its shard's log and keeps
     * compaction from freeing files.
     */
    private static final int MAX_STREAMING_SNAPSHOTS = 3;

    final ArrayDeque<Progress> waitingMembers = new ArrayDeque<>();
    final List<SnapshotSender> senders = new ArrayList<>();
    final SendCredit credit = new SendCredit();
    private final RaftLoop loop;

    public SnapshotScheduler(RaftLoop loop) {
        this.loop = loop;
    }

    /** Sends this tick's share. Called after the peers have sent their logs, which are discarded if they wait too long. */
    public void sendChunks() {
        credit.refillCredit(loop.nowNanos, loop.settings.catchUpWindowBytes(), loop.maxCatchUpBytesPerSecond);
        int uncheckedCount = waitingMembers.size();
        while (uncheckedCount-- > 0
                && !waitingMembers.isEmpty()
                && senders.size() < loop.settings.maxSnapshotCount()
                && senders.stream().filter(SnapshotSender::isStreaming).count() < MAX_STREAMING_SNAPSHOTS) {
            waitingMembers.remove().startSnapshot();
        }
        // A random first sender keeps one large snapshot from taking the whole credit until the others time out.
        int senderCount = senders.size();
        int firstSender = senderCount < 2 ? 0 : loop.context.random().nextInt(senderCount);
        for (int offset = 0; offset < senderCount; offset++) {
            senders.get((firstSender + offset) % senderCount).readNextChunk();
        }
    }
}
