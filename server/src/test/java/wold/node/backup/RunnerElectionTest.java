package wold.node.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.node.backup.RunnerElection.RANK_DELAY_NANOS;
import static wold.node.backup.RunnerElection.REPORT_TIMEOUT_NANOS;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import wold.metadata.AccessKey;
import wold.metadata.BackupRunner;
import wold.metadata.Backups;
import wold.metadata.ClusterMap;
import wold.metadata.rights.Rights;
import wold.routing.Topologies;
import wold.routing.Topology;

class RunnerElectionTest {
    private final ClusterMap idleMap = ClusterMap.createBootstrap(
            Topology.createBootstrap(Topologies.createMembers(1), 4, 3), new AccessKey("id", "secret", Rights.ALL));

    /** In the order in which they would lead. */
    private final int[] nodeIds =
            idleMap.topology().getCandidates(idleMap.topology().getMetadataShard());

    @Test
    void startsTheFirstRunnerInTheSiteThatWouldLeadLast() {
        ClusterMap map = createMap(BackupRunner.NONE);

        assertThat(new RunnerElection(nodeIds[2]).isClaimDue(idleMap, false, 0)).isFalse();
        assertThat(new RunnerElection(nodeIds[2]).isClaimDue(map, false, 0)).isTrue();
        assertThat(new RunnerElection(nodeIds[0]).isClaimDue(map, false, 0)).isFalse();
    }

    @Test
    void takesOverOnlyOnceTheReportsStandStill() {
        var election = new RunnerElection(nodeIds[1]);
        for (int count = 1; count <= 3; count++) {
            assertThat(election.isClaimDue(createMap(count), false, count * REPORT_TIMEOUT_NANOS))
                    .isFalse();
        }

        assertThat(election.isClaimDue(createMap(3), false, 4 * REPORT_TIMEOUT_NANOS - 1))
                .isFalse();
        assertThat(election.isClaimDue(createMap(3), false, 4 * REPORT_TIMEOUT_NANOS))
                .isTrue();
    }

    @Test
    void letsTheOtherNodesTryBeforeThatOfAFailedRunner() {
        var election = new RunnerElection(nodeIds[2]);

        assertThat(election.isClaimDue(createMap(1), true, 0)).isFalse();
        assertThat(election.isClaimDue(createMap(1), true, REPORT_TIMEOUT_NANOS + RANK_DELAY_NANOS))
                .isFalse();
        assertThat(election.isClaimDue(createMap(1), true, REPORT_TIMEOUT_NANOS + 2 * RANK_DELAY_NANOS))
                .isTrue();
    }

    @Test
    void claimsAtOnceAfterARestartOfTheRunnersNode() {
        assertThat(new RunnerElection(nodeIds[2]).isClaimDue(createMap(1), false, 0))
                .isTrue();
    }

    private ClusterMap createMap(int reportCount) {
        return createMap(new BackupRunner(1, nodeIds[2], "secret", reportCount, ""));
    }

    private ClusterMap createMap(BackupRunner runner) {
        return idleMap.withBackups(Backups.NONE
                .withRecoveries(Stream.of(new Backups.Recovery(20, 35, 1)))
                .withRunner(runner));
    }
}
