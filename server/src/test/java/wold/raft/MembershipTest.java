package wold.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import wold.raft.log.Configuration;

class MembershipTest {
    private final TestCluster cluster = TestCluster.startCluster(3, 6, 2, RaftSettings.DEFAULT);

    @Test
    void replacesADeadVoterWhichDropsItsReplicaWhenItReturns() {
        cluster.appendCommands(10);
        cluster.runFor(500);
        cluster.nodes.forEach(node -> node.runIteration(node.storage::startCheckpoint));
        cluster.runFor(100);
        cluster.getNode(3).crash();
        moveVoters(1, 2, 6);
        assertThat(cluster.getNode(6).stateMachines.get(0).commandCount).isEqualTo(10);
        assertThat(cluster.getNode(3).disk.rowsByShard.get(0)).isNotEmpty();

        cluster.getNode(3).start();
        cluster.runUntil(2_000, () -> cluster.getNode(3).disk.rowsByShard.get(0).isEmpty());
        assertThat(cluster.getNode(3).getStatus(0)).isNull();
    }

    @Test
    void promotesALearnerThatWarmsUpOnlyToRestoreRedundancy() {
        cluster.getNode(6).host.setWarmingUp(true);
        cluster.desiredVoters = new int[] {1, 2, 6};
        cluster.runUnderLoad(10_000);
        assertThat(cluster.getNode(1).getStatus(0).configuration().voters()).containsExactly(1, 2, 3);

        cluster.getNode(3).crash();
        cluster.runUnderLoad(3_000);
        assertThat(cluster.getNode(1).getStatus(0).configuration().voters()).containsExactly(1, 2, 6);
    }

    @Test
    void doesNotUndoAMoveForAnOlderPlacement() {
        cluster.placementVersion = 2;
        moveVoters(1, 2, 6);
        cluster.placementVersion = 1;
        cluster.desiredVoters = new int[] {1, 2, 3};
        cluster.runFor(3_000);

        assertThat(cluster.getNode(1).getStatus(0).configuration().getMembers()).containsExactly(1, 2, 6);
    }

    @Test
    void finishesAMoveWhileTheTargetOfAnotherSiteIsDown() {
        TestCluster fiveVoters = TestCluster.startCluster(5, 9, 1, RaftSettings.DEFAULT);
        fiveVoters.getNode(8).crash();
        fiveVoters.desiredVoters = new int[] {1, 4, 5, 6, 8};

        fiveVoters.runUnderLoad(10_000);

        assertThat(fiveVoters.getNode(1).getStatus(0).configuration().voters())
                .containsExactlyInAnyOrder(1, 2, 4, 5, 6);
    }

    @Test
    void movesEveryReplicaAndBack() {
        cluster.appendCommands(10);
        moveVoters(4, 5, 6);
        cluster.appendCommands(10);
        moveVoters(1, 2, 3);

        assertThat(cluster.getNode(1).stateMachines.get(1).commandCount).isEqualTo(20);
    }

    @Test
    void survivesTheLossOfTheSiteInWhichAReplicaIsMoving() {
        cluster.desiredVoters = new int[] {4, 2, 3};
        cluster.runUntil(
                3_000,
                () -> cluster.getNode(2).getStatus(0).configuration().voters().size() == 4);
        cluster.getNode(1).crash();
        cluster.getNode(4).crash();

        cluster.runUntil(700, () -> cluster.isEveryShardServedBy(2, 3));
    }

    @Test
    void jointQuorumsAreMajoritiesOfBothHalves() {
        var joint = new Configuration(1, 1, List.of(1, 2, 3, 4, 5, 6), List.of(), List.of(1, 2), 0, Map.of());
        for (int mask = 0; mask < 64; mask++) {
            int nodes = mask;
            int weight = joint.voters().stream()
                    .filter(nodeId -> ((nodes >> (nodeId - 1)) & 1) != 0)
                    .mapToInt(joint::getWeight)
                    .sum();
            assertThat(weight >= joint.getQuorumWeight())
                    .isEqualTo(Integer.bitCount(nodes & ~1) >= 3 && Integer.bitCount(nodes & ~2) >= 3);
        }
    }

    @Test
    void dropsAReplicaWhoseUncommittedConfigurationLiesBeyondTheCommittedLog() {
        cluster.isolatedNodeIds.add(1);
        cluster.appendCommands(50);
        cluster.desiredVoters = new int[] {4, 2, 3};
        cluster.runFor(200);
        assertThat(cluster.getNode(1).getStatus(0).configuration().index()).isGreaterThan(50);
        cluster.getNode(1).crash();
        cluster.isolatedNodeIds.clear();
        moveVoters(4, 2, 3);
        cluster.getNode(1).start();

        cluster.runUntil(2_000, cluster::hasConverged);
    }

    @Test
    void growsToFiveVotersAndShrinksToThree() {
        moveVoters(1, 2, 3, 4, 5);
        moveVoters(3, 4, 5);
    }

    @Test
    void refusesVotersOfWhichOneSiteHoldsAMajority() {
        cluster.desiredVoters = new int[] {1, 2, 4};
        cluster.runFor(3_000);

        assertThat(cluster.getNode(1).getStatus(0).configuration().getMembers()).containsExactly(1, 2, 3);
    }

    /** Node 3 still takes nodes 1 and 2 for voters, and their logs are gone. */
    @Test
    void removedReplicasElectNoMemberOfAnOldConfiguration() {
        cluster.getNode(3).crash();
        moveVoters(1, 2, 6);
        moveVoters(4, 5, 6);
        cluster.isolatedNodeIds.addAll(List.of(1, 2, 3));
        cluster.getNode(3).start();
        cluster.runFor(15_000);

        assertThat(cluster.getNode(3).host.getStatistics().electionCount()).isZero();
        cluster.isolatedNodeIds.clear();
        cluster.runUntil(6_000, cluster::hasConverged);
    }

    private void moveVoters(int... nodeIds) {
        cluster.desiredVoters = nodeIds;
        cluster.runUntil(8_000, cluster::hasConverged);
    }
}
