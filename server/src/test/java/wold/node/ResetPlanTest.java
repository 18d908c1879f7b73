package wold.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes 1 to 3 hold the only shard and are stopped. The map has reassigned it to nodes 4 to 6, but no move could run. */
class ResetPlanTest {
    private static final List<Integer> RUNNING_IDS = List.of(4, 5, 6);

    @Test
    void requiresStoppedNodesThatAreNoLongerDesiredVoters() {
        ResetPlan plan = ResetPlan.createPlan(createInventories(List.of(1, 2, 3, 4, 5, 6), List.of()), List.of(), 0);
        assertThat(plan.missingNodeIds()).containsExactly(1, 2, 3);
    }

    @Test
    void requiresDeployedNodesThatNoSurvivingMapListsUnlessTheyWereRemoved() {
        ResetPlan plan = ResetPlan.createPlan(createInventories(RUNNING_IDS, List.of(3)), List.of(1, 2, 3), 0);
        assertThat(plan.missingNodeIds()).containsExactly(1, 2);
    }

    private static List<ReplicaInventory> createInventories(List<Integer> holderIds, List<Integer> removedIds) {
        return RUNNING_IDS.stream()
                .map(nodeId -> new ReplicaInventory(nodeId, 1, List.of(RUNNING_IDS), holderIds, removedIds, List.of()))
                .toList();
    }
}
