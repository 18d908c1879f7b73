package wold.node;

/** The node cannot start for a reason that the operator can fix. The message says everything. */
public final class StartupException extends RuntimeException {
    public StartupException(String message) {
        super(message);
    }

    public StartupException(String message, Throwable cause) {
        super(message, cause);
    }
}
