package wold.expression;

import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.expression.WriteAction.Kind;
import wold.item.Items;
import wold.item.Value;

/** The properties of the programs that {@link ExpressionCompiler#compileWrite} produces. */
public final class WritePrograms {
    // The first byte of a program: the ordinal of its kind, and these flags.
    private static final int KIND_MASK = 0x03;
    static final int HAS_CONDITION = 0x04;
    static final int HAS_UPDATE = 0x08;
    private static final int RETURNS_OLD_ITEM = 0x10;
    private static final int RETURNS_NEW_ITEM = 0x20;
    static final int RETURNS_OLD_ITEM_ON_FAILURE = 0x40;
    static final int RETURNS_TARGETS_ONLY = 0x80;

    /** Only in a delete, which has no targets. */
    private static final int IS_EXPIRY = RETURNS_TARGETS_ONLY;

    /** In the second byte, above the count of actions. */
    private static final int MEASURES_OLD_ITEM = 0x80;

    /** The flags and the count of actions. */
    public static final int HEADER_BYTES = 2;

    private static final Kind[] KINDS = Kind.values();

    private WritePrograms() {}

    /** Starts the program of a global index entry, which has only its header in common with the others. */
    public static ByteWriter writeEntryHeader(ByteWriter writer, boolean isPut) {
        return writer.writeByte((isPut ? Kind.PUT : Kind.DELETE).ordinal()).writeByte(1);
    }

    /** {@code operationCount} is that of the entry's whole attempt. */
    public static void setEntryHeader(byte[] program, int operationCount, boolean measuresUnits) {
        program[1] = (byte) (Math.min(operationCount, MEASURES_OLD_ITEM - 1) | (measuresUnits ? MEASURES_OLD_ITEM : 0));
    }

    /** Returns false for a condition check. */
    public static boolean isWrite(byte[] program) {
        return getKind(program) != Kind.CONDITION_CHECK;
    }

    /** Returns false if neither the evaluation nor the response depends on the stored item. */
    public static boolean readsItem(byte[] program) {
        return getKind(program) == Kind.UPDATE
                || hasFlag(program, HAS_CONDITION | RETURNS_OLD_ITEM)
                || measuresOldItem(program);
    }

    /** Returns the capacity units of a write. {@code oldItem} counts only if the program reads it. */
    public static int getWriteUnits(byte[] program, byte @Nullable [] oldItem, byte @Nullable [] newItem) {
        return Math.max(Items.getWriteUnits(readsItem(program) ? oldItem : null), Items.getWriteUnits(newItem));
    }

    /** Returns the item that a put stores, or null for another kind of program. */
    public static byte @Nullable [] findPutItem(byte[] program) {
        return isPut(program) ? getAttributes(program).toByteArray() : null;
    }

    /** Returns whether {@code program} deletes an item because its time to live has ended. */
    public static boolean isExpiry(byte[] program) {
        return getKind(program) == Kind.DELETE && hasFlag(program, IS_EXPIRY);
    }

    public static boolean isPut(byte[] program) {
        return getKind(program) == Kind.PUT;
    }

    /** Returns the item or the key attributes of a program that {@link #hasAttributes}. */
    public static Value getAttributes(byte[] program) {
        ProgramReader reader = new ProgramReader(new WorkMeter());
        reader.open(program, null);
        return Value.wrap(program, reader.skipValue());
    }

    public static boolean isUpdate(byte[] program) {
        return getKind(program) == Kind.UPDATE;
    }

    /** Returns whether a success or a failed condition shows the client attributes of the stored item. */
    public static boolean mayReturnAttributes(byte[] program) {
        return hasFlag(program, RETURNS_OLD_ITEM | RETURNS_NEW_ITEM | RETURNS_OLD_ITEM_ON_FAILURE);
    }

    public static boolean returnsOldItem(byte[] program) {
        return hasFlag(program, RETURNS_OLD_ITEM);
    }

    public static boolean returnsNewItem(byte[] program) {
        return hasFlag(program, RETURNS_NEW_ITEM);
    }

    /** Returns {@code program} as a plain write's digest covers it: without the flags that release 0.1.0 lacked. */
    public static byte[] clearUndigestedFlags(byte[] program) {
        if (!hasFlag(program, RETURNS_TARGETS_ONLY) && !measuresOldItem(program)) {
            return program;
        }
        byte[] copy = program.clone();
        copy[0] = (byte) (copy[0] & ~RETURNS_TARGETS_ONLY);
        omitOldItemSize(copy);
        return copy;
    }

    /** Makes a program that has not been sent yet read the stored item, so that its capacity units count that item. */
    public static void requireOldItemSize(byte[] program) {
        program[1] = (byte) (program[1] | MEASURES_OLD_ITEM);
    }

    public static boolean measuresOldItem(byte[] program) {
        return (program[1] & MEASURES_OLD_ITEM) != 0;
    }

    /** Undoes {@link #requireOldItemSize}. */
    public static void omitOldItemSize(byte[] program) {
        setActionCount(program, getActionCount(program));
    }

    /** Sets the number of actions in the request, from 1 to 127, in a program that has not been read yet. */
    public static void setActionCount(byte[] program, int actionCount) {
        program[1] = (byte) actionCount;
    }

    /** Returns whether the item, or the key attributes of a new one, follow the values. */
    public static boolean hasAttributes(byte[] program) {
        return getKind(program) == Kind.PUT || getKind(program) == Kind.UPDATE;
    }

    static int encodeFlags(WriteAction action) {
        int returnFlag = switch (action.returnValues) {
            case NONE -> 0;
            case ALL_OLD -> RETURNS_OLD_ITEM;
            case UPDATED_OLD -> RETURNS_OLD_ITEM | RETURNS_TARGETS_ONLY;
            case ALL_NEW -> RETURNS_NEW_ITEM;
            case UPDATED_NEW -> RETURNS_NEW_ITEM | RETURNS_TARGETS_ONLY;
        };
        return action.kind.ordinal()
                | returnFlag
                | (action.isExpiry ? IS_EXPIRY : 0)
                | (action.condition == null ? 0 : HAS_CONDITION)
                | (action.update == null ? 0 : HAS_UPDATE)
                | (action.returnOldOnConditionFailure ? RETURNS_OLD_ITEM_ON_FAILURE : 0);
    }

    static Kind getKind(byte[] program) {
        return KINDS[program[0] & KIND_MASK];
    }

    static boolean hasFlag(byte[] program, int flags) {
        return (program[0] & flags) != 0;
    }

    /** Returns the number of actions in the request that the program belongs to. */
    public static int getActionCount(byte[] program) {
        return program[1] & (MEASURES_OLD_ITEM - 1);
    }
}
