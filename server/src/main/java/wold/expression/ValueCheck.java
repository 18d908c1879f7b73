package wold.expression;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import wold.item.Value;
import wold.item.ValueType;

/** A requirement that an expression puts on the values bound to it, checked for each request. */
sealed interface ValueCheck {
    void checkValues(Value[] values);

    static String formatTypeError(Opcode opcode, String type) {
        return "Incorrect operand type for operator or function; operator or function: " + opcode.getSymbol()
                + ", operand type: " + type;
    }

    record OperandType(ExpressionKind kind, Opcode opcode, int valueIndex, Set<ValueType> allowedTypes)
            implements ValueCheck {
        @Override
        public void checkValues(Value[] values) {
            ValueType type = values[valueIndex].getType();
            if (!allowedTypes.contains(type)) {
                throw kind.createError(formatTypeError(opcode, type.name()));
            }
        }
    }

    /** The second operand of {@code attribute_type}, which an earlier check found to be a string. */
    record TypeName(ExpressionKind kind, int valueIndex) implements ValueCheck {
        private static final List<String> TYPE_NAMES =
                Arrays.stream(ValueType.values()).map(ValueType::name).toList();

        @Override
        public void checkValues(Value[] values) {
            String name = values[valueIndex].getString();
            if (!TYPE_NAMES.contains(name)) {
                throw kind.createError(
                        "Invalid attribute type name found; type: " + name + ", valid types: " + TYPE_NAMES);
            }
        }
    }

    /** The bounds of {@code BETWEEN}, which earlier checks found to be of ordered types. */
    record Bounds(ExpressionKind kind, int lowerIndex, int upperIndex) implements ValueCheck {
        @Override
        public void checkValues(Value[] values) {
            Value lower = values[lowerIndex];
            Value upper = values[upperIndex];
            boolean sameType = lower.getType() == upper.getType();
            if (!sameType || lower.comparePayload(upper) > 0) {
                String requirement = sameType
                        ? "upper bound to be greater than or equal to lower bound"
                        : "same data type for lower and upper bounds";
                throw kind.createError("The BETWEEN operator requires " + requirement
                        + "; lower bound operand: AttributeValue: " + lower
                        + ", upper bound operand: AttributeValue: " + upper);
            }
        }
    }
}
