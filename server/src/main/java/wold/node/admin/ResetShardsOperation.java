package wold.node.admin;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.SerializationFeature;
import wold.gateway.GatewayExtensions;
import wold.gateway.api.ApiError;
import wold.gateway.api.Failures;
import wold.gateway.http.Response;
import wold.metadata.AccessKey;
import wold.node.Node;
import wold.node.StartupException;
import wold.node.config.MemberConfig;
import wold.node.config.NodeConfig;
import wold.node.recovery.RowCopy;
import wold.node.recovery.ShardReset;
import wold.node.tls.RecoveryAuthority;
import wold.placement.MapReset;
import wold.raft.recovery.ResetOrder;
import wold.raft.recovery.ResetResult;

/** {@code ResetShards}, which {@code wold cluster recover} sends to every node. */
public final class ResetShardsOperation implements GatewayExtensions.AdminOperation {
    private static final Logger LOG = LoggerFactory.getLogger(ResetShardsOperation.class);

    private static final Response UNSIGNED = ApiError.ACCESS_DENIED.toResponse(
            "A recovery needs the Signature of a certificate authority that this node trusts."
                    + " Run `wold cluster recover` in the directory with ca-key.pem. Without that key, copy the command's "
                    + NodeConfig.RECOVERY_AUTHORITY_DIRECTORY
                    + "/ca.pem to the same path beside each node's cluster.toml");

    /**
     * The request body.
     *
     * @param mapReset applies to an order of the metadata group
     * @param rowCopies if not null, the node executes these instead of {@code orders}; see {@link Node#copyRows}
     * @param signature the {@link RecoveryAuthority}'s signature of {@link #encodeSignedContent}
     */
    public record Request(
            List<ResetOrder> orders,
            @Nullable MapReset mapReset,
            @Nullable List<RowCopy> rowCopies,
            byte @Nullable [] signature) {
        public Request {
            orders = List.copyOf(orders);
            rowCopies = rowCopies == null ? null : List.copyOf(rowCopies);
            if (mapReset != null) {
                mapReset.addedMembers().forEach(MemberConfig::checkAddresses);
            }
        }
    }

    /** Includes {@code requesterKeyId}, because that key stays valid after the recovery. */
    public static byte[] encodeSignedContent(
            String requesterKeyId,
            List<ResetOrder> orders,
            @Nullable MapReset mapReset,
            @Nullable List<RowCopy> rowCopies) {
        return OperatorApi.MAPPER
                .writer()
                .with(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
                .writeValueAsBytes(
                        rowCopies == null
                                ? Arrays.asList("ResetShards", requesterKeyId, orders, mapReset)
                                : Arrays.asList("ResetShards", requesterKeyId, orders, mapReset, rowCopies));
    }

    /** The caller repeats the request until {@code pendingCount} is 0. */
    public record Reply(long pendingCount) {}

    private final Node node;
    private final AccessKey requesterKey;
    private final RecoveryAuthority authority;
    private final Executor blockingExecutor;

    ResetShardsOperation(Node node, AccessKey requesterKey, RecoveryAuthority authority, Executor blockingExecutor) {
        this.authority = authority;
        this.blockingExecutor = blockingExecutor;
        this.requesterKey = requesterKey;
        this.node = node;
    }

    @Override
    public void execute(byte[] jsonBody, Consumer<Response> callback) {
        blockingExecutor.execute(() -> authorizeAndReset(jsonBody, callback));
    }

    private void authorizeAndReset(byte[] jsonBody, Consumer<Response> callback) {
        try {
            Request request = OperatorApi.MAPPER.readValue(jsonBody, Request.class);
            if (request == null) {
                throw new IllegalArgumentException("expected a JSON object");
            }
            if (request.signature() == null
                    || !authority.hasSigned(
                            encodeSignedContent(
                                    requesterKey.id(), request.orders(), request.mapReset(), request.rowCopies()),
                            request.signature())) {
                callback.accept(UNSIGNED);
                return;
            }
            var reset = new ShardReset(requesterKey, Objects.requireNonNullElse(request.mapReset(), MapReset.DEFAULT));
            List<RowCopy> copies = request.rowCopies();
            var _ = (copies == null
                            ? node.resetShards(request.orders(), reset).thenApply(ResetShardsOperation::logResults)
                            : node.copyRows(copies, reset))
                    .thenApply(ResetShardsOperation::createResponse)
                    .exceptionally(failure -> createValidationError(Objects.requireNonNull(failure.getCause())))
                    .thenAccept(callback);
        } catch (JacksonException | IllegalArgumentException | StartupException exception) {
            callback.accept(createValidationError(exception));
        }
    }

    private static Response createValidationError(Throwable cause) {
        return ApiError.VALIDATION.toResponse("Invalid Orders: " + cause.getMessage());
    }

    private static List<Map.Entry<Integer, ResetResult>> logResults(List<Map.Entry<Integer, ResetResult>> results) {
        Map<ResetResult, Long> countsByResult =
                results.stream().collect(Collectors.groupingBy(Map.Entry::getValue, Collectors.counting()));
        LOG.warn("An operator accepted data loss for shardCount={}; results={}", results.size(), countsByResult);
        return results;
    }

    private static Response createResponse(List<Map.Entry<Integer, ResetResult>> results) {
        for (var entry : results) {
            if (entry.getValue() == ResetResult.KEY_REVOKED) {
                return Failures.UNKNOWN_KEY;
            }
            if (entry.getValue().isRefusal()) {
                ApiError error =
                        entry.getValue() == ResetResult.MEMBER_UNREACHABLE ? ApiError.UNAVAILABLE : ApiError.VALIDATION;
                return error.toResponse("Shard " + entry.getKey() + " is not reset: "
                        + entry.getValue().getDescription());
            }
        }
        var reply = new Reply(results.stream()
                .filter(entry -> entry.getValue() == ResetResult.PENDING)
                .count());
        return Response.createJson(200, OperatorApi.MAPPER.writeValueAsBytes(reply));
    }
}
