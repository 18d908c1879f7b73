package wold.gateway.json;

import java.util.List;
import wold.item.ValidationException;

/** Lists errors after their count, as DynamoDB does for {@link Violations}. */
public final class ConstraintException extends ValidationException {
    private static final long serialVersionUID = 1;

    public ConstraintException(List<String> messages) {
        super(messages.size() + " validation error" + (messages.size() == 1 ? "" : "s") + " detected: "
                + String.join("; ", messages));
    }
}
