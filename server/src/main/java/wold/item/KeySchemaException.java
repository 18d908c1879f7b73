package wold.item;

/** A key attribute is missing, extra or of the wrong type. A transaction reports this as the action's reason. */
public final class KeySchemaException extends ValidationException {
    private static final long serialVersionUID = 1;

    private final boolean concernsIndex;

    KeySchemaException(String message) {
        this(false, message);
    }

    KeySchemaException(boolean concernsIndex, String message) {
        super(message);
        this.concernsIndex = concernsIndex;
    }

    public boolean concernsIndex() {
        return concernsIndex;
    }
}
