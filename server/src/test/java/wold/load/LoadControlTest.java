package wold.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static wold.load.AdmissionQueue.MAX_BUDGET_NANOS;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.item.ShardRanges;
import wold.runtime.FaultInjector;
import wold.runtime.LoopContext;
import wold.runtime.ManualClock;
import wold.runtime.ResourceMeter;

class LoadControlTest {
    private static final int SHARD_COUNT = 2;
    private static final int FIRST_LEADER_ID = 2;
    private static final int MAX_WAIT_MILLIS = 300;

    private final ManualClock clock = new ManualClock();
    private final LoopContext context =
            new LoopContext(1, 0, 1, clock, new SplittableRandom(1), Runnable::run, FaultInjector.NONE);
    private final NodeLevels levels =
            new NodeLevels(context, () -> ShardRanges.createEqual(SHARD_COUNT), shard -> FIRST_LEADER_ID + shard);
    private final LoadControl control =
            new LoadControl(context, new AdmissionLevel(1), levels, MILLISECONDS.toNanos(MAX_WAIT_MILLIS));
    private final AdmissionPolicy policy = control.getPolicy();
    private final AdmissionQueue queue = control.getQueue();
    private final List<Integer> startedIds = new ArrayList<>();
    private final List<Integer> refusedIds = new ArrayList<>();

    @Test
    void extendsTheBudgetByAPeriodUntilABacklogForms() {
        long costNanos = AdmissionQueue.MAX_BUDGET_NANOS;
        queue.extendBudget(costNanos);
        assertThat(queue.admitWrite(costNanos)).isEqualTo(AdmissionQueue.Decision.START);
        assertThat(queue.admitWrite(costNanos)).isEqualTo(AdmissionQueue.Decision.START);
        assertThat(queue.admitWrite(costNanos)).isEqualTo(AdmissionQueue.Decision.WAIT);

        queue.addWrite(costNanos, () -> queue.admitWrite(costNanos));
        queue.addWrite(costNanos, () -> queue.admitWrite(costNanos));
        queue.finishIteration();
        queue.finishIteration();
        assertThat(queue.getQueuedCount()).isOne();
    }

    @Test
    void spreadsShortBacklogOverIterationsInArrivalOrder() {
        for (int tick = 0; tick < 100; tick++) {
            submitWrite(-1, MAX_BUDGET_NANOS);
            runTicks(1, 0, 0);
        }
        startedIds.clear();
        IntStream.range(0, 6).forEach(id -> submitWrite(id, MAX_BUDGET_NANOS * 2 / 3));
        queue.finishIteration();
        assertThat(startedIds).containsExactly(0, 1);
        assertThat(queue.hasRunnableWrites()).isTrue();
        queue.finishIteration();
        assertThat(startedIds).containsExactly(0, 1, 2, 3);
    }

    @Test
    void startsNewestOfLongBacklogAndRefusesOldest() {
        runTicks(10, 0, 0);
        IntStream.range(0, 70).forEach(id -> submitWrite(id, MAX_BUDGET_NANOS + 1));
        runTicks(3, 0, 0);
        assertThat(startedIds).containsExactly(0, 69, 68);
        runTicks(20, 0, 0);
        assertThat(control.isSaturated()).isTrue();
        runTicks(MAX_WAIT_MILLIS / 5, 0, 0);
        assertThat(refusedIds).startsWith(1, 2).hasSize(70 - startedIds.size());
        assertThat(policy.getRefusalCounts())
                .containsEntry(Refusal.WRITE_QUEUE, (long) refusedIds.size())
                .containsEntry(Refusal.ADMISSION_LEVEL, 0L);
    }

    @Test
    void shortensIterationsWhileConflictsAreFrequent() {
        queue.addUnfinished(100);
        queue.addUnfinished(-100);
        queue.addConflicts(50);
        runTicks(1, 0, 0);
        IntStream.range(0, 16).forEach(id -> submitWrite(id, MAX_BUDGET_NANOS / 16));
        assertThat(startedIds).hasSize(2);
    }

    @Test
    void boundsTheBytesOfQueuedWrites() {
        IntStream.range(0, 100).forEach(id -> submitWrite(id, AdmissionQueue.estimateCostNanos(1, 4 << 20)));
        queue.finishIteration();
        assertThat(queue.getQueuedCount()).isBetween(1, 16);
    }

    @Test
    void closesWindowUntilWritesFinishWithoutCountingAsSaturated() {
        queue.addUnfinished(AdmissionQueue.MIN_WINDOW);
        submitWrite(0, 1);
        runTicks(20, 0, 0);
        assertThat(startedIds).isEmpty();
        assertThat(queue.hasRunnableWrites()).isFalse();
        assertThat(control.isSaturated()).isFalse();
        queue.addUnfinished(-1);
        queue.finishIteration();
        assertThat(startedIds).containsExactly(0);
    }

    @Test
    void ignoresWindowUntilABacklogHasUsedTheBurstCredit() {
        runTicks(1_000, 0, 0);
        queue.addUnfinished(10 * AdmissionQueue.MIN_WINDOW);
        runTicks(250, 0, 0);
        submitWrite(0, 1);
        runTicks(100, 0, 0);
        submitWrite(1, 1);
        assertThat(startedIds).containsExactly(0);
    }

    @Test
    void queuesWritesAndLowersLevelWhileCheckpointLags() {
        queue.setCheckpointBacklog(true);
        submitWrite(0, MAX_BUDGET_NANOS);
        runTicks(40, 0, 0);
        assertThat(startedIds).isEmpty();
        assertThat(policy.isShedding()).isTrue();
        queue.setCheckpointBacklog(false);
        queue.finishIteration();
        assertThat(startedIds).containsExactly(0);
    }

    @Test
    void refusesNoFirstAttemptAfterOnePause() {
        runTicks(1, 1_000, 0);
        for (int tick = 0; tick < 200; tick++) {
            assertThat(control.getLevel()).isGreaterThan(1);
            runTicks(1, 0, 0);
        }
    }

    @Test
    void shedsWhileTicksLagOrDiskReadsWaitAndRecovers() {
        runTicks(30, 100, 0);
        assertThat(control.getLevel()).isLessThan(1);
        runTicks(400, 0, 0);
        assertThat(policy.isShedding()).isFalse();
        runTicks(600, 0, 100);
        assertThat(control.getLevel()).isLessThan(1);
        assertThat(control.isReportDue(5, 0)).isTrue();
        assertThat(control.isReportDue(5, 0)).isFalse();
    }

    @Test
    void refusesBeforeParsingOnlyWhatEveryLeaderWouldRefuse() {
        levels.recordLevel(FIRST_LEADER_ID, 0.2);
        levels.recordLevel(FIRST_LEADER_ID + 1, 0.6);
        runTicks(5, 0, 0);
        assertThat(countAdmitted(false, SHARD_COUNT)).isBetween(550L, 650L);
        assertThat(countAdmitted(false, 1)).isBetween(550L, 650L);
        assertThat(countAdmitted(false, 0)).isBetween(150L, 250L);
        assertThat(countAdmitted(true, 1)).isZero();
        assertThat(policy.checkRank(true, AdmissionPolicy.MIN_IN_FLIGHT_COUNT - 1))
                .isNull();
        runTicks(100, 0, 0);
        assertThat(countAdmitted(true, 0)).isEqualTo(1_000);
    }

    @Test
    void starvedFollowerSendsClientsElsewhereUnlessALeaderIsCongested() {
        policy.setStarvedFollower(true);
        assertThat(policy.checkRank(true, AdmissionPolicy.MIN_IN_FLIGHT_COUNT)).isNull();
        runTicks(30, 100, 0);
        assertThat(policy.checkRank(true, AdmissionPolicy.MIN_IN_FLIGHT_COUNT)).isEqualTo(Refusal.STARVED_GATEWAY);
        levels.recordLevel(FIRST_LEADER_ID, 0.2);
        assertThat(policy.checkRank(true, AdmissionPolicy.MIN_IN_FLIGHT_COUNT)).isEqualTo(Refusal.ADMISSION_LEVEL);
    }

    @Test
    void refusesLargeSpilledOutcomesBeforeSmallOnes() {
        assertThat(policy.checkSpilledOutcome(100_000, 10_000_000, 4_000_000)).isEqualTo(Refusal.OUTCOME_STORAGE);
        assertThat(policy.checkSpilledOutcome(1_000, 10_000_000, 4_000_000)).isNull();
        assertThat(policy.checkSpilledOutcome(1_000, 16_000_000, 4_000_000)).isEqualTo(Refusal.OUTCOME_STORAGE);
    }

    private long countAdmitted(boolean isRetry, int shard) {
        return IntStream.range(0, 1_000)
                .filter(_ -> policy.checkRank(isRetry, AdmissionPolicy.MIN_IN_FLIGHT_COUNT) == null
                        && policy.checkShard(shard) == null)
                .count();
    }

    private void submitWrite(int id, long costNanos) {
        switch (queue.admitWrite(costNanos)) {
            case START -> startedIds.add(id);
            case WAIT -> queue.addWrite(costNanos, () -> submitWrite(id, costNanos));
            case REFUSE -> refusedIds.add(id);
        }
    }

    @ParameterizedTest
    @CsvSource({"70, 5, true", "85, 3, true", "90, 5, false"})
    void isLightlyLoadedUnlessBusyAndLagging(int busyPercent, int lagMillis, boolean expected) {
        control.setResourceMeter(new ResourceMeter() {
            @Override
            public ThreadTimes readThreadTimes() {
                return new ThreadTimes(0, clock.nowNanos * busyPercent / 100);
            }

            @Override
            public DiskUsage getDiskUsage() {
                return NONE.getDiskUsage();
            }
        });
        runTicks(500, lagMillis, 0);
        assertThat(control.getLoad().busyPercent()).isEqualTo(busyPercent);
        assertThat(control.isLightlyLoaded()).isEqualTo(expected);
    }

    @Test
    void sustainsADelayOnlyWithRequestsAndWithoutAGap() {
        runTicks(20, 50, 0);
        assertThat(control.getLoad().recentDelayMillis()).isBetween(45, 50);
        assertThat(control.getLoad().sustainedDelayMillis()).isZero();
        control.recordRequest();
        runTicks(2, 50, 0);
        assertThat(control.getLoad().sustainedDelayMillis()).isEqualTo(50);

        runTicks(60, 0, 0);
        for (int tick = 0; tick < 100; tick++) {
            control.recordRequest();
            runTicks(1, tick == 10 ? 900 : 0, 0);
            assertThat(control.getLoad().sustainedDelayMillis()).isZero();
        }
    }

    private void runTicks(int count, int lagMillis, int readDelayMillis) {
        for (int tick = 0; tick < count; tick++) {
            clock.nowNanos += MILLISECONDS.toNanos(5L + lagMillis);
            control.recordTick(MILLISECONDS.toNanos(lagMillis), MILLISECONDS.toNanos(readDelayMillis));
            queue.finishIteration();
        }
    }
}
