package wold.node.admin;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import wold.catalog.Catalog;
import wold.gateway.GatewayExtensions;
import wold.gateway.api.ApiError;
import wold.gateway.api.Failures;
import wold.gateway.http.Response;
import wold.item.KeyLayout;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.metadata.AccessKey;
import wold.metadata.MapStatus;
import wold.node.Node;
import wold.node.StartupException;
import wold.node.monitoring.KeyFormatter;
import wold.node.recovery.AttemptQuery;
import wold.node.tls.RecoveryAuthority;

/**
 * {@code ScanAttempts}, with which {@code wold cluster recover} finds partial transactions. It shows item keys, so either the current map or
 * the {@link RecoveryAuthority}'s Signature must confirm the access key.
 */
public final class ScanAttemptsOperation implements GatewayExtensions.AdminOperation {
    private final Node node;
    private final Catalog catalog;
    private final AccessKey requesterKey;
    private final RecoveryAuthority authority;
    private final Executor blockingExecutor;

    ScanAttemptsOperation(
            Node node,
            Catalog catalog,
            AccessKey requesterKey,
            RecoveryAuthority authority,
            Executor blockingExecutor) {
        this.node = node;
        this.catalog = catalog;
        this.requesterKey = requesterKey;
        this.authority = authority;
        this.blockingExecutor = blockingExecutor;
    }

    public static byte[] encodeSignedContent(String requesterKeyId) {
        return OperatorApi.MAPPER.writeValueAsBytes(List.of("ScanAttempts", requesterKeyId));
    }

    @Override
    public void execute(byte[] jsonBody, Consumer<Response> callback) {
        AttemptQuery query;
        byte[] signature;
        try {
            JsonNode request = OperatorApi.MAPPER.readTree(jsonBody);
            query = OperatorApi.MAPPER.treeToValue(request, AttemptQuery.class);
            signature = OperatorApi.MAPPER.treeToValue(request.get("Signature"), byte[].class);
        } catch (JacksonException exception) {
            callback.accept(createValidationError(exception));
            return;
        }
        if (query == null) {
            callback.accept(ApiError.VALIDATION.toResponse("Invalid query: expected a JSON object"));
        } else if (signature != null) {
            blockingExecutor.execute(() -> scanIfSigned(query, signature, callback));
        } else {
            catalog.refresh(status -> {
                if (status != MapStatus.OK) {
                    callback.accept(Failures.CATALOG_UNREADABLE);
                } else if (requesterKey.isSameKey(catalog.getAccessKey(requesterKey.id()))) {
                    scanAttempts(query, callback);
                } else {
                    callback.accept(Failures.UNKNOWN_KEY);
                }
            });
        }
    }

    private void scanIfSigned(AttemptQuery query, byte[] signature, Consumer<Response> callback) {
        try {
            if (authority.hasSigned(encodeSignedContent(requesterKey.id()), signature)) {
                scanAttempts(query, callback);
            } else {
                callback.accept(ResetShardsOperation.UNSIGNED);
            }
        } catch (StartupException exception) {
            callback.accept(createValidationError(exception));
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
