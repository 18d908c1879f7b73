package wold.expression;

import org.jspecify.annotations.Nullable;

/** What a write program does to an item. */
public sealed interface Evaluation {
    /** The condition holds and the item becomes {@code newItem}, or is deleted if that is null. */
    record Write(byte @Nullable [] newItem) implements Evaluation {}

    /** The condition of a program that writes nothing holds. */
    record Unchanged() implements Evaluation {}

    /** The condition does not hold. {@code oldItem} is present only if it exists and the program asks for it. */
    record ConditionFailed(byte @Nullable [] oldItem) implements Evaluation {}

    /** The update cannot be applied to the stored item, or the expressions exceed the work limit. */
    record Invalid(String message) implements Evaluation {}
}
