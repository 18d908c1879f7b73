package wold.client;

import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;
import software.amazon.awssdk.services.dynamodb.DynamoDbClientBuilder;
import software.amazon.awssdk.services.dynamodb.model.GetItemRequest;
import software.amazon.awssdk.services.dynamodb.model.GetItemResponse;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItem;

/**
 * Applies transactions at most once for each idempotency key, with retries and failover under one deadline.
 *
 * <p>A key's outcome is its {@link IdempotencyItem}. A commit, a decline and a cancellation each insert that item on
 * condition that it is absent, so only one of them succeeds, and every caller reports that one. Tokens are random and
 * only identify the resends of one request. Thread-safe.
 */
public final class WoldClient implements AutoCloseable {
    /** The partition key (a string) of the idempotency table, which has no sort key. */
    public static final String KEY_ATTRIBUTE = "idempotency_key";

    /** The attribute to name in UpdateTimeToLive for the idempotency table. */
    public static final String EXPIRY_ATTRIBUTE = "expires_at";

    private static final int MAX_CALLER_ITEMS = 99;

    private final Endpoints endpoints;
    private final Settings settings;
    private final ClusterClock clock;

    /**
     * Where and how a client sends its requests.
     *
     * @param endpointsBySite the nodes of each site, the caller's own site first
     */
    public record Settings(List<List<URI>> endpointsBySite, String idempotencyTable, RetryPolicy policy) {
        public Settings {
            if (endpointsBySite.isEmpty() || endpointsBySite.stream().anyMatch(List::isEmpty)) {
                throw new IllegalArgumentException(
                        "endpointsBySite needs at least one site and one endpoint in each, got " + endpointsBySite);
            }
        }
    }

    WoldClient(Settings settings, Function<URI, DynamoDbClient> clientFactory) {
        this(settings, new ClusterClock(), clientFactory);
    }

    private WoldClient(Settings settings, ClusterClock clock, Function<URI, DynamoDbClient> clientFactory) {
        this.settings = settings;
        this.clock = clock;
        endpoints = new Endpoints(settings.endpointsBySite(), clientFactory);
    }

    /**
     * Creates one SDK client for each endpoint.
     *
     * @param builderFactory returns a builder with the credentials, region and any HTTP settings. It is called once for
     *     each endpoint. Its endpoint and retry strategy are replaced.
     */
    public static WoldClient create(Settings settings, Supplier<DynamoDbClientBuilder> builderFactory) {
        var clock = new ClusterClock();
        return new WoldClient(settings, clock, uri -> {
            DynamoDbClientBuilder builder = builderFactory.get();
            return builder.endpointOverride(uri)
                    .overrideConfiguration(builder.overrideConfiguration().toBuilder()
                            .retryStrategy(AwsRetryStrategy.doNotRetry())
                            .addExecutionInterceptor(new TruncationCheck())
                            .addExecutionInterceptor(clock)
                            .build())
                    .build();
        });
    }

    /** As {@link #writeTransaction(String, List, Instant)}, with an idempotency item that never expires. */
    public Outcome writeTransaction(String idempotencyKey, List<TransactWriteItem> items) {
        return writeTransaction(idempotencyKey, items, null);
    }

    /**
     * Applies {@code items} atomically, unless a call with {@code idempotencyKey} already has. Every call for one key
     * must pass equal arguments, so none may contain the current time or a random value. Errors that no retry can cure,
     * such as an invalid request, are thrown as the SDK's exceptions.
     *
     * @param keyExpiry when the idempotency item may be deleted, after which the key could apply again. It is
     *     raised to at least 20 minutes after the deadline of this call, by the nodes' wall clocks. Whatever those show,
     *     the item stays for at least 20 minutes after its write.
     */
    public Outcome writeTransaction(String idempotencyKey, List<TransactWriteItem> items, @Nullable Instant keyExpiry) {
        if (idempotencyKey.isEmpty() || items.isEmpty() || items.size() > MAX_CALLER_ITEMS) {
            throw new IllegalArgumentException("expected a non-empty idempotencyKey and 1 to %d items, got '%s' and %d"
                    .formatted(MAX_CALLER_ITEMS, idempotencyKey, items.size()));
        }
        var keyItem = new IdempotencyItem(
                idempotencyKey,
                Digests.digestItems(items),
                items.size(),
                keyExpiry == null
                        ? null
                        : new KeyExpiry(keyExpiry, clock, settings.policy().deadlineMillis()));
        try {
            return new IdempotentWrite(
                            new RetryLoop(endpoints, settings.policy()), settings.idempotencyTable(), keyItem)
                    .resolveOutcome(items);
        } catch (RetryLoop.DeadlineException e) {
            return new Outcome.Unresolved(e.error);
        }
    }

    /** Reads one item, with the same failover and deadline. Throws the last error if the deadline passes. */
    public GetItemResponse getItem(GetItemRequest request) {
        try {
            return new RetryLoop(endpoints, settings.policy())
                    .sendRequest((client, timeout) -> client.getItem(request.toBuilder()
                            .overrideConfiguration(request.overrideConfiguration()
                                    .map(overrides -> overrides.toBuilder()
                                            .apiCallTimeout(
                                                    timeout.apiCallTimeout().orElseThrow())
                                            .build())
                                    .orElse(timeout))
                            .build()));
        } catch (RetryLoop.DeadlineException e) {
            throw e.error;
        }
    }

    @Override
    public void close() {
        endpoints.close();
    }
}
