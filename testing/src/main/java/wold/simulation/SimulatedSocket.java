package wold.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import wold.simulation.SimulatedHttpClient.Reply;

/** The node's end of an HTTP/1.1 connection that carries one request at a time. */
@SuppressWarnings("FutureReturnValueIgnored")
public // An embedded channel completes each operation at once.
final class SimulatedSocket extends EmbeddedChannel implements DuplexChannel {
    private static final int MAX_RESPONSE_BYTES = 16 << 20;

    private final SimulatedLoop loop;
    private final EmbeddedChannel decoder =
            new EmbeddedChannel(new HttpResponseDecoder(), new HttpObjectAggregator(MAX_RESPONSE_BYTES));

    @SuppressWarnings("UnnecessaryLambda") // It is removed from a set by its identity.
    private final Runnable reportReset = () -> finishRequest(Reply.NONE);

    private @Nullable Consumer<Reply> callback;
    private byte[] unreadBytes = {};
    private boolean isOutputShutdown;

    SimulatedSocket(SimulatedLoop loop) {
        this.loop = loop;
    }

    boolean isIdle() {
        return isOpen() && callback == null;
    }

    /** The kernel receives {@code request} after {@code delayNanos}, even if the process is paused. */
    public void sendRequest(byte[] request, long delayNanos, Consumer<Reply> newCallback) {
        callback = newCallback;
        loop.process.openCalls.add(reportReset);
        loop.process.cluster.scheduler.scheduleTask(delayNanos, () -> {
            unreadBytes = request;
            loop.execute(() -> {});
        });
    }

    int countUnreadBytes() {
        return unreadBytes.length;
    }

    /** Returns whether there was input, and the node was ready to read it. */
    boolean readInput() {
        if (unreadBytes.length == 0 || !isOpen() || !config().isAutoRead()) {
            return false;
        }
        byte[] input = unreadBytes;
        unreadBytes = new byte[0];
        writeInbound(Unpooled.copiedBuffer(input));
        return true;
    }

    /** Passes the node's output, or the end of the connection, to the client. */
    void deliverOutput() {
        runPendingTasks();
        for (Object output = readOutbound(); output != null; output = readOutbound()) {
            decoder.writeInbound(output);
        }
        FullHttpResponse response = decoder.readInbound();
        if (response != null) {
            finishRequest(new Reply(
                    response.status().code(),
                    JsonMapper.shared().readTree(response.content().toString(UTF_8))));
            response.release();
        }
        if (isOutputShutdown) {
            close();
        }
        if (!isOpen()) {
            finishRequest(Reply.NONE);
        }
    }

    private void finishRequest(Reply reply) {
        Consumer<Reply> finished = callback;
        callback = null;
        if (finished != null) {
            loop.process.openCalls.remove(reportReset);
            loop.process.cluster.scheduler.scheduleTask(0, () -> finished.accept(reply));
        }
    }

    @Override
    public boolean isOutputShutdown() {
        return isOutputShutdown;
    }

    @Override
    public ChannelFuture shutdownOutput() {
        return shutdownOutput(newPromise());
    }

    @Override
    public ChannelFuture shutdownOutput(ChannelPromise promise) {
        isOutputShutdown = true;
        return promise.setSuccess();
    }

    @Override
    public boolean isInputShutdown() {
        return !isOpen();
    }

    @Override
    public ChannelFuture shutdownInput() {
        return close();
    }

    @Override
    public ChannelFuture shutdownInput(ChannelPromise promise) {
        return close(promise);
    }

    @Override
    public boolean isShutdown() {
        return !isOpen();
    }

    @Override
    public ChannelFuture shutdown() {
        return close();
    }

    @Override
    public ChannelFuture shutdown(ChannelPromise promise) {
        return close(promise);
    }
}
