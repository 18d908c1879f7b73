package wold.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.runtime.LoopStorage.Pressure;

class FullFollowerTest {
    private final TestCluster cluster = TestCluster.startCluster(3, 3, 1, RaftSettings.DEFAULT);
    private final Replica leader = cluster.getNode(1).stateMachines.get(0).replica;

    @Test
    void reportsWhetherEveryQuorumNeedsAFullDisk() {
        setPressure(3, Pressure.DISK_FULL);
        assertThat(leader.lacksQuorumSpace()).isFalse();
        setPressure(2, Pressure.DISK_FULL);
        assertThat(leader.lacksQuorumSpace()).isTrue();
        setPressure(2, Pressure.NONE);
        assertThat(leader.lacksQuorumSpace()).isFalse();

        cluster.getNode(2).crash();
        cluster.runFor(6_000);
        assertThat(leader.lacksQuorumSpace()).isTrue();
    }

    @Test
    @ExpectedToFail("H23: a single full follower keeps writing entries into its reserve")
    void stopsWritingToAFullFollowerThatNoQuorumNeeds() {
        setPressure(3, Pressure.DISK_FULL);
        cluster.runUnderLoad(5_000);
        cluster.runFor(2_000);
        assertThat(cluster.getNode(3).getStatus(0).lastIndex()).isLessThan(leader.getCommitIndex());
    }

    private void setPressure(int nodeId, Pressure pressure) {
        cluster.getNode(nodeId).storage.pressure = pressure;
        cluster.runFor(2_000);
    }
}
