package wold.gateway.api.item;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import wold.gateway.api.ApiContext;
import wold.gateway.api.Tables;
import wold.gateway.api.parameter.Parameter;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.json.JsonReader;
import wold.item.KeySchema;
import wold.item.ScalarList;
import wold.transaction.protocol.Operation;

/** One element of the list of TransactWriteItems, as it was read. */
sealed interface TransactAction {
    /** Returns the name or ARN as the request has it. */
    @Nullable
    String tableName();

    /** An action that matched one of the {@link RequestPatterns}. Its program still lacks the count of actions. */
    record Compiled(@Nullable String tableName, KeySchema schema, Operation operation, long keyLocator)
            implements TransactAction {}

    /** Reads actions for {@link RequestPatterns}. */
    record Syntax() implements RequestPatterns.Syntax<TransactAction> {
        @Override
        public TransactAction parseObject(ApiContext context) {
            return Parsed.readAction(context.json(), context.tables());
        }

        @Override
        public RequestPatterns.@Nullable Statement<TransactAction> compileStatement(
                ApiContext context, JsonReader json, ScalarList markers) {
            Parsed action = Parsed.readAction(json, context.tables());
            json.requireValidMembers();
            String tableName = action.tableName();
            ItemWrite write = ItemWrite.compile(context, action.kind(), action.parameters(), 1);
            KeySchema schema = write.schema();
            long keyLocator =
                    UnboundAction.createKeyLocator(schema, write.operation().program());
            return write.createStatement(
                    context, markers, operation -> new Compiled(tableName, schema, operation, keyLocator));
        }
    }

    /** An action whose table, key and expressions are not validated yet. */
    record Parsed(WriteKind kind, Parameters parameters) implements TransactAction {
        private static final Set<Parameter> PUT = WriteKind.PUT.listActionParameters();
        private static final Set<Parameter> UPDATE = WriteKind.UPDATE.listActionParameters();
        private static final Set<Parameter> DELETE_OR_CHECK = WriteKind.DELETE.listActionParameters();

        @Override
        public @Nullable String tableName() {
            return parameters.tableName;
        }

        static Parsed readAction(JsonReader json, Tables tables) {
            return Parameters.readUnion(
                    json,
                    "Invalid Request: TransactWriteRequest should contain Delete or Put or Update request",
                    "TransactItems can only contain one of Check, Put, Update or Delete",
                    name -> switch (name) {
                        case "Put" ->
                            new Parsed(WriteKind.PUT, Parameters.readTransactionAction(json, tables, PUT, null));
                        case "Update" ->
                            new Parsed(
                                    WriteKind.UPDATE,
                                    Parameters.readTransactionAction(json, tables, UPDATE, Parameter.UPDATE));
                        case "Delete" ->
                            new Parsed(
                                    WriteKind.DELETE,
                                    Parameters.readTransactionAction(json, tables, DELETE_OR_CHECK, null));
                        case "ConditionCheck" ->
                            new Parsed(
                                    WriteKind.CONDITION_CHECK,
                                    Parameters.readTransactionAction(
                                            json, tables, DELETE_OR_CHECK, Parameter.CONDITION));
                        default -> throw json.createUnsupportedError();
                    });
        }
    }
}
