package wold.raft.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.time.Clock;

/**
 * Detects that this process may have been restored from a memory snapshot, which also restores its marker. Voters
 * exchange stamps of their monotonic clocks, and each stamp echoes the receiver's latest one. There are two signs:
 *
 * <ul>
 *   <li>A peer echoes a time at which this process has not run.
 *   <li>A peer's clock has advanced further than the local one. A suspended machine shows this sign too.
 * </ul>
 *
 * <p>Delayed messages and paused processes cause neither. The loops of a node share one instance.
 */
public final class RollbackDetector {
    private static final Logger LOG = LoggerFactory.getLogger(RollbackDetector.class);
    /** The rates of two monotonic clocks differ by less than one part in this many. */
    private static final int DRIFT_DIVISOR = 50;
    /** Exceeds the time for which a live migration stops a machine's clock. */
    private static final long TOLERANCE_NANOS = SECONDS.toNanos(1);
    /** Exceeds the interval of the periodic stamps. */
    public static final long MIN_GAP_NANOS = SECONDS.toNanos(2);

    private static final long NO_ECHO = Long.MIN_VALUE;

    /** The clock of one process of a peer. */
    private static final class PeerClock {
        final long processId;
        long latestNanos;
        /** The stamp before the last gap in the peer's stamps. A restored peer would otherwise overwrite the evidence. */
        long beforeGapNanos;
        /** Whether the peer's clock is known to have been at most {@code boundNanos} at {@code boundLocalNanos}. */
        boolean hasBound;

        long boundNanos;
        long boundLocalNanos;

        PeerClock(long processId, long firstNanos) {
            latestNanos = firstNanos;
            beforeGapNanos = firstNanos;
            this.processId = processId;
        }

        long computeUpperBound(long localNanos) {
            long elapsedNanos = localNanos - boundLocalNanos;
            return hasBound ? boundNanos + elapsedNanos + elapsedNanos / DRIFT_DIVISOR : Long.MAX_VALUE;
        }
    }

    /** The silences of a peer, in local time. They span its processes, because an append does not name its process. */
    private static final class PeerContact {
        long contactNanos;
        long latestEchoNanos = NO_ECHO;

        /** The rollbacks that the peer had detected when it sent that echo. */
        int rollbackCount;

        /** Whether a silence ended at {@code silenceEndNanos}, and the peer has echoed no later stamp. */
        boolean awaitsEcho;

        long silenceEndNanos;

        PeerContact(long nowNanos) {
            contactNanos = nowNanos;
        }

        void recordContact(long nowNanos) {
            if (isSilent(nowNanos)) {
                awaitsEcho = true;
                silenceEndNanos = nowNanos;
            }
            contactNanos = nowNanos;
        }

        /** Returns whether an echo was awaited. */
        boolean recordStamp(long nowNanos, long echoNanos, int peerRollbackCount) {
            // A stamp with an outdated echo may be a delayed one of an earlier process, so it must not hide a silence.
            if (echoNanos >= latestEchoNanos || isSilent(nowNanos)) {
                recordContact(nowNanos);
            }
            if (echoNanos > latestEchoNanos) {
                latestEchoNanos = echoNanos;
                rollbackCount = peerRollbackCount;
            }
            boolean wasAwaitingEcho = awaitsEcho;
            awaitsEcho &= echoNanos < silenceEndNanos;
            return wasAwaitingEcho;
        }

        private boolean isSilent(long nowNanos) {
            return nowNanos - contactNanos > MIN_GAP_NANOS;
        }
    }

    private final Clock clock;
    private final Map<Integer, PeerContact> contactsByNodeId = new HashMap<>();
    private final Map<Integer, PeerClock> clocksByNodeId = new HashMap<>();

    /** A delayed stamp of a peer's earlier process must not erase the bound of its current one. */
    private final Map<Integer, PeerClock> replacedClocksByNodeId = new HashMap<>();

    private final AtomicInteger rollbackCount = new AtomicInteger();
    private long processId;
    private long lastStampNanos;
    /** This process wrote no stamp strictly between this time and {@code gapEndNanos}. */
    private long gapStartNanos;

    private long gapEndNanos;

    /** {@code processId} is a random number. */
    public RollbackDetector(Clock clock, long processId) {
        this.clock = clock;
        this.processId = processId;
        this.lastStampNanos = clock.getNanos();
    }

    public int getRollbackCount() {
        return rollbackCount.get();
    }

    public synchronized void writeStamp(int targetId, ByteWriter writer) {
        writer.writeLong(processId).writeLong(readClock()).writeVarint(rollbackCount.get());
        PeerClock peer = clocksByNodeId.get(targetId);
        if (peer != null) {
            writer.writeLong(peer.processId).writeLong(peer.latestNanos).writeLong(peer.beforeGapNanos);
        }
    }

    /** Returns whether {@code nodeId} was silent, and may have been restored without having detected that yet. */
    public synchronized boolean isAwaitingEcho(int nodeId) {
        PeerContact peer = contactsByNodeId.get(nodeId);
        if (peer == null) {
            return false;
        }
        peer.recordContact(clock.getNanos());
        return peer.awaitsEcho;
    }

    /** Returns whether the echo of {@code nodeId} follows a rollback that it detected after it sent {@code messageRollbackCount}. */
    public synchronized boolean hasLaterRollback(int nodeId, int messageRollbackCount) {
        PeerContact peer = contactsByNodeId.get(nodeId);
        return peer != null && peer.rollbackCount > messageRollbackCount;
    }

    /** Returns whether to answer with a stamp at once, which shortens {@link #isAwaitingEcho} on both nodes. */
    public synchronized boolean handleStamp(int senderId, ByteReader body) {
        long peerProcessId = body.readLong();
        long peerNanos = body.readLong();
        int peerRollbackCount = body.readVarint();
        boolean hasEcho = body.hasRemaining() && body.readLong() == processId;
        long echoNanos = hasEcho ? body.readLong() : NO_ECHO;
        long earlierEchoNanos = hasEcho ? body.readLong() : 0;
        long nowNanos = readClock();
        PeerClock peer = clocksByNodeId.get(senderId);
        if (peer == null || peer.processId != peerProcessId) {
            PeerClock replaced = peer != null && peer.hasBound
                    ? replacedClocksByNodeId.put(senderId, peer)
                    : replacedClocksByNodeId.get(senderId);
            peer = replaced != null && replaced.processId == peerProcessId
                    ? replaced
                    : new PeerClock(peerProcessId, peerNanos);
            clocksByNodeId.put(senderId, peer);
        }
        if (peerNanos - peer.latestNanos > MIN_GAP_NANOS) {
            peer.beforeGapNanos = peer.latestNanos;
        }
        peer.latestNanos = Math.max(peer.latestNanos, peerNanos);
        boolean needsAnswer = contactsByNodeId
                .computeIfAbsent(senderId, _ -> new PeerContact(nowNanos))
                .recordStamp(nowNanos, echoNanos, peerRollbackCount);
        if (hasEcho && (echoNanos > nowNanos || isInGap(echoNanos) || isInGap(earlierEchoNanos))) {
            recordRollback("node=" + senderId + " has a message that this process has not sent");
        } else if (peerNanos - TOLERANCE_NANOS > peer.computeUpperBound(nowNanos)) {
            recordRollback("its monotonic clock has stopped relative to that of node=" + senderId);
        } else if (hasEcho && peerNanos < peer.computeUpperBound(echoNanos)) {
            peer.hasBound = true;
            peer.boundNanos = peerNanos;
            peer.boundLocalNanos = echoNanos;
        }
        return needsAnswer;
    }

    private boolean isInGap(long nanos) {
        return nanos > gapStartNanos && nanos < gapEndNanos;
    }

    private long readClock() {
        long nowNanos = clock.getNanos();
        if (nowNanos - lastStampNanos > MIN_GAP_NANOS) {
            gapStartNanos = lastStampNanos;
            gapEndNanos = nowNanos;
        }
        lastStampNanos = nowNanos;
        return nowNanos;
    }

    private void recordRollback(String evidence) {
        LOG.warn("This machine was suspended or restored from a snapshot, so its replicas recover: {}", evidence);
        // The new id invalidates the echoes that are still in flight.
        processId++;
        contactsByNodeId.clear();
        clocksByNodeId.clear();
        replacedClocksByNodeId.clear();
        rollbackCount.incrementAndGet();
    }
}
