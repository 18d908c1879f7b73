package wold.tools.cluster;

/** A node's refusal of an operation. */
final class ErrorResponseException extends CommandException {
    private static final long serialVersionUID = 1;

    private final String errorType;

    ErrorResponseException(AdminClient.Response response) {
        super(response.describeError());
        errorType = response.getErrorType();
    }

    boolean hasType(String type) {
        return errorType.equals(type);
    }
}
