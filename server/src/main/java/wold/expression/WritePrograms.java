package wold.expression;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import wold.expression.WriteAction.Kind;
import wold.item.ValidationException;
import wold.item.Value;

/** Runs the programs that {@link ExpressionCompiler#compileWrite} produces. Stateless. */
public final class WritePrograms {
    // The first byte of a program: the ordinal of its kind, and these flags.
    private static final int KIND_MASK = 0x03;
    private static final int HAS_CONDITION = 0x04;
    private static final int HAS_UPDATE = 0x08;
    private static final int RETURNS_OLD_ITEM = 0x10;
    private static final int RETURNS_NEW_ITEM = 0x20;
    private static final int RETURNS_OLD_ITEM_ON_FAILURE = 0x40;

    private static final Kind[] KINDS = Kind.values();
    private static final Evaluation UNCHANGED = new Evaluation.Unchanged();
    private static final Evaluation DELETED = new Evaluation.Write(null);
    private static final Evaluation FAILED_WITHOUT_ITEM = new Evaluation.ConditionFailed(null);

    private WritePrograms() {}

    /** Evaluates {@code program} against the committed {@code item}, which is null if it does not exist. */
    public static Evaluation evaluate(byte[] program, byte @Nullable [] item) {
        ProgramReader reader = new ProgramReader(program, item == null ? null : Value.wrap(item));
        Kind kind = getKind(program);
        Value attributes = kind == Kind.PUT || kind == Kind.UPDATE ? reader.readAttributes() : null;
        if (hasFlag(program, HAS_CONDITION) && !ConditionInterpreter.evaluateCondition(reader)) {
            return hasFlag(program, RETURNS_OLD_ITEM_ON_FAILURE)
                    ? new Evaluation.ConditionFailed(item)
                    : FAILED_WITHOUT_ITEM;
        }
        if (attributes == null) {
            return kind == Kind.DELETE ? DELETED : UNCHANGED;
        }
        Value base = kind == Kind.UPDATE && item != null ? Value.wrap(item) : attributes;
        if (!hasFlag(program, HAS_UPDATE)) {
            return new Evaluation.Write(Arrays.copyOfRange(base.getArray(), base.getOffset(), base.getEnd()));
        }
        try {
            return new Evaluation.Write(UpdateInterpreter.updateItem(reader, base));
        } catch (ValidationException e) {
            return new Evaluation.Invalid(e.getMessage());
        }
    }

    /** Returns false for a condition check. */
    public static boolean isWrite(byte[] program) {
        return getKind(program) != Kind.CONDITION_CHECK;
    }

    /** Returns false if neither the evaluation nor the response depends on the stored item. */
    public static boolean readsItem(byte[] program) {
        return getKind(program) == Kind.UPDATE || hasFlag(program, HAS_CONDITION | RETURNS_OLD_ITEM);
    }

    public static boolean returnsOldItem(byte[] program) {
        return hasFlag(program, RETURNS_OLD_ITEM);
    }

    public static boolean returnsNewItem(byte[] program) {
        return hasFlag(program, RETURNS_NEW_ITEM);
    }

    static int encodeFlags(WriteAction action) {
        int returnFlag = switch (action.returnValues) {
            case NONE -> 0;
            case ALL_OLD, UPDATED_OLD -> RETURNS_OLD_ITEM;
            case ALL_NEW, UPDATED_NEW -> RETURNS_NEW_ITEM;
        };
        return action.kind.ordinal()
                | returnFlag
                | (action.condition == null ? 0 : HAS_CONDITION)
                | (action.update == null ? 0 : HAS_UPDATE)
                | (action.returnOldOnConditionFailure ? RETURNS_OLD_ITEM_ON_FAILURE : 0);
    }

    private static Kind getKind(byte[] program) {
        return KINDS[program[0] & KIND_MASK];
    }

    private static boolean hasFlag(byte[] program, int flags) {
        return (program[0] & flags) != 0;
    }
}
