package wold.tools.bench.driver;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;
import software.amazon.awssdk.services.dynamodb.model.AttributeValue;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItem;
import tools.jackson.databind.json.JsonMapper;
import wold.client.RetryPolicy;
import wold.gateway.signature.RequestSigner;
import wold.tools.bench.http.ClientSettings;
import wold.tools.bench.http.LoopClient;
import wold.tools.bench.workload.Dataset;
import wold.tools.bench.workload.KeyType;
import wold.tools.bench.workload.Schedule;
import wold.tools.bench.workload.TransactionFactory;

/** Runs the AWS SDK and {@code --client stock} against one scripted server, and expects the same requests of both. */
@SuppressWarnings("FutureReturnValueIgnored")
class StockClientTest {
    private static final String NO_RESPONSE = "none";
    private static final String SUCCESS = "success";
    private static final List<String> SCRIPT =
            List.of("ThrottlingException", "TransactionInProgressException", NO_RESPONSE, SUCCESS);

    private record Request(String description, Channel connection, String token, long arrivalNanos) {}

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    private final List<Request> requests = new ArrayList<>();
    private final CompletableFuture<List<Request>> scriptEnd = new CompletableFuture<>();
    private final URI endpoint = startServer();
    private volatile int retryHintMillis;

    @AfterEach
    void stopServer() {
        group.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
    }

    @Test
    void awsSdkResendsOneTokenAndClosesTheConnectionAfterATimeout() throws Exception {
        try (var sdk = DynamoDbClient.builder()
                .endpointOverride(endpoint)
                .region(Region.of("test"))
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create("id", "secret")))
                .overrideConfiguration(override -> override.apiCallAttemptTimeout(Duration.ofSeconds(1)))
                .build()) {
            // Class loading in a first call can exceed the attempt timeout.
            sdk.listTables();
            sdk.transactWriteItems(request -> request.transactItems(TransactWriteItem.builder()
                    .put(put -> put.tableName("accounts").item(Map.of("id", AttributeValue.fromS("1"))))
                    .build()));
            checkRequests();
        }
    }

    /** This version of the SDK follows retry hints, so the stock client is the harder load. */
    @Test
    void stockClientSendsTheSameRequestsAndIgnoresRetryHints() throws Exception {
        retryHintMillis = 60_000;
        var settings = new ClientSettings(
                List.of("a"),
                () -> List.of(new ClientSettings.Endpoint("a", endpoint)),
                () -> new RequestSigner("id", "secret", "test"),
                null,
                false,
                1);
        var plan = new LoadPlan(
                new Dataset("", 1000, 1000, false, KeyType.STRING, 0, 0),
                new TransactionFactory.Mix(1, false, 4, false),
                Schedule.createConstant(1, 0, 0),
                RetryPolicy.DEFAULT,
                ClientKind.STOCK,
                0,
                0,
                1000);
        var factory = new TransactionFactory(plan.dataset(), plan.mix(), 1);
        try (var client = new LoopClient(group.next(), settings, plan.policy().requestTimeoutMillis())) {
            var driver = new LoopDriver(
                    client, plan, factory, new LoopDriver.Share(1, 0, new int[] {0}, 1), System.nanoTime());
            driver.start();
            // An arrival time in the future keeps a slow test machine from dropping the refused request as too late.
            group.execute(() -> new TransactionCall(
                            driver,
                            0,
                            System.nanoTime() + SECONDS.toNanos(10),
                            factory.createTransaction(driver.random, 0))
                    .sendRequest(true));
            checkRequests();
        }
    }

    private void checkRequests() throws Exception {
        List<Request> received = scriptEnd.get(30, SECONDS);
        assertThat(received)
                .extracting(Request::description)
                .containsExactly(
                        "HTTP/1.1 attempt=1", "HTTP/1.1 attempt=2", "HTTP/1.1 attempt=3", "HTTP/1.1 attempt=4");
        assertThat(received)
                .extracting(Request::token)
                .containsOnly(received.getFirst().token());
        Request unanswered = received.get(SCRIPT.indexOf(NO_RESPONSE));
        assertThat(unanswered.connection())
                .isSameAs(received.getFirst().connection())
                .isNotSameAs(received.getLast().connection());
        assertThat(unanswered.connection().closeFuture().await(10, SECONDS)).isTrue();
        assertThat(NANOSECONDS.toMillis(
                        received.getLast().arrivalNanos() - received.get(1).arrivalNanos()))
                .isGreaterThanOrEqualTo(1000);
    }

    private URI startServer() {
        Channel listener = new ServerBootstrap()
                .group(group)
                .channel(EpollServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(new HttpServerCodec(), new HttpObjectAggregator(1 << 20), new ScriptHandler());
                    }
                })
                .bind("127.0.0.1", 0)
                .syncUninterruptibly()
                .channel();
        return URI.create("http://127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort());
    }

    private final class ScriptHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
        /** The SDK closes a connection with a TCP reset. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (!(cause instanceof IOException)) {
                scriptEnd.completeExceptionally(cause);
            }
            context.close();
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
            String token = JsonMapper.shared()
                    .readTree(request.content().toString(ISO_8859_1))
                    .path("ClientRequestToken")
                    .asString("");
            boolean isTransaction = request.headers().get("x-amz-target").endsWith("TransactWriteItems");
            String step = isTransaction ? SCRIPT.get(requests.size()) : SUCCESS;
            if (isTransaction) {
                String attempt = request.headers().get("amz-sdk-request").replaceAll(".*(attempt=[0-9]+).*", "$1");
                requests.add(new Request(
                        request.protocolVersion() + " " + attempt, context.channel(), token, System.nanoTime()));
            }
            if (requests.size() == SCRIPT.size()) {
                scriptEnd.complete(List.copyOf(requests));
            }
            if (!step.equals(NO_RESPONSE)) {
                String body =
                        step.equals(SUCCESS) ? "{}" : "{\"__type\":\"com.amazonaws.dynamodb.v20120810#" + step + "\"}";
                var response = new DefaultFullHttpResponse(
                        HttpVersion.HTTP_1_1,
                        step.equals(SUCCESS) ? HttpResponseStatus.OK : HttpResponseStatus.BAD_REQUEST,
                        Unpooled.copiedBuffer(body, ISO_8859_1));
                HttpUtil.setContentLength(response, body.length());
                response.headers().setInt(RetryPolicy.RETRY_AFTER_HEADER, retryHintMillis);
                context.writeAndFlush(response);
            }
        }
    }
}
