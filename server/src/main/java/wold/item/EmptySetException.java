package wold.item;

/** A set has no element. DynamoDB words this error alike for every operation. */
public final class EmptySetException extends ValidationException {
    private static final long serialVersionUID = 1;

    EmptySetException(ValueType type) {
        super(INVALID_PARAMETER
                + (type == ValueType.BS
                        ? "Binary sets should not be empty"
                        : "An " + (type == ValueType.SS ? "string" : "number") + " set  may not be empty"));
    }
}
