package wold.transaction.loop;

import java.util.BitSet;
import org.agrona.collections.IntArrayQueue;
import org.agrona.collections.IntHashSet;
import wold.routing.Router;
import wold.runtime.LoopContext;
import wold.runtime.PeerStatus;
import wold.time.TimerWheel;

/**
 * Sends the {@link Watermarks} of a loop's leaders to the nodes that wait for them, directly unless the cluster
 * has relays. A lost report costs time only: the
 * receiver falls back on Finalize or an orphan query.
 */
public final class WatermarkSender {
    private static final int INTERVAL_MILLIS = 50;
    /** In a large cluster each report is a packet, and a longer wait lets one report finish more transactions. */
    private static final int MAX_REPORTS_PER_INTERVAL = 20;

    /** The traffic of the exchange's root grows with the square of the shard count. */
    private static final int MAX_EXCHANGE_SHARD_COUNT = 8192;

    public final WatermarkExchange exchange;

    private final LoopContext context;
    private final Router router;
    private final TimerWheel timers;
    private final Watermarks watermarks;
    private final MessageSender sender;
    private final NodeHooks hooks;
    private final BitSet ledShards = new BitSet();
    private final IntArrayQueue waitingNodeIds = new IntArrayQueue(PeerStatus.NO_NODE);
    private final IntHashSet waitingNodeIdSet = new IntHashSet();

    public WatermarkSender(
            LoopContext context,
            Router router,
            TimerWheel timers,
            Watermarks watermarks,
            MessageSender sender,
            NodeHooks hooks) {
        this.context = context;
        this.router = router;
        this.timers = timers;
        this.watermarks = watermarks;
        this.sender = sender;
        this.hooks = hooks;
        exchange = new WatermarkExchange(context, router, timers, watermarks, sender, ledShards);
    }

    public void setLeading(int shard, boolean isLeading) {
        ledShards.set(shard, isLeading);
    }

    public void queueReport(int nodeId) {
        if (hooks.hasRelays && router.getRanges().getDataShardCount() <= MAX_EXCHANGE_SHARD_COUNT) {
            exchange.requestRounds();
        } else if (nodeId != context.nodeId() && nodeId != PeerStatus.NO_NODE && waitingNodeIdSet.add(nodeId)) {
            if (waitingNodeIds.isEmpty()) {
                timers.repeatUntil(INTERVAL_MILLIS, this::sendReports);
            }
            waitingNodeIds.addInt(nodeId);
        }
    }

    /** Returns whether no node waits any more. */
    private boolean sendReports() {
        var report = watermarks.createReport(ledShards.stream(), null);
        for (int count = 0; count < MAX_REPORTS_PER_INTERVAL && !waitingNodeIds.isEmpty(); count++) {
            int nodeId = waitingNodeIds.pollInt();
            waitingNodeIdSet.remove(nodeId);
            sender.sendMessage(nodeId, context.loopIndex(), report);
        }
        return waitingNodeIds.isEmpty();
    }
}
