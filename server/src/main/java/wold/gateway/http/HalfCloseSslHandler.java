package wold.gateway.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.internal.tcnative.SSL;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Reports a client's close_notify as the end of its input, and keeps the output open. Netty's engine would close both directions at
 * that alert unless it has recorded one already, and it has no option for that (journal/half-closed-connections.md).
 */
final class HalfCloseSslHandler extends SslHandler {
    private static final VarHandle RECEIVED_SHUTDOWN = findReceivedShutdown();

    private boolean hasReportedAlert;

    /** {@code sslContext} must have the provider {@code OPENSSL}. */
    HalfCloseSslHandler(SslContext sslContext, ByteBufAllocator allocator) {
        // An engine from newEngine would decrypt only one record for each call, as the JDK's does.
        super(sslContext.newHandler(allocator).engine());
        RECEIVED_SHUTDOWN.set((ReferenceCountedOpenSslEngine) engine(), true);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        super.channelRead(context, message);
        // An engine that has failed has released its native object.
        long sslPointer = ((ReferenceCountedOpenSslEngine) engine()).sslPointer();
        if (!hasReportedAlert && sslPointer != 0 && (SSL.getShutdown(sslPointer) & SSL.SSL_RECEIVED_SHUTDOWN) != 0) {
            hasReportedAlert = true;
            context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        }
    }

    private static VarHandle findReceivedShutdown() {
        try {
            return MethodHandles.privateLookupIn(ReferenceCountedOpenSslEngine.class, MethodHandles.lookup())
                    .findVarHandle(ReferenceCountedOpenSslEngine.class, "receivedShutdown", boolean.class);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("Netty's OpenSSL engine has no field receivedShutdown", exception);
        }
    }
}
