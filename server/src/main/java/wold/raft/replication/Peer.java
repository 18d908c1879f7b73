package wold.raft.replication;

import java.util.ArrayDeque;
import wold.codec.DecodingException;
import wold.raft.RaftLoop;
import wold.raft.leadership.Successor;

/** Another node as one loop sees it: its health, and the flow control of catch-up and snapshot traffic to it. */
public final class Peer {
    /** The number of message addresses. */
    private static final int MAX_LOOP_COUNT = 1 << 16;

    public final int nodeId;
    public final Successor successor = new Successor();
    final ArrayDeque<Progress> catchUpQueue = new ArrayDeque<>();

    private final RaftLoop loop;
    private final SendCredit credit = new SendCredit();
    /** For each loop of the peer, the highest local WAL batch whose entries were sent to it before their sync. */
    private long[] awaitedBatchByLoop;

    private boolean isSuspected;
    private long incarnation;
    private long changeNanos;
    private long useNanos;
    private long monitoringStartNanos;
    /** For how long another member had not reached the peer at {@code monitoringStartNanos}, or 0. */
    private long inheritedAbsenceNanos;

    private long stampNanos;
    private long inFlightBytes;

    public Peer(RaftLoop loop, int nodeId) {
        this.loop = loop;
        this.nodeId = nodeId;
        this.awaitedBatchByLoop = new long[loop.context.loopCount()];
        this.isSuspected = loop.peerStatus.isSuspected(nodeId);
        this.incarnation = loop.peerStatus.getIncarnation(nodeId);
        this.changeNanos = loop.nowNanos;
        this.monitoringStartNanos = loop.nowNanos;
    }

    /** A change of a peer's health. */
    public enum Change {
        NONE,
        SUSPECTED,
        RESTARTED,
        RETURNED
    }

    public void recordUse() {
        if (!isInUse()) {
            monitoringStartNanos = loop.nowNanos;
            inheritedAbsenceNanos = 0;
        }
        useNanos = loop.nowNanos;
    }

    /** Equals the local loop count until an acknowledgement has stated the peer's. */
    int getLoopCount() {
        return awaitedBatchByLoop.length;
    }

    void setLoopCount(int loopCount) {
        if (loopCount != awaitedBatchByLoop.length) {
            if (loopCount < 1 || loopCount > MAX_LOOP_COUNT) {
                throw new DecodingException("loopCount=" + loopCount + " is not in 1.." + MAX_LOOP_COUNT);
            }
            awaitedBatchByLoop = new long[loopCount];
        }
    }

    long getAwaitedBatch(int loopIndex) {
        return awaitedBatchByLoop[loopIndex];
    }

    void recordAwaitedBatch(int shard, long batch) {
        int loopIndex = shard % awaitedBatchByLoop.length;
        awaitedBatchByLoop[loopIndex] = Math.max(awaitedBatchByLoop[loopIndex], batch);
    }

    /** The stamps also keep followers connected, whose first election would otherwise wait for a TLS handshake. */
    public void sendPeriodicStamp() {
        if (loop.nowNanos - stampNanos >= loop.settings.heartbeatNanos() && isInUse() && !isSuspected) {
            stampNanos = loop.nowNanos;
            loop.sendPeriodicClockStamp(nodeId);
        }
    }

    public boolean isInUse() {
        return loop.nowNanos - useNanos <= loop.settings.electionTimeoutNanos();
    }

    public Change pollChange() {
        if (!isInUse()) {
            return Change.NONE;
        }
        Change change = Change.NONE;
        if (loop.peerStatus.isSuspected(nodeId) != isSuspected) {
            isSuspected = !isSuspected;
            change = isSuspected ? Change.SUSPECTED : Change.RETURNED;
        }
        long newIncarnation = loop.peerStatus.getIncarnation(nodeId);
        if (newIncarnation != 0 && newIncarnation != incarnation) {
            change = incarnation == 0 ? change : Change.RESTARTED;
            incarnation = newIncarnation;
        }
        if (change != Change.NONE) {
            changeNanos = loop.nowNanos;
            inheritedAbsenceNanos = isSuspected ? inheritedAbsenceNanos : 0;
        }
        return change;
    }

    public boolean isSuspected() {
        return isSuspected;
    }

    public boolean isAbsentFor(long minNanos) {
        return isSuspected && getAbsenceNanos() >= minNanos;
    }

    /** Returns the duration of a suspected peer's absence, including the part that {@link #inheritAbsence} has added. */
    public long getAbsenceNanos() {
        return inheritedAbsenceNanos > 0 && isAbsentSinceMonitoringStart()
                ? inheritedAbsenceNanos + (loop.nowNanos - monitoringStartNanos)
                : getStableNanos();
    }

    /** Records that another member has not reached the peer for {@code absenceNanos}. It counts only while {@link #isAbsentSinceMonitoringStart}. */
    public void inheritAbsence(long absenceNanos) {
        inheritedAbsenceNanos = Math.max(inheritedAbsenceNanos, absenceNanos - (loop.nowNanos - monitoringStartNanos));
    }

    /** Returns whether the absence may have begun before this loop monitored the peer. Its detection takes under an election timeout. */
    public boolean isAbsentSinceMonitoringStart() {
        return isSuspected && changeNanos - monitoringStartNanos < loop.settings.electionTimeoutNanos();
    }

    /** Returns the time since the peer was last suspected, cleared or restarted. */
    public long getStableNanos() {
        return loop.nowNanos - changeNanos;
    }

    /** Returns the time after which a request to this peer is presumed lost. */
    public long getReplyTimeoutNanos() {
        return 2 * loop.peerStatus.getRoundTripNanos(nodeId) + 8 * loop.settings.retryNanos();
    }

    boolean hasWindow() {
        return credit.hasCredit() && inFlightBytes < loop.settings.catchUpWindowBytes();
    }

    /** Returns the bytes that one tick releases, or the free part of the window if that is smaller. */
    long getMaxBurstBytes() {
        return Math.min(credit.getTickBytes(), loop.settings.catchUpWindowBytes() - inFlightBytes);
    }

    void acquireWindow(long byteCount) {
        inFlightBytes += byteCount;
        credit.chargeBytes(byteCount);
    }

    void acquireUnpacedWindow(long byteCount) {
        inFlightBytes += byteCount;
    }

    void releaseWindow(long byteCount) {
        inFlightBytes -= byteCount;
    }

    /** Sends this tick's share of old entries. */
    public void sendBacklog() {
        credit.refillCredit(loop.nowNanos, loop.settings.catchUpWindowBytes(), loop.maxCatchUpBytesPerSecond);
        sendLogBacklog();
    }

    /** Sends old entries until the window or this tick's share is used up. */
    void sendLogBacklog() {
        while (!catchUpQueue.isEmpty() && hasWindow()) {
            if (!catchUpQueue.element().sendCatchUp()) {
                catchUpQueue.remove();
            }
        }
    }
}
