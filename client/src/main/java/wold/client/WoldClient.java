package wold.client;

import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;
import software.amazon.awssdk.services.dynamodb.DynamoDbClientBuilder;
import software.amazon.awssdk.services.dynamodb.model.AttributeValue;
import software.amazon.awssdk.services.dynamodb.model.CancellationReason;
import software.amazon.awssdk.services.dynamodb.model.GetItemRequest;
import software.amazon.awssdk.services.dynamodb.model.GetItemResponse;
import software.amazon.awssdk.services.dynamodb.model.IdempotentParameterMismatchException;
import software.amazon.awssdk.services.dynamodb.model.ReturnValuesOnConditionCheckFailure;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItem;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItemsRequest;
import software.amazon.awssdk.services.dynamodb.model.TransactionCanceledException;

/**
 * Applies transactions at most once for each idempotency key, with retries and failover under one deadline.
 *
 * <p>The tokens of a key form a chain, and the next one is used only after the previous one was cancelled by a
 * conflict. So at most one token of a key is undecided, and a restarted caller reaches that same token. The ledger
 * forgets tokens after ten minutes, so each transaction also inserts an idempotency item, on condition that it is
 * absent. Thread-safe.
 */
public final class WoldClient implements AutoCloseable {
    /** The partition key (a string) of the idempotency table, which has no sort key. */
    public static final String KEY_ATTRIBUTE = "idempotency_key";

    /** The attribute to name in UpdateTimeToLive for the idempotency table. */
    public static final String EXPIRY_ATTRIBUTE = "expires_at";

    private static final String DIGEST_ATTRIBUTE = "payload_digest";
    private static final int MAX_CALLER_ITEMS = 99;
    private static final int MAX_REMEMBERED_KEYS = 10_000;

    private final Endpoints endpoints;
    private final Settings settings;

    /**
     * For keys whose last call was unresolved, the chain index at which it stopped. Otherwise every later call could
     * spend its whole deadline on the replays of the same old conflicts.
     */
    private final Map<String, Integer> resumeIndexByKey = Collections.synchronizedMap(new LinkedHashMap<>() {
        @Override
        protected boolean removeEldestEntry(Map.Entry<String, Integer> eldest) {
            return size() > MAX_REMEMBERED_KEYS;
        }
    });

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
        this.settings = settings;
        endpoints = new Endpoints(settings.endpointsBySite(), clientFactory);
    }

    /**
     * Creates one SDK client for each endpoint.
     *
     * @param builderFactory returns a builder with the credentials, region and any HTTP settings. It is called once for
     *     each endpoint. Its endpoint and retry strategy are replaced.
     */
    public static WoldClient create(Settings settings, Supplier<DynamoDbClientBuilder> builderFactory) {
        return new WoldClient(settings, uri -> {
            DynamoDbClientBuilder builder = builderFactory.get();
            return builder.endpointOverride(uri)
                    .overrideConfiguration(builder.overrideConfiguration().toBuilder()
                            .retryStrategy(AwsRetryStrategy.doNotRetry())
                            .build())
                    .build();
        });
    }

    /** Returns the ClientRequestToken that {@code idempotencyKey} uses after {@code tokenIndex} conflicts. */
    public static String deriveToken(String idempotencyTable, String idempotencyKey, int tokenIndex) {
        return Digests.deriveToken(idempotencyTable, idempotencyKey, tokenIndex);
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
     * @param keyExpiry when the idempotency item may be deleted, after which the key could apply again
     */
    public Outcome writeTransaction(String idempotencyKey, List<TransactWriteItem> items, @Nullable Instant keyExpiry) {
        if (idempotencyKey.isEmpty() || items.isEmpty() || items.size() > MAX_CALLER_ITEMS) {
            throw new IllegalArgumentException("expected a non-empty idempotencyKey and 1 to %d items, got '%s' and %d"
                    .formatted(MAX_CALLER_ITEMS, idempotencyKey, items.size()));
        }
        String digest = Digests.digestItems(items);
        List<TransactWriteItem> allItems = new ArrayList<>(items);
        allItems.add(createIdempotencyItem(idempotencyKey, digest, keyExpiry));
        var loop = new RetryLoop(endpoints, settings.policy());
        int tokenIndex = Objects.requireNonNullElse(resumeIndexByKey.remove(idempotencyKey), 0);
        try {
            while (true) {
                TransactWriteItemsRequest.Builder request = TransactWriteItemsRequest.builder()
                        .transactItems(allItems)
                        .clientRequestToken(
                                Digests.deriveToken(settings.idempotencyTable(), idempotencyKey, tokenIndex));
                try {
                    loop.sendRequest((client, timeout) -> client.transactWriteItems(
                            request.overrideConfiguration(timeout).build()));
                    return new Outcome.Committed();
                } catch (TransactionCanceledException e) {
                    Outcome outcome = interpretCancellation(e.cancellationReasons(), digest);
                    if (outcome != null) {
                        return outcome;
                    }
                    tokenIndex++;
                    loop.waitBeforeRetry(RetryPolicy.Failure.CONFLICT, e);
                }
            }
        } catch (IdempotentParameterMismatchException e) {
            return new Outcome.KeyReused();
        } catch (RetryLoop.DeadlineException e) {
            resumeIndexByKey.put(idempotencyKey, tokenIndex);
            return new Outcome.Unresolved(e.error);
        }
    }

    private TransactWriteItem createIdempotencyItem(String idempotencyKey, String digest, @Nullable Instant expiry) {
        Map<String, AttributeValue> item = new HashMap<>();
        item.put(KEY_ATTRIBUTE, AttributeValue.fromS(idempotencyKey));
        item.put(DIGEST_ATTRIBUTE, AttributeValue.fromS(digest));
        if (expiry != null) {
            item.put(EXPIRY_ATTRIBUTE, AttributeValue.fromN(Long.toString(expiry.getEpochSecond())));
        }
        return TransactWriteItem.builder()
                .put(put -> put.tableName(settings.idempotencyTable())
                        .item(item)
                        .conditionExpression("attribute_not_exists(" + KEY_ATTRIBUTE + ")")
                        .returnValuesOnConditionCheckFailure(ReturnValuesOnConditionCheckFailure.ALL_OLD))
                .build();
    }

    /** Returns null if the next token must be tried. The last reason is the idempotency item's. */
    private static @Nullable Outcome interpretCancellation(List<CancellationReason> reasons, String digest) {
        CancellationReason keyReason = reasons.get(reasons.size() - 1);
        if (keyReason.code().equals("ConditionalCheckFailed")) {
            // The other reasons are irrelevant: the earlier commit may itself have made their conditions false.
            return AttributeValue.fromS(digest).equals(keyReason.item().get(DIGEST_ATTRIBUTE))
                    ? new Outcome.Committed()
                    : new Outcome.KeyReused();
        }
        // Beside a conflict, a false condition is not final: the conflicting writer may be committing this very key.
        if (reasons.stream()
                .anyMatch(reason -> reason.code().equals("TransactionConflict")
                        || reason.code().equals("ThrottlingError"))) {
            return null;
        }
        if (!keyReason.code().equals("None")) {
            throw new IllegalStateException(
                    "the idempotency item was rejected with %s: %s".formatted(keyReason.code(), keyReason.message()));
        }
        return new Outcome.Declined(List.copyOf(reasons.subList(0, reasons.size() - 1)));
    }

    /** Reads one item, with the same failover and deadline. Throws the last error if the deadline passes. */
    public GetItemResponse getItem(GetItemRequest request) {
        try {
            return new RetryLoop(endpoints, settings.policy())
                    .sendRequest((client, timeout) -> client.getItem(
                            request.toBuilder().overrideConfiguration(timeout).build()));
        } catch (RetryLoop.DeadlineException e) {
            throw e.error;
        }
    }

    @Override
    public void close() {
        endpoints.close();
    }
}
