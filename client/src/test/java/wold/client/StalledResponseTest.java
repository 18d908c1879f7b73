package wold.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;
import software.amazon.awssdk.services.dynamodb.model.AttributeValue;
import software.amazon.awssdk.services.dynamodb.model.GetItemRequest;

class StalledResponseTest {
    private static final String BODY = "{\"Item\":{\"k\":{\"S\":\"1\"}}}";
    private static final Map<String, AttributeValue> KEY = Map.of("k", AttributeValue.fromS("1"));
    private static final GetItemRequest REQUEST =
            GetItemRequest.builder().tableName("items").key(KEY).build();
    private static final int DEADLINE_MILLIS = 12_000;

    private final List<ServerSocket> listeners = new ArrayList<>();

    @AfterEach
    void closeListeners() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    @ParameterizedTest
    @CsvSource({"200, 0", "400, 5"})
    void failsOverIfResponseBodyStalls(int statusCode, int sentBodyLength) throws IOException {
        try (WoldClient client = createClient(
                startServer(statusCode, sentBodyLength, () -> {}), startServer(200, BODY.length(), () -> {}))) {
            assertThat(client.getItem(REQUEST).item()).isEqualTo(KEY);
        }
    }

    @Test
    void abortsStalledRequestOnInterrupt() throws IOException {
        try (WoldClient client = createClient(startServer(200, 0, Thread.currentThread()::interrupt))) {
            assertThatThrownBy(() -> client.getItem(REQUEST)).isInstanceOf(AbortedException.class);
            assertThat(Thread.interrupted()).isTrue();
        }
    }

    private static WoldClient createClient(URI... endpoints) {
        return WoldClient.create(
                new WoldClient.Settings(
                        Stream.of(endpoints).map(List::of).toList(),
                        "payments",
                        new RetryPolicy(2000, DEADLINE_MILLIS, true)),
                () -> DynamoDbClient.builder()
                        .httpClientBuilder(UrlConnectionHttpClient.builder())
                        .region(Region.US_EAST_1)
                        .credentialsProvider(
                                StaticCredentialsProvider.create(AwsBasicCredentials.create("id", "secret"))));
    }

    private URI startServer(int statusCode, int sentBodyLength, Runnable responseCallback) throws IOException {
        var listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        listeners.add(listener);
        byte[] response = ("HTTP/1.1 " + statusCode + " Status\r\nconnection: close\r\ncontent-length: " + BODY.length()
                        + "\r\n\r\n" + BODY.substring(0, sentBodyLength))
                .getBytes(US_ASCII);
        Thread.ofPlatform().daemon().start(() -> {
            while (!listener.isClosed()) {
                try (Socket socket = listener.accept()) {
                    socket.setSoTimeout(DEADLINE_MILLIS);
                    socket.getOutputStream().write(response);
                    responseCallback.run();
                    socket.getInputStream().transferTo(OutputStream.nullOutputStream());
                } catch (IOException exception) {
                    // The read has timed out, or the test has closed the listener.
                }
            }
        });
        return URI.create("http://127.0.0.1:" + listener.getLocalPort());
    }
}
