package wold.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * Reads all of a loop's client sockets into one buffer, which stays in the CPU cache and takes a socket's input in one
 * system call. While a decoder keeps that buffer for an incomplete message, reads use buffers from the pool.
 */
final class SharedReceiveBuffer {
    private static final int SHARED_BYTES = 64 << 10;
    private static final int POOLED_BYTES = 16 << 10;
    private static final int MAX_READS_PER_POLL = 16;

    /** The size of a read whose input will be deferred. The rest stays in the socket. */
    private static final int DEFERRED_BYTES = 2 << 10;

    private final InputScheduler scheduler;
    private @Nullable ByteBuf shared;

    SharedReceiveBuffer(InputScheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Returns the allocator of one connection. */
    RecvByteBufAllocator createAllocator(ConnectionPrefetcher prefetcher) {
        return new DefaultMaxMessagesRecvByteBufAllocator(MAX_READS_PER_POLL) {
            @Override
            @SuppressWarnings("deprecation") // The interface declares this return type.
            public Handle newHandle() {
                return new MaxMessageHandle() {
                    @Override
                    public ByteBuf allocate(ByteBufAllocator allocator) {
                        prefetcher.prefetchObjects();
                        if (scheduler.isExhausted()) {
                            return allocator.ioBuffer(DEFERRED_BYTES);
                        }
                        if (shared == null) {
                            shared = allocator.ioBuffer(SHARED_BYTES);
                        }
                        return shared.refCnt() == 1 ? shared.clear().retain() : super.allocate(allocator);
                    }

                    @Override
                    public int guess() {
                        return POOLED_BYTES;
                    }
                };
            }
        };
    }
}
