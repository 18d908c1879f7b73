package wold.expression;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import wold.item.Items;
import wold.item.ValidationException;
import wold.item.Value;
import wold.item.ValueType;

/** A requirement that an expression puts on the values bound to it, checked for each request. */
sealed interface ValueCheck {
    void checkValues(Value[] values);

    /** Returns whether values of valid types can fail although they have at most {@link ExpressionCompiler#MAX_SMALL_VALUE_BYTES} together. */
    default boolean checksContent() {
        return true;
    }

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
                throw kind.createError(
                        opcode == Opcode.ADD || opcode == Opcode.DELETE
                                ? "Incorrect operand type for operator or function; operator: %1$s, operand type: %2$s, typeSet: ALLOWED_FOR_%1$s_OPERAND"
                                        .formatted(opcode, formatLongName(type))
                                : formatTypeError(opcode, type.name()));
            }
        }

        @Override
        public boolean checksContent() {
            return false;
        }

        private static String formatLongName(ValueType type) {
            return switch (type) {
                case S -> "STRING";
                case N -> "NUMBER";
                case B -> "Binary";

                case L -> "LIST";
                case M -> "MAP";
                case BOOL, NULL, SS, NS, BS -> type.name();
            };
        }
    }

    /** The names in the targets of SET and ADD, and their values at each use, may together have the size of an item. */
    record UpdateSize(int nameBytes, List<Integer> valueIndexes) implements ValueCheck {
        @Override
        public void checkValues(Value[] values) {
            long byteCount = nameBytes;
            for (int valueIndex : valueIndexes) {
                byteCount += Items.getValueSize(values[valueIndex].getArray(), values[valueIndex].getOffset());
            }
            if (byteCount > Items.MAX_ITEM_BYTES) {
                throw new ValidationException("Item size to update has exceeded the maximum allowed size");
            }
        }

        @Override
        public boolean checksContent() {
            int maxUseCount = valueIndexes.stream()
                    .mapToInt(index -> Collections.frequency(valueIndexes, index))
                    .max()
                    .orElse(0);
            return nameBytes + maxUseCount * ExpressionCompiler.MAX_SMALL_VALUE_BYTES > Items.MAX_ITEM_BYTES;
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
