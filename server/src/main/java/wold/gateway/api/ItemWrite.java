package wold.gateway.api;

import wold.expression.WriteAction;
import wold.item.KeySchema;
import wold.transaction.Operation;

/** A validated write to one item. */
record ItemWrite(KeySchema schema, WriteAction action, Operation operation) {
    static ItemWrite compile(ApiContext context, WriteKind kind, Parameters parameters, int actionCount) {
        byte[] attributes = kind == WriteKind.PUT
                ? Parameters.require(parameters.item, "Item")
                : Parameters.require(parameters.key, "Key");
        KeySchema schema = context.tables().resolveTable(parameters.tableName);
        WriteAction action = switch (kind) {
            case PUT -> WriteAction.createPut(attributes);
            case UPDATE -> WriteAction.createUpdate(attributes);
            case DELETE -> WriteAction.createDelete(attributes);
            case CONDITION_CHECK -> WriteAction.createConditionCheck(attributes);
        };
        action.setCondition(parameters.condition)
                .setUpdate(parameters.update)
                .setNames(parameters.names)
                .setValues(parameters.values)
                .setActionCount(actionCount)
                .setReturnValues(parameters.returnValues)
                .setReturnOldOnConditionFailure(parameters.returnOldOnFailure);
        byte[] program = context.compiler().compileWrite(schema, action);
        return new ItemWrite(schema, action, new Operation(action.encodeKey(schema), program));
    }
}
