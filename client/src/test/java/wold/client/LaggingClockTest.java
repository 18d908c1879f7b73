package wold.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;
import software.amazon.awssdk.services.dynamodb.model.AttributeValue;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItem;
import software.amazon.awssdk.utils.DateUtils;

/** By default, the nodes' wall clocks are two hours ahead of the client's, so they refuse its first signature. */
class LaggingClockTest {
    private static final String SUCCESS = "{}";
    private static final String EXPIRED_SIGNATURE =
            "{'__type':'InvalidSignatureException','message':'Signature expired: more than 300 seconds'}";
    private static final String FAILED_CONDITION = "{'__type':'TransactionCanceledException',"
            + "'CancellationReasons':[{'Code':'ConditionalCheckFailed'},{'Code':'None'}]}";

    private Instant nodeTime = Instant.now().plus(Duration.ofHours(2));
    private final List<String> requestBodies = new ArrayList<>();

    @Test
    void keepsACommitForTenMinutesOfTheNodesClock() {
        assertThat(writeTransaction(EXPIRED_SIGNATURE, SUCCESS)).isEqualTo(new Outcome.Committed());
        assertLastItemOutlasts(600);
        assertThat(requestBodies.stream().map(body -> findValue(body, "ClientRequestToken\":\"([^\"]+)")))
                .as("a changed item needs a new token")
                .doesNotHaveDuplicates();
    }

    @Test
    void keepsADeclineForTenMinutesOfTheNodesClock() {
        assertThat(writeTransaction(FAILED_CONDITION, EXPIRED_SIGNATURE, SUCCESS))
                .isInstanceOf(Outcome.Declined.class);
        assertLastItemOutlasts(600);
    }

    /** A repeated call can be delayed for as long as its signature is valid, at a node that is ahead by as much. */
    @Test
    void keepsACommitUntilNoRepeatedCallCanArrive() {
        writeTransaction(EXPIRED_SIGNATURE, SUCCESS);
        assertLastItemOutlasts(20 * 60);
    }

    /** The node accepts the first signature, so the client has seen no {@code Date} when it computes the expiry. */
    @Test
    void keepsAFirstCommitForTwentyMinutesAtTheLargestAcceptedLag() {
        nodeTime = Instant.now().plus(Duration.ofMinutes(5));
        writeTransaction(SUCCESS);
        // The deadline of the call is one minute.
        assertLastItemOutlasts(21 * 60);
    }

    private void assertLastItemOutlasts(long seconds) {
        assertThat(Long.parseLong(findValue(requestBodies.getLast(), "expires_at\":\\{\"N\":\"(\\d+)")))
                .isGreaterThanOrEqualTo(nodeTime.getEpochSecond() + seconds);
    }

    private static String findValue(String body, String regex) {
        return Pattern.compile(regex)
                .matcher(body)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }

    private Outcome writeTransaction(String... responseBodies) {
        var settings = new WoldClient.Settings(
                List.of(List.of(URI.create("http://127.0.0.1:1"))), "payments", new RetryPolicy(60_000, 60_000, true));
        var item = TransactWriteItem.builder()
                .put(put -> put.tableName("accounts").item(Map.of("k", AttributeValue.fromS("1"))))
                .build();
        try (WoldClient client = WoldClient.create(
                settings,
                () -> DynamoDbClient.builder()
                        .httpClient(createHttpClient(responseBodies))
                        .region(Region.US_EAST_1)
                        .credentialsProvider(
                                StaticCredentialsProvider.create(AwsBasicCredentials.create("id", "secret"))))) {
            return client.writeTransaction(
                    "order-1", List.of(item), Instant.now().plus(Duration.ofMinutes(10)));
        }
    }

    private SdkHttpClient createHttpClient(String[] responseBodies) {
        return new SdkHttpClient() {
            @Override
            public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
                return new ExecutableHttpRequest() {
                    @Override
                    public HttpExecuteResponse call() throws IOException {
                        requestBodies.add(new String(
                                request.contentStreamProvider()
                                        .orElseThrow()
                                        .newStream()
                                        .readAllBytes(),
                                UTF_8));
                        return createResponse(responseBodies[requestBodies.size() - 1]);
                    }

                    @Override
                    public void abort() {}
                };
            }

            @Override
            public void close() {}
        };
    }

    private HttpExecuteResponse createResponse(String body) {
        return HttpExecuteResponse.builder()
                .response(SdkHttpResponse.builder()
                        .statusCode(body.equals(SUCCESS) ? 200 : 400)
                        .putHeader("Date", DateUtils.formatRfc1123Date(nodeTime))
                        .build())
                .responseBody(AbortableInputStream.create(
                        new ByteArrayInputStream(body.replace('\'', '"').getBytes(UTF_8))))
                .build();
    }
}
