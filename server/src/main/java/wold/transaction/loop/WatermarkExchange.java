package wold.transaction.loop;

import java.util.BitSet;
import java.util.stream.IntStream;
import wold.routing.Router;
import wold.runtime.LoopContext;
import wold.time.TimerWheel;
import wold.transaction.protocol.Message;

/**
 * Spreads {@link Watermarks} through a tree of two levels, for clusters in which a report to every waiting node would
 * take seconds. The leader of the first shard of each group collects for that group, and the leader of shard 0 for the
 * groups. A collector answers each report with every watermark that it knows.
 */
public final class WatermarkExchange {
    private static final int INTERVAL_MILLIS = 200;
    private static final int GROUP_SHARD_COUNT = 32;
    /** More than the four rounds in which a watermark travels from one group to another. */
    private static final int ROUNDS_PER_REQUEST = 10;

    private final LoopContext context;
    private final Router router;
    private final TimerWheel timers;
    private final Watermarks watermarks;
    private final MessageSender sender;
    private final BitSet ledShards;
    private int remainingRoundCount;

    WatermarkExchange(
            LoopContext context,
            Router router,
            TimerWheel timers,
            Watermarks watermarks,
            MessageSender sender,
            BitSet ledShards) {
        this.context = context;
        this.router = router;
        this.timers = timers;
        this.watermarks = watermarks;
        this.sender = sender;
        this.ledShards = ledShards;
    }

    /** An idle loop exchanges nothing. */
    void requestRounds() {
        if (remainingRoundCount == 0) {
            timers.repeatUntil(INTERVAL_MILLIS, this::sendReport);
        }
        remainingRoundCount = ROUNDS_PER_REQUEST;
    }

    public void answerReport(int senderId, int collectorShard, int senderLoopIndex) {
        if (ledShards.get(collectorShard)) {
            requestRounds();
            sender.sendMessage(senderId, senderLoopIndex, watermarks.createReport(streamAllShards(), null));
        } else {
            sender.sendMessage(
                    senderId, senderLoopIndex, new Message.NotLeader(collectorShard, router.getTarget(collectorShard)));
        }
    }

    /** Returns whether this was the last round. */
    private boolean sendReport() {
        int firstShard = ledShards.nextSetBit(0);
        if (firstShard > 0) {
            boolean isCollector = ledShards.stream().anyMatch(shard -> findCollector(shard) == shard);
            sender.sendToShard(
                    isCollector ? 0 : findCollector(firstShard),
                    watermarks.createReport(isCollector ? streamAllShards() : ledShards.stream(), context.loopIndex()));
        }
        return --remainingRoundCount == 0;
    }

    /** The unpublished child of a split collects nothing. */
    private int findCollector(int shard) {
        int collector = shard - shard % GROUP_SHARD_COUNT;
        while (collector < shard && !router.getRanges().isPublished(collector)) {
            collector++;
        }
        return collector;
    }

    private IntStream streamAllShards() {
        return IntStream.range(0, router.getRanges().getGroupCount());
    }
}
