package wold.gateway.api;

import wold.gateway.http.Response;
import wold.metadata.AccessKey;

/** Ends the preparation of a request. It is no {@link ApiException}, after which a transaction would still look up its token. */
public final class AccessDeniedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public AccessDeniedException(AccessKey key, String action) {
        super("The access key " + key.id() + " is not authorized to " + action, null, false, false);
    }

    public Response toResponse() {
        return ApiError.ACCESS_DENIED.toResponse(String.valueOf(getMessage()));
    }
}
