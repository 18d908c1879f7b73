package wold.node;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.node.InProcessCluster.SHARD_COUNT;
import static wold.routing.Topologies.createMember;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.expression.ExpressionCompiler;
import wold.expression.WriteAction;
import wold.item.ConflictMode;
import wold.item.Digest;
import wold.item.Items;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.metadata.MapStatus;
import wold.routing.NodeEntry;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;

/** Every layer below the gateway together, on real storage. The founders a0, b0 and c0 have the ids 1, 2 and 3. */
class NodeTest {
    private static final int COUNTER_COUNT = 25;

    private InProcessCluster cluster;
    private KeySchema schema;

    @BeforeEach
    void startClusterWithTable(@TempDir Path directory) {
        cluster = new InProcessCluster(directory);
        waitUntilLeading(1, SHARD_COUNT + 1);
        var partitionKey = new TableDefinition.KeyAttribute("id", TableDefinition.KeyType.N);
        var table = new TableDefinition(
                0, "counters", partitionKey, null, 0, false, "expires", false, ConflictMode.EXCLUSIVE);
        MapStatus status =
                cluster.awaitAnswer(2, (loop, callback) -> loop.getCatalog().createTable(table, callback));
        assertThat(status).isEqualTo(MapStatus.OK);
        schema = new KeySchema(cluster.getStatus(2).map().tables().get("counters"));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void isNotReadyWithoutAnAssignedReplica() {
        cluster.waitUntil(() -> cluster.getStatus(1).isReady());
        NodeStatus status = cluster.getStatus(1);
        var remainingReplicas = status.replicas().subList(1, status.replicas().size());
        assertThat(new NodeStatus(
                                status.self(),
                                status.map(),
                                remainingReplicas,
                                status.peers(),
                                status.loops(),
                                status.storage())
                        .isReady())
                .isFalse();
    }

    @Test
    void failsOverToSecondSiteAndReturns() {
        incrementCounters(3, 1);
        cluster.stopNode(1);
        waitUntilLeading(2, SHARD_COUNT + 1);
        incrementCounters(3, 2);
        cluster.startNode(createMember("a", 0));
        waitUntilLeading(1, SHARD_COUNT + 1);
        assertThat(readCounters(1)).containsOnly(2L);
    }

    @Test
    void keepsItemsAndTokensWhileReplicasMoveToNewNode() {
        incrementCounters(3, 1);
        cluster.startNode(createMember("a", 1));
        waitUntilLeading(4, (SHARD_COUNT + 1) / 2);
        MapStatus status =
                cluster.awaitAnswer(3, (loop, callback) -> loop.getMembership().removeNode(null, "a0", callback));
        assertThat(status).isEqualTo(MapStatus.OK);
        cluster.waitUntil(() -> cluster.getStatus(1).getState() == NodeEntry.State.REMOVED);
        cluster.waitUntil(() -> cluster.getStatus(1).replicas().isEmpty());
        cluster.stopNode(1);
        waitUntilLeading(4, SHARD_COUNT + 1);
        incrementCounters(4, 1);
        assertThat(readCounters(4)).containsOnly(1L);
    }

    @Test
    void rebuildsLostSiteOnNewNodeAndErasesReplicasOfReturningNode() {
        incrementCounters(3, 1);
        cluster.stopNode(1);
        cluster.startNode(createMember("a", 1));
        waitUntilLeading(4, SHARD_COUNT + 1);
        assertThat(readCounters(4)).containsOnly(1L);
        cluster.waitUntil(() -> cluster.getStatus(4).map().topology().getMoves().isEmpty());
        cluster.startNode(createMember("a", 0));
        waitUntilLeading(1, (SHARD_COUNT + 1) / 2);
        cluster.waitUntil(() -> cluster.getStatus(1).replicas().size() == (SHARD_COUNT + 1) / 2);
    }

    /** Sends the same token until it has an outcome, and a new one after a conflict, as a client does. */
    private void incrementCounters(int nodeId, long token) {
        ExpressionCompiler compiler = new ExpressionCompiler();
        List<Operation> operations = IntStream.range(0, COUNTER_COUNT)
                .mapToObj(id -> WriteAction.createUpdate(Items.encode(Map.of("id", id)))
                        .setUpdate("ADD n :one")
                        .setValues(Items.encode(Map.of(":one", 1))))
                .map(action -> new Operation(action.encodeKey(schema), compiler.compileWrite(schema, action)))
                .toList();
        AtomicReference<Result> result = new AtomicReference<>();
        AtomicLong conflictCount = new AtomicLong();
        cluster.waitUntil(() -> {
            result.set(cluster.awaitAnswer(
                    nodeId,
                    (loop, callback) -> loop.getDatabase()
                            .writeTransaction(
                                    new Digest(token, conflictCount.get()), new Digest(1, 1), operations, callback)));
            if (result.get() instanceof Result.Cancelled cancelled
                    && cancelled.reasons().stream().anyMatch(reason -> reason.code() == Reason.Code.CONFLICT)) {
                // A new leader may still hold the marks of the previous transaction.
                conflictCount.incrementAndGet();
                return false;
            }
            return !(result.get() instanceof Result.InProgress
                    || result.get() instanceof Result.Unknown
                    || result.get() instanceof Result.Refused);
        });
        assertThat(result.get()).isInstanceOf(Result.Committed.class);
    }

    private List<Long> readCounters(int nodeId) {
        List<byte[]> keys = IntStream.range(0, COUNTER_COUNT)
                .mapToObj(id -> schema.encodeKey(Items.encode(Map.of("id", id))))
                .toList();
        AtomicReference<Result> result = new AtomicReference<>();
        cluster.waitUntil(() -> {
            result.set(cluster.awaitAnswer(
                    nodeId, (loop, callback) -> loop.getDatabase().readItems(keys, false, callback)));
            return result.get() instanceof Result.Items;
        });
        return ((Result.Items) result.get())
                .items().stream().map(item -> Items.getLong(item, "n")).toList();
    }

    private void waitUntilLeading(int nodeId, int shardCount) {
        cluster.waitUntil(() -> cluster.getStatus(nodeId).getServingLeaders().size() == shardCount);
    }
}
