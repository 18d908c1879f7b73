package wold.gateway.api;

import wold.gateway.http.Response;
import wold.placement.map.MapStatus;
import wold.runtime.Invariants;
import wold.transaction.protocol.Result;
import wold.transaction.support.RequestMemory;

/** The error responses that several operations share. Each says whether the request may have had an effect. */
public final class Failures {
    public static final String NOT_STARTED = "This request was not started: ";

    public static final Response OVERLOADED = ApiError.THROTTLING.toResponse(NOT_STARTED + "the cluster is overloaded");
    public static final Response OUT_OF_MEMORY = ApiError.THROTTLING.toResponse(
            "This request had no effect: the node's request and response buffers are full");
    public static final Response CATALOG_UNREADABLE = ApiError.UNAVAILABLE.toResponse(
            NOT_STARTED + "it needs the current tables or access keys, and the metadata group did not answer");
    static final Response TABLE_DELETED = ApiError.RESOURCE_NOT_FOUND.toResponse(
            "Requested resource not found: a table was deleted during the request. A transaction needs a new token");
    static final Response UNKNOWN = ApiError.INTERNAL.toResponse(
            "The outcome of this request is unknown: no answer arrived before its deadline. It may or may not apply");

    private static final Response NO_MAJORITY =
            ApiError.UNAVAILABLE.toResponse(NOT_STARTED + "this node cannot reach a majority of the sites");
    private static final Response DISK_FULL = ApiError.UNAVAILABLE.toResponse(NOT_STARTED + "a node's disk is full");
    private static final Response STALE =
            ApiError.UNAVAILABLE.toResponse(NOT_STARTED + "it may have waited too long in a paused or starting node");
    private static final Response IN_PROGRESS = ApiError.TRANSACTION_IN_PROGRESS.toResponse(
            "The transaction with the given request token is already in progress. Send the same token again");
    private static final Response MISMATCH = ApiError.PARAMETER_MISMATCH.toResponse(
            "The request uses the same client token or invocation id as a previous, but non-identical request");

    private Failures() {}

    static Response describeResult(Result result) {
        return switch (result) {
            case Result.Refused(Result.Cause cause) ->
                switch (cause) {
                    case OVERLOADED -> OVERLOADED;
                    case NO_MAJORITY -> NO_MAJORITY;
                    case DISK_FULL -> DISK_FULL;
                    case STALE -> STALE;
                    case TABLE_DELETED -> TABLE_DELETED;
                    case TOO_LARGE -> ApiError.VALIDATION.toResponse(RequestMemory.TRANSACTION_TOO_LARGE);
                };
            case Result.Unknown _ -> UNKNOWN;
            case Result.InProgress _ -> IN_PROGRESS;
            case Result.Mismatch _ -> MISMATCH;
            case Result.Committed _,
                    Result.Cancelled _,
                    Result.Revoked _,
                    Result.Absent _,
                    Result.Written _,
                    Result.Items _,
                    Result.Page _,
                    Result.Versions _,
                    Result.Sizes _,
                    Result.Votes _ ->
                throw Invariants.createViolation("the operation does not expect result=%s", result);
        };
    }

    /** Describes a failed change of {@code subject}, such as "Table: accounts". */
    static Response describeStatus(MapStatus status, String subject, String protection) {
        return switch (status) {
            case ALREADY_EXISTS -> ApiError.RESOURCE_IN_USE.toResponse(subject + " already exists");
            case NOT_FOUND ->
                ApiError.RESOURCE_NOT_FOUND.toResponse("Requested resource not found: " + subject + " not found");
            case PROTECTED -> ApiError.VALIDATION.toResponse(subject + " cannot be deleted: " + protection);
            case LIMIT_EXCEEDED ->
                ApiError.LIMIT_EXCEEDED.toResponse("The cluster's metadata has no room for " + subject);
            case UNAVAILABLE -> UNKNOWN;
            case OK -> throw Invariants.createViolation("status=%s is not a failure", status);
        };
    }
}
