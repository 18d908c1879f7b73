package wold.node.admin;

import java.lang.management.ManagementFactory;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import wold.catalog.Catalog;
import wold.gateway.GatewayExtensions;
import wold.gateway.api.ApiError;
import wold.gateway.api.Failures;
import wold.gateway.http.Response;
import wold.metadata.AccessKey;
import wold.metadata.MapStatus;

/** {@code RestartNode}, which {@code wold cluster restart} sends. It names one process, so a delayed copy restarts no other. */
record RestartNodeOperation(Catalog catalog, AccessKey requesterKey, Runnable startRestart)
        implements GatewayExtensions.AdminOperation {
    @Override
    public void execute(byte[] body, Consumer<Response> callback) {
        long startMillis;
        try {
            startMillis = OperatorApi.MAPPER.readTree(body).path("StartMillis").longValue();
        } catch (JacksonException _) {
            callback.accept(ApiError.VALIDATION.toResponse(
                    "Expected a JSON object with the integer StartMillis of DescribeNode"));
            return;
        }
        if (startMillis != ManagementFactory.getRuntimeMXBean().getStartTime()) {
            callback.accept(
                    ApiError.RESOURCE_NOT_FOUND.toResponse("This process does not have StartMillis=" + startMillis));
            return;
        }
        catalog.refresh(status -> {
            if (status != MapStatus.OK) {
                callback.accept(Failures.CATALOG_UNREADABLE);
            } else if (!requesterKey.isSameKey(catalog.getAccessKey(requesterKey.id()))) {
                callback.accept(Failures.UNKNOWN_KEY);
            } else {
                startRestart.run();
                callback.accept(Response.EMPTY_JSON);
            }
        });
    }
}
