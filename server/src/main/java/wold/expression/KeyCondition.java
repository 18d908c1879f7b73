package wold.expression;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.expression.SyntaxNode.Call;
import wold.item.KeySchema;
import wold.item.KeySpace;
import wold.item.ValidationException;
import wold.item.Value;
import wold.runtime.KeyRange;

/** A KeyConditionExpression: an equality on each partition key and on the leading sort keys, of which the last may have another comparison. */
final class KeyCondition {
    private static final String UNSUPPORTED = "Query key condition not supported";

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

    KeyRange createRange(KeySpace space, Value[] values) {
        if (terms.stream().map(Term::name).distinct().count() < terms.size()) {
            throw ExpressionKind.KEY_CONDITION.createError(
                    "KeyConditionExpressions must only contain one condition per key");
        }
        int keyCount = space.getPartitionKeys().size() + space.getSortKeys().size();
        if (terms.size() > Math.max(2, keyCount)) {
            throw new ValidationException(
                    "The number of query conditions (%d) exceeds the number of key attributes defined in the schema (%d)"
                            .formatted(terms.size(), keyCount));
        }
        List<Value> equalValues = new ArrayList<>();
        for (KeySchema.Attribute key : space.getPartitionKeys()) {
            equalValues.add(requireEquality(key, values));
        }
        int sortTermCount = terms.size() - equalValues.size();
        if (sortTermCount > space.getSortKeys().size()) {
            throw new ValidationException(UNSUPPORTED);
        }
        if (sortTermCount == 0) {
            return space.createEqualRange(equalValues);
        }
        checkSortPrefix(space.getSortKeys());
        for (KeySchema.Attribute key : space.getSortKeys().subList(0, sortTermCount - 1)) {
            equalValues.add(requireEquality(key, values));
        }
        KeyRange all = space.createEqualRange(equalValues);
        Term term = requireTerm(space.getSortKeys().get(sortTermCount - 1), values);
        List<Value> firstValues = appendValue(equalValues, values[term.firstValueIndex()]);
        KeyRange equal = space.createEqualRange(firstValues);
        return switch (term.opcode()) {
            case LESS -> new KeyRange(all.start(), equal.start());
            case LESS_OR_EQUAL -> new KeyRange(all.start(), equal.end());
            case GREATER -> new KeyRange(equal.end(), all.end());
            case GREATER_OR_EQUAL -> new KeyRange(equal.start(), all.end());
            case BEGINS_WITH -> space.createPrefixRange(firstValues);
            case BETWEEN ->
                new KeyRange(
                        equal.start(),
                        space.createEqualRange(appendValue(equalValues, values[term.lastValueIndex()]))
                                .end());
            default -> equal;
        };
    }

    private void checkSortPrefix(List<KeySchema.Attribute> sortKeys) {
        List<String> unfixedNames = new ArrayList<>();
        for (KeySchema.Attribute key : sortKeys) {
            Term term = findTerm(key.name());
            if (term != null && !unfixedNames.isEmpty()) {
                throw new ValidationException(
                        "RANGE key attributes %s must have equality conditions specified in the query because a condition is present on key attribute %s"
                                .formatted(
                                        String.join(", ", unfixedNames),
                                        key.name().getString()));
            }
            if (term == null || term.opcode() != Opcode.EQUAL) {
                unfixedNames.add(key.name().getString());
            }
        }
    }

    private static List<Value> appendValue(List<Value> values, Value lastValue) {
        List<Value> result = new ArrayList<>(values);
        result.add(lastValue);
        return result;
    }

    private Value requireEquality(KeySchema.Attribute attribute, Value[] values) {
        Term term = requireTerm(attribute, values);
        if (term.opcode() != Opcode.EQUAL) {
            throw new ValidationException(UNSUPPORTED);
        }
        return values[term.firstValueIndex()];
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
