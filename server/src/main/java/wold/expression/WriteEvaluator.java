package wold.expression;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wold.expression.WriteAction.Kind;
import wold.item.ValidationException;
import wold.item.Value;

/** Runs {@link WritePrograms write programs}. One thread reuses an instance; no result depends on an earlier call. */
public final class WriteEvaluator {
    private static final Evaluation UNCHANGED = new Evaluation.Unchanged();
    private static final Evaluation DELETED = new Evaluation.Write(null);
    private static final Evaluation FAILED_WITHOUT_ITEM = new Evaluation.ConditionFailed(null);

    private final WorkMeter meter = new WorkMeter();
    private final ProgramReader reader = new ProgramReader(meter);
    private final ConditionInterpreter conditions = new ConditionInterpreter(reader, meter);
    private final UpdateInterpreter updates = new UpdateInterpreter(reader, meter);

    /** Evaluates {@code program} against the committed {@code item}, which is null if it does not exist. */
    public Evaluation evaluate(byte[] program, byte @Nullable [] item) {
        try {
            return runProgram(program, item);
        } catch (ValidationException e) {
            return new Evaluation.Invalid(e.getMessage());
        }
    }

    /** Returns what ReturnValues selects, after {@code program} has changed {@code oldItem} into {@code newItem}. */
    public byte @Nullable [] selectReturnValues(byte[] program, byte @Nullable [] oldItem, byte @Nullable [] newItem) {
        boolean returnsOldItem = WritePrograms.returnsOldItem(program);
        byte[] item = returnsOldItem ? oldItem : WritePrograms.returnsNewItem(program) ? newItem : null;
        if (item == null || !WritePrograms.hasFlag(program, WritePrograms.RETURNS_TARGETS_ONLY)) {
            return item;
        }
        if (!WritePrograms.hasFlag(program, WritePrograms.HAS_UPDATE)) {
            return null;
        }
        return readTargets(program, oldItem).projectItem(item);
    }

    /** Returns the top-level attributes that an update names as targets. */
    public Set<Value> listUpdatedAttributes(byte[] program) {
        try {
            return WritePrograms.hasFlag(program, WritePrograms.HAS_UPDATE)
                    ? readTargets(program, null).getMembers().keySet()
                    : Set.of();
        } catch (ValidationException _) {
            // The condition's constants alone exceed the work limit, so the update never applies.
            return Set.of();
        }
    }

    /** Returns the top-level attributes that an update sets to a constant without payload, such as an empty string. */
    public static Map<Value, Value> listEmptyAssignments(byte[] program) {
        var constants = new ProgramReader(new WorkMeter());
        constants.open(program, null);
        return WritePrograms.hasFlag(program, WritePrograms.HAS_UPDATE) && constants.hasEmptyValue()
                ? new WriteEvaluator().readEmptyAssignments(program)
                : Map.of();
    }

    private Map<Value, Value> readEmptyAssignments(byte[] program) {
        Map<Value, Value> valuesByName = new HashMap<>();
        skipToUpdate(program, null);
        reader.readOpcode();
        for (int remaining = reader.readInteger(); remaining > 0; remaining--) {
            Value name = reader.readName();
            int position = reader.getPosition();
            if (reader.readOpcode() == Opcode.SET && reader.readOpcode() == Opcode.CONSTANT) {
                valuesByName.put(name, reader.readConstant());
            } else {
                reader.setPosition(position);
                PathTree.readTargets(reader);
            }
        }
        valuesByName.values().removeIf(value -> value.getPayloadLength() > 0);
        return valuesByName;
    }

    /** Returns whether running {@code program} twice is known to change no more than running it once. */
    public static boolean isIdempotent(byte[] program) {
        if (!WritePrograms.hasFlag(program, WritePrograms.HAS_UPDATE)) {
            return true;
        }
        var evaluator = new WriteEvaluator();
        try {
            evaluator.skipToUpdate(program, null);
        } catch (ValidationException _) {
            // The condition exceeds the work limit, which hides the update.
            return false;
        }
        return new Idempotency(evaluator.reader).isSafeUpdate() || evaluator.incrementsCheckedVersion(program);
    }

    private boolean incrementsCheckedVersion(byte[] program) {
        reader.open(program, null);
        reader.skipValue();
        return WritePrograms.hasFlag(program, WritePrograms.HAS_CONDITION)
                && new VersionCheck(reader).incrementsCheckedVersion();
    }

    /** Returns whether the condition of a put is attribute_not_exists, or a conjunction that starts with it. */
    public boolean requiresMissingAttribute(byte[] program) {
        if (!WritePrograms.hasFlag(program, WritePrograms.HAS_CONDITION)) {
            return false;
        }
        reader.open(program, null);
        reader.skipValue();
        Opcode opcode = reader.readOpcode();
        while (opcode == Opcode.AND) {
            opcode = reader.readOpcode();
        }
        return opcode == Opcode.ATTRIBUTE_NOT_EXISTS;
    }

    private PathTree readTargets(byte[] program, byte @Nullable [] oldItem) {
        skipToUpdate(program, oldItem);
        return PathTree.readTargets(reader);
    }

    private void skipToUpdate(byte[] program, byte @Nullable [] oldItem) {
        reader.open(program, oldItem);
        reader.skipValue();
        if (WritePrograms.hasFlag(program, WritePrograms.HAS_CONDITION)) {
            // Only the evaluation finds the end of the condition's instructions.
            conditions.evaluateCondition();
        }
    }

    private Evaluation runProgram(byte[] program, byte @Nullable [] item) {
        reader.open(program, item);
        Kind kind = WritePrograms.getKind(program);
        boolean hasAttributes = WritePrograms.hasAttributes(program);
        int attributesOffset = hasAttributes ? reader.skipValue() : 0;
        if (WritePrograms.hasFlag(program, WritePrograms.HAS_CONDITION) && !conditions.evaluateCondition()) {
            return WritePrograms.hasFlag(program, WritePrograms.RETURNS_OLD_ITEM_ON_FAILURE)
                    ? new Evaluation.ConditionFailed(item)
                    : FAILED_WITHOUT_ITEM;
        }
        if (!hasAttributes) {
            return kind == Kind.DELETE ? DELETED : UNCHANGED;
        }
        if (item == null && WritePrograms.hasFlag(program, WritePrograms.HAS_UPDATE) && updates.hasOnlyRemovals()) {
            return UNCHANGED;
        }
        Value base = kind == Kind.UPDATE && item != null ? Value.wrap(item) : Value.wrap(program, attributesOffset);
        return new Evaluation.Write(
                WritePrograms.hasFlag(program, WritePrograms.HAS_UPDATE)
                        ? updates.updateItem(base)
                        : base.toByteArray());
    }
}
