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
import wold.node.Node;
import wold.node.monitoring.NodeReport;
import wold.node.recovery.AttemptQuery;

/** {@code ScanAttempts}, with which {@code wold cluster recover} finds partial transactions. */
final class ScanAttemptsOperation implements GatewayExtensions.AdminOperation {
    private final Node node;
    private final boolean mayReadItems;

    ScanAttemptsOperation(Node node, boolean mayReadItems) {
        this.node = node;
        this.mayReadItems = mayReadItems;
    }

    @Override
    public void execute(byte[] jsonBody, Consumer<Response> callback) {
        try {
            AttemptQuery query = OperatorApi.MAPPER.readValue(jsonBody, AttemptQuery.class);
            if (query == null) {
                throw new IllegalArgumentException("expected a JSON object");
            }
            Map<Integer, TableDefinition> tablesById = node.getMap().tables().values().stream()
                    .collect(Collectors.toMap(TableDefinition::id, table -> table));
            var _ = node.scanAttempts(query, key -> formatKey(tablesById.get(KeyLayout.getTableId(key)), key))
                    .thenAccept(records ->
                            callback.accept(Response.createJson(200, OperatorApi.MAPPER.writeValueAsBytes(records))));
        } catch (JacksonException | IllegalArgumentException exception) {
            callback.accept(ApiError.VALIDATION.toResponse("Invalid query: " + exception.getMessage()));
        }
    }

    private String formatKey(@Nullable TableDefinition table, byte[] key) {
        if (table == null) {
            return "unknown table with id=" + KeyLayout.getTableId(key);
        }
        return mayReadItems ? table.name() + ": " + NodeReport.formatKey(new KeySchema(table), key) : table.name();
    }
}
