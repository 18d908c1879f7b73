package wold.gateway.api;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.gateway.http.Response;
import wold.gateway.json.MalformedJsonException;
import wold.item.ValidationException;
import wold.ledger.DateFloor;
import wold.load.Refusal;
import wold.metadata.MapStatus;
import wold.runtime.Invariants;
import wold.transaction.protocol.Result;
import wold.transaction.support.RequestMemory;

/** The error responses that several operations share. Each says whether the request may have had an effect. */
public final class Failures {
    private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

    public static final String NOT_STARTED = "This request was not started: ";

    public static final Response CATALOG_UNREADABLE = ApiError.UNAVAILABLE.toResponse(
            NOT_STARTED + "it needs the current tables or access keys, and the metadata group did not answer");
    public static final Response UNKNOWN_KEY = ApiError.UNRECOGNIZED_CLIENT.toResponse(
            "The security token included in the request is invalid: the access key id is unknown");
    public static final Response NOT_FENCED = ApiError.INTERNAL.toResponse(
            "The change is stored, but a shard has not confirmed it. Repeat the request until it succeeds");
    public static final Response REPEATED_CALL = ApiError.INTERNAL.toResponse(
            "Another request with this invocation id and body was executed, and its target has changed since. This request had no effect");
    public static final Response TOO_MANY_CHANGES = ApiError.THROTTLING.toResponse(
            "This request had no effect: too many changes of tables, keys or nodes are waiting for the metadata group");
    static final Response TABLE_DELETED = ApiError.RESOURCE_NOT_FOUND.toResponse(
            "Requested resource not found: a table was deleted during the request");
    static final Response TABLE_REJECTED = ApiError.UNAVAILABLE.toResponse(
            "This request had no effect: its tables exist, but a shard rejected one of them as deleted");
    public static final Response NEWER_TABLE = ApiError.UNAVAILABLE.toResponse(
            NOT_STARTED
                    + "by its arrival or its X-Amz-Date, it may have been sent before the table of this name was created. Sign it again and check the clients' clocks, or send its TableId");
    public static final Response INCOMPARABLE_PAYLOAD = ApiError.INTERNAL.toResponse(
            "This token has an outcome from before the upgrade, whose payload cannot be compared with this request because a deleted table's definition is missing. It is not applied again; DescribeTransaction reports the outcome");
    static final Response UNKNOWN = ApiError.INTERNAL.toResponse(
            "The outcome of this request is unknown: no answer arrived before its deadline. It may or may not apply");

    private static final Response NO_MAJORITY =
            ApiError.UNAVAILABLE.toResponse(NOT_STARTED + "this node cannot reach a majority of the sites");
    private static final Response TIMEOUT = ApiError.UNAVAILABLE.toResponse(
            "This request had no effect: it timed out while waiting for a shard's leader or a pending write");
    private static final List<Response> REFUSALS =
            Arrays.stream(Refusal.values()).map(Failures::createResponse).toList();
    public static final Response STALE =
            ApiError.UNAVAILABLE.toResponse(NOT_STARTED + "it may have waited too long in a paused or starting node");
    static final Response LAGGING_CLOCK =
            ApiError.UNAVAILABLE.toResponse(NOT_STARTED + "this node's wall clock lags, and X-Amz-Date is over "
                    + Api.MAX_WRITE_AGE_SECONDS + " s behind the sites' median clock");
    static final Response CREATION_DATE_AHEAD = ApiError.UNAVAILABLE.toResponse(
            NOT_STARTED + "X-Amz-Date is over 1 s ahead of this node's clock. A retry is accepted");
    private static final Response DATE_BELOW_FLOOR = ApiError.UNAVAILABLE.toResponse(
            NOT_STARTED
                    + "X-Amz-Date is below the shard's date floor, so the record of an earlier attempt may have been discarded. Correct the clocks. If they are correct, run `wold cluster reset-date-floor`");
    private static final Response DATE_AHEAD = ApiError.UNAVAILABLE.toResponse(
            NOT_STARTED + "X-Amz-Date is over " + (DateFloor.MAX_DATE_LEAD_SECONDS - DateFloor.LIMIT_LAG_SECONDS)
                    + " s ahead of the sites' median clock. Correct the clocks");
    private static final Response IN_PROGRESS = ApiError.TRANSACTION_IN_PROGRESS.toResponse(
            "The transaction with the given request token is already in progress. Send the same token again");
    private static final Response MAYBE_REVERTED = ApiError.INTERNAL.toResponse(
            "The write of this token or invocation id was applied, but a table has since been restored from a backup that may lack it. It is not applied again; read the items");
    private static final Response MISMATCH = ApiError.PARAMETER_MISMATCH.toResponse(
            "Specified idempotent token was used with different request parameters within the idempotency window");

    private Failures() {}

    /** Returns the same instance for each call with {@code refusal}. */
    public static Response describeRefusal(Refusal refusal) {
        return REFUSALS.get(refusal.ordinal());
    }

    private static Response createResponse(Refusal refusal) {
        ApiError error = refusal.getEffect() == Refusal.Effect.UNAVAILABLE ? ApiError.UNAVAILABLE : ApiError.THROTTLING;
        // A read can lack the buffer for its response after it has run.
        String prefix = refusal == Refusal.HTTP_MEMORY ? "This request had no effect: " : NOT_STARTED;
        return error.toResponse(prefix + refusal.getMessage());
    }

    public static Response describeResult(Result result) {
        return switch (result) {
            case Result.Refused(Result.Cause cause, Refusal refusal) ->
                switch (cause) {
                    case CAPACITY -> describeRefusal(Objects.requireNonNull(refusal));
                    case NO_MAJORITY -> NO_MAJORITY;
                    case TIMEOUT -> TIMEOUT;
                    case STALE, OLD_MAP, WRONG_SHARD -> STALE;
                    case DATE_BELOW_FLOOR -> DATE_BELOW_FLOOR;
                    case DATE_AHEAD -> DATE_AHEAD;
                    case MAYBE_REVERTED -> MAYBE_REVERTED;
                    case TABLE_DELETED -> TABLE_DELETED;
                    case TOO_LARGE -> ApiError.VALIDATION.toResponse(RequestMemory.TRANSACTION_TOO_LARGE);
                };
            case Result.Unknown _ -> UNKNOWN;
            case Result.InProgress _ -> IN_PROGRESS;
            case Result.Mismatch _ -> MISMATCH;
            case Result.Duplicate duplicate -> describeDuplicate(duplicate);
            case Result.Committed _,
                    Result.Cancelled _,
                    Result.Revoked _,
                    Result.Absent _,
                    Result.Written _,
                    Result.Items _,
                    Result.Page _,
                    Result.Versions _,
                    Result.Sizes _,
                    Result.Imported _,
                    Result.Index _,
                    Result.TableSize _,
                    Result.Votes _ ->
                throw Invariants.createViolation("the operation does not expect result=%s", result);
        };
    }

    /** Decoding and encoding change no shared state, so even an unexpected exception there fails only its call. */
    public static Response describeException(String operationName, RuntimeException exception) {
        if (exception instanceof ValidationException invalid) {
            return ApiError.VALIDATION.toResponse(invalid.getMessage());
        }
        if (exception instanceof MalformedJsonException malformed) {
            return ApiError.SERIALIZATION.toResponse(String.valueOf(malformed.getMessage()));
        }
        LOG.error("operation={} failed", operationName, exception);
        return ApiError.INTERNAL.toResponse("The node failed while processing the request; its log has the cause");
    }

    private static Response describeDuplicate(Result.Duplicate duplicate) {
        String cause = duplicate.isExpired()
                ? "It had the same client token or invocation id, and is over ten minutes old. This request had no effect"
                : "Both are first attempts with one invocation id. That is this call's outcome, unless a forked process has drawn the same id";
        ApiError error = duplicate.hasApplied() && !duplicate.isExpired()
                ? ApiError.APPLIED_DUPLICATE_REQUEST
                : ApiError.DUPLICATE_REQUEST;
        return error.toResponse(
                "An identical request " + (duplicate.hasApplied() ? "has applied. " : "was rejected. ") + cause,
                Response.NO_RETRY_HINT,
                json -> json.writeStringProperty("Outcome", duplicate.hasApplied() ? "COMMITTED" : "CANCELLED"));
    }

    /** Describes a failed change of {@code subject}, such as "Table: accounts". */
    public static Response describeStatus(MapStatus status, String subject, String protection) {
        return switch (status) {
            case ALREADY_EXISTS -> ApiError.RESOURCE_IN_USE.toResponse(subject + " already exists");
            case IN_TRANSITION ->
                ApiError.RESOURCE_IN_USE.toResponse(subject + " or its stream was changing its status");
            case STREAM_UNCHANGED ->
                ApiError.VALIDATION.toResponse(subject + " already had the requested value of StreamEnabled");
            case NOT_FOUND ->
                ApiError.RESOURCE_NOT_FOUND.toResponse("Requested resource not found: " + subject + " not found");
            case PROTECTED -> ApiError.VALIDATION.toResponse(subject + " cannot be deleted: " + protection);
            case LIMIT_EXCEEDED ->
                ApiError.LIMIT_EXCEEDED.toResponse(
                        "The cluster's metadata has no room for " + subject
                                + ". Deleted tables count until `wold table purge`, and disabled streams until their records expire");

            case UNAUTHORIZED -> UNKNOWN_KEY;
            case REPEATED -> REPEATED_CALL;
            case UNAVAILABLE -> UNKNOWN;
            case THROTTLED -> TOO_MANY_CHANGES;
            case OK -> throw Invariants.createViolation("status=%s is not a failure", status);
        };
    }
}
