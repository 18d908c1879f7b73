package wold.tools.cluster;

import java.io.UncheckedIOException;
import wold.node.StartupException;

/** A command cannot finish for a reason that its message explains to the user. */
public class CommandException extends RuntimeException {
    public CommandException(String message) {
        super(message);
    }

    public CommandException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Returns the message for a user, which for a failure of I/O includes its cause. */
    public static String describeFailure(Throwable failure) {
        return switch (failure) {
            case UncheckedIOException _ -> failure.getMessage() + ": " + failure.getCause();
            case CommandException _, StartupException _ -> String.valueOf(failure.getMessage());
            default -> failure.toString();
        };
    }
}
