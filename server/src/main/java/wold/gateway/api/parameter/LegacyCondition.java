package wold.gateway.api.parameter;

import static wold.item.ValidationException.createForParameter;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.gateway.json.JsonReader;
import wold.item.Value;
import wold.item.ValueType;

/** The condition on one attribute in Expected, KeyConditions, QueryFilter or ScanFilter. */
record LegacyCondition(Operator operator, List<Value> operands) {
    private static final int MAX_OPERAND_COUNT = 100;

    /** The values of ComparisonOperator, in the order of DynamoDB's error message. */
    enum Operator {
        IN,
        NULL,
        BETWEEN,
        LT,
        NOT_CONTAINS,
        EQ,
        GT,
        NOT_NULL,
        NE,
        LE,
        BEGINS_WITH,
        GE,
        CONTAINS;

        boolean acceptsOperandCount(int count) {
            return switch (this) {
                case NULL, NOT_NULL -> count == 0;
                case BETWEEN -> count == 2;
                case IN -> count > 0;
                default -> count == 1;
            };
        }

        boolean acceptsType(ValueType type) {
            return switch (this) {
                case EQ, NE -> true;
                case BEGINS_WITH -> type == ValueType.S || type == ValueType.B;
                case CONTAINS, NOT_CONTAINS -> !type.isSet() && !type.isDocument();
                default -> type.isOrdered();
            };
        }

        boolean isKeyOperator() {
            return switch (this) {
                case EQ, LT, LE, GT, GE, BETWEEN, BEGINS_WITH -> true;
                default -> false;
            };
        }
    }

    LegacyCondition {
        if (!operator.acceptsOperandCount(operands.size())) {
            throw createForParameter("Invalid number of argument(s) for the " + operator + " ComparisonOperator");
        }
        for (Value operand : operands) {
            if (!operator.acceptsType(operand.getType())) {
                throw createForParameter("ComparisonOperator " + operator + " is not valid for " + operand.getType()
                        + " AttributeValue type");
            }
            if (operand.getType() != operands.getFirst().getType()) {
                throw createForParameter("AttributeValues inside AttributeValueList must be of same type");
            }
        }
    }

    /** Reads the current object. Only an element of Expected may have the members Value and Exists. */
    static LegacyCondition readCondition(JsonReader json, String attributeName, boolean isExpected) {
        json.beginObject();
        Operator operator = null;
        List<Value> operands = null;
        Value value = null;
        Boolean exists = null;
        for (String name; (name = json.nextMember()) != null; ) {
            if (name.equals("ComparisonOperator")) {
                operator = json.readEnum(Operator.values());
            } else if (name.equals("AttributeValueList")) {
                operands = readOperands(json);
            } else if (isExpected && name.equals("Value")) {
                value = json.readAttributeValue();
            } else if (isExpected && name.equals("Exists")) {
                exists = json.readBoolean();
            } else {
                throw json.createUnsupportedError();
            }
        }
        String suffix = " for Attribute: " + attributeName;
        if (value != null && operands != null) {
            throw createForParameter("Value and AttributeValueList cannot be used together" + suffix);
        }
        if (isExpected && operator == null) {
            if (operands != null) {
                throw createForParameter("AttributeValueList can only be used with a ComparisonOperator" + suffix);
            }
            return createExistenceCondition(exists, value, suffix);
        }
        if (exists != null) {
            throw createForParameter("Exists and ComparisonOperator cannot be used together" + suffix);
        }
        if (isExpected && operands == null && value == null && operator != null && !operator.acceptsOperandCount(0)) {
            throw createForParameter(
                    "Value or AttributeValueList must be used with ComparisonOperator: " + operator + suffix);
        }
        if (operands == null) {
            operands = value == null ? List.of() : List.of(value);
        }
        return new LegacyCondition(Parameters.require(operator, "ComparisonOperator"), operands);
    }

    private static LegacyCondition createExistenceCondition(
            @Nullable Boolean exists, @Nullable Value value, String errorSuffix) {
        boolean expectsValue = exists == null || exists;
        if (expectsValue != (value != null)) {
            throw createForParameter((expectsValue ? "Value must be provided" : "Value cannot be used")
                    + " when Exists is " + exists + errorSuffix);
        }
        return value == null
                ? new LegacyCondition(Operator.NULL, List.of())
                : new LegacyCondition(Operator.EQ, List.of(value));
    }

    private static List<Value> readOperands(JsonReader json) {
        json.beginArray();
        List<Value> operands = new ArrayList<>();
        while (json.nextElement()) {
            if (operands.size() == MAX_OPERAND_COUNT) {
                throw createForParameter("AttributeValueList can have at most " + MAX_OPERAND_COUNT + " values");
            }
            operands.add(json.readAttributeValue());
        }
        return operands;
    }

    /** Returns the expression for the placeholders of the attribute's {@code name} and of the operands' {@code values}. */
    String formatExpression(String name, List<String> values) {
        return switch (operator) {
            case EQ -> name + "=" + values.getFirst();
            case NE -> name + "<>" + values.getFirst();
            case LT -> name + "<" + values.getFirst();
            case LE -> name + "<=" + values.getFirst();
            case GT -> name + ">" + values.getFirst();
            case GE -> name + ">=" + values.getFirst();
            case BETWEEN -> name + " BETWEEN " + values.getFirst() + " AND " + values.getLast();
            case IN -> name + " IN (" + String.join(",", values) + ")";
            case NULL -> "attribute_not_exists(" + name + ")";
            case NOT_NULL -> "attribute_exists(" + name + ")";
            case BEGINS_WITH -> "begins_with(" + name + "," + values.getFirst() + ")";
            case CONTAINS -> "contains(" + name + "," + values.getFirst() + ")";
            // Unlike NE, it is false for a missing attribute. AND binds more tightly than an enclosing OR.
            case NOT_CONTAINS ->
                "attribute_exists(" + name + ") AND NOT contains(" + name + "," + values.getFirst() + ")";
        };
    }
}
