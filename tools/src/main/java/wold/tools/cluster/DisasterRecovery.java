package wold.tools.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import wold.item.ShardSplit;
import wold.node.admin.KeyFence;
import wold.node.admin.OperatorApi;
import wold.node.admin.ResetShardsOperation;
import wold.node.monitoring.NodeReport;
import wold.node.recovery.ReplicaInventory;
import wold.node.recovery.ResetPlan;
import wold.node.recovery.RowCopy;
import wold.node.recovery.TransactionAudit;
import wold.placement.MapReset;
import wold.raft.recovery.ResetOrder;
import wold.routing.Member;
import wold.transaction.replica.AttemptRecords;

/** Restarts the shards of a local or deployed cluster that have lost most of their disks, through the API. */
public final class DisasterRecovery {
    private static final int MAX_CONCURRENT_REQUESTS = 64;
    /** Exceeds an election, and the interval at which a waiting replica queries the other members. */
    private static final Duration CONFIRMATION_DELAY = Duration.ofSeconds(3);

    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RESET_TIMEOUT = Duration.ofMinutes(2);
    /** A shard serves once its source has sent a snapshot to another voter. */
    private static final Duration SERVING_TIMEOUT = Duration.ofHours(24);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** The options of {@code cluster recover}. */
    public record Options(boolean acceptsDataLoss, List<String> keptKeyIds, boolean skipsTokenWait) {}

    /** {@link Thread#sleep(long)}, which tests replace. */
    public interface Sleeper {
        void sleepMillis(long millis) throws InterruptedException;
    }

    private final ClusterDirectory directory;
    private final AdminClient client;

    public DisasterRecovery(ClusterDirectory directory, AdminClient client) {
        this.directory = directory;
        this.client = client;
    }

    /**
     * Runs {@code cluster recover}, and returns its exit code. It resets no data shard while a client may resend a lost
     * token, whose writes may survive on other shards. Every wait invalidates the plan: meanwhile, nodes can be added
     * or removed, and the lost disks can return, record tokens and be lost again.
     */
    public static int recoverCluster(ClusterDirectory directory, Options options, Sleeper sleeper)
            throws InterruptedException {
        try (var _ = options.acceptsDataLoss() ? directory.lockCommand("recover") : null) {
            return planAndExecute(directory, options, sleeper);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot lock " + directory.getPath(), exception);
        }
    }

    private static int planAndExecute(ClusterDirectory directory, Options options, Sleeper sleeper)
            throws InterruptedException {
        var _ = directory.readClusterFile();
        // It creates a missing authority, and reports an unusable key before any node is asked.
        var _ = CertificateAuthority.signRecovery(directory.getPath(), new byte[0]);
        Optional<ResetPlan> previousPlan = Optional.empty();
        while (true) {
            try (AdminClient client = new AdminClient(directory.readClusterFile())) {
                var recovery = new DisasterRecovery(directory, client);
                ResetPlan plan = recovery.createPlan();
                if (plan.listShards().isEmpty() && !recovery.checkPendingRecovery()) {
                    System.out.println("No shard needs a recovery. Nothing was changed.");
                    return 0;
                }
                System.out.println(
                        plan.listShards().isEmpty()
                                ? "An interrupted recovery may have reset shards, and remains to be completed."
                                : recovery.describePlan(plan, options.keptKeyIds()));
                if (!options.acceptsDataLoss()) {
                    System.out.println("Nothing was changed. To proceed, add --accept-data-loss.");
                    return 1;
                }
                if (plan.listShards().isEmpty()) {
                    recovery.finishRecovery();
                    System.out.println("Completed the recovery. Every shard serves.");
                    return 0;
                }
                previousPlan.ifPresent(previous -> requireNoFurtherLoss(previous, plan));
                if (options.skipsTokenWait()
                        || plan.tokenWaitMillis() == 0
                        || listDataOrders(plan).isEmpty()) {
                    if (!plan.unlistedShards().isEmpty()) {
                        recovery.addUnlistedShards(plan, options.keptKeyIds());
                        System.out.println("Recovered the cluster map. The data shards follow.");
                        previousPlan = Optional.of(plan);
                        continue;
                    }
                    System.out.println(recovery.reportPartialTransactions(plan));
                    recovery.executePlan(plan, options.keptKeyIds());
                    System.out.println("Recovered " + plan.listShards().size() + " shards. Every shard serves.");
                    return 0;
                }
                System.out.printf(
                        "Waiting %d s until clients no longer resend lost tokens. Nothing has been changed yet.%n",
                        Math.ceilDiv(plan.tokenWaitMillis(), 1000));
                sleeper.sleepMillis(plan.tokenWaitMillis());
                previousPlan = Optional.of(plan);
            }
        }
    }

    /** The operator has not accepted the loss of a disk that was present in {@code previous}. */
    private static void requireNoFurtherLoss(ResetPlan previous, ResetPlan plan) {
        if (!collectShards(previous).containsAll(collectShards(plan))
                || !Set.copyOf(previous.emptyShards()).containsAll(plan.emptyShards())
                || !Set.copyOf(previous.incompleteShards()).containsAll(plan.incompleteShards())
                || plan.hasOlderSourceThan(previous)) {
            throw new CommandException("more replicas were lost during the wait. Nothing was changed. Bring their disks"
                    + " back, or accept the new plan by running the command again");
        }
    }

    private static Set<Integer> collectShards(ResetPlan plan) {
        return Set.copyOf(plan.listShards());
    }

    /** Changes nothing. Omits shards whose wait ends by itself, and throws if a node that the plan needs is missing. */
    public ResetPlan createPlan() {
        ResetPlan first = fetchPlan();
        if (first.listShards().isEmpty()) {
            return first;
        }
        LockSupport.parkNanos(CONFIRMATION_DELAY.toNanos());
        return fetchPlan().selectShards(collectShards(first));
    }

    /** Throws if the plan would keep a key that does not exist, or no admin key. */
    public String describePlan(ResetPlan plan, List<String> keptKeyIds) {
        var text = new StringBuilder(plan.listShards().size() + " shards cannot prove that every commit survives.\n");
        Set<Integer> emptyShards = Set.copyOf(plan.emptyShards());
        plan.orders().stream()
                .filter(order -> plan.hasSurvivingEntries(order.shard()))
                .collect(Collectors.groupingBy(
                        ResetOrder::sourceId, Collectors.mapping(ResetOrder::shard, Collectors.toList())))
                .forEach((sourceId, shards) -> text.append("  Restart from the data of %s: %s\n"
                        .formatted(getNodeName(sourceId), ClusterStatus.formatShards(shards))));
        plan.erasedReplicas().stream()
                .collect(Collectors.groupingBy(
                        ReplicaInventory.Replica::nodeId,
                        Collectors.mapping(ReplicaInventory.Replica::shard, Collectors.toList())))
                .forEach((nodeId, shards) -> text.append("  Replace the data of %s: %s\n"
                        .formatted(getNodeName(nodeId), ClusterStatus.formatShards(shards))));
        if (!plan.unlistedShards().isEmpty()) {
            text.append("  Add to the cluster map, which has lost their splits: %s\n"
                    .formatted(ClusterStatus.formatShards(plan.unlistedShards())));
        }
        List<Integer> copiedShards = new ArrayList<>(plan.listShards());
        copiedShards.removeIf(shard -> plan.hasSurvivingEntries(shard)
                || emptyShards.contains(shard)
                || plan.incompleteShards().contains(shard));
        for (RowCopy copy : plan.rowCopies()) {
            copiedShards.remove(Integer.valueOf(copy.child()));
            text.append("  Copy from the older data that %s has of shard %d: shard %d\n"
                    .formatted(getNodeName(copy.donor().nodeId()), copy.donor().shard(), copy.child()));
        }
        if (!copiedShards.isEmpty()) {
            text.append("  Copy again from the shards from which they were split: %s\n"
                    .formatted(ClusterStatus.formatShards(copiedShards)));
        }
        if (!plan.incompleteShards().isEmpty()) {
            text.append("  Restart INCOMPLETE, because only an unfinished copy survives, which can lack any row: %s\n"
                    .formatted(ClusterStatus.formatShards(plan.incompleteShards())));
        }
        if (!emptyShards.isEmpty()) {
            text.append("  Restart EMPTY, because no usable replica survives: %s\n"
                    .formatted(ClusterStatus.formatShards(plan.emptyShards())));
        }
        fetchInventories().stream()
                .filter(ReplicaInventory::hasQuarantinedState)
                .forEach(inventory -> text.append(
                        "  Ignore the damaged/ directories of %s, which may have further rows. Copy them first: the node deletes them once its shards serve\n"
                                .formatted(getNodeName(inventory.nodeId()))));
        findMetadataOrder(plan).ifPresent(order -> text.append(describeRevocations(order, keptKeyIds)));
        return text + """
                A recovery has these consequences:
                  Commits that only the missing disks hold are lost, although clients were told that they had committed.
                  A transaction over several shards can remain partly applied, such as a debit without its event row.
                  The token of a lost commit is forgotten, so the recovery waits until no resend of it can arrive.
                  A surviving token can report lost writes as committed.
                  Changes of tables and new keys that no running node has seen are undone.
                  The missing disks are refused if they return. To lose nothing, bring them back instead.""";
    }

    /** Writes the transactions that {@code plan} may leave partly applied to a file, and returns a message for the operator. */
    public String reportPartialTransactions(ResetPlan plan) {
        TransactionAudit.Report report = new TransactionAudit(
                        plan,
                        fetchInventories(),
                        directory.readCompletedGeneration(),
                        (nodeId, query) -> List.of(callRequiredNode(
                                nodeId,
                                "ScanAttempts",
                                Map.of(
                                        "Shards",
                                        query.shards(),
                                        "LostEntries",
                                        query.lostEntries(),
                                        "Attempts",
                                        query.attempts()),
                                AttemptRecords[].class)))
                .createReport();
        String message = "The surviving logs show no partly applied transaction.";
        if (!report.transactions().isEmpty()) {
            Path file = directory.writePartialTransactions(report.transactions().stream()
                    .map(transaction -> OperatorApi.MAPPER.writeValueAsString(transaction) + "\n")
                    .collect(Collectors.joining()));
            message = "%d transactions may remain partly applied. They are listed in %s."
                    .formatted(report.transactions().size(), file);
        }
        return message + (report.truncated() ? " Some replicas had too many records, or could not be read." : "")
                + " Others can have left no record, so reconcile the data"
                + (report.completeMillis() == null
                        ? "."
                        : " of all commits since %s.".formatted(Instant.ofEpochMilli(report.completeMillis())));
    }

    /** {@code plan} must have no unlisted shards. Ends with {@link #finishRecovery}. After an interruption, create and execute a new plan. */
    public void executePlan(ResetPlan plan, List<String> keptKeyIds) {
        resetMetadataGroup(plan, keptKeyIds);
        MapReset mapReset = MapReset.DEFAULT.withReopenedSplits(plan.mapReset().reopenedSplits());
        if (!plan.waitingShards().isEmpty()) {
            // The plan may have no order that would reopen their splits.
            int nodeId = fetchInventories().getFirst().nodeId();
            waitUntil(RESET_TIMEOUT, "the splits are not reopened", () -> sendCopies(nodeId, List.of(), mapReset));
        }
        for (ResetPlan.Stage stage : plan.listDataStages()) {
            resetShards(stage.orders(), mapReset);
            copyRows(stage.rowCopies());
        }
        finishRecovery();
    }

    private void copyRows(List<RowCopy> copies) {
        Map<Integer, List<RowCopy>> copiesByNodeId = copies.stream()
                .collect(Collectors.groupingBy(copy -> copy.donor().nodeId(), HashMap::new, Collectors.toList()));
        waitUntil(SERVING_TIMEOUT, "the rows are not copied", () -> {
            copiesByNodeId.entrySet().removeIf(entry -> sendCopies(entry.getKey(), entry.getValue(), MapReset.DEFAULT));
            return copiesByNodeId.isEmpty();
        });
    }

    /** Returns whether the node has reopened the splits of {@code mapReset}, and {@code copies} have ended. */
    private boolean sendCopies(int nodeId, List<RowCopy> copies, MapReset mapReset) {
        Map<String, Object> request = createSignedRequest(List.of(), mapReset, copies);
        return callRequiredNode(nodeId, "ResetShards", request, ResetShardsOperation.Reply.class)
                        .pendingCount()
                == 0;
    }

    private void resetMetadataGroup(ResetPlan plan, List<String> keptKeyIds) {
        directory.recordBootstrap();
        plan.orders().stream().mapToInt(ResetOrder::generation).max().ifPresent(directory::recordUsedGeneration);
        findMetadataOrder(plan)
                .ifPresent(order -> resetShards(List.of(order), plan.mapReset().withKeptKeyIds(keptKeyIds)));
    }

    /** Resets only the metadata group, and returns once the nodes have loaded their replicas of {@link ResetPlan#unlistedShards}. */
    private void addUnlistedShards(ResetPlan plan, List<String> keptKeyIds) {
        resetMetadataGroup(plan, keptKeyIds);
        waitUntil(
                RESET_TIMEOUT,
                "the nodes have not loaded shards=" + plan.unlistedShards(),
                () -> fetchInventories().stream()
                        .allMatch(inventory ->
                                inventory.hasLoadedShard(plan.unlistedShards().getLast())));
    }

    /** Returns whether an earlier run needs {@link #finishRecovery}. Deletes its mark if every node shows that it reset no shard. */
    public boolean checkPendingRecovery() {
        if (!directory.isRecoveryPending()) {
            return false;
        }
        int generation = directory.readPendingGeneration();
        List<ReplicaInventory> inventories = fetchInventories();
        if (inventories.size() < client.getClusterFile().nodes().size()
                || inventories.stream().anyMatch(inventory -> inventory.computeHighestGeneration() >= generation)) {
            return true;
        }
        directory.recordRecoveryEnd();
        return false;
    }

    /** Returns once every shard serves, refuses the lost maps, and survives the loss of a site again. */
    public void finishRecovery() {
        waitUntil(
                SERVING_TIMEOUT,
                "the cluster does not serve every shard",
                () -> callWithCurrentNodes(DisasterRecovery::isEveryRangeServed));
        // A node that is cut off may still have the lost map, with its tables and keys.
        client.callCluster("FenceShards", Map.of());
        waitUntil(SERVING_TIMEOUT, "the replicas have not caught up", this::hasOnlyCompleteVoters);
        directory.recordRecoveryEnd();
    }

    /** Reads the cluster file again, because a node that was added during the recovery can be a leader or a voter. */
    private <T> T callWithCurrentNodes(Function<DisasterRecovery, T> call) {
        try (var currentClient = new AdminClient(directory.readClusterFile())) {
            return call.apply(new DisasterRecovery(directory, currentClient));
        }
    }

    /** The child of a published split has a leader before it has its rows. */
    private boolean isEveryRangeServed() {
        if (!ClusterStatus.fetchStatus(client).isServing()) {
            return false;
        }
        try {
            return client.fetchCurrentPlacement().splits().stream()
                    .noneMatch(split -> split.phase() == ShardSplit.Phase.PUBLISHED);
        } catch (CommandException _) {
            return false;
        }
    }

    /** Throws if a node with an incomplete replica stays silent, or has an obsolete disk. */
    private boolean hasOnlyCompleteVoters() {
        var incompleteIds = new TreeSet<Integer>();
        waitUntil(NODE_TIMEOUT, "the recovery is incomplete, because a node does not answer", () -> {
            List<ReplicaInventory> inventories = callWithCurrentNodes(DisasterRecovery::fetchInventories);
            ReplicaInventory.findObsoleteVoter(inventories).ifPresent(replica -> {
                throw new CommandException("every shard serves, but the recovery is incomplete: shard "
                        + replica.shard() + " on " + getNodeName(replica.nodeId()) + " "
                        + NodeReport.OBSOLETE_DISK_ADVICE + ". Then run the command again");
            });
            incompleteIds.clear();
            incompleteIds.addAll(ReplicaInventory.findIncompleteVoterIds(inventories));
            return inventories.stream().map(ReplicaInventory::nodeId).toList().containsAll(incompleteIds);
        });
        return incompleteIds.isEmpty();
    }

    private void resetShards(List<ResetOrder> orders, MapReset mapReset) {
        // No other replica is erased before the source has synced its new generation.
        waitUntil(
                RESET_TIMEOUT,
                "the sources have not applied the orders",
                () -> sendOrders(
                        mapReset,
                        node -> orders.stream()
                                .filter(order -> order.sourceId() == node.id())
                                .toList()));
        waitUntil(RESET_TIMEOUT, "the voters have not applied the orders", () -> sendOrders(mapReset, _ -> orders));
    }

    private String describeRevocations(ResetOrder metadataOrder, List<String> keptKeyIds) {
        var keyIds = new TreeSet<>(
                List.of(callRequiredNode(metadataOrder.sourceId(), "ListCachedKeyIds", Map.of(), String[].class)));
        for (String id : keptKeyIds) {
            if (!keyIds.contains(id)) {
                throw new CommandException("--keep-key " + id + " is not one of the surviving keys " + keyIds);
            }
        }
        keptKeyIds.forEach(keyIds::remove);
        keyIds.remove(client.getClusterFile().accessKeyId());
        List<String> adminIds = List.of(callRequiredNode(
                metadataOrder.sourceId(), "ListCachedKeyIds", Map.of("OnlyAdmins", true), String[].class));
        if (!adminIds.isEmpty() && keyIds.containsAll(adminIds)) {
            throw new CommandException(MapReset.describeLostAdmins(adminIds));
        }
        return keyIds.isEmpty()
                ? ""
                : "  REVOKE these keys, unless --keep-key names them, because their revocation may be lost: %s\n"
                        .formatted(String.join(", ", keyIds));
    }

    private static Optional<ResetOrder> findMetadataOrder(ResetPlan plan) {
        return plan.orders().stream()
                .filter(order -> order.shard() == plan.metadataShard())
                .findFirst();
    }

    private static List<ResetOrder> listDataOrders(ResetPlan plan) {
        return plan.orders().stream()
                .filter(order -> order.shard() != plan.metadataShard())
                .toList();
    }

    private List<ReplicaInventory> fetchInventories() {
        List<ReplicaInventory> inventories =
                callEachNode(node -> callNode(node, "DescribeReplicas", Map.of(), ReplicaInventory.class)).stream()
                        .flatMap(Optional::stream)
                        .toList();
        if (inventories.isEmpty()) {
            throw new CommandException("no node answers");
        }
        return inventories;
    }

    private ResetPlan fetchPlan() {
        List<ReplicaInventory> inventories = fetchInventories();
        List<Member> deployed = client.getClusterFile().nodes().stream()
                .filter(node -> !node.gatewayOnly())
                .map(ClusterDirectory::createMember)
                .toList();
        ResetPlan plan = ResetPlan.createPlan(
                inventories, deployed, client.getClusterFile().removedNodes(), directory.readUsedGeneration());
        if (!plan.missingNodeIds().isEmpty()) {
            throw new CommandException("nodes "
                    + plan.missingNodeIds().stream().map(this::getNodeName).toList()
                    + " do not answer or are still loading, and may hold commits. Start each of them; if its machine"
                    + " is permanently lost, with the same configuration and an empty data directory");
        }
        return plan;
    }

    /** Returns whether no order is pending. A node that is neither a source nor a voter need not answer. */
    private boolean sendOrders(MapReset mapReset, Function<ClusterFile.Node, List<ResetOrder>> selectOrders) {
        return !callEachNode(node -> {
                    List<ResetOrder> orders = selectOrders.apply(node);
                    return orders.isEmpty()
                            || callNode(
                                            node,
                                            "ResetShards",
                                            createSignedRequest(orders, mapReset),
                                            ResetShardsOperation.Reply.class)
                                    .map(reply -> reply.pendingCount() == 0)
                                    .orElseGet(() -> orders.stream()
                                            .noneMatch(order -> order.sourceId() == node.id()
                                                    || order.voters().contains(node.id())));
                })
                .contains(false);
    }

    Map<String, Object> createSignedRequest(List<ResetOrder> orders, MapReset mapReset) {
        return createSignedRequest(orders, mapReset, null);
    }

    Map<String, Object> createSignedRequest(
            List<ResetOrder> orders, MapReset mapReset, @Nullable List<RowCopy> rowCopies) {
        byte[] content = ResetShardsOperation.encodeSignedContent(
                client.getClusterFile().accessKeyId(), orders, mapReset, rowCopies);
        Map<String, Object> request = new HashMap<>(Map.of(
                "Orders",
                orders,
                "MapReset",
                mapReset,
                "Signature",
                CertificateAuthority.signRecovery(directory.getPath(), content)));
        if (rowCopies != null) {
            request.put("RowCopies", rowCopies);
        }
        return request;
    }

    private <T> List<T> callEachNode(Function<ClusterFile.Node, T> call) {
        return client.getClusterFile().nodes().stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_REQUESTS, call))
                .toList();
    }

    private <T> T callRequiredNode(int nodeId, String operation, Map<String, ?> request, Class<T> type) {
        return client.getClusterFile().nodes().stream()
                .filter(node -> node.id() == nodeId)
                .findFirst()
                .flatMap(node -> callNode(node, operation, request, type))
                .orElseThrow(() -> new CommandException(getNodeName(nodeId) + " does not answer"));
    }

    /** Returns nothing if the node does not answer. */
    private <T> Optional<T> callNode(ClusterFile.Node node, String operation, Map<String, ?> request, Class<T> type) {
        try {
            return Optional.of(client.sendOperation(node, operation, request, type));
        } catch (IOException exception) {
            // Such a node must not be taken for lost.
            if (AdminClient.describeFailure(exception).endsWith(KeyFence.UNCONFIRMED_KEY_MESSAGE)) {
                throw new CommandException(node.name() + ": " + exception.getMessage(), exception);
            }
            return Optional.empty();
        }
    }

    private void waitUntil(Duration timeout, String failure, BooleanSupplier condition) {
        if (!Polling.waitUntil(timeout, POLL_INTERVAL, condition)) {
            throw new CommandException(failure + " after " + timeout.toSeconds() + " s; run the command again:\n"
                    + ClusterStatus.fetchStatus(client).formatText());
        }
    }

    private String getNodeName(int nodeId) {
        return ClusterStatus.getNodeName(client.getClusterFile().nodes().stream(), nodeId);
    }
}
