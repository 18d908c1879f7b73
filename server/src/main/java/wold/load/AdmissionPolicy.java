package wold.load;

import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wold.runtime.ByteBudget;
import wold.runtime.LoopContext;
import wold.runtime.LoopStorage;

/**
 * Makes every decision of one loop to refuse work for load or capacity; docs/operators/overload.md lists them. A caller passes its
 * measurements to a {@code check} method, which returns null to admit the work, or else counts and returns the {@link
 * Refusal} that the caller must carry out.
 */
public final class AdmissionPolicy {
    /** A level from this value on refuses nothing. */
    public static final double MAX_RANK = 1.7;

    /** Fewer requests than this are not the cause of a delay, and refusing them would not reduce one. */
    public static final int MIN_IN_FLIGHT_COUNT = 32;

    public static final int RETRY_HINT_STEP_MILLIS = 100;
    public static final int MAX_RETRY_HINT_MILLIS = 1000;

    /**
     * First attempts rank from 0 to 1, because they can still finish within the client's timeout. The gap keeps the
     * level's fluctuation away from them while retries alone exceed the capacity.
     */
    private static final double MIN_RETRY_RANK = 1.2;

    /** The hint reaches 1 s when a third of all requests are refused. Earlier retries would be refused again. */
    private static final int HINT_STEPS_PER_REFUSED_SHARE = 30;

    private static final int AVERAGED_RESPONSE_COUNT = 512;
    private static final int SMALL_BUFFER_BYTES = 64 << 10;
    private static final int PAGE_RESERVE_BYTES = 128 << 10;
    private static final int MAX_UNAUTHENTICATED_WAITERS = 256;

    private static final long MAX_RESPONSE_WAIT_NANOS = 200_000_000;
    private static final int MAX_SNAPSHOT_READS = 32;
    private static final int SMALL_OUTCOME_BYTES = 4096;
    private static final int MAX_LOADING_OUTCOME_BYTES = 2 << 20;

    private final LoopContext context;
    private final NodeLevels levels;
    private final long[] refusalCounts = new long[Refusal.values().length];

    /** The rank of the request that is being dispatched. Otherwise 0, so the node's own requests are never refused. */
    private double currentRank;

    private boolean isStarvedFollower;
    private double refusedShare;

    public AdmissionPolicy(LoopContext context, NodeLevels levels) {
        this.context = context;
        this.levels = levels;
    }

    // At a gateway, in the order in which a request meets the checks.

    public @Nullable Refusal checkConnection(int openCount, int maxCount) {
        return refuseIf(openCount >= maxCount, Refusal.CONNECTIONS);
    }

    public @Nullable Refusal checkConnectionMemory(ByteBudget connections) {
        return refuseIf(connections.isExhausted(), Refusal.CONNECTIONS);
    }

    /** Checks a new connection from which no loop iteration has started to read. */
    public @Nullable Refusal checkQueuedConnection(long remainingNanos) {
        return refuseIf(remainingNanos < 0, Refusal.CONNECTIONS);
    }

    public @Nullable Refusal checkStream(int openCount, int maxCount) {
        return refuseIf(openCount >= maxCount, Refusal.HTTP2_STREAMS);
    }

    /**
     * Refuses an open connection if {@code transfers} exceeds {@code percent} of its limit, and this loop has over half an
     * even share of that.
     */
    public @Nullable Refusal checkTransfers(ByteBudget transfers, int percent, int loopCount) {
        long maxBytes = transfers.getMaxBytes() * percent / 100;
        return refuseIf(
                2 * transfers.getViewBytes() * loopCount > maxBytes && transfers.getUsedBytes() > maxBytes,
                Refusal.TRANSFER_MEMORY);
    }

    /** A large buffer may fill only three quarters of the budget, so that bulk transfers cannot starve small requests. */
    public @Nullable Refusal checkHttpBuffer(ByteBudget buffers, int byteCount) {
        long maxBytes = byteCount <= SMALL_BUFFER_BYTES ? buffers.getMaxBytes() : buffers.getMaxBytes() / 4 * 3;
        return refuseIf(buffers.getUsedBytes() + byteCount > maxBytes, Refusal.HTTP_MEMORY);
    }

    /** Status pages have a reserve beyond the budget, which API requests cannot exhaust. */
    public @Nullable Refusal checkPageBuffer(ByteBudget buffers) {
        return refuseIf(buffers.getUsedBytes() > buffers.getMaxBytes() + PAGE_RESERVE_BYTES, Refusal.HTTP_MEMORY);
    }

    /** Bounds each kind of request that waits without a verified signature: for a page, and for an unknown key. */
    public @Nullable Refusal checkUnauthenticatedWait(int waiterCount) {
        return refuseIf(waiterCount >= MAX_UNAUTHENTICATED_WAITERS, Refusal.UNAUTHENTICATED_REQUESTS);
    }

    public @Nullable Refusal checkResponseWait(long waitNanos) {
        return refuseIf(waitNanos > MAX_RESPONSE_WAIT_NANOS, Refusal.RESPONSE_BACKLOG);
    }

    /** Bounds the backlog while leaders are unreachable, and so report no level. */
    public @Nullable Refusal checkInFlightCount(int inFlightCount, int maxCount) {
        return refuseIf(inFlightCount >= maxCount, Refusal.IN_FLIGHT_REQUESTS);
    }

    /** Returns whether any known level is below {@link #MAX_RANK}. If not, {@link #checkRank} can be skipped. */
    public boolean isShedding() {
        return levels.getLowestLevel() < MAX_RANK;
    }

    /**
     * Draws the random rank of an unparsed request, and refuses it if every leader would. Otherwise the caller
     * dispatches it and calls {@link #clearRank}. One rank serves all of the request's shards, so the refused share is
     * that of the most congested node, however many nodes a transaction has.
     */
    public @Nullable Refusal checkRank(boolean isRetry, int inFlightCount) {
        if (inFlightCount < MIN_IN_FLIGHT_COUNT) {
            return null;
        }
        double rank = isRetry
                ? context.random().nextDouble(MIN_RETRY_RANK, MAX_RANK)
                : context.random().nextDouble();
        boolean isRefused = rank >= levels.getCommonLevel();
        currentRank = isRefused ? 0 : rank;
        if (isRefused && isStarvedFollower && !levels.hasCongestedPeer()) {
            // The leaders have capacity, so another gateway would serve the request in time.
            return countRefusal(Refusal.STARVED_GATEWAY);
        }
        return isRefused ? countRefusal(Refusal.ADMISSION_LEVEL) : null;
    }

    /** Says whether this loop lacks a core, and leads no shard. */
    public void setStarvedFollower(boolean isStarved) {
        isStarvedFollower = isStarved;
    }

    public void clearRank() {
        currentRank = 0;
    }

    /** Returns whether {@link #checkShard} can be skipped for the current request. */
    public boolean admitsAllShards() {
        return currentRank <= levels.getLowestLevel();
    }

    /** Compares the current request's rank with the {@link AdmissionLevel} of the leader of {@code shard}. */
    public @Nullable Refusal checkShard(int shard) {
        return refuseIf(currentRank > levels.getShardLevel(shard), Refusal.ADMISSION_LEVEL);
    }

    /** Operators' requests have no rank, so this bounds the memory and the scans of a loop's snapshot pages. */
    public @Nullable Refusal checkSnapshotRead(int runningCount) {
        return refuseIf(runningCount >= MAX_SNAPSHOT_READS, Refusal.SNAPSHOT_READS);
    }

    // New writes at a leader.

    public @Nullable Refusal checkStorage(LoopStorage.Pressure pressure, long ledgerBytes, long maxLedgerBytes) {
        return pressure == LoopStorage.Pressure.DISK_FULL
                ? countRefusal(Refusal.DISK_FULL)
                : refuseIf(ledgerBytes > maxLedgerBytes, Refusal.LEDGER_MEMORY);
    }

    public @Nullable Refusal checkWriteMemory(ByteBudget writes) {
        return refuseIf(writes.isExhausted(), Refusal.WRITE_MEMORY);
    }

    /** Keeps a write out of the {@link AdmissionQueue} if its client has timed out. */
    public @Nullable Refusal checkQueueEntry(long ageMillis, long clientTimeoutMillis) {
        return refuseIf(ageMillis >= clientTimeoutMillis, Refusal.WRITE_QUEUE);
    }

    /** Large writes may fill only a quarter of {@code queuedWrites}, so that they cannot starve small ones. */
    public @Nullable Refusal checkQueueMemory(ByteBudget queuedWrites, boolean isLarge) {
        return refuseIf(
                queuedWrites.getUsedBytes() >= queuedWrites.getMaxBytes() / (isLarge ? 4 : 1), Refusal.WRITE_QUEUE);
    }

    /** Checks the queue's oldest write. */
    @Nullable
    Refusal checkQueuedWrite(long waitNanos, long queuedCostNanos, long maxWaitNanos) {
        return refuseIf(waitNanos > maxWaitNanos || queuedCostNanos > 2 * maxWaitNanos, Refusal.WRITE_QUEUE);
    }

    /** Outcomes on disk may take four times {@code maxLedgerBytes}. Large ones get half, and the last sixteenth is for small details. */
    public @Nullable Refusal checkSpilledOutcome(int byteCount, long spilledBytes, long maxLedgerBytes) {
        return checkReasonDetail(spilledBytes + getReservedBytes(byteCount, maxLedgerBytes), maxLedgerBytes);
    }

    /** Returns the length of the largest item that the two checks accept, or -1 if {@link #checkReasonDetail} refuses. Counts no refusal. */
    public static int getMaxDetailBytes(long spilledBytes, long maxLedgerBytes, int inlineBytes) {
        if (hasOutcomeSpace(spilledBytes + getReservedBytes(Integer.MAX_VALUE, maxLedgerBytes), maxLedgerBytes)) {
            return Integer.MAX_VALUE;
        }
        if (hasOutcomeSpace(spilledBytes + getReservedBytes(SMALL_OUTCOME_BYTES, maxLedgerBytes), maxLedgerBytes)) {
            return SMALL_OUTCOME_BYTES;
        }
        return hasOutcomeSpace(spilledBytes, maxLedgerBytes) ? inlineBytes : -1;
    }

    private static long getReservedBytes(int outcomeBytes, long maxLedgerBytes) {
        return outcomeBytes > SMALL_OUTCOME_BYTES ? 2 * maxLedgerBytes : maxLedgerBytes / 4;
    }

    private static boolean hasOutcomeSpace(long spilledBytes, long maxLedgerBytes) {
        return spilledBytes < 4 * maxLedgerBytes;
    }

    /** Checks an item or message of any size in a vote. Together with the other actions', it can spill the outcome. */
    public @Nullable Refusal checkReasonDetail(long spilledBytes, long maxLedgerBytes) {
        return refuseIf(!hasOutcomeSpace(spilledBytes, maxLedgerBytes), Refusal.OUTCOME_STORAGE);
    }

    // Reads at a leader.

    /** Checks a read that must wait for {@code reads}. All loops' waiting requests may take an eighth of that budget. */
    public @Nullable Refusal checkReadQueueEntry(ByteBudget reads, long waitingBytes) {
        return refuseIf(waitingBytes > reads.getMaxBytes() / 8 / context.loopCount(), Refusal.READ_MEMORY);
    }

    public @Nullable Refusal checkQueuedRead(long remainingMillis) {
        return refuseIf(remainingMillis <= 0, Refusal.READ_MEMORY);
    }

    /** Checks a read that must wait for a mark, which can be pending for as long as its coordinator is unavailable. */
    public @Nullable Refusal checkMarkWait(ByteBudget reads) {
        return refuseIf(reads.isExhausted(), Refusal.READ_MEMORY);
    }

    /** Refuses a read whose first pass a leader has evicted, because too many reads were between their passes. */
    public Refusal refuseEvictedRead() {
        return countRefusal(Refusal.READ_MEMORY);
    }

    /** Checks a resent token whose outcome must be read from the disk. */
    public @Nullable Refusal checkOutcomeRead(int loadingBytes) {
        return refuseIf(loadingBytes >= MAX_LOADING_OUTCOME_BYTES, Refusal.READ_MEMORY);
    }

    /** Checks a request that has waited in the {@link BackgroundQueue} until its deadline. It is refused before any write is. */
    @Nullable
    Refusal checkBackgroundRequest(long delayNanos) {
        return refuseIf(delayNanos > AdmissionLevel.TARGET_DELAY_NANOS / 2, Refusal.LARGE_PAGE);
    }

    /** Checks a scan of several shards whose page a write has invalidated. */
    public @Nullable Refusal checkScanRetry(long remainingMillis) {
        return refuseIf(remainingMillis <= 0, Refusal.SCAN_TIMEOUT);
    }

    // Work that has started. A refusal only delays it, until its sender resends the message.

    /** Admits a disk read only if it would finish before its request is sent again. */
    public @Nullable Refusal checkDiskRead(long delayNanos, int resendMillis) {
        return refuseIf(delayNanos >= resendMillis * 1_000_000L, Refusal.DISK_READ_BACKLOG);
    }

    /** A vote may exceed {@code budget} by {@code overdraftBytes}, since an abort would waste the attempt's other votes. */
    public @Nullable Refusal checkVoteMemory(ByteBudget budget, long overdraftBytes) {
        return refuseIf(budget.getUsedBytes() >= budget.getMaxBytes() + overdraftBytes, Refusal.VOTE_MEMORY);
    }

    // Retry hints and counters.

    /** Records each of the gateway's responses, and whether it is a refusal with a retry hint. */
    public void recordResponse(boolean hasRetryHint) {
        refusedShare += ((hasRetryHint ? 1 : 0) - refusedShare) / AVERAGED_RESPONSE_COUNT;
    }

    /** Returns a positive multiple of {@link #RETRY_HINT_STEP_MILLIS}, which grows with the share of recent refusals. */
    public int getRetryHintMillis() {
        int stepCount = 1 + (int) (HINT_STEPS_PER_REFUSED_SHARE * refusedShare);
        return Math.min(RETRY_HINT_STEP_MILLIS * stepCount, MAX_RETRY_HINT_MILLIS);
    }

    public Map<Refusal, Long> getRefusalCounts() {
        Map<Refusal, Long> counts = new EnumMap<>(Refusal.class);
        for (Refusal refusal : Refusal.values()) {
            counts.put(refusal, refusalCounts[refusal.ordinal()]);
        }
        return counts;
    }

    private @Nullable Refusal refuseIf(boolean isRefused, Refusal refusal) {
        return isRefused ? countRefusal(refusal) : null;
    }

    private Refusal countRefusal(Refusal refusal) {
        refusalCounts[refusal.ordinal()]++;
        return refusal;
    }
}
