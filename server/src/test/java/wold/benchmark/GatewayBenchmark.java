package wold.benchmark;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import wold.gateway.Gateway;
import wold.gateway.GatewayExtensions;
import wold.gateway.GatewayFixture;
import wold.gateway.GatewaySettings;
import wold.gateway.InMemoryDatabase;
import wold.gateway.http.HttpSettings;
import wold.gateway.signature.RequestSigner;
import wold.gateway.signature.SignatureHeaders;
import wold.item.Digest;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;

/**
 * Measures the gateway's CPU time and allocation for one purchase, without sockets or a database. Arguments: the HTTP
 * version (1 or 2), the number of requests in one read, and optionally {@code conflict} to cancel every purchase or {@code refuse} to refuse it as an overloaded node does.
 */
final class GatewayBenchmark {
    private static final String HOST = "127.0.0.1:8000";
    private static final String TARGET = SignatureHeaders.TARGET_PREFIX + "TransactWriteItems";
    private static final int ROUND_COUNT = 15;
    private static final int REQUESTS_PER_ROUND = 100_000;

    private final List<Consumer<Result>> callbacks = new ArrayList<>();
    private final GatewayFixture fixture = new GatewayFixture(new InMemoryDatabase() {
        @Override
        public void writeTransaction(
                Digest token, Digest payload, List<Operation> writes, long[] keyLocators, Consumer<Result> callback) {
            callbacks.add(callback);
        }
    });
    private final Gateway gateway;
    private final EmbeddedChannel channel;
    private final byte[] body = GatewayFixture.readPurchase();
    private final RequestSigner.Signature signature = new RequestSigner(
                    GatewayFixture.ROOT_KEY.id(), GatewayFixture.ROOT_KEY.secret(), GatewayFixture.REGION)
            .sign(HOST, TARGET, body, 0, body.length, fixture.getWallMillis());
    private byte[] http2Head;
    private int nextStreamId = 1;
    private final Result result;

    private GatewayBenchmark(String outcome) {
        GatewaySettings settings =
                outcome.equals("refuse") ? new GatewaySettings(0, HttpSettings.DEFAULT) : GatewaySettings.DEFAULT;
        gateway = fixture.createGateway(Runnable::run, GatewayExtensions.NONE, settings);
        channel = new EmbeddedChannel(gateway.createChannelInitializer(null, 0));
        result = outcome.equals("conflict")
                ? new Result.Cancelled(List.of(Reason.NONE, Reason.NONE, Reason.CONFLICT, Reason.NONE), 20)
                : new Result.Committed();
    }

    public static void main(String[] arguments) throws Http2Exception {
        GatewayBenchmark benchmark = new GatewayBenchmark(arguments.length > 2 ? arguments[2] : "commit");
        benchmark.run(arguments[0].equals("2"), Integer.parseInt(arguments[1]));
    }

    private void run(boolean http2, int batchSize) throws Http2Exception {
        byte[] http1Head =
                "POST / HTTP/1.1\r\nhost: %s\r\ncontent-type: %s\r\ncontent-length: %d\r\nx-amz-date: %s\r\nx-amz-target: %s\r\nauthorization: %s\r\n\r\n"
                        .formatted(
                                HOST,
                                SignatureHeaders.JSON_CONTENT_TYPE,
                                body.length,
                                signature.timestamp(),
                                TARGET,
                                signature.authorization())
                        .getBytes(US_ASCII);
        if (http2) {
            openHttp2();
        }
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        double[] micros = new double[ROUND_COUNT];
        long allocatedBytes = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            long startNanos = threads.getCurrentThreadCpuTime();
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            for (int batch = 0; batch < REQUESTS_PER_ROUND / batchSize; batch++) {
                ByteBuf input = channel.alloc().directBuffer(batchSize * 2048);
                for (int index = 0; index < batchSize; index++) {
                    if (http2) {
                        writeHttp2Request(input, http2Head);
                    } else {
                        input.writeBytes(http1Head).writeBytes(body);
                    }
                }
                exchange(input);
            }
            micros[round] = (threads.getCurrentThreadCpuTime() - startNanos) / 1e3 / REQUESTS_PER_ROUND;
            allocatedBytes = (threads.getCurrentThreadAllocatedBytes() - startBytes) / REQUESTS_PER_ROUND;
        }
        Arrays.sort(micros);
        System.out.printf(
                "best %.2f us, median %.2f us, %d bytes allocated, %d of %d committed%n",
                micros[0],
                micros[ROUND_COUNT / 2],
                allocatedBytes,
                gateway.getStatistics().successTotal(),
                ROUND_COUNT * REQUESTS_PER_ROUND);
    }

    /** Sends the preface and one request, which fills the header table. The signature is never indexed. */
    private void openHttp2() throws Http2Exception {
        Http2Headers headers = new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .path("/")
                .authority(HOST)
                .add("content-type", SignatureHeaders.JSON_CONTENT_TYPE)
                .add(SignatureHeaders.DATE, signature.timestamp())
                .add(SignatureHeaders.TARGET, TARGET)
                .add("authorization", signature.authorization());
        var encoder =
                new DefaultHttp2HeadersEncoder((name, _) -> name.toString().equals("authorization"));
        byte[][] heads = new byte[2][];
        for (int index = 0; index < heads.length; index++) {
            ByteBuf head = Unpooled.buffer();
            encoder.encodeHeaders(1, headers, head);
            heads[index] = Arrays.copyOf(head.array(), head.writerIndex());
        }
        http2Head = heads[1];
        ByteBuf input = Unpooled.buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
        Http2CodecUtil.writeFrameHeader(input, 0, Http2FrameTypes.SETTINGS, new Http2Flags(), 0);
        Http2CodecUtil.writeFrameHeader(input, Integer.BYTES, Http2FrameTypes.WINDOW_UPDATE, new Http2Flags(), 0);
        input.writeInt(1 << 30);
        writeHttp2Request(input, heads[0]);
        exchange(input);
    }

    private void writeHttp2Request(ByteBuf input, byte[] head) {
        Http2CodecUtil.writeFrameHeader(
                input, head.length, Http2FrameTypes.HEADERS, new Http2Flags(Http2Flags.END_HEADERS), nextStreamId);
        input.writeBytes(head);
        Http2CodecUtil.writeFrameHeader(
                input, body.length, Http2FrameTypes.DATA, new Http2Flags(Http2Flags.END_STREAM), nextStreamId);
        input.writeBytes(body);
        nextStreamId += 2;
    }

    private void exchange(ByteBuf input) {
        channel.pipeline().fireChannelRead(input).fireChannelReadComplete();
        callbacks.forEach(callback -> callback.accept(result));
        callbacks.clear();
        gateway.flush();
        for (ByteBuf output; (output = channel.readOutbound()) != null; ) {
            output.release();
        }
    }
}
