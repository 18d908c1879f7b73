package wold.gateway.api.item;

import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.expression.ExpressionCompiler;
import wold.expression.ProgramPattern;
import wold.expression.WriteAction;
import wold.expression.WriteEvaluator;
import wold.expression.WritePrograms;
import wold.gateway.api.ApiContext;
import wold.gateway.api.ApiError;
import wold.gateway.api.ApiException;
import wold.gateway.api.parameter.Parameters;
import wold.item.IndexSchema;
import wold.item.Items;
import wold.item.KeySchema;
import wold.item.ScalarList;
import wold.item.TableDefinition;
import wold.item.ValidationException;
import wold.transaction.protocol.Operation;

/** A validated write to one item. */
record ItemWrite(KeySchema schema, WriteAction action, Operation operation) implements CompiledWrite {
    static ItemWrite compile(ApiContext context, WriteKind kind, Parameters parameters, int actionCount) {
        WriteAction action = createAction(context, kind, parameters, actionCount);
        KeySchema schema;
        try {
            schema = context.tables().resolveTable(parameters.tableName);
        } catch (ApiException missingTable) {
            // DynamoDB validates the expressions first.
            context.compiler().compileWrite(null, action);
            throw missingTable;
        }
        byte[] program = context.compiler().compileWrite(schema, action);
        Operation operation = Operation.bind(schema, action.encodeKey(schema), program);
        checkUniqueKeys(schema, program);
        return new ItemWrite(schema, action, operation);
    }

    /** Throws if {@code program} may take a key of a unique index that cannot tell yet whether another item has it. */
    static void checkUniqueKeys(KeySchema schema, byte[] program) {
        for (IndexSchema index : schema.getIndexes()) {
            if (index.getDefinition().status().refusesNewKeys()
                    && (WritePrograms.isUpdate(program)
                            ? index.mayChangeKeyWith(new WriteEvaluator().listUpdatedAttributes(program))
                            : index.findEntryKey(WritePrograms.findPutItem(program)) != null)) {
                throw new ApiException(
                        ApiError.UNAVAILABLE,
                        "The unique index %s of table %s is being rebuilt after a recovery, and accepts no write of its key until it is ACTIVE"
                                .formatted(
                                        index.getDefinition().name(),
                                        schema.getTable().name()));
            }
        }
    }

    @Override
    public String getTableName() {
        return schema.getTable().name();
    }

    @Override
    public byte[] getProgram() {
        return operation.program();
    }

    @Override
    public UnboundAction toUnboundAction() {
        return UnboundAction.createFrom(schema, operation);
    }

    /** An invalid expression takes precedence over an invalid key or item. */
    static WriteAction createAction(ApiContext context, WriteKind kind, Parameters parameters, int actionCount) {
        if (parameters.hasInvalidValue()) {
            ExpressionCompiler.checkReturnValues(kind == WriteKind.UPDATE, parameters.returnValues);
            if (!parameters.hasInvalidExpressions()) {
                context.compiler()
                        .compileWrite(null, createAction(kind, parameters, Items.encode(Map.of()), actionCount));
            }
            parameters.requireValidValues();
        }
        byte[] attributes = kind == WriteKind.PUT
                ? Parameters.require(parameters.item, "Item")
                : Parameters.require(parameters.key, "Key");
        return createAction(kind, parameters, attributes, actionCount);
    }

    private static WriteAction createAction(WriteKind kind, Parameters parameters, byte[] attributes, int actionCount) {
        WriteAction action = switch (kind) {
            case PUT -> WriteAction.createPut(attributes);
            case UPDATE -> WriteAction.createUpdate(attributes);
            case DELETE -> WriteAction.createDelete(attributes);
            case CONDITION_CHECK -> WriteAction.createConditionCheck(attributes);
        };
        return action.setCondition(parameters.condition)
                .setUpdate(parameters.update)
                .setNames(parameters.names)
                .setValues(parameters.values)
                .setDialect(parameters.dialect)
                .setActionCount(actionCount)
                .setReturnValues(parameters.returnValues)
                .setReturnOldOnConditionFailure(parameters.returnOldOnFailure);
    }

    /** For a write whose values are {@code markers}. {@code resultFactory} takes the operation for the actual values. */
    <T> RequestPatterns.@Nullable Statement<T> createStatement(
            ApiContext context, ScalarList markers, Function<Operation, T> resultFactory) {
        if (context.compiler().checksValueContent(action)) {
            return null;
        }
        var program = new ProgramPattern(operation.program(), markers);
        ByteWriter scratch = context.patterns().programWriter();
        return new RequestPatterns.Statement<>(
                schema,
                action.getAttributes(),
                (key, variables) ->
                        resultFactory.apply(Operation.bind(schema, key, program.createProgram(variables, scratch))));
    }

    /** Throws if {@code table} refuses {@code program} in a request whose resend could not be recognized. A restore only puts items, and loads it without that check. */
    static void checkWriteWithoutId(TableDefinition table, byte[] program) {
        if (table.options().requiresInvocationId() && !TableDefinition.isStagingName(table.name())) {
            throw new ValidationException(
                    "Table " + table.name()
                            + " has InvocationIdRequired, so a write needs the header amz-sdk-invocation-id, and a transaction a ClientRequestToken");
        }
        if (table.options().requiresIdempotency() && !WriteEvaluator.isIdempotent(program)) {
            throw new ValidationException("Table " + table.name()
                    + " has IdempotencyRequired, and a retry of this request could not be recognized and would apply its update again:"
                    + " the update has arithmetic, a numeric ADD, list_append, a list index or a copy of an attribute."
                    + " Send it in TransactWriteItems with a ClientRequestToken, or as UpdateItem with the header amz-sdk-invocation-id."
                    + " Or turn off the client's retries, and run `wold table require-idempotency --cluster FILE "
                    + table.name() + " false`");
        }
    }
}
