package wold.tools.cluster;

/** A command cannot finish for a reason that its message explains to the user. */
public class CommandException extends RuntimeException {
    public CommandException(String message) {
        super(message);
    }

    public CommandException(String message, Throwable cause) {
        super(message, cause);
    }
}
