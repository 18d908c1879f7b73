package wold.transport;

import java.util.ArrayDeque;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.runtime.Invariants;
import wold.runtime.Network;

/** Collects messages into one frame per destination. Buffers are pooled, so an idle destination holds no memory. */
final class FrameOutbox {
    private static final int INITIAL_BUFFER_BYTES = 1024;
    /** A frame is sent early at this size, which bounds both the pooled buffers and the receiver's allocations. */
    static final int TARGET_FRAME_BYTES = 256 << 10;

    /** Takes a finished frame, which is valid only during the call. */
    interface Sink {
        void acceptFrame(int destination, ByteWriter frame);
    }

    private static final class Buffer {
        ByteWriter frame = new ByteWriter(INITIAL_BUFFER_BYTES);
        int destination;
    }

    private final Sink sink;
    private final Int2ObjectHashMap<Buffer> bufferByDestination = new Int2ObjectHashMap<>();
    private final ArrayDeque<Buffer> usedBuffers = new ArrayDeque<>();
    private final ArrayDeque<Buffer> freeBuffers = new ArrayDeque<>();
    private @Nullable Buffer openBuffer;
    private int openOffset;
    private int openAddress;

    FrameOutbox(Sink sink) {
        this.sink = sink;
    }

    ByteWriter beginMessage(int destination, int address, int type) {
        if (openBuffer != null || address < 0 || address > FrameCursor.MAX_ADDRESS) {
            throw Invariants.createViolation(
                    "cannot begin message type=%d: address=%d, previousMessageOpen=%b",
                    type, address, openBuffer != null);
        }
        Buffer buffer = getBuffer(destination);
        openBuffer = buffer;
        openOffset = buffer.frame.getLength();
        openAddress = address;
        FrameCursor.beginMessage(buffer.frame, address, type);
        return buffer.frame;
    }

    void endMessage() {
        Buffer buffer = openBuffer;
        if (buffer == null) {
            throw Invariants.createViolation("endMessage without beginMessage");
        }
        openBuffer = null;
        FrameCursor.endMessage(buffer.frame, openOffset, openAddress);
        int frameLength = buffer.frame.getLength();
        if (frameLength > Network.MAX_FRAME_BYTES) {
            throw Invariants.createViolation(
                    "frameLength=%d exceeds maxFrameBytes=%d", frameLength, Network.MAX_FRAME_BYTES);
        }
        if (frameLength >= TARGET_FRAME_BYTES) {
            emitFrame(buffer);
        }
    }

    boolean hasOpenMessage() {
        return openBuffer != null;
    }

    boolean hasMessages() {
        return !usedBuffers.isEmpty();
    }

    /** Adds the first {@code length} bytes of {@code array}, which are whole messages. */
    void appendMessages(int destination, byte[] array, int length) {
        Buffer buffer = getBuffer(destination);
        if (buffer.frame.getLength() > 0 && buffer.frame.getLength() + length > TARGET_FRAME_BYTES) {
            emitFrame(buffer);
        }
        buffer.frame.writeRaw(array, 0, length);
    }

    void flushFrames() {
        while (hasMessages()) {
            flushFrame(usedBuffers.element().destination);
        }
    }

    /** {@code destination} must have messages. */
    void flushFrame(int destination) {
        if (openBuffer != null) {
            throw Invariants.createViolation("flush inside an open message to address=%d", openAddress);
        }
        Buffer buffer = Objects.requireNonNull(bufferByDestination.remove(destination));
        usedBuffers.remove(buffer);
        if (buffer.frame.getLength() > 0) {
            emitFrame(buffer);
        }
        freeBuffers.push(buffer);
    }

    private Buffer getBuffer(int destination) {
        Buffer buffer = bufferByDestination.get(destination);
        if (buffer == null) {
            buffer = freeBuffers.isEmpty() ? new Buffer() : freeBuffers.pop();
            buffer.destination = destination;
            bufferByDestination.put(destination, buffer);
            usedBuffers.add(buffer);
        }
        return buffer;
    }

    private void emitFrame(Buffer buffer) {
        sink.acceptFrame(buffer.destination, buffer.frame);
        if (buffer.frame.getArray().length > 2 * TARGET_FRAME_BYTES) {
            buffer.frame = new ByteWriter(INITIAL_BUFFER_BYTES);
        } else {
            buffer.frame.truncate(0);
        }
    }
}
