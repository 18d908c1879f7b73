package wold.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import wold.node.recovery.ReplicaInventory.Replica;
import wold.raft.ReplicaStatus.WaitReason;
import wold.raft.recovery.ResetOrder;
import wold.routing.Member;
import wold.runtime.Generations;

/** Nodes 1 to 3 hold the only shard and are stopped. The map has reassigned it to nodes 4 to 6, but no move could run. */
class ResetPlanTest {
    private static final ReplicaInventory.Splits ONE_RANGE =
            new ReplicaInventory.Splits(List.of(), Map.of(0, 0L), List.of());
    private static final List<Integer> RUNNING_IDS = List.of(4, 5, 6);

    @Test
    void requiresStoppedNodesThatAreNoLongerDesiredVoters() {
        ResetPlan plan =
                ResetPlan.createPlan(createInventories(List.of(1, 2, 3, 4, 5, 6), List.of()), List.of(), List.of(), 0);
        assertThat(plan.missingNodeIds()).containsExactly(1, 2, 3);
    }

    @Test
    void requiresDeployedNodesThatNoSurvivingMapListsUnlessTheyWereRemoved() {
        ResetPlan plan = ResetPlan.createPlan(
                createInventories(RUNNING_IDS, List.of(3)), createMembers(List.of(1, 2, 3)), List.of(), 0);
        assertThat(plan.missingNodeIds()).containsExactly(1, 2);
    }

    @Test
    void exceedsAGenerationThatNoDiskRemembers() {
        ResetPlan plan = ResetPlan.createPlan(createInventories(RUNNING_IDS, List.of()), List.of(), List.of(), 7);
        assertThat(plan.orders()).extracting(ResetOrder::generation).containsExactly(8);
    }

    @Test
    void repeatsTheOrderThatAnObsoleteVoterMissedOnlyBeforeTheFirstElection() {
        long firstTerm = Generations.getFirstTerm(1);
        var obsolete = new Replica(4, 0, 3, 3, 10, false, false, WaitReason.OBSOLETE_DISK, null);
        var empty = new Replica(5, 0, firstTerm, 0, 0, false, false, WaitReason.ELECTION, null);
        var source = new Replica(6, 0, firstTerm, firstTerm, 21, false, false, WaitReason.ELECTION, null);
        ResetPlan plan = createPlan(List.of(obsolete, empty, source));
        assertThat(plan.orders()).containsExactly(new ResetOrder(0, 1, 6, RUNNING_IDS));
        assertThat(plan.erasedReplicas()).containsExactly(obsolete);

        var elected = new Replica(6, 0, firstTerm + 1, firstTerm + 1, 22, false, false, WaitReason.ELECTION, null);
        assertThat(createPlan(List.of(obsolete, empty, elected)).orders()).isEmpty();
    }

    @Test
    void doesNotCountTheReplicaOfAFormerVoter() {
        var former = new Replica(4, 0, 2, 2, 10, false, false, WaitReason.ELECTION, Map.of(4, 2, 5, 2, 6, 2));
        var source = new Replica(6, 0, 2, 2, 20, false, false, WaitReason.ELECTION, Map.of(1, 2, 5, 2, 6, 2));

        assertThat(createPlan(List.of(former, source)).orders()).containsExactly(new ResetOrder(0, 2, 6, RUNNING_IDS));
    }

    private static ResetPlan createPlan(List<Replica> replicas) {
        return ResetPlan.createPlan(
                replicas.stream()
                        .map(replica -> new ReplicaInventory(
                                replica.nodeId(),
                                0,
                                1,
                                0,
                                List.of(RUNNING_IDS),
                                createMembers(RUNNING_IDS),
                                List.of(),
                                List.of(replica),
                                List.of(),
                                1L,
                                ONE_RANGE,
                                false))
                        .toList(),
                createMembers(RUNNING_IDS),
                List.of(),
                1);
    }

    private static List<Member> createMembers(List<Integer> nodeIds) {
        return nodeIds.stream()
                .map(id -> new Member(id, "node" + id, "site" + id % 3, "localhost:1", "http://localhost:2"))
                .toList();
    }

    private static List<ReplicaInventory> createInventories(List<Integer> holderIds, List<Integer> removedIds) {
        return RUNNING_IDS.stream()
                .map(nodeId -> new ReplicaInventory(
                        nodeId,
                        0,
                        1,
                        0,
                        List.of(RUNNING_IDS),
                        createMembers(holderIds),
                        removedIds,
                        List.of(),
                        List.of(),
                        1L,
                        ONE_RANGE,
                        false))
                .toList();
    }
}
