package wold.gateway.api;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import wold.gateway.http.Response;
import wold.gateway.http.StreamedBody;
import wold.gateway.json.Json;
import wold.gateway.json.JsonDocument;

/** The error types of the API, with the status, namespace and message member that DynamoDB gives each. */
public enum ApiError {
    VALIDATION(400, "com.amazon.coral.validate#ValidationException", "message"),
    SERIALIZATION(400, Namespace.SERVICE + "SerializationException", "Message"),
    UNKNOWN_OPERATION(400, Namespace.SERVICE + "UnknownOperationException", "message"),
    MISSING_AUTHENTICATION(400, Namespace.SERVICE + "MissingAuthenticationTokenException", "message"),
    INCOMPLETE_SIGNATURE(400, Namespace.SERVICE + "IncompleteSignatureException", "message"),
    UNRECOGNIZED_CLIENT(400, Namespace.SERVICE + "UnrecognizedClientException", "message"),
    INVALID_SIGNATURE(400, Namespace.SERVICE + "InvalidSignatureException", "message"),
    ACCESS_DENIED(400, Namespace.SERVICE + "AccessDeniedException", "Message"),
    MALFORMED_REQUEST(400, Namespace.SERVICE + "MalformedHttpRequestException", "message"),
    NOT_FOUND(404, Namespace.SERVICE + "UnknownOperationException", "message"),
    REQUEST_TIMEOUT(408, Namespace.SERVICE + "RequestTimeoutException", "message"),
    REQUEST_TOO_LARGE(413, Namespace.SERVICE + "RequestEntityTooLargeException", "message"),
    RESOURCE_NOT_FOUND(400, Namespace.DYNAMODB + "ResourceNotFoundException", "message"),
    TABLE_NOT_FOUND(400, Namespace.DYNAMODB + "TableNotFoundException", "message"),
    RESOURCE_IN_USE(400, Namespace.DYNAMODB + "ResourceInUseException", "message"),

    CONDITIONAL_CHECK_FAILED(400, Namespace.DYNAMODB + "ConditionalCheckFailedException", "message"),
    TRANSACTION_CONFLICT(400, Namespace.DYNAMODB + "TransactionConflictException", "message"),
    TRANSACTION_CANCELED(400, Namespace.DYNAMODB + "TransactionCanceledException", "Message"),
    TRANSACTION_IN_PROGRESS(400, Namespace.DYNAMODB + "TransactionInProgressException", "Message"),
    PARAMETER_MISMATCH(400, Namespace.DYNAMODB + "IdempotentParameterMismatchException", "Message"),
    DUPLICATE_REQUEST(400, Namespace.DYNAMODB + "DuplicateRequestException", "message"),
    /** A status 4xx would say that the call has not applied. SDKs retry 500 to 504, and a retry would confirm a colliding call. */
    APPLIED_DUPLICATE_REQUEST(508, Namespace.DYNAMODB + "DuplicateRequestException", "message"),
    UNIQUE_INDEX_VIOLATION(400, Namespace.DYNAMODB + "UniqueIndexViolationException", "message"),
    LIMIT_EXCEEDED(400, Namespace.DYNAMODB + "LimitExceededException", "message"),
    EXPIRED_ITERATOR(400, Namespace.DYNAMODB + "ExpiredIteratorException", "message"),
    TRIMMED_DATA_ACCESS(400, Namespace.DYNAMODB + "TrimmedDataAccessException", "message"),
    THROTTLING(400, Namespace.DYNAMODB + "ThrottlingException", "message"),
    BACKUP_NOT_FOUND(400, Namespace.DYNAMODB + "BackupNotFoundException", "message"),
    BACKUP_IN_USE(400, Namespace.DYNAMODB + "BackupInUseException", "message"),
    TABLE_ALREADY_EXISTS(400, Namespace.DYNAMODB + "TableAlreadyExistsException", "message"),
    TABLE_IN_USE(400, Namespace.DYNAMODB + "TableInUseException", "message"),
    RECOVERY_UNAVAILABLE(400, Namespace.DYNAMODB + "PointInTimeRecoveryUnavailableException", "message"),
    INVALID_RESTORE_TIME(400, Namespace.DYNAMODB + "InvalidRestoreTimeException", "message"),
    INVALID_EXPORT_TIME(400, Namespace.DYNAMODB + "InvalidExportTimeException", "message"),
    EXPORT_NOT_FOUND(400, Namespace.DYNAMODB + "ExportNotFoundException", "message"),
    EXPORT_CONFLICT(400, Namespace.DYNAMODB + "ExportConflictException", "message"),
    IMPORT_NOT_FOUND(400, Namespace.DYNAMODB + "ImportNotFoundException", "message"),
    IMPORT_CONFLICT(400, Namespace.DYNAMODB + "ImportConflictException", "message"),
    INTERNAL(500, Namespace.DYNAMODB + "InternalServerError", "message"),
    UNAVAILABLE(503, Namespace.DYNAMODB + "ServiceUnavailable", "message");

    /** Messages quote parts of the request, whose size the client chooses. */
    private static final int MAX_MESSAGE_CHARS = 8192;

    private static final int TYPE_OFFSET = "{\"__type\":\"".length();

    private final int status;
    private final String type;

    @SuppressWarnings("ImmutableEnumChecker") // Never modified.
    private final byte[] typeBytes;

    private final String messageMember;

    private static final class Namespace {
        static final String SERVICE = "com.amazon.coral.service#";
        static final String DYNAMODB = "com.amazonaws.dynamodb.v20120810#";
    }

    ApiError(int status, String type, String messageMember) {
        this.status = status;
        this.type = type;
        typeBytes = type.getBytes(StandardCharsets.US_ASCII);
        this.messageMember = messageMember;
    }

    /** Returns whether {@link #toResponse} of this type built {@code response}. */
    public boolean isTypeOf(Response response) {
        int end = TYPE_OFFSET + typeBytes.length;
        return response.body().length >= end
                && Arrays.equals(response.body(), TYPE_OFFSET, end, typeBytes, 0, typeBytes.length);
    }

    /** Returns the type of an error response. */
    public static ApiError findType(Response response) {
        StreamedBody streamed = response.streamedBody();
        Response start = streamed == null
                ? response
                : Response.createJson(
                        response.status(), streamed.chunks().iterator().next());
        // Every conflict calls this, and the code of a stream would be cold in the CPU cache.
        for (ApiError error : values()) {
            if (error.isTypeOf(start)) {
                return error;
            }
        }
        return INTERNAL;
    }

    public String getTypeName() {
        return type.substring(type.indexOf('#') + 1);
    }

    public Response toResponse(String message) {
        return toResponse(message, Response.NO_RETRY_HINT, _ -> {});
    }

    /** {@code members} writes the members that follow the type and the message. */
    public Response toResponse(String message, int retryAfterMillis, Consumer<JsonGenerator> members) {
        String shortened = message.length() > MAX_MESSAGE_CHARS
                ? message.substring(0, message.offsetByCodePoints(MAX_MESSAGE_CHARS + 1, -1))
                : message;
        JsonDocument body = Json.writeObject(json -> {
            json.writeStringProperty("__type", type);
            json.writeStringProperty(messageMember, shortened);
            members.accept(json);
        });
        return JsonResponses.createResponse(status, body).withRetryHint(retryAfterMillis);
    }
}
