package wold.gateway.api;

import java.util.function.IntConsumer;
import wold.gateway.http.Response;
import wold.metadata.MapStatus;

/** Ends a change of a table or key that the gateway refuses by the catalog's state, without a command. */
public final class RefusedChanges {
    private RefusedChanges() {}

    /**
     * Runs {@code sendRefusal}, which sends {@code error}, once no attempt of the call can apply. If one has applied, which may be the reason for the refusal,
     * {@code onApplied} gets the id of its table, or 0, and must respond.
     */
    public static void refuseChange(Call call, ApiError error, Runnable sendRefusal, IntConsumer onApplied) {
        if (!call.hasInvocationId()) {
            sendRefusal.run();
            return;
        }
        call.getCatalog().recordCall(error.getTypeName(), onApplied, status -> {
            Response failure = status == MapStatus.OK
                    ? null
                    : Failures.describeStatus(
                            status, "The target of an earlier attempt of this call", "it was protected");
            if (failure == null || ApiError.findType(failure) == error) {
                sendRefusal.run();
            } else {
                // In cluster version 4, the error for ALREADY_EXISTS depended on the state of the stream.
                call.sendResponse(status == MapStatus.ALREADY_EXISTS ? Failures.REPEATED_CALL : failure);
            }
        });
    }
}
