package wold.transaction.read;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import wold.load.AdmissionPolicy;
import wold.load.Refusal;
import wold.runtime.ByteBudget;
import wold.time.TimerWheel;
import wold.transaction.protocol.Request;
import wold.transaction.support.RequestMemory;

/** Delays the reads of one loop, in arrival order for each size class, while their memory budget is exhausted. */
public final class ReadMemoryQueue {
    private static final int POLL_MILLIS = 5;

    private record WaitingRead(int requestBytes, long timeoutMillis, Runnable onRoom, Consumer<Refusal> onRefusal) {}

    private final TimerWheel timers;
    private final AdmissionPolicy policy;
    private final RequestMemory memory;
    private final SizeClass smallReads;
    private final SizeClass largeReads;

    public ReadMemoryQueue(TimerWheel timers, AdmissionPolicy policy, RequestMemory memory) {
        this.timers = timers;
        this.policy = policy;
        this.memory = memory;
        smallReads = new SizeClass(memory.getReadBudget(0));
        largeReads = new SizeClass(memory.getReadBudget(Integer.MAX_VALUE));
    }

    /** Returns whether a read of {@code byteCount} may be charged now. The last one admitted can exceed the budget. */
    boolean hasRoom(long byteCount) {
        return getSizeClass(byteCount).hasRoom();
    }

    /**
     * Runs {@code onRoom} at a time when {@link #hasRoom} is true, or else {@code onRefusal} after {@code waitMillis}
     * or at once if the queue is full. The caller must hold nothing but {@code selection} until then.
     */
    void awaitRoom(
            long byteCount,
            Request.Selection selection,
            long waitMillis,
            Runnable onRoom,
            Consumer<Refusal> onRefusal) {
        if (hasRoom(byteCount)) {
            onRoom.run();
            return;
        }
        getSizeClass(byteCount)
                .addRead(new WaitingRead(
                        ShardReader.getWaitingBytes(selection), timers.getNowMillis() + waitMillis, onRoom, onRefusal));
    }

    private SizeClass getSizeClass(long byteCount) {
        return byteCount <= memory.getSmallReadBytes() ? smallReads : largeReads;
    }

    private final class SizeClass {
        private final ByteBudget budget;
        private final ArrayDeque<WaitingRead> reads = new ArrayDeque<>();
        private long waitingBytes;
        private boolean isResuming;

        SizeClass(ByteBudget budget) {
            this.budget = budget;
        }

        boolean hasRoom() {
            return (reads.isEmpty() || isResuming) && !budget.isExhausted();
        }

        void addRead(WaitingRead read) {
            Refusal refusal = policy.checkReadQueueEntry(budget, waitingBytes);
            if (refusal != null) {
                read.onRefusal.accept(refusal);
                return;
            }
            if (reads.isEmpty() && !isResuming) {
                timers.repeatUntil(POLL_MILLIS, this::resumeReads);
            }
            reads.add(read);
            waitingBytes += read.requestBytes;
        }

        /** Returns whether the queue is empty. */
        private boolean resumeReads() {
            isResuming = true;
            for (int remaining = reads.size(); remaining > 0; remaining--) {
                boolean hasRoom = hasRoom();
                Refusal refusal =
                        hasRoom ? null : policy.checkQueuedRead(reads.getFirst().timeoutMillis - timers.getNowMillis());
                if (!hasRoom && refusal == null) {
                    break;
                }
                WaitingRead read = reads.removeFirst();
                waitingBytes -= read.requestBytes;
                if (refusal == null) {
                    read.onRoom.run();
                } else {
                    read.onRefusal.accept(refusal);
                }
            }
            isResuming = false;
            return reads.isEmpty();
        }
    }
}
