package wold.expression;

import org.jspecify.annotations.Nullable;
import wold.item.KeySchema;

/** The parameters of one write, for {@link ExpressionCompiler#compileWrite}. Each byte array is an encoded map. */
public final class WriteAction {
    /** Ordinals are part of the program format. */
    enum Kind {
        PUT,
        UPDATE,
        DELETE,
        CONDITION_CHECK
    }

    final Kind kind;

    /** The item of a put, and otherwise the key attributes. */
    final byte[] attributes;

    @Nullable
    String condition;

    @Nullable
    String update;

    byte @Nullable [] names;
    byte @Nullable [] values;
    ReturnValues returnValues = ReturnValues.NONE;
    boolean returnOldOnConditionFailure;
    boolean isExpiry;
    int actionCount = 1;
    Dialect dialect = Dialect.STANDARD;

    private WriteAction(Kind kind, byte[] attributes) {
        this.kind = kind;
        this.attributes = attributes;
    }

    public static WriteAction createPut(byte[] item) {
        return new WriteAction(Kind.PUT, item);
    }

    public static WriteAction createUpdate(byte[] keyAttributes) {
        return new WriteAction(Kind.UPDATE, keyAttributes);
    }

    public static WriteAction createDelete(byte[] keyAttributes) {
        return new WriteAction(Kind.DELETE, keyAttributes);
    }

    public static WriteAction createConditionCheck(byte[] keyAttributes) {
        return new WriteAction(Kind.CONDITION_CHECK, keyAttributes);
    }

    public boolean isDelete() {
        return kind == Kind.DELETE;
    }

    public byte[] getAttributes() {
        return attributes;
    }

    public ReturnValues getReturnValues() {
        return returnValues;
    }

    /** Returns the key of the item that this action is about. */
    public byte[] encodeKey(KeySchema schema) {
        return kind == Kind.PUT ? schema.encodeKeyOfItem(attributes) : schema.encodeKey(attributes);
    }

    public WriteAction setCondition(@Nullable String conditionExpression) {
        condition = conditionExpression;
        return this;
    }

    public WriteAction setUpdate(@Nullable String updateExpression) {
        update = updateExpression;
        return this;
    }

    public WriteAction setNames(byte @Nullable [] expressionAttributeNames) {
        names = expressionAttributeNames;
        return this;
    }

    public WriteAction setValues(byte @Nullable [] expressionAttributeValues) {
        values = expressionAttributeValues;
        return this;
    }

    /** Sets the number of actions in the request, from 1 to 127, which share its work limit. */
    public WriteAction setActionCount(int newActionCount) {
        actionCount = newActionCount;
        return this;
    }

    public WriteAction setReturnValues(ReturnValues newReturnValues) {
        returnValues = newReturnValues;
        return this;
    }

    /** Only for a delete. See {@link WritePrograms#isExpiry}. */
    public WriteAction markExpiry() {
        isExpiry = true;
        return this;
    }

    public WriteAction setReturnOldOnConditionFailure(boolean enabled) {
        returnOldOnConditionFailure = enabled;
        return this;
    }

    public WriteAction setDialect(Dialect newDialect) {
        dialect = newDialect;
        return this;
    }
}
