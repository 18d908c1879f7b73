package wold.gateway.http;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.runtime.ByteBudget;

/** What the HTTP versions share for one client connection: timeouts, backpressure, and memory accounting. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure of a channel ends in channelInactive.
final class HttpConnection extends ChannelInboundHandlerAdapter {
    /** The heap size of a channel with its pipeline and an HTTP/1.1 decoder. */
    static final int STATE_BYTES = 3 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final int INITIAL_OUTPUT_BYTES = 4096;

    /** Streamed bodies advance only while the unsent output is below this size. */
    static final int MAX_STREAMED_OUTPUT_BYTES = 192 << 10;

    final ConnectionPrefetcher prefetcher = new ConnectionPrefetcher();
    private final HttpServer server;
    private final Channel channel;
    private final String clientAddress;
    private final ConnectionStamp stamp;

    private @Nullable Protocol protocol;
    private boolean flushScheduled;
    private boolean flushesAfterWrite;
    private boolean outputEnded;
    private boolean isShutdownAnnounced;
    private boolean isRestrictedToOnePage;
    private boolean isInputDeferred;
    private boolean isStarted;
    private boolean isRenewingRegistration;
    /** Whether the client has shut down its output. It may still be reading. */
    private boolean inputEnded;

    /** Netty reads the input of a client that has shut down its output even before {@link #startReading}. */
    private @Nullable ByteBuf earlyInput;

    /** The stamp of the input that the decoder holds, or {@link Long#MAX_VALUE} if none was deferred. */
    private long deferredArrivalMillis = Long.MAX_VALUE;

    private long unsentBytes;
    private long stateBytes;
    private int inputBytes;
    private long transferBytes;
    /** The tick at which {@link #transferBytes} was last 0. */
    private long transferStartTick;

    /** When the connection opened, the client took output, or output started to wait. */
    private long progressNanos;

    private int kernelOutputBytes;
    /** The length of all output that the kernel has accepted, before encryption. */
    private long writtenBytes;
    /** {@link #writtenBytes} when {@link #kernelOutputBytes} was measured. */
    private long measuredWrittenBytes;

    private long sweptWrittenBytes;

    HttpConnection(HttpServer server, Channel channel, ConnectionStamp stamp) {
        this.server = server;
        this.channel = channel;
        clientAddress = channel.remoteAddress() instanceof InetSocketAddress address
                ? NetUtil.toSocketAddressString(address)
                : "";
        this.stamp = stamp;

        progressNanos = server.getNanos();
    }

    HttpServer getServer() {
        return server;
    }

    String getClientAddress() {
        return clientAddress;
    }

    Channel getChannel() {
        return channel;
    }

    /** Passes the input to the decoders, which must be in the pipeline. */
    void startReading() {
        isStarted = true;
        if (inputEnded) {
            // The decoders were added ahead of the earlier handler.
            dropReadRequests();
        }
        ByteBuf input = earlyInput;
        if (input != null) {
            earlyInput = null;
            setInputBytes(0);
            channel.pipeline().fireChannelRead(input).fireChannelReadComplete();
        }
        updateBackpressure();
        flushIfInputEnded();
    }

    /** A decoder that completes its input requests a read, which fails once the socket has left epoll. */
    private void dropReadRequests() {
        channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void read(ChannelHandlerContext unusedContext) {}
        });
    }

    boolean hasProtocol() {
        return protocol != null;
    }

    void restrictToOnePage() {
        isRestrictedToOnePage = true;
    }

    boolean isRestrictedToOnePage() {
        return isRestrictedToOnePage;
    }

    void setProtocol(Protocol newProtocol) {
        protocol = newProtocol;
        if (server.isShutdownAnnounced() || isRestrictedToOnePage) {
            // An HTTP/2 connection has just queued its settings, which must be its first frame.
            announceShutdown();
        }
    }

    void announceShutdown() {
        if (protocol != null && !isShutdownAnnounced) {
            isShutdownAnnounced = true;
            protocol.announceShutdown();
        }
    }

    long getArrivalMillis() {
        return Math.min(stamp.getMillis(), deferredArrivalMillis);
    }

    /** Returns whether the decoder of {@code context} must leave its input for a later turn. */
    boolean deferInput(ChannelHandlerContext context) {
        if (!isInputDeferred && !server.getInputScheduler().tryStartStep()) {
            isInputDeferred = true;
            deferredArrivalMillis = getArrivalMillis();
            updateBackpressure();
            server.getInputScheduler().queueTurn(() -> resumeInput(context));
        }
        return isInputDeferred;
    }

    /** Until its turn, a decoder must not complete a read, because Netty would then request another. */
    boolean isInputDeferred() {
        return isInputDeferred;
    }

    private void resumeInput(ChannelHandlerContext context) {
        if (!channel.isOpen()) {
            return;
        }
        isInputDeferred = false;
        try {
            var decoder = (ChannelInboundHandler) context.handler();
            decoder.channelRead(context, Unpooled.EMPTY_BUFFER);
            decoder.channelReadComplete(context);
        } catch (Exception exception) {
            exceptionCaught(context, exception);
        }
        if (!isInputDeferred) {
            deferredArrivalMillis = Long.MAX_VALUE;
            updateBackpressure();
            flushIfInputEnded();
        }
    }

    /** Returns whether the connection is stale, and then asks the client to leave it. */
    boolean shutDownIfStale() {
        boolean isStale = stamp.isStale();
        if (isStale) {
            announceShutdown();
        }
        return isStale;
    }

    /** Measures the socket's backlog for the stamp. Closes a stale connection once all its requests are answered. */
    void advanceStamp(long nowNanos) {
        if (!channel.isOpen()) {
            return;
        }
        int unreadBytes = stamp.measureUnreadBytes(channel, nowNanos);
        if (shutDownIfStale() && unreadBytes == 0) {
            closeIfIdle();
        }
    }

    private void closeIfIdle() {
        if (protocol == null) {
            close();
        } else if (isResponding()) {
            // From now on, the transfer timeout covers the kernel's output too.
            measureOutputProgress();
        } else {
            protocol.closeIfIdle();
        }
    }

    /** Includes the kernel's send buffer, which a reset discards if the client sends anything after the process exits. */
    boolean isResponding() {
        return protocol != null
                && channel.isOpen()
                && (protocol.hasOpenRequests()
                        || isInputDeferred
                        || flushScheduled
                        || unsentBytes > 0
                        || server.countKernelOutputBytes(channel) > 0);
    }

    void scheduleFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            server.scheduleFlush(this);
        }
    }

    void flush() {
        flushScheduled = false;
        prefetcher.prefetchObjects();
        if (protocol != null) {
            protocol.flush();
        }
        updateBackpressure();
        if (inputEnded && isStarted && !isInputDeferred) {
            closeIfAnswered();
        }
    }

    private void flushIfInputEnded() {
        if (inputEnded) {
            scheduleFlush();
        }
    }

    /** No input is unread, so the kernel still delivers its output after the close. */
    private void closeIfAnswered() {
        if (protocol == null) {
            close();
            return;
        }
        protocol.endInput();
        if (!flushScheduled && unsentBytes == 0 && !protocol.hasOpenRequests()) {
            channel.close();
        }
    }

    /** Charges or releases bytes of an incomplete request or an unsent response. */
    void addTransferBytes(long deltaBytes) {
        if (transferBytes == 0) {
            transferStartTick = server.getTickCount();
        }
        transferBytes += deltaBytes;
        server.getMemory().addTransferBytes(deltaBytes);
    }

    /** Sets the charge for the buffer in which the decoder keeps an incomplete frame or line. */
    void setInputBytes(int byteCount) {
        int newInputBytes = channel.isOpen() ? byteCount : 0;
        addTransferBytes(newInputBytes - inputBytes);
        inputBytes = newInputBytes;
    }

    /** Returns the transfer bytes multiplied by their age in ticks, which is low for a client that makes progress. */
    long getTransferByteTicks() {
        return transferBytes * (server.getTickCount() - transferStartTick + 1);
    }

    /** Charges {@code byteCount} until the connection closes. Returns false if the budget is exhausted. */
    boolean tryReserveState(int byteCount) {
        ByteBudget budget = server.getMemory().getConnectionBudget();
        if (server.getPolicy().checkConnectionMemory(budget) != null) {
            return false;
        }
        stateBytes += byteCount;
        budget.addBytes(byteCount);
        return true;
    }

    /** Returns the bytes of streamed bodies that the current flush may generate. Another flush follows the next completed write. */
    int acquireStreamingQuota() {
        flushesAfterWrite = true;
        return (int) Math.max(0, MAX_STREAMED_OUTPUT_BYTES - unsentBytes);
    }

    long getUnsentBytes() {
        return unsentBytes;
    }

    ByteBuf allocateOutput() {
        return channel.alloc().ioBuffer(INITIAL_OUTPUT_BYTES);
    }

    /** Writes and releases {@code output}, which counts against the memory budget until it is sent. */
    @CanIgnoreReturnValue
    ChannelFuture send(ByteBuf output) {
        int byteCount = output.capacity();
        int length = output.readableBytes();
        if (unsentBytes == 0) {
            progressNanos = server.getNanos();
        }
        unsentBytes += byteCount;
        addTransferBytes(byteCount);
        ChannelFuture write = inputEnded ? writeWithNewRegistration(output) : channel.writeAndFlush(output);
        return write.addListener(_ -> {
            unsentBytes -= byteCount;
            writtenBytes += length;
            addTransferBytes(-byteCount);
            progressNanos = server.getNanos();
            if (flushesAfterWrite || inputEnded) {
                flushesAfterWrite = false;
                // A later iteration continues, so that a fast client cannot occupy the loop.
                channel.eventLoop().execute(this::scheduleFlush);
            }
        });
    }

    /** Netty 4.2.21 removes a half-closed socket from epoll, and then fails any write that must wait for buffer space. */
    private ChannelFuture writeWithNewRegistration(ByteBuf output) {
        if (!isRenewingRegistration) {
            isRenewingRegistration = true;
            channel.deregister()
                    .addListener(_ -> channel.eventLoop().register(channel).addListener(_ -> {
                        isRenewingRegistration = false;
                        channel.flush();
                    }));
        }
        return channel.write(output);
    }

    /** Sends the last output and keeps reading. Closing with unread input could reset the connection before it arrives. */
    void sendLast(ByteBuf output) {
        send(output).addListener(_ -> {
            outputEnded = true;
            ((DuplexChannel) channel).shutdownOutput();
            updateBackpressure();
        });
    }

    /** Stops reading while the client does not take its responses or has too many requests open. */
    void updateBackpressure() {
        boolean readable = !isInputDeferred
                && !inputEnded
                && (outputEnded || (channel.isWritable() && (protocol == null || protocol.canReceive())));
        if (channel.config().isAutoRead() != readable) {
            channel.config().setAutoRead(readable);
        }
    }

    void enforceTimeouts(long transferCutoffNanos, long idleCutoffNanos) {
        // One system call, after the output has paused for a sweep, finds what remains in the kernel.
        if (writtenBytes == sweptWrittenBytes && writtenBytes != measuredWrittenBytes) {
            measureOutputProgress();
        }
        sweptWrittenBytes = writtenBytes;
        if (unsentBytes > 0 || kernelOutputBytes > 0 || outputEnded) {
            measureOutputProgress();
            if (progressNanos < transferCutoffNanos) {
                close();
                return;
            }
        }
        if (protocol != null) {
            protocol.expireRequests(transferCutoffNanos);
        }
        if (progressNanos < idleCutoffNanos) {
            closeIfIdle();
        }
    }

    /** Returns a lower bound of the length of the output that has reached the client's host. */
    long countDeliveredBytes() {
        return channel.isOpen() ? writtenBytes - server.countKernelOutputBytes(channel) : 0;
    }

    /** A write completes only when a third of the socket's buffer is free, which takes a slow client minutes. */
    private void measureOutputProgress() {
        int previousBytes = kernelOutputBytes;
        measuredWrittenBytes = writtenBytes;
        kernelOutputBytes = channel.isOpen() ? server.countKernelOutputBytes(channel) : 0;
        if (kernelOutputBytes != previousBytes) {
            progressNanos = server.getNanos();
        }
    }

    /** Closes the socket without the exchange of closing messages, which a stalled client would never take. */
    void close() {
        if (isRenewingRegistration) {
            // The flush of this output would otherwise follow the close.
            channel.flush();
        }
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first == null) {
            channel.close();
        } else {
            first.close();
        }
    }

    /** Like {@link #close}, but releases the buffers before it returns. Netty reports a close in a later task. */
    void closeAndRelease() {
        close();
        releaseBuffers();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        if (earlyInput == null) {
            earlyInput = Unpooled.buffer();
        }
        setInputBytes(earlyInput.writeBytes(input).capacity());
        input.release();
        server.evictConnectionsIfFull();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            dropReadRequests();
            // A write of many TLS records must not pause, because the socket would leave epoll meanwhile.
            channel.config().setWriteSpinCount(Integer.MAX_VALUE);
            scheduleFlush();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        updateBackpressure();
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
        if (channel.isOpen()) {
            return;
        }
        server.removeConnection(this);
        server.getMemory().getConnectionBudget().addBytes(-stateBytes);
        releaseBuffers();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Error) {
            HttpServer.reportFatal(cause);
        } else if (cause instanceof IOException || cause instanceof DecoderException) {
            LOG.debug("closing client connection {}", channel.remoteAddress(), cause);
        } else {
            LOG.warn("closing client connection {}", channel.remoteAddress(), cause);
        }
        close();
    }

    private void releaseBuffers() {
        setInputBytes(0);
        if (protocol != null) {
            protocol.release();
        }
    }
}
