package wold.runtime;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Cleaner;
import org.jspecify.annotations.Nullable;

/** An immutable copy of bytes, outside the heap unless it is small. Any thread may read it until {@link #release}. */
public final class OffHeapBlock {
    private static final int MIN_OFF_HEAP_BYTES = 4096;
    private static final Cleaner CLEANER = Cleaner.create();

    private final MemorySegment memory;
    private final Cleaner.@Nullable Cleanable cleanable;

    @SuppressWarnings("MustBeClosedChecker") // The cleanable closes the arena.
    public OffHeapBlock(byte[] source, int offset, int length) {
        if (length < MIN_OFF_HEAP_BYTES) {
            memory = MemorySegment.ofArray(new byte[length]);
            cleanable = null;
        } else {
            Arena arena = Arena.ofShared();
            memory = arena.allocate(length);
            cleanable = CLEANER.register(this, arena::close);
        }
        MemorySegment.copy(source, offset, memory, ValueLayout.JAVA_BYTE, 0, length);
    }

    public int getLength() {
        return (int) memory.byteSize();
    }

    public void copyBytes(int offset, byte[] target, int targetOffset, int length) {
        MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, offset, target, targetOffset, length);
    }

    /** Returns the content, and releases the block. */
    public byte[] takeBytes() {
        byte[] bytes = memory.toArray(ValueLayout.JAVA_BYTE);
        release();
        return bytes;
    }

    public void release() {
        if (cleanable != null) {
            cleanable.clean();
        }
    }
}
