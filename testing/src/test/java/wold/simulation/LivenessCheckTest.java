package wold.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import wold.history.Condition;
import wold.history.Mutation;

/** The transaction with which each seed shows that its cluster still commits. */
class LivenessCheckTest {
    private final Scenario scenario = new Scenario();
    private final AtomicLong requestCount = new AtomicLong();

    @Test
    void startsNoTokenThatConflictsWithItsUndecidedOne() {
        scenario.scheduler.scheduleTask(3 * SECOND, scenario.dropMessages(Scenario.VOTE_REPORT));
        commitTransaction();
        assertThat(requestCount).hasValue(1);
    }

    @Test
    void failsIfNothingCommits() {
        scenario.dropMessages(Scenario.VOTE_REPORT);
        assertThatThrownBy(this::commitTransaction).hasMessageContaining("no call returned Committed");
    }

    private void commitTransaction() {
        List<Mutation> mutations = List.of(
                Mutation.createAppend(scenario.createKey(Scenario.COORDINATOR_SHARD), 1, new Condition.Always()),
                Mutation.createAppend(scenario.createKey(Scenario.REMOTE_SHARD), 1, new Condition.Always()));
        scenario.simulation.commitTransaction(Scenario.SITE_A, mutations, requestCount::incrementAndGet);
    }
}
