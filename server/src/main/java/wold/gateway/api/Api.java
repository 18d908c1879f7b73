package wold.gateway.api;

import io.netty.util.AsciiString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wold.catalog.Catalog;
import wold.gateway.http.Response;
import wold.gateway.signature.SignatureHeaders;
import wold.metadata.AccessKey;
import wold.metadata.Requester;
import wold.runtime.LoopContext;
import wold.transaction.client.Database;

/** The operations of the API for authenticated requests, independent of HTTP. One loop uses an instance. */
public final class Api {
    /** The skew that a signature may have, and a minute for the error of the sites' median clock. */
    static final long MAX_WRITE_AGE_SECONDS = 360;

    private final ApiContext context;
    private final Map<AsciiString, ApiOperation> operationsByTarget = new HashMap<>();
    private final Set<AsciiString> extensionTargets = new HashSet<>();

    public Api(LoopContext loop, Database database, Catalog catalog, ArnScope scope) {
        context = ApiContext.create(database, catalog, scope, loop);
        ApiOperation.listOperations().forEach(this::addOperation);
    }

    /** Adds an audited operation for admin keys. A handler gets the body, and may call back from any thread. */
    public void addAdminOperation(
            String name, Function<Requester, BiConsumer<byte[], Consumer<Response>>> createHandler) {
        addExtension(
                name,
                ApiOperation.Access.ADMINISTER,
                call -> runHandler(call, createHandler.apply(call.getRequester())));
    }

    /** Adds a report for admin and read-only keys. The cached keys suffice, so that it works without a majority. */
    public void addStatusOperation(String name, BiConsumer<byte[], Consumer<Response>> handler) {
        addExtension(name, ApiOperation.Access.INSPECT, call -> runHandler(call, handler));
    }

    /** Adds an operation of backups. Its key is checked against the current cluster map. */
    public void addSnapshotOperation(String name, BiConsumer<byte[], Consumer<Response>> handler) {
        addExtension(name, ApiOperation.Access.BACK_UP, call -> call.refreshCatalog(() -> runHandler(call, handler)));
    }

    private void addExtension(String name, ApiOperation.Access access, Consumer<Call> task) {
        extensionTargets.add(AsciiString.of(SignatureHeaders.TARGET_PREFIX + name));
        addOperation(new ApiOperation(name, access, call -> {
            call.getJson().skipBody();
            if (access == ApiOperation.Access.BACK_UP) {
                byte[] body = call.copyBody();
                AuditedRequest.readMembers(body, body.length, Set.of("TableName")).values().stream()
                        .filter(tableName -> context.catalog().getTable(tableName) != null)
                        .forEach(call.getAccessRecord()::addTable);
            }
            return () -> task.accept(call);
        }));
    }

    private void runHandler(Call call, BiConsumer<byte[], Consumer<Response>> handler) {
        handler.accept(
                call.copyBody(), response -> context.loop().executor().execute(() -> call.sendResponse(response)));
    }

    /** Returns whether {@code target} names an operation that the node has added. */
    public boolean isAdminExtension(@Nullable CharSequence target) {
        return target != null && extensionTargets.contains(AsciiString.of(target));
    }

    private void addOperation(ApiOperation operation) {
        operationsByTarget.put(AsciiString.of(SignatureHeaders.formatTarget(operation.name())), operation);
    }

    /** Executes the operation that {@code target} names, and responds exactly once, now or later. */
    public void execute(CharSequence target, AccessKey accessKey, ApiRequest received) {
        ApiOperation operation = operationsByTarget.get(AsciiString.of(target));
        ApiRequest request = auditRequest(operation, accessKey, received);
        if (operation != null
                && (operation.access() == ApiOperation.Access.ADMINISTER
                        || operation.access() == ApiOperation.Access.BACK_UP)) {
            request.getAccessRecord().enableLogging();
        }
        if (operation == null) {
            request.sendResponse(
                    ApiError.UNKNOWN_OPERATION.toResponse("The operation " + target + " is not supported"));
        } else if (!operation.access().isGrantedTo(accessKey)) {
            request.sendResponse(ApiError.ACCESS_DENIED.toResponse(
                    "The access key %s is not authorized to perform %s, which needs %s rights"
                            .formatted(accessKey.id(), operation.name(), operation.access().requiredRights)));
        } else if (operation.access() == ApiOperation.Access.ADMINISTER && mayOutliveRecord(request)) {
            request.sendResponse(Failures.LAGGING_CLOCK);
        } else {
            Response syntaxError = request instanceof AuditedRequest ? AuditedRequest.findSyntaxError(request) : null;
            if (syntaxError == null) {
                new Call(context, operation, accessKey, request).start();
            } else {
                request.sendResponse(syntaxError);
            }
        }
    }

    /** Returns whether the request may be a resend whose record in the cluster map is discarded. Only a lagging node accepts its signature. */
    private boolean mayOutliveRecord(ApiRequest request) {
        long signedSeconds = request.getResendContext().signedSeconds();
        return signedSeconds >= 0
                && context.catalog().getMedianWallMillis() / 1000 - signedSeconds > MAX_WRITE_AGE_SECONDS;
    }

    /** Returns the name of the supported operation that {@code target} denotes. */
    public @Nullable String findOperationName(@Nullable CharSequence target) {
        ApiOperation operation = target == null ? null : operationsByTarget.get(AsciiString.of(target));
        return operation == null ? null : operation.name();
    }

    /** Returns whether the audit log records the requests for {@code target}. */
    public boolean isAudited(@Nullable CharSequence target) {
        ApiOperation operation = target == null ? null : operationsByTarget.get(AsciiString.of(target));
        return operation != null && operation.access() == ApiOperation.Access.ADMINISTER;
    }

    /** Responds with {@code refusal} instead of executing the operation. */
    public void refuseRequest(CharSequence target, AccessKey accessKey, ApiRequest request, Response refusal) {
        auditRequest(operationsByTarget.get(AsciiString.of(target)), accessKey, request)
                .sendResponse(refusal);
    }

    private static ApiRequest auditRequest(@Nullable ApiOperation operation, AccessKey accessKey, ApiRequest request) {
        return operation != null && operation.access() == ApiOperation.Access.ADMINISTER
                ? AuditedRequest.startAudit(operation.name(), accessKey.id(), request)
                : request;
    }
}
