package wold.node.admin;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import wold.catalog.Catalog;
import wold.gateway.GatewayExtensions.AdminOperation;
import wold.gateway.api.ApiError;
import wold.gateway.api.Failures;
import wold.gateway.http.Response;
import wold.metadata.AccessKey;
import wold.metadata.MapStatus;
import wold.node.StartupException;
import wold.node.config.NodeConfig;
import wold.node.tls.RecoveryAuthority;

/**
 * Guards the operations that operators need without a majority. A node that cannot read the cluster map may have missed the revocation of
 * a key, so it then demands the member Signature, by the {@link RecoveryAuthority}, which is no part of that map.
 */
public final class KeyFence {
    public static final String UNCONFIRMED_KEY_MESSAGE = Failures.NOT_STARTED
            + "the node cannot confirm the access key, because the metadata group does not answer. GET /ready shows its state."
            + " For a report, run the command in the directory with ca-key.pem. Without that key, copy the command's "
            + NodeConfig.RECOVERY_AUTHORITY_DIRECTORY
            + "/ca.pem to the same path beside each node's cluster.toml";

    private static final Logger LOG = LoggerFactory.getLogger(KeyFence.class);
    private static final Response UNCONFIRMED_KEY = ApiError.UNAVAILABLE.toResponse(UNCONFIRMED_KEY_MESSAGE);

    private final Catalog catalog;
    private final RecoveryAuthority authority;
    private final Executor loopExecutor;
    private final Executor blockingExecutor;

    KeyFence(Catalog catalog, RecoveryAuthority authority, Executor loopExecutor, Executor blockingExecutor) {
        this.catalog = catalog;
        this.authority = authority;
        this.loopExecutor = loopExecutor;
        this.blockingExecutor = blockingExecutor;
    }

    public static byte[] encodeSignedContent(String operationName, String accessKeyId) {
        return OperatorApi.MAPPER.writeValueAsBytes(List.of(operationName, accessKeyId));
    }

    /** The result runs {@code operation} on the loop once {@code key} is confirmed. */
    AdminOperation guardOperation(String operationName, AccessKey key, AdminOperation operation) {
        return (body, callback) -> {
            Runnable task = () -> runOperation(operationName, operation, body, callback);
            byte[] signature = findSignature(body);
            if (catalog.getVersion() == 0) {
                // A cluster is founded without a majority, and such a node knows only its configuration.
                task.run();
            } else if (signature == null) {
                confirmByMap(key, task, callback);
            } else {
                blockingExecutor.execute(() -> loopExecutor.execute(
                        isSigned(operationName, key, signature) ? task : () -> confirmByMap(key, task, callback)));
            }
        };
    }

    private void confirmByMap(AccessKey key, Runnable task, Consumer<Response> callback) {
        catalog.refresh(status -> {
            if (status != MapStatus.OK) {
                callback.accept(UNCONFIRMED_KEY);
            } else if (key.isSameKey(catalog.getAccessKey(key.id()))) {
                task.run();
            } else {
                callback.accept(Failures.UNKNOWN_KEY);
            }
        });
    }

    private boolean isSigned(String operationName, AccessKey key, byte[] signature) {
        try {
            return authority.hasSigned(encodeSignedContent(operationName, key.id()), signature);
        } catch (StartupException exception) {
            LOG.warn("cannot verify the Signature of operation={}: {}", operationName, exception.getMessage());
            return false;
        }
    }

    private static byte @Nullable [] findSignature(byte[] body) {
        try {
            return OperatorApi.MAPPER.treeToValue(
                    OperatorApi.MAPPER.readTree(body).get("Signature"), byte[].class);
        } catch (JacksonException _) {
            return null;
        }
    }

    /** An exception would otherwise end the loop, since no handler of the request is on the stack. */
    private static void runOperation(
            String operationName, AdminOperation operation, byte[] body, Consumer<Response> callback) {
        try {
            operation.execute(body, callback);
        } catch (RuntimeException exception) {
            callback.accept(Failures.describeException(operationName, exception));
        }
    }
}
