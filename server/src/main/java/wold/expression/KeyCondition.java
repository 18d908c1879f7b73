package wold.expression;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.expression.SyntaxNode.Call;
import wold.item.KeySchema;
import wold.item.ValidationException;
import wold.item.Value;
import wold.runtime.KeyRange;

/** A KeyConditionExpression: an equality on the partition key, and at most one comparison on the sort key. */
final class KeyCondition {
    /** A comparison with the attribute on its left. The indexes differ only for BETWEEN. */
    private record Term(Value name, Opcode opcode, int firstValueIndex, int lastValueIndex) {}

    private final List<Term> terms = new ArrayList<>();

    KeyCondition(Call condition) {
        addTerms(condition);
    }

    private void addTerms(Call call) {
        switch (call.opcode()) {
            case AND -> call.arguments().forEach(argument -> addTerms((Call) argument));
            case EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> {
                boolean reversed = call.arguments().getFirst() instanceof SyntaxNode.Constant;
                addTerm(
                        reversed
                                ? new Call(
                                        reverseComparator(call.opcode()),
                                        call.arguments().reversed())
                                : call);
            }
            case BETWEEN, BEGINS_WITH -> addTerm(call);
            default ->
                throw new ValidationException("Invalid operator used in KeyConditionExpression: "
                        + call.opcode().getSymbol());
        }
    }

    private void addTerm(Call call) {
        if (!(call.arguments().getFirst() instanceof SyntaxNode.Path path
                && call.arguments().get(1) instanceof SyntaxNode.Constant(int firstValueIndex)
                && call.arguments().getLast() instanceof SyntaxNode.Constant(int lastValueIndex))) {
            throw new ValidationException("Invalid condition in KeyConditionExpression: operator "
                    + call.opcode().getSymbol() + " must compare one key attribute with expression attribute values");
        }
        if (path.steps().size() > 1) {
            throw new ValidationException("KeyConditionExpressions cannot have conditions on nested attributes");
        }
        if (findTerm(path.getAttributeName()) != null) {
            throw new ValidationException("KeyConditionExpressions must only contain one condition per key");
        }
        if (terms.size() == 2) {
            throw new ValidationException("Conditions can be of length 1 or 2 only");
        }
        terms.add(new Term(path.getAttributeName(), call.opcode(), firstValueIndex, lastValueIndex));
    }

    private static Opcode reverseComparator(Opcode comparator) {
        return switch (comparator) {
            case LESS -> Opcode.GREATER;
            case LESS_OR_EQUAL -> Opcode.GREATER_OR_EQUAL;
            case GREATER -> Opcode.LESS;
            case GREATER_OR_EQUAL -> Opcode.LESS_OR_EQUAL;
            default -> comparator;
        };
    }

    KeyRange createRange(KeySchema schema, Value[] values) {
        Term partitionTerm = requireTerm(schema.getPartitionKey(), values);
        KeySchema.Attribute sortKey = schema.getSortKey();
        if (partitionTerm.opcode() != Opcode.EQUAL || (sortKey == null && terms.size() > 1)) {
            throw new ValidationException("Query key condition not supported");
        }
        Value partitionValue = values[partitionTerm.firstValueIndex()];
        KeyRange partition = schema.createPartitionRange(partitionValue);
        if (sortKey == null || terms.size() == 1) {
            return partition;
        }
        Term sortTerm = requireTerm(sortKey, values);
        Value firstValue = values[sortTerm.firstValueIndex()];
        byte[] firstKey = schema.encodeKey(partitionValue, firstValue);
        byte[] successor = KeyRange.getSuccessor(schema.encodeKey(partitionValue, values[sortTerm.lastValueIndex()]));
        return switch (sortTerm.opcode()) {
            case LESS -> new KeyRange(partition.start(), firstKey);
            case LESS_OR_EQUAL -> new KeyRange(partition.start(), successor);
            case GREATER -> new KeyRange(successor, partition.end());
            case GREATER_OR_EQUAL -> new KeyRange(firstKey, partition.end());
            case BEGINS_WITH -> schema.createPrefixRange(partitionValue, firstValue);
            default -> new KeyRange(firstKey, successor);
        };
    }

    private Term requireTerm(KeySchema.Attribute attribute, Value[] values) {
        Term term = findTerm(attribute.name());
        if (term == null) {
            throw new ValidationException("Query condition missed key schema element: "
                    + attribute.name().getString());
        }
        if (values[term.firstValueIndex()].getType() != attribute.type()) {
            throw ValidationException.createForParameter("Condition parameter type does not match schema type");
        }
        return term;
    }

    private @Nullable Term findTerm(Value name) {
        for (Term term : terms) {
            if (term.name().equals(name)) {
                return term;
            }
        }
        return null;
    }
}
