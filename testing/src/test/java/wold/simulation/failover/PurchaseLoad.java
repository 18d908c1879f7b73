package wold.simulation.failover;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import wold.client.RetryPolicy;
import wold.client.RetryPolicy.Failure;
import wold.history.Condition;
import wold.history.Mutation;
import wold.item.Digest;
import wold.item.TableDefinition;
import wold.load.AdmissionPolicy;
import wold.load.Refusal;
import wold.node.NodeSettings;
import wold.routing.Topology;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedLoop;
import wold.simulation.SimulatedMachine;
import wold.simulation.Simulation;
import wold.simulation.SimulationSettings;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Result;

/**
 * The purchase workload on machines with a CPU cost. Each transaction has an account and a merchant, and 2% go to merchants
 * with 10 transactions/s each. Clients retry as the client library does, and avoid a node that was unavailable.
 */
final class PurchaseLoad {
    /** Divided by the rate of one leader, this gives the step cost at which that rate is 70% of its capacity. */
    private static final long STEP_NANOS_PER_SECOND = 60 * MILLISECOND;

    private static final int SHARD_COUNT = 48;
    private static final int KEY_COUNT = 100_000;
    private static final double HOT_SHARE = 0.02;
    private static final int RATE_PER_HOT_MERCHANT = 10;
    private static final long AVOIDANCE_NANOS = SECOND;

    /** The transactions that arrived in one phase. The counts are complete 1 s after its end. */
    static final class Phase {
        int arrivalCount;
        int ordinaryLateCount;
        int hotLateCount;
        int refusalCount;
        long maxOrdinaryLatencyNanos;
        long totalLatencyNanos;
    }

    private record Purchase(Phase phase, int site, boolean isHot, List<Operation> operations, long arrivalNanos) {}

    final Scheduler scheduler;
    final Simulation simulation;
    final SimulatedCluster cluster;
    final int ratePerSecond;

    private final List<Operation> checks;
    private final int[] inFlightCountByNodeId;
    private final long[] avoidUntilNanosByNodeId;

    PurchaseLoad(long seed, int nodesPerSite, int ratePerSecond) {
        this(seed, SimulationSettings.createStandard(nodesPerSite, SHARD_COUNT, 1, 1), ratePerSecond);
    }

    PurchaseLoad(long seed, SimulationSettings simulationSettings, int ratePerSecond) {
        this.ratePerSecond = ratePerSecond;
        int nodesPerSite = simulationSettings.nodeCountBySite().getFirst();
        scheduler = new Scheduler(seed, null);
        simulation = new Simulation(scheduler, simulationSettings);
        cluster = simulation.cluster;
        // With the simulator's usual write buffer, checkpoints would be the bottleneck. Large clusters have little load
        // per node.
        int memoryBytes = (nodesPerSite > 8 ? 2 : 32) << 20;
        cluster.machines.forEach(machine -> machine.adjustSettings = settings -> new NodeSettings(
                settings.transport(),
                settings.forwarding(),
                settings.storage().withMemoryBytes(memoryBytes),
                settings.raft(),
                settings.transaction(),
                settings.placement()));
        TableDefinition table = simulation.startCluster();
        scheduler.runFor(5 * SECOND);
        cluster.machines.forEach(
                machine -> machine.stepCostNanos = STEP_NANOS_PER_SECOND * nodesPerSite / ratePerSecond);
        inFlightCountByNodeId = new int[cluster.machines.size() + 1];
        avoidUntilNanosByNodeId = new long[cluster.machines.size() + 1];
        // A check takes the same mark as a write, and its item does not grow.
        checks = IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> simulation.client.model.addKey(table, "item-" + index, 0))
                .map(key -> simulation.client.model.createOperation(
                        0, Mutation.createCheck(key, new Condition.Absent()), false))
                .toList();
    }

    Phase runPhase(long durationNanos) {
        return runPhase(durationNanos, 1);
    }

    /** Multiplies the rate by {@code loadFactor}, and keeps that of each hot merchant. */
    Phase runPhase(long durationNanos, double loadFactor) {
        var phase = new Phase();
        int hotCount = Math.max(1, (int) (ratePerSecond * HOT_SHARE / RATE_PER_HOT_MERCHANT));
        long endNanos = scheduler.getNanos() + durationNanos;
        while (scheduler.getNanos() < endNanos) {
            boolean isHot = scheduler.random.nextDouble() < HOT_SHARE / loadFactor;
            int merchantIndex =
                    isHot ? scheduler.random.nextInt(hotCount) : scheduler.random.nextInt(hotCount, KEY_COUNT / 2);
            List<Operation> operations =
                    List.of(checks.get(scheduler.random.nextInt(KEY_COUNT / 2, KEY_COUNT)), checks.get(merchantIndex));
            var purchase = new Purchase(
                    phase, phase.arrivalCount++ % Topology.SITE_COUNT, isHot, operations, scheduler.getNanos());
            addLateCount(purchase, 1);
            sendRequest(purchase, createToken(), 0);
            scheduler.runFor((long) (scheduler.random.nextExponential() * SECOND / ratePerSecond / loadFactor));
        }
        return phase;
    }

    /** Returns the late transactions of {@code phase} divided by the rate. */
    double getLateSeconds(Phase phase) {
        return (double) (phase.ordinaryLateCount + phase.hotLateCount) / ratePerSecond;
    }

    /** Returns the elections of the running processes. */
    long countElections() {
        return countElections(cluster);
    }

    static long countElections(SimulatedCluster cluster) {
        return cluster.listMachines(SimulatedMachine::isRunning).stream()
                .flatMap(machine -> machine.getProcess().loops.stream())
                .mapToLong(loop -> loop.getNodeLoop().getRaft().getStatistics().electionCount())
                .sum();
    }

    int countLeaders(int site) {
        return cluster.listSite(site).stream()
                .mapToInt(PurchaseLoad::countLeaders)
                .sum();
    }

    static int countLeaders(SimulatedMachine machine) {
        return machine.isRunning()
                ? machine.getProcess().loops.getFirst().getNodeLoop().getRaft().getLeaderCount()
                : 0;
    }

    private static void addLateCount(Purchase purchase, int count) {
        purchase.phase.hotLateCount += purchase.isHot ? count : 0;
        purchase.phase.ordinaryLateCount += purchase.isHot ? 0 : count;
    }

    private Digest createToken() {
        return new Digest(scheduler.random.nextLong(), scheduler.random.nextLong());
    }

    private void sendRequest(Purchase purchase, Digest token, int retryCount) {
        SimulatedMachine machine = selectMachine(purchase);
        SimulatedLoop loop = machine.getProcess().loops.getFirst();
        AdmissionPolicy policy = loop.getNodeLoop().getLoadControl().getPolicy();
        Refusal refusal = policy.checkRank(false, inFlightCountByNodeId[machine.getId()]);
        loop.chargeCpu(refusal == null ? machine.stepCostNanos : machine.stepCostNanos / 10);
        inFlightCountByNodeId[machine.getId()]++;
        loop.<Result>startCall(
                answer -> {
                    if (refusal == null) {
                        loop.getDatabase().writeTransaction(token, token, purchase.operations, answer);
                    } else {
                        answer.accept(new Result.Refused(refusal));
                    }
                },
                new Result.Unknown(),
                result -> {
                    inFlightCountByNodeId[machine.getId()]--;
                    handleResult(purchase, token, retryCount, machine, policy, result);
                });
        policy.clearRank();
    }

    private SimulatedMachine selectMachine(Purchase purchase) {
        List<SimulatedMachine> running = cluster.listMachines(SimulatedMachine::isRunning);
        List<SimulatedMachine> available = running.stream()
                .filter(machine -> scheduler.getNanos() >= avoidUntilNanosByNodeId[machine.getId()])
                .toList();
        List<SimulatedMachine> nearest = available.stream()
                .filter(machine -> machine.site == purchase.site)
                .toList();
        return scheduler.drawElement(!nearest.isEmpty() ? nearest : !available.isEmpty() ? available : running);
    }

    private void handleResult(
            Purchase purchase,
            Digest token,
            int retryCount,
            SimulatedMachine machine,
            AdmissionPolicy policy,
            Result result) {
        boolean isThrottled = result instanceof Result.Refused refused && refused.refusal() != null;
        policy.recordResponse(isThrottled);
        long elapsedNanos = scheduler.getNanos() - purchase.arrivalNanos;
        if (result instanceof Result.Committed) {
            addLateCount(purchase, elapsedNanos <= SECOND ? -1 : 0);
            purchase.phase.totalLatencyNanos += elapsedNanos;
            purchase.phase.maxOrdinaryLatencyNanos =
                    Math.max(purchase.phase.maxOrdinaryLatencyNanos, purchase.isHot ? 0 : elapsedNanos);
        } else if (result instanceof Result.Cancelled cancelled) {
            retryRequest(purchase, token, retryCount, Failure.CONFLICT, cancelled.retryAfterMillis());
        } else if (result instanceof Result.InProgress) {
            retryRequest(purchase, token, retryCount, Failure.IN_PROGRESS, RetryPolicy.NO_HINT);
        } else if (isThrottled) {
            purchase.phase.refusalCount++;
            retryRequest(purchase, token, retryCount, Failure.THROTTLED, policy.getRetryHintMillis());
        } else {
            avoidUntilNanosByNodeId[machine.getId()] = scheduler.getNanos() + AVOIDANCE_NANOS;
            retryRequest(purchase, token, retryCount, Failure.UNAVAILABLE, RetryPolicy.NO_HINT);
        }
    }

    private void retryRequest(Purchase purchase, Digest token, int retryCount, Failure failure, int hintMillis) {
        long elapsedMillis = (scheduler.getNanos() - purchase.arrivalNanos) / MILLISECOND;
        if (RetryPolicy.DEFAULT.decideRetry(failure, retryCount, hintMillis, elapsedMillis, scheduler.random)
                        instanceof RetryPolicy.Retry(int delayMillis, boolean newToken)
                && (failure != Failure.THROTTLED || elapsedMillis + delayMillis < 1000)) {
            scheduler.scheduleTask(
                    delayMillis * MILLISECOND,
                    () -> sendRequest(purchase, newToken ? createToken() : token, retryCount + 1));
        }
    }
}
