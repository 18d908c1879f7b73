package wold.simulation;

import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedCluster.LIVENESS_TIMEOUT_NANOS;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.history.Condition;
import wold.history.Mutation;
import wold.item.ShardRanges;
import wold.item.TableDefinition;
import wold.routing.Topology;
import wold.simulation.fault.DuplicateNodeFault;
import wold.simulation.fault.FaultDriver;
import wold.simulation.fault.FaultPlan;
import wold.simulation.fault.ForeignDiskFault;
import wold.simulation.fault.MemorySnapshotFault;
import wold.simulation.fault.MoveDiskLossFault;
import wold.simulation.fault.OutageRestartFault;
import wold.simulation.fault.RandomRanges;
import wold.simulation.fault.SpareMachineFault;
import wold.simulation.fault.SplitDriver;
import wold.simulation.fault.UpgradeDriver;
import wold.simulation.workload.ConflictModeDriver;
import wold.simulation.workload.HttpWorkload;
import wold.simulation.workload.IndexChurn;
import wold.simulation.workload.RandomWorkload;
import wold.simulation.workload.SnapshotWorkload;
import wold.simulation.workload.StreamWorkload;
import wold.transaction.support.TransactionStatistics;

/** One seed: a safety phase under random faults, then a liveness phase without them, then the audit. */
final class SeedRunner {
    /**
     * How a seed ended.
     *
     * @param traceHash covers the time of every event and the bytes of every frame
     */
    record Report(
            long seed,
            long traceHash,
            Map<String, Long> coverage,
            @Nullable Throwable failure) {}

    private final Scheduler scheduler;
    private final long seed;
    private final FaultPlan plan;
    private final RandomRanges randomRanges;
    private final SplitDriver splitDriver;
    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final boolean hasStreams;
    private final boolean changesIndexes;

    private SeedRunner(Scheduler scheduler, long seed) {
        this.scheduler = scheduler;
        this.seed = seed;
        plan = FaultPlan.drawPlan(scheduler);
        var settings = SimulationSettings.drawSettings(scheduler, plan.changesMembers());
        randomRanges = new RandomRanges(seed);
        splitDriver = new SplitDriver(seed);
        ShardRanges ranges = randomRanges.drawInitialRanges(settings.shardCount());
        scheduler.printTrace(() -> plan + "\n" + settings + "\n" + ranges);
        simulation = new Simulation(scheduler, settings, ranges);
        simulation.indexes = seed % 4 == 0
                ? IndexModel.INDEXES
                : seed % 8 == 2 ? IndexModel.GLOBAL_INDEXES.subList((int) (seed / 24 % 3), 3) : List.of();
        changesIndexes = seed % 8 == 6;
        simulation.client.followsIndexChanges = changesIndexes;
        cluster = simulation.cluster;
        cluster.initialVersion = UpgradeDriver.selectInitialVersion(seed);
        hasStreams = seed % 5 < 2;
        // Splits depend on seed % 3.
        if (seed / 3 % 3 == 0) {
            cluster.keyRotationMillis = 2000L << Math.floorMod(seed, 4);
        }
        if (seed % 5 == 0) {
            cluster.machines.forEach(machine -> machine.periodNanos = settings.tickNanos());
        }
        cluster.network.hasDuplicates = plan.hasDuplicates();
        cluster.network.inSiteDelayNanos = scheduler.drawElement(List.of(0L, 0L, 0L, 2L, 8L)) * Scheduler.MILLISECOND;
    }

    /** A seed whose slow transfers exceed the timeout must also pass its replay; see {@link QuiescenceCheck}. */
    static Report runSeed(long seed, @Nullable PrintStream traceOutput) {
        var runner = new SeedRunner(new Scheduler(seed, traceOutput), seed);
        runner.simulation.quiescence.allowsSlowTransfers = true;
        Report report = runner.runAndReport();
        long overrunNanos = runner.simulation.quiescence.getFirstOverrunNanos();
        if (report.failure() != null || overrunNanos == QuiescenceCheck.NEVER_NANOS) {
            return report;
        }
        var replay = new SeedRunner(new Scheduler(seed, traceOutput), seed);
        replay.simulation.quiescence.productionLimitsNanos = overrunNanos;
        replay.scheduler.addCoverage("quiescence.replayedWithProductionLimits", 1);
        return replay.runAndReport();
    }

    private Report runAndReport() {
        Throwable failure = null;
        try {
            runPhases();
        } catch (RuntimeException | AssertionError exception) {
            failure = exception;
            scheduler.printTrace(() -> "failed with" + simulation.inspector.describeCluster());
        }
        cluster.faultPoints.reportCoverage();
        scheduler.addCoverage("virtualSeconds", Math.round((double) scheduler.getNanos() / Scheduler.SECOND));
        return new Report(seed, scheduler.getTraceHash(), scheduler.getCoverage(), failure);
    }

    private void runPhases() {
        List<TableDefinition> tables = new ArrayList<>(List.of(simulation.startCluster()));
        if (scheduler.random.nextBoolean()) {
            tables.add(simulation.createTable("second"));
        }
        var conflictModes = new ConflictModeDriver(cluster);
        simulation.pipelinedTables.addAll(conflictModes.startChanges(tables));
        var workload = new RandomWorkload(cluster, simulation.client, tables);
        var operator = new SimulatedOperator(cluster, simulation.inspector);
        var faults = new FaultDriver(cluster, plan, simulation.inspector, operator);
        var snapshots = new SnapshotWorkload(cluster, simulation.client, tables.getFirst());
        List<HttpWorkload> httpWorkloads = new ArrayList<>(HttpWorkload.drawWorkloads(cluster));
        if (hasStreams) {
            httpWorkloads.add(new StreamWorkload(cluster, tables));
        }
        httpWorkloads.forEach(HttpWorkload::startClients);
        workload.startClients();
        var indexes = new IndexChurn(cluster);
        tables.stream().filter(_ -> changesIndexes).forEach(indexes::startChanges);
        snapshots.startClients();
        faults.scheduleNextFault();
        randomRanges.scheduleWrongTables(cluster, scheduler.getNanos() + plan.safetyPhaseNanos());
        splitDriver.scheduleSplits(cluster, scheduler.getNanos() + plan.safetyPhaseNanos());
        UpgradeDriver.scheduleFinalization(cluster, seed, plan.safetyPhaseNanos());
        scheduler.runFor(plan.safetyPhaseNanos()
                + (cluster.settings.hasShortTokenWindow() ? cluster.settings.getTokenWindowNanos() : 0));

        scheduler.printTrace(() -> "== liveness phase");
        faults.stopFaults();
        simulation.firstFaultNanos = faults.getFirstFaultNanos();
        if (!plan.losesMachines() && !plan.changesMembers()) {
            injectFinalFault(workload, tables.getFirst());
        }
        httpWorkloads.forEach(HttpWorkload::stopClients);
        workload.stopClients();
        conflictModes.stopChanges();
        indexes.stopChanges();
        snapshots.stopClients();
        scheduler.runUntil(LIVENESS_TIMEOUT_NANOS, workload::isIdle, () -> "a request has no outcome");
        simulation.quiescence.waitForTransfers(() -> Optional.of(operator.getLeavingMachines())
                .filter(machines -> !machines.isEmpty())
                .map(machines -> "nodes=" + machines + " were not removed"));
        scheduler.runUntil(LIVENESS_TIMEOUT_NANOS, indexes::isIdle, () -> "an index is neither active nor deleted");
        writeEveryKey(workload);
        workload.replayTokens();
        scheduler.runUntil(LIVENESS_TIMEOUT_NANOS, workload::isIdle, () -> "a replayed token has no outcome");
        snapshots.takeFinalSnapshot();
        cluster.wallClocks.allowRepair();
        scheduler.runUntil(
                LIVENESS_TIMEOUT_NANOS,
                () -> httpWorkloads.stream().allMatch(HttpWorkload::isIdle),
                () -> "an HTTP call has no outcome");
        httpWorkloads.forEach(HttpWorkload::stopBackgroundWork);
        simulation.auditCluster();
        indexes.checkRejections(simulation.client.indexRejections);
        httpWorkloads.forEach(HttpWorkload::auditTable);
        if (cluster.settings.hasShortTokenWindow() && scheduler.drawChance(0.2)) {
            cluster.wallClocks.advancePastSignedRecords();
            scheduler.runUntil(
                    LIVENESS_TIMEOUT_NANOS,
                    () -> simulation.inspector.sumStatistic(TransactionStatistics::ledgerEntryCount) == 0,
                    () -> "ledger entries did not expire");
            scheduler.recordEvent("ledger.emptied", "");
        }
        cluster.listLoops().stream().map(loop -> loop.process).distinct().forEach(cluster::addStatistics);
    }

    /** Draws at most one of the faults that the protocol tolerates only in an otherwise healthy cluster. */
    private void injectFinalFault(RandomWorkload workload, TableDefinition table) {
        if (scheduler.drawChance(0.15)) {
            injectIfHealthy(MemorySnapshotFault::injectFault);
        } else if (scheduler.drawChance(0.15)) {
            injectIfHealthy(SpareMachineFault::injectFault);
        } else if (scheduler.drawChance(0.15)) {
            injectIfHealthy(DuplicateNodeFault::injectFault);
        } else if (scheduler.drawChance(0.15)) {
            injectIfHealthy(_ -> MoveDiskLossFault.injectFault(cluster, simulation.inspector));
        } else if (scheduler.drawChance(0.1)) {
            injectIfHealthy(ForeignDiskFault::injectFault);
        } else if (scheduler.drawChance(0.2)) {
            injectIfHealthy(_ -> OutageRestartFault.injectFault(cluster, site -> probeOutage(workload, table, site)));
        }
    }

    /** Commits on every shard while the clients write other keys, and then shows that none of their keys stays marked. */
    private void probeOutage(RandomWorkload workload, TableDefinition table, int site) {
        writeKeys(
                workload,
                simulation.client.model.addKeyPerShard(table, SplitDriver.findNewestRanges(cluster), "probe"),
                site);
        // No promise lets a transaction on all keys win against a stream of small ones.
        workload.runWithoutNewWrites(() -> writeKeys(workload, workload.getKeys(), site));
    }

    private void injectIfHealthy(Consumer<SimulatedCluster> fault) {
        scheduler.runFor(SECOND
                + cluster.listLoops().stream()
                        .mapToLong(loop -> loop.process.getRemainingPauseNanos())
                        .max()
                        .orElse(0));
        if (simulation.inspector.isEveryReplicaCurrent()) {
            fault.accept(cluster);
        }
    }

    /** Commits a write of all keys through each remaining site, so no shard is stuck and no item stays marked. */
    private void writeEveryKey(RandomWorkload workload) {
        for (int site = 0; site < Topology.SITE_COUNT; site++) {
            if (!cluster.listSite(site).isEmpty()) {
                writeKeys(workload, workload.getKeys(), site);
            }
        }
    }

    private void writeKeys(RandomWorkload workload, List<String> keys, int site) {
        List<Mutation> mutations = keys.stream()
                .map(key -> Mutation.createAppend(key, 1, new Condition.Always()))
                .toList();
        simulation.commitTransaction(site, mutations, workload::createRequestId);
    }
}
