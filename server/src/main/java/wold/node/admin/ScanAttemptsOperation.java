package wold.node.admin;

import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import wold.gateway.GatewayExtensions;
import wold.gateway.api.ApiError;
import wold.gateway.http.Response;
import wold.item.KeyLayout;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.metadata.AccessKey;
import wold.node.Node;
import wold.node.monitoring.KeyFormatter;
import wold.node.recovery.AttemptQuery;

/** {@code ScanAttempts}, with which {@code wold cluster recover} finds partial transactions. */
final class ScanAttemptsOperation implements GatewayExtensions.AdminOperation {
    private final Node node;
    private final AccessKey requesterKey;

    ScanAttemptsOperation(Node node, AccessKey requesterKey) {
        this.node = node;
        this.requesterKey = requesterKey;
    }

    @Override
    public void execute(byte[] jsonBody, Consumer<Response> callback) {
        AttemptQuery query;
        try {
            query = OperatorApi.MAPPER.readValue(jsonBody, AttemptQuery.class);
        } catch (JacksonException exception) {
            callback.accept(createValidationError(exception));
            return;
        }
        if (query == null) {
            callback.accept(ApiError.VALIDATION.toResponse("Invalid query: expected a JSON object"));
        } else {
            scanAttempts(query, callback);
        }
    }

    private void scanAttempts(AttemptQuery query, Consumer<Response> callback) {
        Map<Integer, TableDefinition> tablesById =
                node.getMap().tables().values().stream().collect(Collectors.toMap(TableDefinition::id, table -> table));
        try {
            var _ = node.scanAttempts(query, key -> formatKey(tablesById.get(KeyLayout.getTableId(key)), key))
                    .thenAccept(records ->
                            callback.accept(Response.createJson(200, OperatorApi.MAPPER.writeValueAsBytes(records))));
        } catch (IllegalArgumentException exception) {
            callback.accept(createValidationError(exception));
        }
    }

    private static Response createValidationError(RuntimeException cause) {
        return ApiError.VALIDATION.toResponse("Invalid query: " + cause.getMessage());
    }

    private String formatKey(@Nullable TableDefinition table, byte[] key) {
        if (table == null) {
            return "unknown table with id=" + KeyLayout.getTableId(key);
        }
        return requesterKey.rights().mayGetEveryItem()
                ? table.name() + ": " + KeyFormatter.formatKey(new KeySchema(table), key)
                : table.name();
    }
}
