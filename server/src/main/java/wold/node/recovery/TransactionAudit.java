package wold.node.recovery;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import wold.node.recovery.ReplicaInventory.Replica;
import wold.raft.ReplicaStatus.WaitReason;
import wold.raft.recovery.ResetOrder;
import wold.runtime.Generations;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.Position;
import wold.transaction.replica.AttemptRecords;
import wold.transaction.replica.AttemptRecords.Begin;
import wold.transaction.replica.AttemptRecords.Vote;
import wold.transaction.replica.LostEntries;

/** Finds the transactions that a {@link ResetPlan} may leave partly applied. It precedes the reset, which erases their records. */
public final class TransactionAudit {
    /** Bounds the size of a query. Further attempts are classified by the records of the first pass alone. */
    private static final int MAX_REQUESTED_ATTEMPTS = 50_000;

    private static final int MAX_QUERIES_PER_PASS = 128;

    /**
     * The result of an audit.
     *
     * @param truncated whether a replica had too many records, or could not be read
     * @param completeMillis a wall time through which every reset shard keeps all its writes, or null if that is unknown
     */
    public record Report(
            List<PartialTransaction> transactions,
            boolean truncated,
            @Nullable Long completeMillis) {}

    private final Map<Position, Begin> beginsByAttempt = new HashMap<>();
    private final Map<Position, SortedMap<Integer, Vote>> votesByAttempt =
            new TreeMap<>(Comparator.comparingInt(Position::shard)
                    .thenComparingLong(Position::term)
                    .thenComparingLong(Position::index));
    private final Map<Integer, Replica> replicasByShard = new TreeMap<>();
    private final Map<Integer, Long> resolvedMillisByShard = new TreeMap<>();
    private final LostEntries lostEntries;
    private final BiFunction<Integer, AttemptQuery, List<AttemptRecords>> queryNode;

    /** If not, an interrupted recovery may have reset shards that have lost earlier commits. */
    private final boolean isFirstReset;

    private boolean isTruncated;

    /**
     * Creates an audit of {@code plan}.
     *
     * @param completedGeneration the recoveries through it have ended, and have reported their own losses
     * @param queryNode sends a query to the node with the given id
     */
    public TransactionAudit(
            ResetPlan plan,
            List<ReplicaInventory> inventories,
            int completedGeneration,
            BiFunction<Integer, AttemptQuery, List<AttemptRecords>> queryNode) {
        this.queryNode = queryNode;
        isFirstReset = inventories.stream()
                .flatMap(ReplicaInventory::streamAllReplicas)
                .filter(replica -> replica.shard() != plan.metadataShard())
                .allMatch(replica -> Generations.getGeneration(replica.term()) <= completedGeneration);
        Map<Integer, Integer> sourceIdsByShard =
                plan.orders().stream().collect(Collectors.toMap(ResetOrder::shard, ResetOrder::sourceId));
        inventories.stream()
                .flatMap(inventory -> inventory.replicas().stream())
                .filter(replica -> replica.shard() != plan.metadataShard()
                        && replica.waitReason() != WaitReason.LOADING_STATE
                        && replica.nodeId() == sourceIdsByShard.getOrDefault(replica.shard(), replica.nodeId()))
                .forEach(replica ->
                        replicasByShard.merge(replica.shard(), replica, BinaryOperator.maxBy(ResetPlan.LOG_ORDER)));
        Map<Integer, Position> logEndsByShard = new HashMap<>();
        Set<Integer> emptyShards = Set.copyOf(plan.emptyShards());
        int groupCount = inventories.stream()
                .mapToInt(inventory -> inventory.votersByShard().size())
                .max()
                .orElseThrow();
        for (int shard = 0; shard < groupCount; shard++) {
            if (shard == plan.metadataShard()) {
                continue;
            }
            Replica replica = replicasByShard.get(shard);
            isTruncated |= replica == null && !emptyShards.contains(shard);
            if (sourceIdsByShard.containsKey(shard)) {
                logEndsByShard.put(
                        shard,
                        replica == null
                                ? new Position(shard, 0, 0)
                                : new Position(shard, replica.lastTerm(), replica.lastIndex()));
            }
        }
        lostEntries = new LostEntries(logEndsByShard);
    }

    /** The first pass finds the affected attempts, and the second their records in the other shards. */
    public Report createReport() {
        scanReplicas(Set.of());
        if (!votesByAttempt.isEmpty()) {
            scanReplicas(votesByAttempt.keySet().stream()
                    .limit(MAX_REQUESTED_ATTEMPTS)
                    .collect(Collectors.toSet()));
        }
        return new Report(
                votesByAttempt.entrySet().stream()
                        .flatMap(entry -> PartialTransaction.classifyAttempt(
                                entry.getKey(),
                                beginsByAttempt.get(entry.getKey()),
                                entry.getValue(),
                                lostEntries,
                                this::precedesEarlierReset)
                                .stream())
                        .toList(),
                isTruncated,
                isFirstReset
                                && resolvedMillisByShard
                                        .keySet()
                                        .containsAll(
                                                lostEntries.logEndsByShard().keySet())
                        ? resolvedMillisByShard.values().stream()
                                .min(Long::compare)
                                .orElse(null)
                        : null);
    }

    private boolean precedesEarlierReset(Position entry) {
        Replica replica = replicasByShard.get(entry.shard());
        return replica != null && Generations.isLaterGeneration(replica.lastTerm(), entry.term());
    }

    private void scanReplicas(Set<Position> attempts) {
        int batchSize = Math.ceilDiv(replicasByShard.size(), MAX_QUERIES_PER_PASS);
        replicasByShard.values().stream()
                .collect(
                        Collectors.groupingBy(Replica::nodeId, Collectors.mapping(Replica::shard, Collectors.toList())))
                .forEach((nodeId, shards) -> shards.stream()
                        .gather(Gatherers.windowFixed(batchSize))
                        .flatMap(batch ->
                                queryNode.apply(nodeId, new AttemptQuery(batch, lostEntries, attempts)).stream())
                        .forEach(this::addRecords));
    }

    private void addRecords(AttemptRecords records) {
        isTruncated |= records.truncated();
        AttemptRecords.ResolvedTime time = records.resolvedTime();
        if (time != null && lostEntries.isReset(time.shard())) {
            resolvedMillisByShard.put(time.shard(), time.wallMillis());
        }
        for (Begin begin : records.begins()) {
            beginsByAttempt.put(begin.attempt(), begin);
            votesByAttempt.putIfAbsent(begin.attempt(), new TreeMap<>());
        }
        for (Vote vote : records.votes()) {
            // A duplicate Prepare can cause a second vote after the installed one was dropped.
            votesByAttempt
                    .computeIfAbsent(vote.attempt(), _ -> new TreeMap<>())
                    .merge(
                            vote.id().shard(),
                            vote,
                            (earlier, later) -> earlier.resolution() == Resolution.INSTALLED ? earlier : later);
        }
    }
}
