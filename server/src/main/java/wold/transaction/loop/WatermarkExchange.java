package wold.transaction.loop;

import java.util.BitSet;
import java.util.stream.IntStream;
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

    private final LoopServices services;
    private final BitSet ledShards;
    private int remainingRoundCount;

    WatermarkExchange(LoopServices services, BitSet ledShards) {
        this.services = services;
        this.ledShards = ledShards;
    }

    /** An idle loop exchanges nothing. */
    void requestRounds() {
        if (remainingRoundCount == 0) {
            services.timers.repeatUntil(INTERVAL_MILLIS, this::sendReport);
        }
        remainingRoundCount = ROUNDS_PER_REQUEST;
    }

    public void answerReport(int senderId, int collectorShard, int senderLoopIndex) {
        if (ledShards.get(collectorShard)) {
            requestRounds();
            services.sender.sendMessage(
                    senderId, senderLoopIndex, services.watermarks.createReport(streamAllShards(), null));
        } else {
            services.sender.sendMessage(
                    senderId,
                    senderLoopIndex,
                    new Message.NotLeader(collectorShard, services.router.getTarget(collectorShard)));
        }
    }

    /** Returns whether this was the last round. */
    private boolean sendReport() {
        int firstShard = ledShards.nextSetBit(0);
        if (firstShard > 0) {
            boolean isCollector = ledShards.stream().anyMatch(shard -> shard % GROUP_SHARD_COUNT == 0);
            services.sender.sendToShard(
                    isCollector ? 0 : firstShard - firstShard % GROUP_SHARD_COUNT,
                    services.watermarks.createReport(
                            isCollector ? streamAllShards() : ledShards.stream(), services.context.loopIndex()));
        }
        return --remainingRoundCount == 0;
    }

    private IntStream streamAllShards() {
        return IntStream.range(0, services.router.getRanges().getGroupCount());
    }
}
