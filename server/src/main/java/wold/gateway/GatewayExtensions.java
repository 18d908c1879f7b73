package wold.gateway;

import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import wold.gateway.http.Response;
import wold.metadata.Requester;

/**
 * What the node serves on the API's port beside the API. Handlers are called on the gateway's loop, and may call back
 * once from any thread.
 *
 * @param pages by path, such as {@code /health}; served for GET without a signature, also under overload
 * @param adminOperations by operation name; they need a signature by an access key with admin rights
 * @param readOperations by operation name; read-only keys may also call them, and the audit log omits them
 * @param snapshotOperations like {@code readOperations}, but they also need the right to read items
 */
public record GatewayExtensions(
        Map<String, Page> pages,
        Map<String, Function<Requester, AdminOperation>> adminOperations,
        Map<String, AdminOperation> readOperations,
        Map<String, AdminOperation> snapshotOperations) {
    public static final GatewayExtensions NONE = new GatewayExtensions(Map.of(), Map.of(), Map.of(), Map.of());

    /** Answers a GET request. */
    public interface Page {
        void render(Consumer<Response> callback);
    }

    /** Answers a signed request. {@code ApiError.toResponse} builds the error responses. */
    public interface AdminOperation {
        void execute(byte[] jsonBody, Consumer<Response> callback);
    }
}
