package wold.expression;

import static wold.item.ValueType.B;
import static wold.item.ValueType.BS;
import static wold.item.ValueType.L;
import static wold.item.ValueType.M;
import static wold.item.ValueType.N;
import static wold.item.ValueType.NS;
import static wold.item.ValueType.S;
import static wold.item.ValueType.SS;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import wold.expression.SyntaxNode.Call;
import wold.expression.SyntaxNode.Constant;
import wold.expression.SyntaxNode.Path;
import wold.item.ValueType;

/** Checks the arguments of operators and functions, and records the checks that have to wait for the values. */
final class CallValidator {
    private static final int MAX_IN_OPERANDS = 100;

    private final ExpressionKind kind;
    private final Placeholders placeholders;
    private final Dialect dialect;

    CallValidator(ExpressionKind kind, Placeholders placeholders, Dialect dialect) {
        this.dialect = dialect;
        this.kind = kind;
        this.placeholders = placeholders;
    }

    /** Returns a call with {@code arguments} that are operands, not conditions. */
    Call createCall(Opcode opcode, List<SyntaxNode> arguments) {
        for (SyntaxNode argument : arguments) {
            if (argument instanceof Call call && call.opcode().isCondition()) {
                throw kind.createError(formatMisuse(call));
            }
        }
        Call call = new Call(opcode, List.copyOf(arguments));
        switch (opcode) {
            case ATTRIBUTE_EXISTS, ATTRIBUTE_NOT_EXISTS, IF_NOT_EXISTS -> requirePath(call);
            case ATTRIBUTE_TYPE -> checkAttributeType(call);
            case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> requireTypes(call, EnumSet.of(S, N, B));
            case BETWEEN -> {
                requireTypes(call, EnumSet.of(S, N, B));
                if (arguments.get(1) instanceof Constant(int lower)
                        && arguments.get(2) instanceof Constant(int upper)) {
                    placeholders.addCheck(new ValueCheck.Bounds(kind, lower, upper));
                }
            }
            case IN -> {
                if (arguments.size() - 1 > MAX_IN_OPERANDS) {
                    throw kind.createError("The IN operator is provided with too many operands; number of operands: "
                            + (arguments.size() - 1));
                }
            }
            case SIZE -> requireTypes(call, EnumSet.of(S, B, SS, NS, BS, L, M));
            case BEGINS_WITH -> requireTypes(call, EnumSet.of(S, B));
            case LIST_APPEND -> checkListAppend(call);
            case PLUS, MINUS -> requireTypes(call, EnumSet.of(N));
            case ADD -> requireTypes(call, EnumSet.of(N, SS, NS, BS));
            case DELETE -> requireTypes(call, EnumSet.of(SS, NS, BS));
            default -> {}
        }
        if (opcode.isCondition() && arguments.getFirst() instanceof Path path && arguments.lastIndexOf(path) > 0) {
            throw kind.createError("The first operand must be distinct from the remaining operands for this operator "
                    + "or function; operator: " + opcode.getSymbol() + ", first operand: " + path.formatSteps());
        }
        return call;
    }

    static String formatMisuse(Call call) {
        return "The function is not allowed to be used this way in an expression; function: "
                + call.opcode().getSymbol();
    }

    private void checkAttributeType(Call call) {
        if (call.arguments().getFirst() instanceof Call) {
            requirePath(call);
        }
        SyntaxNode typeName = call.arguments().getLast();
        requireTypes(new Call(call.opcode(), List.of(typeName)), EnumSet.of(S));
        if (typeName instanceof Constant(int valueIndex)) {
            placeholders.addCheck(new ValueCheck.TypeName(kind, valueIndex));
        } else if (dialect != Dialect.LENIENT) {
            throw kind.createError(ValueCheck.formatTypeError(call.opcode(), "document path"));
        }
    }

    private void checkListAppend(Call call) {
        for (SyntaxNode argument : call.arguments()) {
            if (argument instanceof Call inner && inner.opcode() == Opcode.LIST_APPEND && dialect != Dialect.LENIENT) {
                throw kind.createError(formatMisuse(inner));
            }
        }
        requireTypes(call, EnumSet.of(L));
    }

    private void requirePath(Call call) {
        if (!(call.arguments().getFirst() instanceof Path)) {
            throw kind.createError("Operator or function requires a document path; operator or function: "
                    + call.opcode().getSymbol());
        }
    }

    private void requireTypes(Call call, Set<ValueType> allowedTypes) {
        for (SyntaxNode argument : call.arguments()) {
            if (argument instanceof Constant(int valueIndex)) {
                placeholders.addCheck(new ValueCheck.OperandType(kind, call.opcode(), valueIndex, allowedTypes));
            } else if (argument instanceof Call inner && inner.opcode() == Opcode.SIZE && !allowedTypes.contains(N)) {
                throw kind.createError(ValueCheck.formatTypeError(call.opcode(), N.name()));
            }
        }
    }
}
