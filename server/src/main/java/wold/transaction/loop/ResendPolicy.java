package wold.transaction.loop;

import java.util.function.Supplier;
import org.agrona.collections.Long2LongHashMap;
import wold.routing.Router;
import wold.time.TimerWheel;
import wold.transaction.support.TransactionSettings;

/** Decides when an unanswered message between a coordinator and a participant is sent again. */
public final class ResendPolicy {
    /** A leader rejects each Prepare for about 150 ms while it transfers its shard. */
    private static final int REJECTION_BACKOFF_MILLIS = 80;

    private static final int SLOW_LINK_BYTES_PER_MILLISECOND = 512;

    private final Router router;
    private final TimerWheel timers;
    private final Supplier<TransactionSettings> settings;
    private final Long2LongHashMap rejectionMillisByShard = new Long2LongHashMap(-1);

    public ResendPolicy(Router router, TimerWheel timers, Supplier<TransactionSettings> settings) {
        this.router = router;
        this.timers = timers;
        this.settings = settings;
    }

    /** {@code shard} has rejected a message, so every message that was sent to it before now may need to be sent again. */
    public void recordRejection(int shard) {
        rejectionMillisByShard.put(shard, timers.getNowMillis());
    }

    /**
     * Returns whether a message to {@code shard}, unanswered since {@code firstMillis}, should be sent again. That is
     * at once if its target has changed, and after a backoff if that rejected it. Otherwise the interval doubles, because on a congested link copies at a
     * fixed interval keep the link congested (journal/peak-on-real-machines.md).
     */
    public boolean isResendDue(int shard, int lastTargetId, long firstMillis, long lastSendMillis) {
        long elapsedMillis = timers.getNowMillis() - lastSendMillis;
        return router.getTarget(shard) != lastTargetId
                || (elapsedMillis >= REJECTION_BACKOFF_MILLIS && isMisrouted(shard, lastTargetId, lastSendMillis))
                || elapsedMillis >= settings.get().getResendIntervalMillis(lastSendMillis - firstMillis);
    }

    /** Returns the time that a slow link needs for {@code byteCount}. An earlier copy would only lengthen its queue. */
    public static int getTransferMillis(int byteCount) {
        return byteCount / SLOW_LINK_BYTES_PER_MILLISECOND;
    }

    public boolean isMisrouted(int shard, int lastTargetId, long lastSendMillis) {
        return router.getTarget(shard) != lastTargetId || rejectionMillisByShard.get(shard) >= lastSendMillis;
    }
}
