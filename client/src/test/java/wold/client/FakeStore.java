package wold.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;
import software.amazon.awssdk.services.dynamodb.model.AttributeValue;
import software.amazon.awssdk.services.dynamodb.model.CancellationReason;
import software.amazon.awssdk.services.dynamodb.model.ConditionalCheckFailedException;
import software.amazon.awssdk.services.dynamodb.model.DynamoDbException;
import software.amazon.awssdk.services.dynamodb.model.GetItemRequest;
import software.amazon.awssdk.services.dynamodb.model.GetItemResponse;
import software.amazon.awssdk.services.dynamodb.model.IdempotentParameterMismatchException;
import software.amazon.awssdk.services.dynamodb.model.PutItemRequest;
import software.amazon.awssdk.services.dynamodb.model.PutItemResponse;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItem;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItemsRequest;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItemsResponse;
import software.amazon.awssdk.services.dynamodb.model.TransactionCanceledException;
import software.amazon.awssdk.services.dynamodb.model.TransactionInProgressException;

/** A store with one balance, a token ledger and scripted faults. A transaction debits 1, if the balance allows. */
final class FakeStore {
    enum Fault {
        CONFLICT,
        /** A conflict whose retry hint is beyond every deadline, so the call ends after it. */
        CONFLICT_WITH_LATE_HINT,
        KEY_CONFLICT,
        LOSE_REPLY,
        IN_PROGRESS,
        THROTTLE,
        INVALID
    }

    private record Entry(List<TransactWriteItem> items, RuntimeException cancellation) {}

    final ArrayDeque<Fault> faults = new ArrayDeque<>();
    final Set<String> silentHosts = new HashSet<>();
    /** Unlike {@link #silentHosts}, these use up the request's whole timeout. */
    final Set<String> pausedHosts = new HashSet<>();

    final Map<String, String> signatureErrorByHost = new HashMap<>();
    final List<String> receivedTokens = new ArrayList<>();
    final List<String> contactedHosts = new ArrayList<>();
    final Map<String, Map<String, AttributeValue>> idempotencyItems = new HashMap<>();
    int balance = 10;
    GetItemRequest lastRead;

    private final Map<String, Entry> ledger = new HashMap<>();

    void expireTokens() {
        ledger.clear();
    }

    DynamoDbClient connectClient(URI uri) {
        return new DynamoDbClient() {
            @Override
            public TransactWriteItemsResponse transactWriteItems(TransactWriteItemsRequest request) {
                contactedHosts.add(uri.getHost());
                if (pausedHosts.contains(uri.getHost())) {
                    Duration timeout = request.overrideConfiguration()
                            .orElseThrow()
                            .apiCallTimeout()
                            .orElseThrow();
                    new CompletableFuture<>()
                            .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
                            .join();
                    throw ApiCallTimeoutException.create(timeout.toMillis());
                }
                if (silentHosts.contains(uri.getHost())) {
                    throw ApiCallTimeoutException.create(1000);
                }
                if (signatureErrorByHost.containsKey(uri.getHost())) {
                    throw DynamoDbException.builder()
                            .statusCode(400)
                            .awsErrorDetails(describeError("InvalidSignatureException", 0).toBuilder()
                                    .errorMessage(signatureErrorByHost.get(uri.getHost()))
                                    .build())
                            .build();
                }
                handleRequest(request);
                return TransactWriteItemsResponse.builder().build();
            }

            @Override
            public PutItemResponse putItem(PutItemRequest request) {
                if (idempotencyItems.putIfAbsent(
                                request.item().get(WoldClient.KEY_ATTRIBUTE).s(), request.item())
                        != null) {
                    throw ConditionalCheckFailedException.builder()
                            .awsErrorDetails(describeError("ConditionalCheckFailedException", 0))
                            .build();
                }
                return PutItemResponse.builder().build();
            }

            @Override
            public GetItemResponse getItem(GetItemRequest request) {
                lastRead = request;
                return GetItemResponse.builder()
                        .item(idempotencyItems.get(
                                request.key().get(WoldClient.KEY_ATTRIBUTE).s()))
                        .build();
            }

            @Override
            public String serviceName() {
                return SERVICE_NAME;
            }

            @Override
            public void close() {}
        };
    }

    private void handleRequest(TransactWriteItemsRequest request) {
        receivedTokens.add(request.clientRequestToken());
        Entry entry = ledger.get(request.clientRequestToken());
        Fault fault = entry == null ? faults.poll() : null;
        if (fault == Fault.IN_PROGRESS) {
            throw TransactionInProgressException.builder()
                    .awsErrorDetails(describeError("TransactionInProgressException", 0))
                    .build();
        }
        if (fault == Fault.THROTTLE || fault == Fault.INVALID) {
            String code = fault == Fault.THROTTLE ? "ThrottlingException" : "ValidationException";
            throw DynamoDbException.builder()
                    .statusCode(400)
                    .awsErrorDetails(describeError(code, 0))
                    .build();
        }
        if (entry == null) {
            entry = new Entry(request.transactItems(), evaluateTransaction(request, fault));
            ledger.put(request.clientRequestToken(), entry);
        }
        if (!entry.items().equals(request.transactItems())) {
            throw IdempotentParameterMismatchException.builder().build();
        }
        if (fault == Fault.LOSE_REPLY) {
            throw ApiCallTimeoutException.create(1000);
        }
        if (entry.cancellation() != null) {
            throw entry.cancellation();
        }
    }

    /** Returns null after a commit. */
    private RuntimeException evaluateTransaction(TransactWriteItemsRequest request, Fault fault) {
        Map<String, AttributeValue> keyItem =
                request.transactItems().getLast().put().item();
        String key = keyItem.get(WoldClient.KEY_ATTRIBUTE).s();
        boolean conflict = fault == Fault.CONFLICT || fault == Fault.CONFLICT_WITH_LATE_HINT;
        String debitCode = conflict ? "TransactionConflict" : balance < 1 ? "ConditionalCheckFailed" : "None";
        String keyCode = fault == Fault.KEY_CONFLICT
                ? "TransactionConflict"
                : idempotencyItems.containsKey(key) ? "ConditionalCheckFailed" : "None";
        if (debitCode.equals("None") && keyCode.equals("None")) {
            balance--;
            idempotencyItems.put(key, keyItem);
            return null;
        }
        return TransactionCanceledException.builder()
                .awsErrorDetails(describeError(
                        "TransactionCanceledException", fault == Fault.CONFLICT_WITH_LATE_HINT ? 999_999 : 0))
                .cancellationReasons(
                        CancellationReason.builder().code(debitCode).build(),
                        CancellationReason.builder()
                                .code(keyCode)
                                .item(idempotencyItems.get(key))
                                .build())
                .build();
    }

    private static AwsErrorDetails describeError(String code, int retryAfterMillis) {
        return AwsErrorDetails.builder()
                .errorCode(code)
                .sdkHttpResponse(SdkHttpResponse.builder()
                        .statusCode(400)
                        .putHeader("X-Amz-Retry-After", Integer.toString(retryAfterMillis))
                        .build())
                .build();
    }
}
