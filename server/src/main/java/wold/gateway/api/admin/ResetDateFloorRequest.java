package wold.gateway.api.admin;

import wold.gateway.api.ApiError;
import wold.gateway.api.Call;
import wold.gateway.http.Response;
import wold.metadata.MapStatus;

/** ResetDateFloor, which lets shards accept current dates again after the clocks of two sites were ahead. */
public record ResetDateFloorRequest(Call call) implements Runnable {
    private static final Response INCOMPLETE =
            ApiError.INTERNAL.toResponse("A shard has not confirmed the reset. Repeat the request until it succeeds");

    public ResetDateFloorRequest {
        if (call.getJson().nextMember() != null) {
            throw call.getJson().createUnsupportedError();
        }
    }

    @Override
    public void run() {
        call.getCatalog()
                .resetDateFloors(
                        status -> call.sendResponse(status == MapStatus.OK ? Response.EMPTY_JSON : INCOMPLETE));
    }
}
