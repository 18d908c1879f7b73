package wold.transport;

import java.util.concurrent.Executor;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.runtime.SendSchedule;

/** The links that several loops share, owned by one thread. It merges their frames for each link. */
public final class SharedLinks {
    private final FrameOutbox outbox;
    private final @Nullable Executor linkThread;
    /** The links that have a frame. */
    private final Int2ObjectHashMap<SendSchedule> scheduleByNodeId = new Int2ObjectHashMap<>();

    private long lastCycleIndex;

    SharedLinks(FrameOutbox.Sink sink, @Nullable Executor linkThread) {
        outbox = new FrameOutbox(sink);
        this.linkThread = linkThread;
    }

    /** Sends on all links. */
    public void flushFrames() {
        if (hasFrames()) {
            scheduleByNodeId.clear();
            outbox.flushFrames();
        }
    }

    /** Sends on the links that are due in {@code cycleIndex}, or were due in a cycle since the previous call. */
    public void flushDueFrames(long cycleIndex) {
        long firstIndex = lastCycleIndex + 1;
        lastCycleIndex = cycleIndex;
        for (var links = scheduleByNodeId.entrySet().iterator(); links.hasNext(); ) {
            links.next();
            if (cycleIndex < firstIndex
                    || firstIndex + links.getValue().countCyclesUntilDue(firstIndex) <= cycleIndex) {
                outbox.flushFrame(links.getIntKey());
                links.remove();
            }
        }
    }

    public boolean hasFrames() {
        return !scheduleByNodeId.isEmpty();
    }

    /** A loop calls it with a frame that is valid only during the call. */
    void submitFrame(int nodeId, ByteWriter frame, SendSchedule schedule) {
        if (linkThread == null) {
            addMessages(nodeId, frame.getArray(), frame.getLength(), schedule);
            return;
        }
        byte[] copy = frame.toByteArray();
        linkThread.execute(() -> addMessages(nodeId, copy, copy.length, schedule));
    }

    private void addMessages(int nodeId, byte[] array, int length, SendSchedule schedule) {
        outbox.appendMessages(nodeId, array, length);
        scheduleByNodeId.put(nodeId, schedule);
    }
}
