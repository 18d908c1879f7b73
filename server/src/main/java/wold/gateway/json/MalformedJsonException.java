package wold.gateway.json;

/** A request body is not JSON, or a member has the wrong JSON type. It has no stack trace. */
public final class MalformedJsonException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MalformedJsonException(String message) {
        super(message, null, false, false);
    }
}
