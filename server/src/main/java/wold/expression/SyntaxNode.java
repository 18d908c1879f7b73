package wold.expression;

import java.util.List;
import java.util.stream.Collectors;
import wold.item.Value;

/** A syntax tree with its name placeholders resolved. */
sealed interface SyntaxNode {
    /** A value placeholder, numbered in order of first use. */
    record Constant(int valueIndex) implements SyntaxNode {}

    /** An operator, function or update action. */
    record Call(Opcode opcode, List<SyntaxNode> arguments) implements SyntaxNode {}

    /** A document path. Its first step is a {@link Member}. */
    record Path(List<Step> steps) implements SyntaxNode {
        Value getAttributeName() {
            return ((Member) steps.getFirst()).name();
        }

        String formatSteps() {
            return steps.stream()
                    .map(step -> switch (step) {
                        case Member(Value name) -> name.getString();
                        case Element(long index) -> "[" + index + "]";
                    })
                    .collect(Collectors.joining(", ", "[", "]"));
        }
    }

    sealed interface Step {}

    record Member(Value name) implements Step {}

    record Element(long index) implements Step {}
}
