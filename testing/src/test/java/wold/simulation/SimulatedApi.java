package wold.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.selectSite;

import java.io.ByteArrayOutputStream;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import wold.catalog.Catalog;
import wold.gateway.api.Api;
import wold.gateway.api.ApiRequest;
import wold.gateway.api.ArnScope;
import wold.gateway.http.Response;
import wold.gateway.signature.SignatureHeaders;
import wold.item.TableDefinition;
import wold.metadata.AccessKey;
import wold.metadata.MapStatus;
import wold.node.NodeLoop;
import wold.transaction.protocol.ResendContext;

/** Sends API requests to a simulated cluster. Their JSON has single quotes in place of double quotes. */
public final class SimulatedApi {
    /** What the gateway takes for the current tables until it refreshes its catalog, as after a pause. */
    public final Map<String, TableDefinition> staleTables = new HashMap<>();

    /** If null, each request takes a random loop of site a. */
    public SimulatedLoop fixedLoop;

    /** If positive, the version of the gateway's catalog until it has looked up a table. */
    public long staleVersion;

    /** Whether each refresh of the catalog fails, as while the metadata group is down. */
    public boolean failsRefresh;

    /** If null, requests have any key of an unlimited admin. */
    public String accessKeyId;

    public String invocationId;
    public int firstAttemptNonce;
    public ResendContext resendContext = ResendContext.UNSIGNED;

    private final SimulatedCluster cluster;

    public SimulatedApi(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    public JsonNode sendRequest(String operation, String singleQuotedBody) {
        return sendDelayedRequest(operation, singleQuotedBody, 0);
    }

    public JsonNode sendSuccessfulRequest(String operation, String singleQuotedBody) {
        JsonNode response = sendRequest(operation, singleQuotedBody);
        if (!getErrorType(response).isEmpty()) {
            throw new IllegalStateException("operation=" + operation + " got response=" + response);
        }
        return response;
    }

    /** Returns the body of CreateTable for a table whose key is the string {@code k}, and which accepts any update without an id. */
    public static String formatDefinition(String tableName) {
        return "{'TableName':'" + tableName
                + "','IdempotencyRequired':false,'KeySchema':[{'AttributeName':'k','KeyType':'HASH'}],"
                + "'AttributeDefinitions':[{'AttributeName':'k','AttributeType':'S'}]}";
    }

    /** Executes a request that arrived at the gateway {@code delayMillis} ago. */
    public JsonNode sendDelayedRequest(String operation, String singleQuotedBody, long delayMillis) {
        return awaitResponse(operation, startRequest(operation, singleQuotedBody, delayMillis));
    }

    public JsonNode awaitResponse(String operation, CompletableFuture<JsonNode> response) {
        return cluster.awaitResult(() -> "no response to operation=" + operation, callback -> {
            var _ = response.thenAccept(callback);
        });
    }

    public CompletableFuture<JsonNode> startRequest(String operation, String singleQuotedBody, long delayMillis) {
        var result = new CompletableFuture<JsonNode>();
        Consumer<Response> callback =
                response -> result.complete(JsonMapper.shared().readTree(readBody(response)));
        byte[] body = singleQuotedBody.replace('\'', '"').getBytes(UTF_8);
        cluster.connectClient(0, selectSite(SITE_A), loop -> {
            NodeLoop node = (fixedLoop == null ? loop : fixedLoop).getNodeLoop();
            long arrivalMillis = node.getTransactions().getClusterClock().getMillis() - delayMillis;
            AccessKey key = node.getCatalog().getAccessKeys().stream()
                    .filter(other -> accessKeyId == null
                            ? other.isUnlimitedAdmin()
                            : other.id().equals(accessKeyId))
                    .findFirst()
                    .orElseThrow();
            new Api(
                            node.getContext(),
                            node.getDatabase(),
                            addStaleTables(node.getCatalog()),
                            new ArnScope("wold-1", ArnScope.DEFAULT_ACCOUNT_ID))
                    .execute(
                            SignatureHeaders.formatTarget(operation),
                            key,
                            new Request(body, arrivalMillis, invocationId, firstAttemptNonce, resendContext, callback));
        });
        return result;
    }

    /** Returns a request without an invocation id or a date. */
    public static ApiRequest createRequest(byte[] body, long arrivalMillis, Consumer<Response> callback) {
        return new Request(body, arrivalMillis, null, 0, ResendContext.UNSIGNED, callback);
    }

    private static byte[] readBody(Response response) {
        var body = new ByteArrayOutputStream();
        body.writeBytes(response.body());
        if (response.streamedBody() != null) {
            response.streamedBody().chunks().forEach(body::writeBytes);
        }
        return body.toByteArray();
    }

    /** Returns an empty string for a success. */
    public static String getErrorType(JsonNode response) {
        return response.path("__type").asString("").replaceFirst(".*#", "");
    }

    @SuppressWarnings("unchecked")
    private Catalog addStaleTables(Catalog catalog) {
        return (Catalog) Proxy.newProxyInstance(
                Catalog.class.getClassLoader(), new Class<?>[] {Catalog.class}, (_, method, arguments) -> {
                    if (method.getName().equals("refresh")) {
                        if (failsRefresh) {
                            ((Consumer<MapStatus>) arguments[0]).accept(MapStatus.UNAVAILABLE);
                            return null;
                        }
                        staleTables.clear();
                    }
                    if (method.getName().equals("getTables") && !staleTables.isEmpty()) {
                        return staleTables.values();
                    }
                    if (method.getName().equals("getTable")) {
                        staleVersion = 0;
                    } else if (method.getName().equals("getVersion") && staleVersion > 0) {
                        return staleVersion;
                    }
                    return method.getName().equals("getTable") && staleTables.containsKey((String) arguments[0])
                            ? staleTables.get((String) arguments[0])
                            : method.invoke(catalog, arguments);
                });
    }

    private record Request(
            byte[] getBody,
            long getArrivalMillis,
            String getInvocationId,
            int getFirstAttemptNonce,
            ResendContext getResendContext,
            Consumer<Response> callback)
            implements ApiRequest {
        @Override
        public int getBodyLength() {
            return getBody.length;
        }

        @Override
        public boolean tryReserve(int byteCount) {
            return true;
        }

        @Override
        public void releaseInput() {}

        @Override
        public void sendResponse(Response response) {
            callback.accept(response);
        }
    }
}
