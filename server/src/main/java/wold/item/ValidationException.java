package wold.item;

/** A value, key or expression is invalid. The message is for the client; there is no stack trace. */
public class ValidationException extends RuntimeException {
    private static final long serialVersionUID = 1;
    static final String INVALID_PARAMETER = "One or more parameter values were invalid: ";

    public ValidationException(String message) {
        super(message, null, false, false);
    }

    public static ValidationException createForParameter(String detail) {
        return new ValidationException(INVALID_PARAMETER + detail);
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
