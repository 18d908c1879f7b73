package wold.gateway;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import wold.gateway.api.Api;
import wold.gateway.http.Response;
import wold.metadata.AccessKey;
import wold.metadata.Requester;

/**
 * What the node serves on the API's port beside the API. Handlers are called on the gateway's loop, and may call back
 * once from any thread.
 *
 * @param pages by path, such as {@code /health}; served for GET without a signature, also under overload
 * @param adminOperations by operation name; they need the right {@code manage-cluster}
 * @param recoveryOperations like {@code adminOperations}, but they must confirm their key themselves
 * @param readOperations status reports, which the audit log omits; they must confirm their key, and show no item that it cannot read
 * @param snapshotOperations they need the right {@code backup}, and must check the key's tables
 */
public record GatewayExtensions(
        Map<String, Page> pages,
        Map<String, Function<Requester, AdminOperation>> adminOperations,
        Map<String, Function<Requester, AdminOperation>> recoveryOperations,
        Map<String, Function<AccessKey, AdminOperation>> readOperations,
        Map<String, Function<AccessKey, AdminOperation>> snapshotOperations,
        LatencyListener latencies) {
    public static final GatewayExtensions NONE =
            new GatewayExtensions(Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), (_, _, _) -> {});

    public void addOperations(Api api) {
        adminOperations.forEach(
                (name, factory) -> api.addAdminOperation(name, requester -> factory.apply(requester)::execute));
        recoveryOperations.forEach(
                (name, factory) -> api.addRecoveryOperation(name, requester -> factory.apply(requester)::execute));
        readOperations.forEach((name, factory) -> api.addStatusOperation(name, key -> factory.apply(key)::execute));
        snapshotOperations.forEach(
                (name, factory) -> api.addSnapshotOperation(name, key -> factory.apply(key)::execute));
    }

    /** Receives the latency of each request for items or streams. */
    public interface LatencyListener {
        void recordRequest(String operation, List<String> tableNames, long latencyMicros);
    }

    /** Answers a GET request. */
    public interface Page {
        void render(Consumer<Response> callback);
    }

    /** Answers a signed request. {@code ApiError.toResponse} builds the error responses. */
    public interface AdminOperation {
        void execute(byte[] jsonBody, Consumer<Response> callback);
    }
}
