package wold.tools.backup;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import wold.node.admin.OperatorApi;
import wold.node.monitoring.ClusterReport;
import wold.node.recovery.ReplicaInventory;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.AdminClient.Response;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.CommandException;

/** Repeats idempotent operations across a cluster's nodes until one gives a final answer. Any thread may call it. */
public final class ClusterClient {
    public static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration FAILED_NODE_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_BACKOFF_MILLIS = 1_000;
    private static final int MAX_CONCURRENT_REQUESTS = 256;

    private final AdminClient client;
    private final Map<ClusterFile.Node, Long> failureNanosByNode = new ConcurrentHashMap<>();

    public ClusterClient(AdminClient client) {
        this.client = client;
    }

    List<ClusterFile.Node> getNodes() {
        return client.getClusterFile().nodes();
    }

    String getRegion() {
        return client.getClusterFile().region();
    }

    /** Fails without retries if the cluster is unreachable or the key has no admin rights. */
    public ClusterReport describeCluster() {
        return OperatorApi.MAPPER.treeToValue(client.callCluster("DescribeCluster", Map.of()), ClusterReport.class);
    }

    /** Returns the highest generation of the nodes that answer, which each {@code cluster recover} increases. */
    long fetchHighestGeneration() {
        // The request with retries ensures that one node answers.
        Stream<JsonNode> responses = Stream.concat(
                Stream.of(callOperation("DescribeReplicas", Map.of())),
                getNodes().stream()
                        .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_REQUESTS, this::describeReplicas))
                        .flatMap(Optional::stream));
        return responses
                .map(response -> OperatorApi.MAPPER.treeToValue(response, ReplicaInventory.class))
                .mapToLong(ReplicaInventory::computeHighestGeneration)
                .max()
                .orElseThrow();
    }

    private Optional<JsonNode> describeReplicas(ClusterFile.Node node) {
        try {
            return Optional.of(client.sendRequest(
                            node,
                            "DescribeReplicas",
                            OperatorApi.MAPPER.writeValueAsBytes(Map.of()),
                            AdminClient.OPERATION_TIMEOUT))
                    .filter(Response::isSuccess)
                    .map(Response::parseBody);
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Returns a commit timestamp that no write from before this call exceeds, and that every later one does. */
    public long fenceTimestamps() {
        return callOperation("FenceTimestamps", Map.of()).path("Timestamp").asLong();
    }

    /** Throws {@link CommandException} for an error response. */
    public JsonNode callOperation(String operation, Object request) {
        return sendRequest(operation, request, getNodes()).requireSuccess().parseBody();
    }

    /** Like {@link #callOperation}, but returns nothing for an error of {@code errorType}. */
    public Optional<JsonNode> callUnlessError(String operation, Object request, String errorType) {
        Response response = sendRequest(operation, request, getNodes());
        return response.getErrorType().equals(errorType)
                ? Optional.empty()
                : Optional.of(response.requireSuccess().parseBody());
    }

    /** Returns a success or an error that a retry cannot change. Every third attempt goes to any node. */
    Response sendRequest(String operation, Object request, List<ClusterFile.Node> preferredNodes) {
        byte[] body = OperatorApi.MAPPER.writeValueAsBytes(request);
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        for (int attemptCount = 1; ; attemptCount++) {
            ClusterFile.Node node = selectNode(attemptCount % 3 == 0 ? getNodes() : preferredNodes);
            String failure;
            try {
                Response response = client.sendRequest(node, operation, body, AdminClient.OPERATION_TIMEOUT);
                if (response.isRetryable()) {
                    failure = response.describeError();
                } else {
                    return response;
                }
            } catch (IOException exception) {
                failureNanosByNode.put(node, System.nanoTime());
                failure = AdminClient.describeFailure(exception);
            }
            if (System.nanoTime() > deadlineNanos) {
                throw new CommandException("%s failed for %d s, last at node %s: %s"
                        .formatted(operation, RETRY_TIMEOUT.toSeconds(), node.name(), failure));
            }
            Throttle.sleepFor(Duration.ofMillis(
                    ThreadLocalRandom.current().nextInt(Math.min(50 * attemptCount, MAX_BACKOFF_MILLIS))));
        }
    }

    private ClusterFile.Node selectNode(List<ClusterFile.Node> preferredNodes) {
        List<ClusterFile.Node> candidates = Stream.of(preferredNodes, getNodes())
                .map(nodes ->
                        nodes.stream().filter(node -> !hasRecentFailure(node)).toList())
                .filter(nodes -> !nodes.isEmpty())
                .findFirst()
                .orElse(getNodes());
        return candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
    }

    private boolean hasRecentFailure(ClusterFile.Node node) {
        Long failureNanos = failureNanosByNode.get(node);
        return failureNanos != null && System.nanoTime() - failureNanos < FAILED_NODE_TIMEOUT.toNanos();
    }
}
