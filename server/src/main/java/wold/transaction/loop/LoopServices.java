package wold.transaction.loop;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import wold.codec.ByteWriter;
import wold.ledger.LedgerPagePool;
import wold.load.AdmissionPolicy;
import wold.load.LoadControl;
import wold.routing.Router;
import wold.runtime.LoopContext;
import wold.runtime.LoopStorage;
import wold.runtime.Outbox;
import wold.time.ClusterClock;
import wold.time.TimerWheel;
import wold.transaction.contention.ConflictModes;
import wold.transaction.contention.ContentionTracker;
import wold.transaction.contention.DeferredPrepares;
import wold.transaction.protocol.Caller;
import wold.transaction.support.BatchClock;
import wold.transaction.support.RequestMemory;
import wold.transaction.support.TransactionSettings;

/** What the shards and the request router of one loop share. */
public final class LoopServices {
    public final LoopContext context;
    public final Router router;

    public final TimerWheel timers;
    public final ClusterClock clusterClock;
    public final LedgerPagePool ledgerPages;
    /** For the ages of marks. The ledger needs the exact clock. */
    public final BatchClock markClock;

    public final ContentionTracker contention;
    public final DeferredPrepares deferrals;
    public final LoadControl loadControl;
    public final AdmissionPolicy policy;
    public final Admission admission;
    public final Watermarks watermarks;
    public final RequestMemory memory;
    public final ConflictModes conflictModes = new ConflictModes();
    public final CommitWatches watches = new CommitWatches(this);
    public final WatermarkSender watermarkSender = new WatermarkSender(this);
    public final ByteWriter scratch = new ByteWriter(256);
    public final MessageSender sender;
    public final ResendPolicy resends;
    public final OutcomeCounters outcomes = new OutcomeCounters();

    /** Its timeouts follow the measured round trip in a cluster with relays. */
    public TransactionSettings settings;

    /** Takes an encoded command for the cluster map, and the receiver of its encoded reply. */
    public BiConsumer<byte[], Consumer<byte[]>> mapCommandHandler = (_, _) -> {};

    /** The sites' median wall time that is nearest to the operand, or 0 while it is unknown. */
    public LongUnaryOperator medianWallMillis = _ -> 0;
    /** Fetches the current range table for {@link #router}, after a shard has refused what it does not own. */
    public Runnable refreshRanges = () -> {};

    public boolean hasRelays;
    /** Receives the sums of prefetching reads, which keeps the compiler from removing them. */
    public long prefetchSum;

    public LoopServices(
            LoopContext context,
            Outbox outbox,
            Router router,
            LoopStorage storage,
            LoadControl loadControl,
            Watermarks watermarks,
            RequestMemory nodeMemory,
            ClusterClock clusterClock,
            TransactionSettings settings) {
        this.watermarks = watermarks;
        ledgerPages = new LedgerPagePool(nodeMemory.getLedgerMemory(), storage::allocateMemory);
        memory = nodeMemory.createView();
        this.context = context;
        this.router = router;
        this.settings = settings;
        this.clusterClock = clusterClock;
        timers = new TimerWheel(context.clock());
        markClock = new BatchClock(context.clock());
        contention = new ContentionTracker(timers, markClock, context.random(), settings.clientTimeoutMillis());
        deferrals = new DeferredPrepares(markClock);
        this.loadControl = loadControl;
        policy = loadControl.getPolicy();
        admission = new Admission(this, storage);
        sender = new MessageSender(outbox, router);
        resends = new ResendPolicy(router, timers, () -> this.settings);
    }

    /** Returns the cluster time of the last tick. */
    public long getClusterMillis() {
        return timers.getNowMillis() + clusterClock.getOffsetMillis();
    }

    /** Returns whether the ledger may have expired an entry that it held when the request reached its gateway. */
    public boolean isStale(Caller caller) {
        // A ledger expires entries only after a round of replication, so the time of the last tick is recent enough.
        long clusterMillis = getClusterMillis();
        return clusterMillis - caller.clusterMillis() > settings.getMaxRequestAgeMillis()
                || !clusterClock.canMeasureAge(caller.clusterMillis(), settings.getMaxRequestAgeMillis());
    }

    public void reachFaultPoint(String faultPoint) {
        context.faults().reachFaultPoint(faultPoint);
    }
}
