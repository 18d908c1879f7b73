package wold.transport;

import java.util.concurrent.atomic.LongAdder;

/** Totals since the node started. Any thread may update and read them. */
public record TransportCounters(
        LongAdder sentFrames, LongAdder sentBytes, LongAdder droppedFrames, LongAdder malformedMessages) {
    TransportCounters() {
        this(new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder());
    }

    void recordSentFrame(int length) {
        sentFrames.increment();
        sentBytes.add(length);
    }
}
