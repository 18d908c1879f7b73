package wold.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.agrona.collections.LongHashSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.runtime.LoopContext;
import wold.runtime.LoopLoad;
import wold.runtime.ResourceMeter;

/**
 * One loop's load control; docs/operators/overload.md describes it. Leaders start new writes through the {@link AdmissionQueue}.
 * The time that input waits there, for the loop or for the disk is the queueing delay. It steers the node's {@link
 * AdmissionLevel}, by which each gateway's {@link AdmissionPolicy} refuses the excess.
 */
public final class LoadControl {
    private static final Logger LOG = LoggerFactory.getLogger(LoadControl.class);
    private static final long LOG_INTERVAL_NANOS = MILLISECONDS.toNanos(10_000);
    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(25);
    /** Bounds the effect of a single pause on the level. */
    private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    /** A loop has requests until this long after the last one. */
    private static final long REQUEST_VALIDITY_NANOS = MILLISECONDS.toNanos(500);

    /** The node counts as lagging until this long after its mean lag has exceeded {@link BackgroundQueue#MAX_DELAY_NANOS}. */
    private static final long LAG_VALIDITY_NANOS = MILLISECONDS.toNanos(250);

    /** A loop that batches is over this utilization well below its capacity. */
    private static final int MAX_LIGHT_LOAD_PERCENT = 80;

    /** The delay of the loop's own load counts with 85% at 2% conflicts, and with 6% at 30%. */
    private static final int SUCCESS_SHARE_EXPONENT = 8;

    private final LoopContext context;
    private final AdmissionLevel level;
    private final long maxWaitNanos;
    private final LagMeter lagMeter = new LagMeter();
    private final AdmissionQueue queue;
    private final BackgroundQueue backgroundQueue;
    private final NodeLevels levels;
    private final AdmissionPolicy policy;

    /** The gateway loops that have received the level in this interval. */
    private final LongHashSet informedGateways = new LongHashSet();

    private final LoadMeter loadMeter;
    private long intervalStartNanos;
    private long nextLogNanos;
    private long requestExpiryNanos = Long.MIN_VALUE;
    private long lagExpiryNanos = Long.MIN_VALUE;

    /** A write that has been queued for {@code maxWaitNanos} is refused. */
    public LoadControl(LoopContext context, AdmissionLevel level, NodeLevels levels, long maxWaitNanos) {
        this.context = context;
        this.level = level;
        this.levels = levels;
        this.maxWaitNanos = maxWaitNanos;
        policy = new AdmissionPolicy(context, levels);
        queue = new AdmissionQueue(context.clock(), policy, maxWaitNanos);
        backgroundQueue = new BackgroundQueue(context.clock(), policy);
        intervalStartNanos = context.clock().getNanos();
        nextLogNanos = intervalStartNanos;
        loadMeter = new LoadMeter(intervalStartNanos);
    }

    public AdmissionQueue getQueue() {
        return queue;
    }

    public BackgroundQueue getBackgroundQueue() {
        return backgroundQueue;
    }

    /** Runs on every tick. {@code appliedByteCount} is the size of all entries that the loop has applied. */
    public void runBackgroundTasks(long appliedByteCount) {
        backgroundQueue.tick(appliedByteCount, lagMeter.getMeanNanos() + queue.getDelayNanos());
    }

    public AdmissionPolicy getPolicy() {
        return policy;
    }

    public NodeLevels getLevels() {
        return levels;
    }

    /** Returns how late the ticks of about the last 150 ms ran, at most 250 ms. Any thread may call it. */
    public long getMeanLagNanos() {
        return lagMeter.getMeanNanos();
    }

    public void setResourceMeter(ResourceMeter meter) {
        loadMeter.setResourceMeter(meter);
    }

    public LoopLoad getLoad() {
        return loadMeter.getLoad();
    }

    /** Returns whether the loop's ticks have recently been late. */
    public boolean isLagging() {
        return intervalStartNanos < lagExpiryNanos;
    }

    /** Returns whether this loop's own CPU or disk delays new work. It is false while the loop only waits for other nodes. */
    public boolean isSaturated() {
        return loadMeter.isDelayed();
    }

    /** Returns whether this loop has capacity for background work. */
    public boolean isLightlyLoaded() {
        return !isSaturated()
                && (getLoad().busyPercent() < MAX_LIGHT_LOAD_PERCENT
                        || getMeanLagNanos() <= BackgroundQueue.MAX_DELAY_NANOS);
    }

    /** Records a request that one of this loop's leaders has received. */
    public void recordRequest() {
        requestExpiryNanos = intervalStartNanos + REQUEST_VALIDITY_NANOS;
    }

    /** Returns whether the gateway loop that has just sent a request must be told {@link #getLevel}. */
    public boolean isReportDue(int nodeId, int loopIndex) {
        return getLevel() < AdmissionPolicy.MAX_RANK
                && nodeId != context.nodeId()
                && informedGateways.add((long) nodeId << Integer.SIZE | loopIndex);
    }

    /**
     * Leaders in two sites cost every node more CPU time, so a general overload moves none. They also hold marks longer,
     * which causes more conflicts.
     */
    private double getOwnLoadWeight() {
        return levels.hasCongestedPeer() ? 0 : StrictMath.pow(queue.getSuccessShare(), SUCCESS_SHARE_EXPONENT);
    }

    public double getLevel() {
        return levels.getOwnLevel();
    }

    /**
     * Runs on every tick.
     *
     * @param lagNanos how late the tick runs
     * @param readDelayNanos how long a read of an uncached item waits for the disk
     */
    public void recordTick(long lagNanos, long readDelayNanos) {
        lagMeter.recordLag(lagNanos);
        queue.adjustBudget(lagNanos);
        long nowNanos = context.clock().getNanos();
        if (loadMeter.recordTick(nowNanos, lagNanos)) {
            loadMeter.takeSample(
                    queue.hasRunnableWrites() ? queue.getDelayNanos() : 0,
                    readDelayNanos,
                    getOwnLoadWeight(),
                    intervalStartNanos < requestExpiryNanos,
                    backgroundQueue.hasSteadyWrites());
        }
        if (lagMeter.getMeanNanos() > BackgroundQueue.MAX_DELAY_NANOS) {
            lagExpiryNanos = nowNanos + LAG_VALIDITY_NANOS;
        }
        long elapsedNanos = Math.min(nowNanos - intervalStartNanos, MAX_INTERVAL_NANOS);
        if (elapsedNanos < INTERVAL_NANOS) {
            return;
        }
        intervalStartNanos = nowNanos;
        queue.finishInterval(elapsedNanos, getLevel() < AdmissionPolicy.MAX_RANK);
        long inputDelayNanos = Math.max(lagMeter.getMeanNanos(), readDelayNanos);
        long delayNanos = Math.min(inputDelayNanos + queue.getDelayNanos(), maxWaitNanos);
        long lastingDelayNanos = queue.hasBurstCredit() ? Math.min(inputDelayNanos, delayNanos) : delayNanos;
        levels.finishInterval(level.updateLevel(context.loopIndex(), lastingDelayNanos, elapsedNanos), nowNanos);
        informedGateways.clear();
        if (lastingDelayNanos > AdmissionLevel.TARGET_DELAY_NANOS
                && getLevel() < AdmissionPolicy.MAX_RANK
                && nowNanos - nextLogNanos >= 0) {
            nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
            LOG.info(
                    "Overloaded: lagMillis={}, readDelayMillis={}, queueDelayMillis={}, {}",
                    lagMeter.getMeanNanos() / 1_000_000,
                    readDelayNanos / 1_000_000,
                    queue.getDelayNanos() / 1_000_000,
                    queue.describeLimits());
        }
    }
}
