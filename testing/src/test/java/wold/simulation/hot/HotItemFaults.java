package wold.simulation.hot;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.NEIGHBOR_SHARD;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedCluster.ANY_MACHINE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.history.Mutation;
import wold.item.TableDefinition;
import wold.simulation.RecordingClient;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedLoop;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.transaction.protocol.Result;

/** Writers of two hot items, and faults that strike a leader between the append of a record and the commit of its result. */
final class HotItemFaults {
    private static final int COLD_KEY_COUNT = 60;
    private static final int MAX_ROUND_COUNT = 40;
    private static final long MEAN_WRITE_GAP_NANOS = 25 * MILLISECOND;
    private static final long DOWNTIME_NANOS = 1_200 * MILLISECOND;

    private record Fault(String faultPoint, Consumer<SimulatedMachine> action) {}

    final Scenario scenario;
    final TableDefinition table;
    final List<String> hotKeys;
    final List<String> coldKeys;

    /** Oldest first. */
    final List<Write> writes = new ArrayList<>();

    /** Sees every fault point that a machine reaches. */
    Consumer<String> pointListener = _ -> {};

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final List<Fault> faults;
    private @Nullable Fault armedFault;
    private boolean isActive = true;
    private int pendingCallCount;

    HotItemFaults(Scenario scenario) {
        this.scenario = scenario;
        cluster = scenario.cluster;
        scheduler = scenario.scheduler;
        table = scenario.simulation.createTable("merchants");
        hotKeys = List.of(scenario.createKey(table, REMOTE_SHARD), scenario.createKey(table, NEIGHBOR_SHARD));
        coldKeys = IntStream.range(0, COLD_KEY_COUNT)
                .mapToObj(index -> scenario.createKey(table, index % 3))
                .toList();
        faults = List.of(
                new Fault("participant.afterRecordEvaluated", this::loseReportedResults),
                new Fault("participant.afterRecordAppended", this::deposeLeader),
                new Fault("participant.afterRecordMarked", this::loseReportedResults),
                new Fault("participant.afterRecordAppended", machine -> machine.killProcess(DOWNTIME_NANOS)),
                new Fault("participant.afterRecordAppended", this::killOtherLeaders),
                new Fault("participant.afterRecordEvaluated", this::cutPowerOfSite));
    }

    /** The results reach their coordinators and clients, and no follower. */
    private void loseReportedResults(SimulatedMachine leader) {
        Runnable passReplication = cluster.network.addFilter((sender, _, type, _) ->
                sender.equals(leader) && Scenario.isRaftMessage(type) ? MessageFilter.DROP : MessageFilter.PASS);
        scheduler.scheduleTask(50 * MILLISECOND, () -> {
            leader.killProcess(DOWNTIME_NANOS);
            passReplication.run();
        });
    }

    /** The leader learns that its record has committed only after a successor has taken over. */
    private void deposeLeader(SimulatedMachine leader) {
        long startNanos = scheduler.getNanos();
        Runnable passAcknowledgements = cluster.network.addFilter((_, receiver, type, _) -> !receiver.equals(leader)
                        || !Scenario.isRaftMessage(type)
                ? MessageFilter.PASS
                : scheduler.getNanos() - startNanos < 80 * MILLISECOND ? 700 * MILLISECOND : MessageFilter.DROP);
        scheduler.scheduleTask(50 * MILLISECOND, () -> {
            Runnable reconnect =
                    cluster.addPartition((sender, receiver) -> sender.equals(leader) && receiver.site != leader.site);
            scheduler.scheduleTask(DOWNTIME_NANOS, () -> {
                reconnect.run();
                passAcknowledgements.run();
            });
        });
    }

    /** New coordinators ask for the votes of records that have not committed yet. */
    private void killOtherLeaders(SimulatedMachine leader) {
        scheduler.scheduleTask(
                600 * MILLISECOND,
                cluster.network.addFilter(
                        (_, receiver, type, _) -> receiver.equals(leader) && Scenario.isRaftMessage(type)
                                ? 600 * MILLISECOND
                                : MessageFilter.PASS));
        cluster.listMachines(machine -> machine.site == leader.site && !machine.equals(leader))
                .forEach(machine -> machine.killProcess(DOWNTIME_NANOS));
    }

    private void cutPowerOfSite(SimulatedMachine leader) {
        scheduler.scheduleTask(
                MILLISECOND, () -> cluster.listSite(leader.site).forEach(machine -> machine.cutPower(DOWNTIME_NANOS)));
    }

    /** Starts {@code call} at Poisson times on random nodes. It must run its second argument when it ends. */
    void repeatCall(long meanGapNanos, BiConsumer<SimulatedLoop, Runnable> call) {
        cluster.connectClient((long) (scheduler.random.nextExponential() * meanGapNanos), ANY_MACHINE, loop -> {
            if (isActive) {
                pendingCallCount++;
                call.accept(loop, () -> pendingCallCount--);
                repeatCall(meanGapNanos, call);
            }
        });
    }

    /** Returns a hot key, sometimes both, and {@code coldCount} other keys. */
    List<String> drawKeys(int coldCount) {
        var shuffledKeys = new ArrayList<>(coldKeys);
        Collections.shuffle(shuffledKeys, scheduler.random);
        return Stream.concat(
                        scheduler.drawChance(0.3) ? hotKeys.stream() : Stream.of(scheduler.drawElement(hotKeys)),
                        shuffledKeys.stream().limit(coldCount))
                .toList();
    }

    private Write drawWrite() {
        if (scheduler.drawChance(0.2)) {
            return scenario.createPlainWrite(scheduler.drawElement(hotKeys));
        }
        // A debit fails for about half of a hot item's versions.
        return scenario.createTransaction(
                scheduler.random.nextInt(3),
                drawKeys(1).stream()
                        .map(key -> hotKeys.contains(key) && scheduler.drawChance(0.4)
                                ? Mutation.createDebit(key, 4)
                                : Scenario.createAppend(key))
                        .toList());
    }

    /** Resends {@code write} until it has an outcome. */
    void resolveWrite(Write write, Runnable onEnd) {
        cluster.<Result>repeatCall(
                ANY_MACHINE,
                (loop, answer) -> scenario.client.sendWrite(loop, write, answer),
                result -> RecordingClient.convertResult(result).isFinal(),
                _ -> onEnd.run());
    }

    /**
     * Starts the writers, and injects one fault in each round, after {@code startRound}. Ends once each kind of fault has
     * struck, a new leader has repeated an evaluation, and all {@code events} have occurred; and fails if they never do.
     */
    void runRounds(Runnable startRound, String... events) {
        repeatCall(MEAN_WRITE_GAP_NANOS, (_, onEnd) -> {
            writes.add(drawWrite());
            resolveWrite(writes.getLast(), onEnd);
        });
        observeFaultPoints();
        List<String> missingEvents = new ArrayList<>(List.of(events));
        missingEvents.add("conflictRule.SAME_EVALUATION");
        for (int round = 0; round < MAX_ROUND_COUNT && (round < faults.size() || !missingEvents.isEmpty()); round++) {
            startRound.run();
            scheduler.runFor(scheduler.random.nextLong(SECOND, 2 * SECOND));
            armedFault = faults.get(round % faults.size());
            scenario.waitUntil("a leader appends and evaluates a record", () -> armedFault == null);
            scheduler.runFor(DOWNTIME_NANOS + 100 * MILLISECOND);
            scenario.waitUntil("every replica is current", scenario.simulation.inspector::isEveryReplicaCurrent);
            missingEvents.removeIf(scheduler::hasRecordedEvent);
        }
        assertThat(missingEvents)
                .as("events that none of %d rounds has", MAX_ROUND_COUNT)
                .isEmpty();
        isActive = false;
        scenario.waitUntil("every call has ended", () -> pendingCallCount == 0);
    }

    private void observeFaultPoints() {
        cluster.faultPoints.armFault(
                (_, faultPoint, _) -> {
                    scheduler.addCoverage(faultPoint, 1);
                    pointListener.accept(faultPoint);
                    return armedFault != null && armedFault.faultPoint.equals(faultPoint);
                },
                machine -> {
                    Fault fault = Objects.requireNonNull(armedFault);
                    armedFault = null;
                    observeFaultPoints();
                    fault.action.accept(machine);
                });
    }
}
