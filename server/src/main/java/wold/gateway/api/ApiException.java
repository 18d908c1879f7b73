package wold.gateway.api;

import wold.gateway.http.Response;

/** Ends the preparation of a request with an error response. It has no stack trace. */
public final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ApiError error;

    public ApiException(ApiError error, String message) {
        super(message, null, false, false);
        this.error = error;
    }

    ApiError getError() {
        return error;
    }

    public Response toResponse() {
        return error.toResponse(String.valueOf(getMessage()));
    }
}
