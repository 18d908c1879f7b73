package wold.node.admin;

import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import wold.gateway.GatewayExtensions;
import wold.gateway.api.ApiError;
import wold.gateway.http.Response;
import wold.item.ShardSplit;
import wold.metadata.MapCommand;
import wold.metadata.Requester;
import wold.placement.Membership;

/** {@code SplitShard}: starts to split one data shard in half. */
record SplitShardOperation(Membership membership, Requester requester) implements GatewayExtensions.AdminOperation {
    private static final Response MALFORMED =
            ApiError.VALIDATION.toResponse("Expected a JSON object with only the non-negative integer Shard");

    @Override
    public void execute(byte[] body, Consumer<Response> callback) {
        JsonNode request;
        try {
            request = OperatorApi.MAPPER.readTree(body);
        } catch (JacksonException _) {
            callback.accept(MALFORMED);
            return;
        }
        if (request.size() != 1
                || !request.path("Shard").isInt()
                || request.path("Shard").intValue() < 0) {
            callback.accept(MALFORMED);
            return;
        }

        int shard = request.path("Shard").intValue();
        membership.sendCommand(
                requester,
                new MapCommand.StartSplit(shard, null),
                status -> callback.accept(
                        switch (status) {
                            case NOT_FOUND ->
                                ApiError.RESOURCE_NOT_FOUND.toResponse("Shard=" + shard + " is not a data shard");
                            case LIMIT_EXCEEDED ->
                                ApiError.RESOURCE_IN_USE.toResponse(
                                        "Shard=%d takes part in an unfinished split, has a replica on a silent or nearly full node, or its range or the cluster has reached the limit of %d shards"
                                                .formatted(shard, ShardSplit.MAX_SHARD_COUNT));
                            default -> OperatorApi.createResponse(status);
                        }));
    }
}
