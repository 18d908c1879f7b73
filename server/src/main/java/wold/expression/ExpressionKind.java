package wold.expression;

import wold.item.ValidationException;

/** The request parameters that hold an expression. */
enum ExpressionKind {
    CONDITION("ConditionExpression"),
    UPDATE("UpdateExpression"),
    KEY_CONDITION("KeyConditionExpression"),
    FILTER("FilterExpression"),
    PROJECTION("ProjectionExpression");

    private final String parameterName;

    ExpressionKind(String parameterName) {
        this.parameterName = parameterName;
    }

    ValidationException createError(String detail) {
        return new ValidationException("Invalid " + parameterName + ": " + detail);
    }
}
