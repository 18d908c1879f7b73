package wold.node.admin;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import wold.gateway.GatewayExtensions;
import wold.gateway.api.ApiError;
import wold.gateway.api.Failures;
import wold.gateway.http.Response;
import wold.metadata.AccessKey;
import wold.metadata.MapStatus;
import wold.metadata.Requester;
import wold.node.Node;
import wold.node.NodeLoop;
import wold.node.backup.SnapshotApi;
import wold.node.config.MemberConfig;
import wold.node.monitoring.ClusterReport;
import wold.node.monitoring.Metrics;
import wold.node.monitoring.NodeReport;
import wold.node.monitoring.ProcessStatus;
import wold.node.tls.RecoveryAuthority;
import wold.placement.Membership;
import wold.routing.Member;

/** What a node offers to operators on its client port: three unsigned pages, and signed operations. */
public final class OperatorApi {
    /** Names members as the rest of the API does. */
    public static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.UPPER_CAMEL_CASE)
            .build();

    private static final String TEXT = "text/plain; charset=utf-8";
    /** Bounds the work that unsigned requests can cause on the loops. */
    private static final long SNAPSHOT_MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Supplier<ProcessStatus> collector;
    private final RecoveryAuthority recoveryAuthority;
    private final EncryptionApi encryption;
    private final Runnable startRestart;
    /** The gateways' limits on waiting requests bound its queue. */
    private final Executor executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("monitoring").daemon().factory());

    private final TraceApi traces = new TraceApi(executor);

    private @Nullable ProcessStatus snapshot;
    private long snapshotNanos;

    /** {@code collector} may block; it is called on a thread of this class. */
    public OperatorApi(
            Supplier<ProcessStatus> collector,
            RecoveryAuthority recoveryAuthority,
            EncryptionApi encryption,
            Runnable startRestart) {
        this.startRestart = startRestart;
        this.encryption = encryption;
        this.recoveryAuthority = recoveryAuthority;
        this.collector = collector;
    }

    public GatewayExtensions createExtensions(Node node, NodeLoop loop) {
        var snapshotOperations = new SnapshotApi(
                        loop.getTransactions().getSnapshots(),
                        loop.getCatalog(),
                        loop.getLoadControl().getPolicy())
                .createOperations();
        var readOperations = new HashMap<String, Function<AccessKey, GatewayExtensions.AdminOperation>>();
        readOperations.put("DescribeEncryption", key -> (_, callback) -> encryption.describeEncryption(key, callback));
        readOperations.put(
                "DescribeNode",
                key -> (_, callback) -> renderJson(current -> NodeReport.createFrom(current, key), callback));
        readOperations.put("DescribeCluster", _ -> (body, callback) -> describeCluster(node, loop, body, callback));
        readOperations.put(
                "DescribeTraces",
                key -> (body, callback) ->
                        traces.describeTraces(node, loop.getContext().nodeId(), key, body, callback));
        readOperations.put("DescribeTraffic", key -> (_, callback) -> traces.describeTraffic(node, key, callback));
        readOperations.put("DescribeReplicas", _ -> (_, callback) -> sendJson(node.createInventory(), callback));
        var recoveryOperations = new HashMap<String, Function<Requester, GatewayExtensions.AdminOperation>>();
        recoveryOperations.put("FoundShards", _ -> new BootstrapShardsOperation(node));
        recoveryOperations.put("ListCachedKeyIds", _ -> new ListCachedKeyIdsOperation(node));
        recoveryOperations.put("ScanAttempts", requester -> new ScanAttemptsOperation(node, requester.accessKey()));
        var fence = new KeyFence(
                loop.getCatalog(), recoveryAuthority, loop.getContext().executor(), executor);
        readOperations.replaceAll((name, factory) -> key -> fence.guardOperation(name, key, factory.apply(key)));
        recoveryOperations.replaceAll((name, factory) ->
                requester -> fence.guardOperation(name, requester.accessKey(), factory.apply(requester)));
        // It always needs a signature, which also covers its orders.
        recoveryOperations.put(
                "ResetShards",
                requester -> new ResetShardsOperation(node, requester.accessKey(), recoveryAuthority, executor));
        var changeOperations = new HashMap<String, Function<Requester, GatewayExtensions.AdminOperation>>();
        changeOperations.put(
                "FenceShards",
                _ -> (_, callback) -> loop.getCatalog()
                        .fenceShards(status ->
                                callback.accept(status == MapStatus.OK ? Response.EMPTY_JSON : Failures.NOT_FENCED)));
        changeOperations.put("ReloadMasterKeys", _ -> encryption::reloadMasterKeys);
        changeOperations.put("RotateDataKey", _ -> encryption::rotateDataKey);
        changeOperations.put("RestartNode", _ -> new RestartNodeOperation(startRestart, encryption.getExecutor()));
        changeOperations.put(
                "FinalizeUpgrade", requester -> new FinalizeUpgradeOperation(loop.getMembership(), requester));
        changeOperations.put("UpdateSetting", requester -> new UpdateSettingOperation(loop.getMembership(), requester));
        changeOperations.put("SplitShard", requester -> new SplitShardOperation(loop.getMembership(), requester));
        changeOperations.put("UpdateSite", requester -> new UpdateSiteOperation(loop.getMembership(), requester));
        changeOperations.put(
                "RemoveNode",
                requester -> (body, callback) -> removeNode(loop.getMembership(), requester, body, callback));
        return new GatewayExtensions(
                Map.of(
                        "/health", callback -> callback.accept(Response.createText(200, TEXT, "ok\n")),
                        "/ready", callback -> renderSnapshot(OperatorApi::renderReadiness, callback),
                        "/metrics", callback -> renderSnapshot(Metrics::renderMetrics, callback)),
                changeOperations,
                recoveryOperations,
                readOperations,
                snapshotOperations,
                traces.getLatencies(loop)::recordRequest);
    }

    /** Answers the results that all map commands share. */
    static Response createResponse(MapStatus status) {
        return switch (status) {
            case OK -> Response.EMPTY_JSON;
            case UNAUTHORIZED -> Failures.UNKNOWN_KEY;
            case REPEATED -> Failures.REPEATED_CALL;
            default -> ApiError.UNAVAILABLE.toResponse("The metadata group answered " + status);
        };
    }

    /** With {@code ConsistentRead}, it reports the current map or fails. */
    private void describeCluster(Node node, NodeLoop loop, byte[] body, Consumer<Response> callback) {
        Runnable sendReport = () -> sendJson(
                CompletableFuture.supplyAsync(
                        () -> ClusterReport.createFrom(node.getMap().topology()), executor),
                callback);
        boolean isConsistent;
        try {
            isConsistent = MAPPER.readTree(body).path("ConsistentRead").booleanValue(false);
        } catch (JacksonException _) {
            callback.accept(
                    ApiError.VALIDATION.toResponse("Expected a JSON object with the optional boolean ConsistentRead"));
            return;
        }
        if (!isConsistent) {
            sendReport.run();
            return;
        }
        loop.getCatalog().refresh(status -> {
            if (status == MapStatus.OK) {
                sendReport.run();
            } else {
                callback.accept(createResponse(status));
            }
        });
    }

    static void sendJson(CompletableFuture<?> report, Consumer<Response> callback) {
        var _ = report.thenApply(value -> Response.createJson(200, MAPPER.writeValueAsBytes(value)))
                .exceptionally(failure -> ApiError.UNAVAILABLE.toResponse("Cannot create the report: " + failure))
                .thenAccept(callback);
    }

    private void renderJson(Function<ProcessStatus, Object> createReport, Consumer<Response> callback) {
        renderSnapshot(
                current -> Response.createJson(200, MAPPER.writeValueAsBytes(createReport.apply(current))), callback);
    }

    private void renderSnapshot(Function<ProcessStatus, Response> render, Consumer<Response> callback) {
        executor.execute(() -> callback.accept(render.apply(getSnapshot())));
    }

    private ProcessStatus getSnapshot() {
        if (snapshot == null || System.nanoTime() - snapshotNanos > SNAPSHOT_MAX_AGE_NANOS) {
            snapshot = collector.get();
            snapshotNanos = System.nanoTime();
        }
        return snapshot;
    }

    private static Response renderReadiness(ProcessStatus current) {
        String reason = current.findUnreadyReason();
        return reason == null
                ? Response.createText(200, TEXT, "ready\n")
                : Response.createText(503, TEXT, reason + "\n");
    }

    private static void removeNode(
            Membership membership, Requester requester, byte[] body, Consumer<Response> callback) {
        String name;
        Member member;
        try {
            JsonNode request = MAPPER.readTree(body);
            name = request.path("Name")
                    .stringValueOpt()
                    .orElseThrow(() -> new IllegalArgumentException("Name must be a string"));
            member = MAPPER.treeToValue(request.get("Member"), Member.class);
            if (member != null) {
                MemberConfig.checkAddresses(member);
            }
        } catch (IllegalArgumentException exception) {
            callback.accept(ApiError.VALIDATION.toResponse(String.valueOf(exception.getMessage())));
            return;
        } catch (JacksonException exception) {
            callback.accept(ApiError.VALIDATION.toResponse(
                    "Expected a JSON object with the string Name, and optionally a valid Member"));
            return;
        }
        membership.removeNode(
                requester,
                name,
                member,
                status -> callback.accept(
                        switch (status) {
                            case OK -> Response.EMPTY_JSON;
                            case UNAUTHORIZED -> Failures.UNKNOWN_KEY;
                            case REPEATED -> Failures.REPEATED_CALL;
                            case THROTTLED -> Failures.TOO_MANY_CHANGES;
                            case NOT_FOUND ->
                                ApiError.RESOURCE_NOT_FOUND.toResponse("The cluster has no node with that name");
                            case PROTECTED ->
                                ApiError.VALIDATION.toResponse(
                                        "The node's site has no other active node to take its replicas; add one first");
                            case UNAVAILABLE, ALREADY_EXISTS, LIMIT_EXCEEDED, IN_TRANSITION, STREAM_UNCHANGED ->
                                ApiError.UNAVAILABLE.toResponse("The metadata group answered " + status);
                        }));
    }
}
