package wold.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * In TLS 1.3, a close_notify ends only the client's output, but Netty's engine then ends both directions. This handler
 * precedes the engine, and withholds a last record of that alert's size while a response is due. The record can also be
 * two bytes of a further request, which then waits for that response or for more input.
 */
final class CloseNotifyDelayer extends ChannelInboundHandlerAdapter {
    /** The type, version and length of an encrypted record with two bytes of content. */
    private static final long ALERT_HEADER = 0x17_0303_0013L;

    private static final int HEADER_BYTES = 5;
    private static final int ALERT_RECORD_BYTES = 24;

    private final BooleanSupplier isResponseDue;
    private @Nullable Runnable withheldRead;

    CloseNotifyDelayer(BooleanSupplier isResponseDue) {
        this.isResponseDue = isResponseDue;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        deliverRecord();
        ByteBuf input = (ByteBuf) message;
        int recordIndex = input.writerIndex() - ALERT_RECORD_BYTES;
        if (recordIndex < input.readerIndex()
                || input.getLong(recordIndex) >>> (Long.SIZE - Byte.SIZE * HEADER_BYTES) != ALERT_HEADER) {
            context.fireChannelRead(input);
            return;
        }
        ByteBuf lastRecord = Unpooled.copiedBuffer(input.slice(recordIndex, ALERT_RECORD_BYTES));
        context.fireChannelRead(input.writerIndex(recordIndex));
        withheldRead = () -> context.fireChannelRead(lastRecord).fireChannelReadComplete();
        deliverIfAnswered();
    }

    void deliverIfAnswered() {
        if (withheldRead != null && !isResponseDue.getAsBoolean()) {
            deliverRecord();
        }
    }

    private void deliverRecord() {
        Runnable read = withheldRead;
        if (read != null) {
            withheldRead = null;
            read.run();
        }
    }
}
