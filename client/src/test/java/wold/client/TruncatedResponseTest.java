package wold.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;
import software.amazon.awssdk.services.dynamodb.model.AttributeValue;
import software.amazon.awssdk.services.dynamodb.model.GetItemRequest;

class TruncatedResponseTest {
    private static final String BODY = "{\"Item\":{\"k\":{\"S\":\"1\"}}}";
    private static final byte[] RESPONSE = ("HTTP/1.1 200 OK\r\ncontent-type: application/x-amz-json-1.0\r\n"
                    + "connection: close\r\ncontent-length: " + BODY.length() + "\r\n\r\n" + BODY)
            .getBytes(US_ASCII);

    private final AtomicInteger nextResponseLength = new AtomicInteger();

    @Test
    void retriesReadAtEveryTruncationOffset() throws IOException {
        try (var listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                WoldClient client = createClient(listener.getLocalPort())) {
            new Thread(() -> serveRequests(listener)).start();
            var key = Map.of("k", AttributeValue.fromS("1"));
            var request = GetItemRequest.builder().tableName("items").key(key).build();
            for (int length = 0; length < RESPONSE.length; length++) {
                nextResponseLength.set(length);
                assertThat(client.getItem(request).item())
                        .as("length=%d", length)
                        .isEqualTo(key);
            }
        }
    }

    private static WoldClient createClient(int port) {
        var endpoints = List.of(List.of(URI.create("http://127.0.0.1:" + port)));
        return WoldClient.create(
                new WoldClient.Settings(endpoints, "payments", RetryPolicy.DEFAULT),
                () -> DynamoDbClient.builder()
                        .region(Region.US_EAST_1)
                        .credentialsProvider(
                                StaticCredentialsProvider.create(AwsBasicCredentials.create("id", "secret"))));
    }

    private void serveRequests(ServerSocket listener) {
        while (!listener.isClosed()) {
            try (Socket socket = listener.accept()) {
                socket.getOutputStream().write(RESPONSE, 0, nextResponseLength.getAndSet(RESPONSE.length));
                socket.shutdownOutput();
                socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            } catch (IOException exception) {
                // The client has reset the connection, or the test has closed the listener.
            }
        }
    }
}
