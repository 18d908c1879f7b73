package wold.gateway.api;

import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wold.catalog.Catalog;
import wold.gateway.http.Response;
import wold.gateway.signature.SignatureHeaders;
import wold.metadata.AccessKey;
import wold.metadata.Requester;
import wold.metadata.rights.Right;
import wold.metadata.rights.Rights;
import wold.runtime.LoopContext;
import wold.transaction.client.Database;

/** The operations of the API for authenticated requests, independent of HTTP. One loop uses an instance. */
public final class Api {
    /** The skew that a signature may have, and a minute for the error of the sites' median clock. */
    static final long MAX_WRITE_AGE_SECONDS = 360;

    /** The audit log has the whole body. This exceeds a table's definition with all its tags; a recovery can send a cluster map. */
    private static final int MAX_AUDITED_BODY_BYTES = 512 << 10;

    /** Exceeds one table's element of PublishTables. */
    private static final int MAX_PUBLICATION_BYTES = 1 << 10;

    private final ApiContext context;
    private final KeyUseRecorder keyUses;
    private final Map<AsciiString, ApiOperation> operationsByTarget = new HashMap<>();
    private final Set<AsciiString> extensionTargets = new HashSet<>();

    public Api(LoopContext loop, Database database, Catalog catalog, ArnScope scope) {
        this(loop, database, catalog, scope, false);
    }

    /** Only a node that {@code encryptsFiles} accepts a table that requests encryption. */
    public Api(LoopContext loop, Database database, Catalog catalog, ArnScope scope, boolean encryptsFiles) {
        context = ApiContext.create(database, catalog, scope, encryptsFiles, loop);
        keyUses = new KeyUseRecorder(catalog, loop);
        ApiOperation.listOperations().forEach(this::addOperation);
    }

    /** Call it every few milliseconds. */
    public void tick() {
        keyUses.sendPendingUse();
    }

    /** Adds an audited operation for keys that manage the cluster. A handler gets the body, and may call back from any thread. */
    public void addAdminOperation(
            String name, Function<Requester, BiConsumer<byte[], Consumer<Response>>> createHandler) {
        addExtension(
                name,
                ApiOperation.Access.ADMINISTER,
                Rights.createFrom(Right.MANAGE_CLUSTER),
                call -> runHandler(call, createHandler.apply(call.getRequester())));
    }

    /** Like {@link #addAdminOperation}, but it can work without a majority, so its handler must confirm the key. */
    public void addRecoveryOperation(
            String name, Function<Requester, BiConsumer<byte[], Consumer<Response>>> createHandler) {
        addExtension(
                name,
                ApiOperation.Access.RECOVER,
                Rights.createFrom(Right.MANAGE_CLUSTER),
                call -> runHandler(call, createHandler.apply(call.getRequester())));
    }

    /** Adds a status report. It can work without a majority, so its handler must confirm the key. */
    public void addStatusOperation(
            String name, Function<AccessKey, BiConsumer<byte[], Consumer<Response>>> createHandler) {
        addExtension(
                name,
                ApiOperation.Access.INSPECT,
                Rights.createFrom(Right.MONITOR, Right.BACKUP, Right.MANAGE_CLUSTER),
                call -> runHandler(call, createHandler.apply(call.getAccessKey())));
    }

    /** Adds an operation of backups. Its key is checked against the current cluster map. */
    public void addSnapshotOperation(
            String name, Function<AccessKey, BiConsumer<byte[], Consumer<Response>>> createHandler) {
        addExtension(
                name,
                ApiOperation.Access.BACK_UP,
                Rights.createFrom(Right.BACKUP),
                call -> runHandler(call, createHandler.apply(call.getAccessKey())));
    }

    private void addExtension(String name, ApiOperation.Access access, Rights sufficientRights, Consumer<Call> task) {
        extensionTargets.add(AsciiString.of(SignatureHeaders.TARGET_PREFIX + name));
        addOperation(new ApiOperation(name, access, sufficientRights, call -> {
            call.getJson().skipBody();
            if (access == ApiOperation.Access.BACK_UP) {
                byte[] body = call.copyBody();
                AuditedRequest.readMembers(body, body.length, Set.of("TableName")).values().stream()
                        .filter(tableName -> context.catalog().getTable(tableName) != null
                                || context.catalog().getDeletedTables().entries().stream()
                                        .anyMatch(entry -> entry.table().name().equals(tableName)))
                        .forEach(call.getAccessRecord()::addTable);
            }
            return () -> task.accept(call);
        }));
    }

    /** A handler decodes its body and passes it on, so its exception fails only this call. A violated invariant is an {@link Error}. */
    private void runHandler(Call call, BiConsumer<byte[], Consumer<Response>> handler) {
        var hasResponded = new AtomicBoolean();
        Consumer<Response> callback = response -> {
            if (!hasResponded.getAndSet(true)) {
                context.loop().executor().execute(() -> call.sendResponse(response));
            }
        };
        try {
            handler.accept(call.copyBody(), callback);
        } catch (RuntimeException exception) {
            callback.accept(call.describeException(exception));
        }
    }

    public List<String> listOperationNames() {
        return operationsByTarget.values().stream()
                .map(ApiOperation::name)
                .distinct()
                .sorted()
                .toList();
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
        if (operation != null && operation.access().logging != ApiOperation.Logging.BY_TABLE) {
            request.getAccessRecord().enableLogging();
        }
        boolean isExpired = isExpired(accessKey);
        if (!isExpired) {
            keyUses.recordUse(accessKey);
        }
        if (isExpired) {
            request.sendResponse(ApiError.UNRECOGNIZED_CLIENT.toResponse("The access key " + accessKey.id()
                    + " expired at " + Instant.ofEpochMilli(accessKey.expiryMillis())));
        } else if (operation == null) {
            request.sendResponse(
                    ApiError.UNKNOWN_OPERATION.toResponse("The operation " + target + " is not supported"));
        } else if (!accessKey.rights().hasAnyRightOf(operation.sufficientRights())) {
            request.sendResponse(new AccessDeniedException(
                            accessKey,
                            "perform " + operation.name() + ", which needs the right "
                                    + String.join(
                                            " or ", operation.sufficientRights().listNames()))
                    .toResponse());
        } else if (operation.access().logging == ApiOperation.Logging.AUDIT && mayOutliveRecord(request)) {
            request.sendResponse(Failures.LAGGING_CLOCK);
        } else if (operation.name().equals("CreateTable") && mayCorrectDate(received)) {
            request.sendResponse(Failures.CREATION_DATE_AHEAD);
        } else if (request instanceof AuditedRequest
                && !isAdminExtension(target)
                && request.getBodyLength() > getMaxAuditedBodyBytes(operation)) {
            request.sendResponse(
                    ApiError.VALIDATION.toResponse("The body of %s has %d bytes, which exceeds the limit of %d bytes"
                            .formatted(operation.name(), request.getBodyLength(), getMaxAuditedBodyBytes(operation))));
        } else {
            Response syntaxError = isAudited(operation) ? AuditedRequest.findSyntaxError(request) : null;
            if (syntaxError == null) {
                if (request instanceof AuditedRequest audited) {
                    audited.logWholeBody();
                }
                new Call(context, operation, accessKey, request).start();
            } else {
                request.sendResponse(syntaxError);
            }
        }
    }

    /** A restore publishes all its tables in one request. */
    private int getMaxAuditedBodyBytes(ApiOperation operation) {
        return MAX_AUDITED_BODY_BYTES
                + (operation.name().equals("PublishTables")
                        ? MAX_PUBLICATION_BYTES * context.catalog().getTables().size()
                        : 0);
    }

    /**
     * An SDK can adopt this node's time from any response. Its later changes would then precede the date of its own creation, and be
     * refused. So it gets that response before the creation, whose retry is accepted with any date.
     */
    private boolean mayCorrectDate(ApiRequest request) {
        return request.announcesRetry()
                && request.getResendContext().signedSeconds()
                        > context.loop().clock().getWallMillis() / 1000 + 1;
    }

    /** A node whose clock lags does not extend the life of a key. */
    private boolean isExpired(AccessKey key) {
        if (key.expiryMillis() == 0) {
            return false;
        }
        long wallMillis = context.loop().clock().getWallMillis();
        return Math.max(wallMillis, context.catalog().getMedianWallMillis(wallMillis)) >= key.expiryMillis();
    }

    /** Returns whether the request may be a resend whose record in the cluster map is discarded. Only a lagging node accepts its signature. */
    private boolean mayOutliveRecord(ApiRequest request) {
        long signedSeconds = request.getResendContext().signedSeconds();
        return signedSeconds >= 0
                && context.catalog().getMedianWallMillis() / 1000 - signedSeconds > MAX_WRITE_AGE_SECONDS;
    }

    /** Returns the name of the supported operation that {@code target} denotes. */
    public @Nullable String findOperationName(@Nullable CharSequence target) {
        ApiOperation operation = findOperation(target);
        return operation == null ? null : operation.name();
    }

    private @Nullable ApiOperation findOperation(@Nullable CharSequence target) {
        return target == null ? null : operationsByTarget.get(AsciiString.of(target));
    }

    /** Returns whether {@code target} reads or writes items or streams, as applications do. */
    public boolean isDataOperation(@Nullable CharSequence target) {
        ApiOperation operation = findOperation(target);
        return operation != null
                && (operation.access() == ApiOperation.Access.READ_ITEMS
                        || operation.access() == ApiOperation.Access.WRITE_ITEMS);
    }

    /** Returns whether the audit log records the requests for {@code target}. */
    public boolean isAudited(@Nullable CharSequence target) {
        ApiOperation operation = findOperation(target);
        return operation != null && isAudited(operation);
    }

    private static boolean isAudited(ApiOperation operation) {
        return operation.access().logging == ApiOperation.Logging.AUDIT
                || operation.access().logging == ApiOperation.Logging.AUDIT_UNLESS_REPORT;
    }

    /** Responds with {@code refusal} instead of executing the operation. */
    public void refuseRequest(CharSequence target, AccessKey accessKey, ApiRequest request, Response refusal) {
        auditRequest(operationsByTarget.get(AsciiString.of(target)), accessKey, request)
                .sendResponse(refusal);
    }

    private static ApiRequest auditRequest(@Nullable ApiOperation operation, AccessKey accessKey, ApiRequest request) {
        return operation != null
                        && isAudited(operation)
                        && !(operation.access().logging == ApiOperation.Logging.AUDIT_UNLESS_REPORT
                                && AuditedRequest.isReport(request))
                ? AuditedRequest.startAudit(operation.name(), accessKey.id(), request)
                : request;
    }
}
