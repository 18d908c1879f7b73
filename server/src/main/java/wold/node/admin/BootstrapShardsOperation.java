package wold.node.admin;

import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import wold.gateway.GatewayExtensions;
import wold.gateway.api.ApiError;
import wold.gateway.http.Response;
import wold.node.Node;

/** {@code BootstrapShards}, which {@code wold cluster found} sends to every founder. */
public final class BootstrapShardsOperation implements GatewayExtensions.AdminOperation {
    /** The caller repeats the request until {@code pendingCount} is 0. */
    public record Reply(int pendingCount) {}

    private final Node node;

    BootstrapShardsOperation(Node node) {
        this.node = node;
    }

    @Override
    public void execute(byte[] jsonBody, Consumer<Response> callback) {
        boolean includesMetadata;
        try {
            includesMetadata = OperatorApi.MAPPER
                    .readTree(jsonBody)
                    .path("IncludesMetadata")
                    .booleanValue();
        } catch (JacksonException _) {
            callback.accept(ApiError.VALIDATION.toResponse("Expected a JSON object with the boolean IncludesMetadata"));
            return;
        }
        var _ = node.bootstrapShards(includesMetadata)
                .thenAccept(pendingCount -> callback.accept(
                        Response.createJson(200, OperatorApi.MAPPER.writeValueAsBytes(new Reply(pendingCount)))));
    }
}
