package wold.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.NEIGHBOR_SHARD;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scheduler.SECOND;

import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.node.recovery.PartialTransaction;
import wold.node.recovery.PartialTransaction.Status;
import wold.node.recovery.ResetPlan;
import wold.node.recovery.TransactionAudit;
import wold.simulation.Scenario;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.transaction.protocol.Result;

/**
 * Site c stops receiving one shard's log during a transaction, and the other sites then lose their disks. The coordinator's shard holds no item.
 */
class PartialTransactionTest {
    private final Scenario scenario = new Scenario();
    private final SimulatedCluster cluster = scenario.cluster;
    private final ResetDriver driver = new ResetDriver(cluster);

    @ParameterizedTest
    @CsvSource({
        "1, coordinator.afterBeginAppended, true",
        "1, coordinator.afterVotesDurable, true",
        "0 1, coordinator.afterBeginAppended, true",
        "0 1, coordinator.afterVotesDurable, true",
        "0, coordinator.afterVotesDurable, false",
        "0 1 2, coordinator.afterVotesDurable, false",
        "1, coordinator.afterEndAppended, false"
    })
    void reportsATransactionOnlyIfItRemainsPartlyApplied(
            String laggingShards, String faultPoint, boolean isExpectedPartial) {
        List<String> keys = loseEntries(laggingShards, faultPoint);

        ResetPlan plan = driver.createPlan();
        TransactionAudit.Report report = driver.auditTransactions(plan);
        driver.executePlan(plan);
        scenario.scheduler.runFor(10 * SECOND);

        List<Status> statuses = keys.stream().map(this::readStatus).toList();
        assertThat(statuses.getFirst() != statuses.getLast()).isEqualTo(isExpectedPartial);
        assertThat(report.truncated()).isFalse();
        assertThat(report.transactions()).hasSize(isExpectedPartial ? 1 : 0);
        for (PartialTransaction transaction : report.transactions()) {
            assertThat(transaction.knownCommitted()).isTrue();
            assertThat(transaction.parts())
                    .allSatisfy(
                            part -> assertThat(part.status()).isEqualTo(statuses.get(part.shard() - NEIGHBOR_SHARD)))
                    .flatExtracting(PartialTransaction.Part::items)
                    .contains(HexFormat.of().formatHex(scenario.client.model.getEncodedKey(keys.getLast())));
        }
    }

    @Test
    void reportsNoVoteAsAppliedThatAnInterruptedRecoveryLost() {
        List<String> keys = loseEntries("1 2", "coordinator.afterBeginAppended");
        ResetPlan firstPlan = driver.createPlan();
        driver.executePlan(firstPlan.selectShards(Set.of(firstPlan.metadataShard(), NEIGHBOR_SHARD)));
        scenario.scheduler.runFor(10 * SECOND);

        ResetPlan secondPlan = driver.createPlan();
        TransactionAudit.Report report = driver.auditTransactions(secondPlan);
        driver.executePlan(secondPlan);
        scenario.scheduler.runFor(10 * SECOND);

        assertThat(keys).map(this::readStatus).containsOnly(Status.NOT_APPLIED);
        assertThat(report.transactions())
                .flatExtracting(PartialTransaction::parts)
                .map(PartialTransaction.Part::status)
                .containsExactly(Status.UNKNOWN, Status.NOT_APPLIED);
    }

    /** Returns the transaction's keys. */
    private List<String> loseEntries(String laggingShards, String faultPoint) {
        List<String> keys = List.of(scenario.createKey(NEIGHBOR_SHARD), scenario.createKey(REMOTE_SHARD));
        List<String> shards = List.of(laggingShards.split(" "));
        scenario.sendUntilFault(
                SITE_A,
                scenario.createTransaction(keys.toArray(String[]::new)),
                faultPoint,
                _ -> cluster.network.addFilter((_, target, type, address) -> target.site == SITE_C
                                && Scenario.isRaftMessage(type)
                                && shards.contains(String.valueOf(address))
                        ? MessageFilter.DROP
                        : MessageFilter.PASS));
        scenario.scheduler.runFor(SECOND);
        loseDisks();
        return keys;
    }

    private void loseDisks() {
        cluster.machines.forEach(Scenario::killMachine);
        for (int site : List.of(SITE_A, SITE_B)) {
            cluster.listSite(site).forEach(machine -> machine.unmountDisk(true, SimulatedMachine.UNTIL_STARTED));
        }
        scenario.scheduler.runFor(SECOND);
        cluster.network.filters.clear();
        cluster.machines.forEach(SimulatedMachine::startProcess);
        scenario.scheduler.runFor(10 * SECOND);
    }

    private Status readStatus(String key) {
        Result result = cluster.awaitResult(
                () -> "no answer for key=" + key,
                answer -> cluster.connectClient(
                        0,
                        Scenario.selectSite(SITE_A),
                        loop -> loop.getNodeLoop()
                                .getDatabase()
                                .readItems(List.of(scenario.client.model.getEncodedKey(key)), false, answer)));
        return ((Result.Items) result).items().getFirst() == null ? Status.NOT_APPLIED : Status.APPLIED;
    }
}
