package wold.node.monitoring;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import wold.gateway.GatewayExtensions;
import wold.gateway.api.ApiError;
import wold.gateway.http.Response;
import wold.node.Node;
import wold.raft.ResetOrder;
import wold.raft.ResetResult;

/** {@code ResetShards}, which {@code wold cluster recover} sends to every node. */
public final class ResetShardsOperation implements GatewayExtensions.AdminOperation {
    private static final Logger LOG = LoggerFactory.getLogger(ResetShardsOperation.class);

    /** The request body. */
    public record Request(List<ResetOrder> orders) {
        public Request {
            orders = List.copyOf(orders);
        }
    }

    /** The caller repeats the request until {@code pendingCount} is 0. */
    public record Reply(long pendingCount) {}

    private final Node node;

    ResetShardsOperation(Node node) {
        this.node = node;
    }

    @Override
    public void execute(byte[] jsonBody, Consumer<Response> callback) {
        try {
            List<ResetOrder> orders = parseOrders(jsonBody);
            var _ = node.resetShards(orders).thenAccept(results -> callback.accept(createResponse(results)));
        } catch (JacksonException | IllegalArgumentException exception) {
            callback.accept(ApiError.VALIDATION.toResponse("Invalid Orders: " + exception.getMessage()));
        }
    }

    private static Response createResponse(List<Map.Entry<Integer, ResetResult>> results) {
        Map<ResetResult, Long> countsByResult =
                results.stream().collect(Collectors.groupingBy(Map.Entry::getValue, Collectors.counting()));
        LOG.warn("An operator accepted data loss for shardCount={}; results={}", results.size(), countsByResult);
        for (var entry : results) {
            if (entry.getValue().isRefusal()) {
                ApiError error =
                        entry.getValue() == ResetResult.MEMBER_UNREACHABLE ? ApiError.UNAVAILABLE : ApiError.VALIDATION;
                return error.toResponse("Shard " + entry.getKey() + " is not reset: "
                        + entry.getValue().getDescription());
            }
        }
        var reply = new Reply(countsByResult.getOrDefault(ResetResult.PENDING, 0L));
        return Response.createJson(200, OperatorApi.MAPPER.writeValueAsBytes(reply));
    }

    private List<ResetOrder> parseOrders(byte[] jsonBody) {
        Request request = OperatorApi.MAPPER.readValue(jsonBody, Request.class);
        if (request == null) {
            throw new IllegalArgumentException("expected a JSON object");
        }
        for (ResetOrder order : request.orders()) {
            checkNodeExists(order.sourceId());
            order.voters().forEach(this::checkNodeExists);
        }
        return request.orders();
    }

    private void checkNodeExists(int nodeId) {
        if (node.getMap().topology().getNode(nodeId) == null) {
            throw new IllegalArgumentException("nodeId=" + nodeId + " is not in this node's cluster map");
        }
    }
}
