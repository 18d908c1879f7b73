package wold.gateway.api;

import io.netty.util.AsciiString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.gateway.http.Response;
import wold.gateway.signature.SignatureHeaders;
import wold.placement.catalog.Catalog;
import wold.placement.map.AccessKey;
import wold.runtime.LoopContext;
import wold.transaction.client.Database;

/** The operations of the API for authenticated requests, independent of HTTP. One loop uses an instance. */
public final class Api {
    private final ApiContext context;
    private final Map<AsciiString, ApiOperation> operationsByTarget = new HashMap<>();
    private final Set<AsciiString> extensionTargets = new HashSet<>();

    public Api(LoopContext loop, Database database, Catalog catalog, String region) {
        context = ApiContext.create(database, catalog, region, loop);
        ApiOperation.listOperations().forEach(this::addOperation);
    }

    /**
     * Adds an operation for admin keys and, if {@code readOnly}, for read-only keys. {@code handler} gets the body, and
     * may call back from any thread.
     */
    public void addAdminOperation(String name, boolean readOnly, BiConsumer<byte[], Consumer<Response>> handler) {
        extensionTargets.add(AsciiString.of(SignatureHeaders.TARGET_PREFIX + name));
        var access = readOnly ? ApiOperation.Access.INSPECT : ApiOperation.Access.ADMINISTER;
        addOperation(new ApiOperation(name, access, call -> {
            call.getJson().skipBody();
            return () -> handler.accept(
                    call.copyBody(), response -> context.loop().executor().execute(() -> call.sendResponse(response)));
        }));
    }

    /** Returns whether {@code target} names an operation of {@link #addAdminOperation}. */
    public boolean isAdminExtension(@Nullable CharSequence target) {
        return target != null && extensionTargets.contains(AsciiString.of(target));
    }

    private void addOperation(ApiOperation operation) {
        operationsByTarget.put(AsciiString.of(SignatureHeaders.TARGET_PREFIX + operation.name()), operation);
    }

    /** Executes the operation that {@code target} names, and responds exactly once, now or later. */
    public void execute(CharSequence target, AccessKey accessKey, ApiRequest received) {
        ApiOperation operation = operationsByTarget.get(AsciiString.of(target));
        ApiRequest request = operation != null && operation.access() == ApiOperation.Access.ADMINISTER
                ? AuditedRequest.startAudit(operation.name(), accessKey.id(), received)
                : received;
        if (operation == null) {
            request.sendResponse(
                    ApiError.UNKNOWN_OPERATION.toResponse("The operation " + target + " is not supported"));
        } else if (!operation.access().isGrantedTo(accessKey)) {
            request.sendResponse(ApiError.ACCESS_DENIED.toResponse(
                    "The access key %s is not authorized to perform %s, which needs %s rights"
                            .formatted(accessKey.id(), operation.name(), operation.access().requiredRights)));
        } else {
            new Call(context, operation, accessKey, request).start();
        }
    }
}
