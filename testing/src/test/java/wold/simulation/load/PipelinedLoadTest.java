package wold.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import wold.history.Condition;
import wold.history.Mutation;
import wold.item.TableDefinition;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.transaction.protocol.Result;

/** 100 purchases/s that write one pipelined counter and check a pipelined row of another shard. Times are virtual. */
class PipelinedLoadTest {
    private static final int PURCHASE_COUNT = 300;

    enum Fault {
        NONE,
        NODE_DOWN,
        SITE_DOWN
    }

    private final Scenario scenario = new Scenario();
    private final Scheduler scheduler = scenario.scheduler;
    private final List<Long> latenciesNanos = new ArrayList<>();
    private long lastConflictNanos;

    @ParameterizedTest
    @EnumSource
    void commitsEveryPurchaseWithinASecond(Fault fault) {
        TableDefinition table = scenario.createPipelinedTable();
        Mutation increment = Scenario.createAppend(scenario.createKey(table, Scenario.REMOTE_SHARD));
        Mutation check =
                Mutation.createCheck(scenario.createKey(table, Scenario.NEIGHBOR_SHARD), new Condition.Absent());
        switch (fault) {
            case NONE -> {}
            case NODE_DOWN -> Scenario.killMachine(scenario.getLeader(Scenario.REMOTE_SHARD));
            case SITE_DOWN -> scenario.cluster.listSite(Scenario.SITE_A).forEach(Scenario::killMachine);
        }
        scheduler.runFor(2 * SECOND);
        long startNanos = scheduler.getNanos();
        for (int index = 0; index < PURCHASE_COUNT; index++) {
            Mutation debit = Scenario.createAppend(scenario.createKey(index % 3));
            sendPurchase(Scenario.SITE_B + index % 2, List.of(debit, increment, check), scheduler.getNanos());
            scheduler.runFor(10 * MILLISECOND);
        }
        scheduler.runFor(SECOND);

        assertThat(latenciesNanos).hasSize(PURCHASE_COUNT).allMatch(nanos -> nanos < SECOND);
        // Conflicts end once the counter is hot.
        assertThat(lastConflictNanos - startNanos).isLessThan(SECOND);
        scenario.finishScenario();
    }

    private void sendPurchase(int site, List<Mutation> mutations, long arrivalNanos) {
        scenario.startWrite(site, scenario.createTransaction(mutations), result -> {
            if (result instanceof Result.Cancelled) {
                lastConflictNanos = scheduler.getNanos();
                sendPurchase(site, mutations, arrivalNanos);
            } else if (result instanceof Result.Committed) {
                latenciesNanos.add(scheduler.getNanos() - arrivalNanos);
            }
        });
    }
}
