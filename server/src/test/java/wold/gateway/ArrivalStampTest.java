package wold.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import org.slf4j.simple.SimpleLogger;
import wold.gateway.http.ArrivalContext;
import wold.gateway.http.Response;
import wold.gateway.signature.RequestSigner;
import wold.gateway.signature.SignatureHeaders;
import wold.node.process.ClientListener;
import wold.node.process.SocketQueues;
import wold.time.ClusterClock;

/** Requests wait in the kernel's queues of real sockets, while a manual clock advances. */
@Timeout(60)
class ArrivalStampTest {
    private static final String PUT_BODY = "{'TableName':'accounts','Item':{'member_id':{'S':'m'}}}";

    private final GatewayFixture fixture = new GatewayFixture();
    private final ClusterClock clusterClock = new ClusterClock(fixture);
    private final EventLoop loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()).next();
    private final List<Socket> sockets = new ArrayList<>();
    private final List<Channel> acceptedChannels = new ArrayList<>();
    private final Gateway gateway;
    private final ClientListener listener;

    ArrivalStampTest() {
        fixture.arrivals = new ArrivalContext(clusterClock, 4_000, SocketQueues::countUnreadBytes);
        var extensions = new GatewayExtensions(
                Map.of(),
                Map.of("Echo", _ -> (body, callback) -> callback.accept(Response.createJson(200, body))),
                Map.of(),
                Map.of(),
                Map.of(),
                GatewayExtensions.NONE.latencies());
        gateway = fixture.createGateway(loop, extensions, GatewaySettings.DEFAULT);
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        listener = new ClientListener(loop, address, clusterClock, (channel, acceptMillis) -> {
            acceptedChannels.add(channel);
            channel.pipeline().addLast(gateway.createChannelInitializer(null, acceptMillis));
            var _ = loop.register(channel);
        });
        var _ = loop.scheduleWithFixedDelay(gateway::flush, 0, 1, TimeUnit.MILLISECONDS);
    }

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 1_900, 2_500, 10_000})
    void refusesRequestThatWaitedInAcceptQueue(int tickMillis) throws IOException {
        runOnLoop(() -> listener.getChannel().config().setAutoRead(false));
        Socket socket = openSocket();
        sendWrite(socket);
        runTicks(10_000 / tickMillis + 1, tickMillis);
        runOnLoop(() -> listener.getChannel().config().setAutoRead(true));
        assertRefusedAndClosed(socket);
        assertServesNewConnection();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 1_900, 2_500, 10_000})
    void refusesRequestThatWaitedInSocket(int tickMillis) throws IOException {
        Socket socket = assertServesNewConnection();
        holdWriteInSocket(socket);
        runTicks(10_000 / tickMillis + 1, tickMillis);
        runOnLoop(() -> acceptedChannels.getLast().config().setAutoRead(true));
        assertRefusedAndClosed(socket);
        assertServesNewConnection();
    }

    @ParameterizedTest
    @ValueSource(strings = {"DeleteTable", "Echo"})
    void auditsAndRefusesStaleAdministrativeRequest(String operation) throws Exception {
        Socket socket = assertServesNewConnection();
        holdRequestInSocket(socket, operation, "{'TableName':'accounts'}");
        runTicks(1, 10_000);
        var log = new ByteArrayOutputStream();
        PrintStream originalError = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        int originalLevel = replaceAuditLogLevel(Level.INFO.toInt());
        try {
            runOnLoop(() -> acceptedChannels.getLast().config().setAutoRead(true));
            assertRefusedAndClosed(socket);
        } finally {
            replaceAuditLogLevel(originalLevel);
            System.setErr(originalError);
        }
        assertThat(log.toString(UTF_8)).containsPattern("operation=" + operation + " caller=ROOT.* status=503");
        assertServesNewConnection();
    }

    @Test
    void passesArrivalOfShortlyDelayedRequestToDatabase() throws IOException {
        Socket socket = assertServesNewConnection();
        runTicks(40, 250);
        long arrivalMillis = clusterClock.getMillis();
        holdWriteInSocket(socket);
        runTicks(12, 250);
        runOnLoop(() -> acceptedChannels.getLast().config().setAutoRead(true));
        assertThat(readResponse(socket)).startsWith("HTTP/1.1 200");
        assertThat(fixture.database.boundArrivalMillis).isEqualTo(arrivalMillis);

        sendWrite(socket);
        assertThat(readResponse(socket)).startsWith("HTTP/1.1 200");
        assertThat(fixture.database.boundArrivalMillis)
                .as("the last measurement of the backlog that has been read")
                .isEqualTo(arrivalMillis + 3_000);
    }

    /** The node has had no peer message before its suspension, whose duration the monotonic clock omits. */
    @ParameterizedTest
    @ValueSource(ints = {640_000, 1_000})
    void closesConnectionAfterSuspension(int stepMillis) throws IOException {
        Socket socket = assertServesNewConnection();
        for (int omittedMillis = 0; omittedMillis < 640_000; omittedMillis += stepMillis) {
            clusterClock.advanceTo(clusterClock.getMillis() + stepMillis, true);
            runTicks(1, 100);
        }
        runTicks(1, 250);
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
        assertServesNewConnection();
    }

    @Test
    void refusesRequestThatWaitedInSocketDuringSuspension() throws IOException {
        Socket socket = assertServesNewConnection();
        holdWriteInSocket(socket);
        runOnLoop(() -> clusterClock.advanceTo(clusterClock.getMillis() + 720_000, true));
        runTicks(4, 250);
        runOnLoop(() -> acceptedChannels.getLast().config().setAutoRead(true));
        assertRefusedAndClosed(socket);
        assertServesNewConnection();
    }

    @Test
    void refusesRequestThatWaitedInAcceptQueueDuringSuspension() throws IOException {
        runOnLoop(() -> listener.getChannel().config().setAutoRead(false));
        Socket socket = openSocket();
        sendWrite(socket);
        runOnLoop(() -> clusterClock.advanceTo(clusterClock.getMillis() + 720_000, true));
        runTicks(4, 250);
        runOnLoop(() -> listener.getChannel().config().setAutoRead(true));
        assertRefusedAndClosed(socket);
        assertServesNewConnection();
    }

    @Test
    void passesSignatureDateToDatabase() throws IOException {
        Socket socket = openSocket();
        // The listener accepts connections in order.
        assertServesNewConnection();
        runTicks(200, 250);
        sendWrite(socket);
        assertThat(readResponse(socket)).startsWith("HTTP/1.1 200");
        assertThat(fixture.database.boundResendContext.signedSeconds()).isEqualTo(fixture.getWallMillis() / 1000);
    }

    @Test
    void closesIdleConnectionAfterLongPause() throws IOException {
        Socket socket = assertServesNewConnection();
        runTicks(1, 5_000);
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
        assertServesNewConnection();
    }

    /** A tick of 5 s makes the connection stale, and ticks of 2 s reach its idle timeout. */
    @ParameterizedTest
    @ValueSource(ints = {5_000, 2_000})
    void keepsConnectionWhileClientReadsKernelOutput(int tickMillis) throws IOException {
        Socket socket = requestLargeResponse();
        for (int readCount = 0; readCount < 80; readCount++) {
            socket.getInputStream().skipNBytes(10_000);
            runTicks(1, tickMillis);
        }
        assertThat(acceptedChannels.getLast().isOpen()).isTrue();
    }

    @Test
    void closesConnectionWhoseKernelOutputStalls() throws IOException {
        requestLargeResponse().getInputStream().skipNBytes(1);
        runTicks(9, 2_000);
        assertThat(acceptedChannels.getLast().isOpen()).isTrue();
        runTicks(91, 2_000);
        assertThat(acceptedChannels.getLast().isOpen()).isFalse();
    }

    @Test
    void closesKeepAliveConnectionAtTransferTimeout() throws IOException {
        Socket socket = openSocket(4096);
        sendRequest(socket, "Echo", "{" + " ".repeat(30_000) + "}");
        socket.getInputStream().skipNBytes(1);
        runTicks(60, 1_000);
        assertThat(acceptedChannels.getLast().isOpen()).isFalse();
    }

    @Test
    void keepsStreamWhileClientReadsItsWindow() throws IOException {
        var client = new BlockingHttp2Client(openSocket(64 << 10), 1_000_000);
        sendHttp2Echo(client, 1, 1_200_000);
        // Common clients send a WINDOW_UPDATE after half of the window.
        client.readData(500_000, () -> runTicks(1, 1_000));
        client.sendWindowUpdate(1, 500_000);
        waitForSocketPoll();
        client.readData(1_200_000, () -> runTicks(1, 1_000));
    }

    @Test
    void servesRequestWhileClientReadsUnstreamedOutput() throws IOException {
        var client = new BlockingHttp2Client(openSocket(64 << 10), 4 << 20);
        runOnLoop(() -> acceptedChannels.getLast().config().setOption(ChannelOption.SO_SNDBUF, 64 << 10));
        sendHttp2Echo(client, 1, 2_000_000);
        client.readData(1, () -> {});
        sendHttp2Echo(client, 3, 1_000);
        client.readData(2_001_000, () -> runTicks(1, 100));
    }

    @Test
    void keepsIdleConnectionAfterShortPause() throws IOException {
        Socket socket = assertServesNewConnection();
        runTicks(1, 3_000);
        sendWrite(socket);
        assertThat(readResponse(socket)).startsWith("HTTP/1.1 200");
    }

    @Test
    void keepsIdleConnectionWhilePeerClockRunsFast() throws IOException {
        Socket socket = assertServesNewConnection();
        for (int tickCount = 0; tickCount < 400; tickCount++) {
            clusterClock.advanceTo(clusterClock.getMillis() + 50, true);
            runTicks(1, 250);
        }
        sendWrite(socket);
        assertThat(readResponse(socket)).startsWith("HTTP/1.1 200");
    }

    /** The response exceeds the client's receive buffer, but fits into the kernel's send buffer. */
    private Socket requestLargeResponse() throws IOException {
        Socket socket = openSocket(4096);
        sendRequest(socket, "Echo", "{" + " ".repeat(1_000_000) + "}");
        return socket;
    }

    private void assertRefusedAndClosed(Socket socket) throws IOException {
        assertThat(readResponse(socket)).startsWith("HTTP/1.1 503").contains("was not started", "connection: close");
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    private Socket assertServesNewConnection() throws IOException {
        runTicks(1, 5);
        Socket socket = openSocket();
        sendWrite(socket);
        assertThat(readResponse(socket)).startsWith("HTTP/1.1 200");
        // A connection is idle only after the client's kernel has acknowledged the response.
        while (loop.submit(gateway::countUnfinishedWork).syncUninterruptibly().getNow() > 0) {
            Thread.onSpinWait();
        }
        return socket;
    }

    /** Returns the previous level. SimpleLogger has no setter, and the fuzz tests would log 20,000 lines. */
    @CanIgnoreReturnValue
    private static int replaceAuditLogLevel(int level) throws ReflectiveOperationException {
        Field levelField = SimpleLogger.class.getDeclaredField("currentLogLevel");
        levelField.setAccessible(true);
        Logger logger = LoggerFactory.getLogger("Audit");
        int previousLevel = levelField.getInt(logger);
        levelField.setInt(logger, level);
        return previousLevel;
    }

    private void holdWriteInSocket(Socket socket) throws IOException {
        holdRequestInSocket(socket, "PutItem", PUT_BODY);
    }

    private void holdRequestInSocket(Socket socket, String operation, String singleQuotedBody) throws IOException {
        runOnLoop(() -> acceptedChannels.getLast().config().setAutoRead(false));
        sendRequest(socket, operation, singleQuotedBody);
        runOnLoop(() -> {
            while (SocketQueues.countUnreadBytes(acceptedChannels.getLast()) == 0) {
                Thread.onSpinWait();
            }
        });
    }

    private void runTicks(int tickCount, int tickMillis) {
        runOnLoop(() -> {
            for (int index = 0; index < tickCount; index++) {
                fixture.nanos += TimeUnit.MILLISECONDS.toNanos(tickMillis);
                listener.measureAcceptQueue();
                gateway.tick();
            }
        });
    }

    /** The loop can run submitted ticks without polling between them, and input that stays unread becomes stale. */
    private void waitForSocketPoll() {
        // The first timer can be due in an iteration whose poll preceded this call.
        for (int timerCount = 0; timerCount < 2; timerCount++) {
            loop.schedule(() -> {}, 1, TimeUnit.MILLISECONDS).syncUninterruptibly();
        }
    }

    private void runOnLoop(Runnable task) {
        loop.submit(task).syncUninterruptibly();
    }

    private Socket openSocket() throws IOException {
        var socket = new Socket();
        sockets.add(socket);
        socket.setSoTimeout(20_000);
        socket.connect(listener.getChannel().localAddress());
        return socket;
    }

    private Socket openSocket(int receiveBufferBytes) throws IOException {
        var socket = new Socket();
        sockets.add(socket);
        socket.setSoTimeout(20_000);
        socket.setReceiveBufferSize(receiveBufferBytes);
        socket.connect(listener.getChannel().localAddress());
        return socket;
    }

    private void sendHttp2Echo(BlockingHttp2Client client, int streamId, int bodyBytes) throws IOException {
        byte[] body = ("{" + " ".repeat(bodyBytes - 2) + "}").getBytes(UTF_8);
        String target = SignatureHeaders.TARGET_PREFIX + "Echo";
        client.sendRequest(streamId, target, signRequest(target, body), body);
    }

    private RequestSigner.Signature signRequest(String target, byte[] body) {
        return new RequestSigner(GatewayFixture.ROOT_KEY.id(), GatewayFixture.ROOT_KEY.secret(), GatewayFixture.REGION)
                .sign(TestServer.HOST, target, body, 0, body.length, fixture.getWallMillis());
    }

    private void sendWrite(Socket socket) throws IOException {
        sendRequest(socket, "PutItem", PUT_BODY);
    }

    private void sendRequest(Socket socket, String operation, String singleQuotedBody) throws IOException {
        byte[] body = GatewayFixture.encodeJson(singleQuotedBody);
        String target = SignatureHeaders.TARGET_PREFIX + operation;
        RequestSigner.Signature signature = signRequest(target, body);
        String request = String.join(
                "\r\n",
                "POST / HTTP/1.1",
                "host: " + TestServer.HOST,
                "content-type: " + SignatureHeaders.JSON_CONTENT_TYPE,
                "content-length: " + body.length,
                "x-amz-target: " + target,
                "x-amz-date: " + signature.timestamp(),
                "authorization: " + signature.authorization(),
                "",
                new String(body, UTF_8));
        socket.getOutputStream().write(request.getBytes(UTF_8));
    }

    /** Reads through the end of the body, which is a flat JSON object. */
    private static String readResponse(Socket socket) throws IOException {
        var response = new StringBuilder();
        for (int character; (character = socket.getInputStream().read()) >= 0 && character != '}'; ) {
            response.append((char) character);
        }
        return response.toString();
    }
}
