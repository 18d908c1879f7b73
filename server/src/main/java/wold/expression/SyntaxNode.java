package wold.expression;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import wold.item.Value;

/** A syntax tree with its name placeholders resolved. */
sealed interface SyntaxNode {
    /** A value placeholder, numbered in order of first use. */
    record Constant(int valueIndex) implements SyntaxNode {}

    /** An operator, function or update action. */
    record Call(Opcode opcode, List<SyntaxNode> arguments) implements SyntaxNode {
        /** Has an element for each use of a value. */
        Stream<Integer> listValueIndexes() {
            return arguments.stream().flatMap(argument -> switch (argument) {
                case Constant(int valueIndex) -> Stream.of(valueIndex);
                case Call call -> call.listValueIndexes();
                case Path _ -> Stream.empty();
            });
        }
    }

    /** A document path. Its first step is a {@link Member}. */
    record Path(List<Step> steps) implements SyntaxNode {
        Value getAttributeName() {
            return ((Member) steps.getFirst()).name();
        }

        int sumNameBytes() {
            return steps.stream()
                    .mapToInt(step -> step instanceof Member(Value name) ? name.getPayloadLength() : 0)
                    .sum();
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
