package wold.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.load.Refusal;

class ShadowScenarioTest {
    /** Rejected requests or a fault that moves no leader would leave the code of a failover uncompiled. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void everyFaultCausesElectionsAndTransactionsKeepCommitting(int replicaCount) {
        try (ShadowScenario scenario = new ShadowScenario(WarmUp.SEED, replicaCount, () -> {})) {
            scenario.createTables();
            for (ShadowScenario.Fault fault : ShadowScenario.Fault.values()) {
                long commitCount = scenario.getCommitCount();
                long electionCount = scenario.countElections();
                long backupCount = scenario.getBackupCount();
                scenario.runRound(fault);
                assertThat(scenario.countRefusals(Refusal.WRITE_QUEUE)).isPositive();
                assertThat(scenario.getBackupCount())
                        .as("backups, fault=%s", fault)
                        .isGreaterThan(backupCount);
                assertThat(scenario.getCommitCount() - commitCount)
                        .as("commits, fault=%s", fault)
                        .isGreaterThan(1000);
                assertThat(scenario.haveLeadersReturned())
                        .as("return, fault=%s", fault)
                        .isTrue();
                // With five replicas, the site's other node succeeds a failed one.
                if (replicaCount == 3 || fault == ShadowScenario.Fault.ISOLATE_SITE) {
                    assertThat(scenario.countElections())
                            .as("elections, fault=%s", fault)
                            .isGreaterThan(electionCount);
                }
            }
        }
    }
}
