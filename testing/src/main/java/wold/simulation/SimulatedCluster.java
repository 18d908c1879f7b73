package wold.simulation;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import wold.catalog.Catalog;
import wold.gateway.log.AccessLog;
import wold.item.ConflictMode;
import wold.item.Provisioning;
import wold.item.ShardRanges;
import wold.item.TableDefinition;
import wold.metadata.AccessKey;
import wold.metadata.MapStatus;
import wold.metadata.Seed;
import wold.metadata.TableUpdate;
import wold.node.NodeIdentity;
import wold.raft.RaftStatistics;
import wold.routing.Member;
import wold.routing.Topology;
import wold.runtime.Versions;
import wold.simulation.conflict.ConflictRules;
import wold.transaction.support.TransactionStatistics;

/** Three sites of machines that run the production node, and the network between them. */
public final class SimulatedCluster {
    /** How long anything may take once faults have stopped. */
    public static final long LIVENESS_TIMEOUT_NANOS = 60 * SECOND;

    public static final Predicate<SimulatedMachine> ANY_MACHINE = _ -> true;

    private static final long RETRY_NANOS = 20 * MILLISECOND;
    static final AccessKey ACCESS_KEY = new AccessKey("simulation", "simulation", true, true);

    /** A partition that cuts one site off in both directions. */
    private record Isolation(int site, long startNanos) implements BiPredicate<SimulatedMachine, SimulatedMachine> {
        @Override
        public boolean test(SimulatedMachine sender, SimulatedMachine receiver) {
            return (sender.site == site) != (receiver.site == site);
        }
    }

    public final Scheduler scheduler;
    public final SimulationSettings settings;
    public final ShardRanges ranges;
    public final List<SimulatedMachine> machines = new ArrayList<>();
    public final SimulatedNetwork network;
    public AccessLog.Sink accessLogSink = (_, callback) -> callback.completeWrite(true);
    public final FaultPoints faultPoints;

    /** Whether a background task is blocked on the stack. One at a time keeps the others from outlasting it. */
    boolean isPreempting;

    /** The {@code cluster_id} of the configuration. */
    public String clusterId = "simulation";

    /** The {@code initial_cluster_version} of the configuration. Set it before the first process starts. */
    public int initialVersion = Versions.SUPPORTED.max();

    /** Applies to the processes that start from now on. */
    public long keyRotationMillis = Long.MAX_VALUE;

    public final TimestampChecker timestamps = new TimestampChecker();

    public final ConflictRules conflictRules;

    /** The latest time that a process has read from its wall clock. */
    public final long[] maxWallMillisBySite = new long[Topology.SITE_COUNT];

    final WallClocks wallClocks = new WallClocks(this);

    private final List<Member> founders;

    SimulatedCluster(Scheduler scheduler, SimulationSettings settings, ShardRanges ranges) {
        this.ranges = ranges;
        this.scheduler = scheduler;
        this.settings = settings;
        network = new SimulatedNetwork(scheduler, machines, settings);
        faultPoints = new FaultPoints(scheduler);
        conflictRules = new ConflictRules(scheduler, settings.siteDelayNanos());
        for (int site = 0; site < Topology.SITE_COUNT; site++) {
            for (int count = settings.nodeCountBySite().get(site); count > 0; count--) {
                machines.add(
                        new SimulatedMachine(this, machines.size() + 1, site, count <= settings.gatewaysPerSite()));
            }
        }
        founders = machines.stream().map(machine -> machine.member).toList();
    }

    public SimulatedMachine addMachine(int site) {
        var machine = new SimulatedMachine(this, machines.size() + 1, site, false);
        machines.add(machine);
        return machine;
    }

    NodeIdentity createIdentity(SimulatedMachine machine) {
        List<Seed> seeds = machines.stream()
                .skip(founders.size())
                .filter(other -> !other.equals(machine))
                .map(other -> new Seed(other.getId(), other.member.peerAddress()))
                .toList();
        return new NodeIdentity(
                machine.member, founders, seeds, ranges, settings.replicaCount(), ACCESS_KEY, initialVersion);
    }

    /** Returns the machines that satisfy {@code filter} and are not destroyed. */
    public List<SimulatedMachine> listMachines(Predicate<SimulatedMachine> filter) {
        return machines.stream()
                .filter(machine -> !machine.isDestroyed() && filter.test(machine))
                .toList();
    }

    public List<SimulatedMachine> listSite(int site) {
        return listMachines(machine -> machine.site == site);
    }

    public List<SimulatedLoop> listLoops() {
        var loops = new ArrayList<SimulatedLoop>();
        for (SimulatedMachine machine : machines) {
            SimulatedProcess process = machine.getProcess();
            if (process != null && process.hasNode()) {
                loops.addAll(process.loops);
            }
        }
        return loops;
    }

    /** Cuts a site off, and returns the action that reconnects it. */
    public Runnable isolateSite(int site) {
        return addPartition(new Isolation(site, scheduler.getNanos()));
    }

    /** Returns the action that removes the partition. */
    public Runnable addPartition(BiPredicate<SimulatedMachine, SimulatedMachine> partition) {
        network.partitions.add(partition);
        return () -> network.partitions.remove(partition);
    }

    boolean isIsolatedSince(int site, long startNanos) {
        for (var partition : network.partitions) {
            if (partition instanceof Isolation isolation
                    && isolation.site() == site
                    && isolation.startNanos() < startNanos) {
                return true;
            }
        }
        return false;
    }

    /** After the delay, passes {@code client} a random loop of a running machine, as soon as there is one. */
    public void connectClient(long delayNanos, Predicate<SimulatedMachine> filter, Consumer<SimulatedLoop> client) {
        scheduler.scheduleTask(delayNanos, () -> {
            List<SimulatedLoop> loops = listLoops();
            loops.removeIf(loop -> loop.process.getRemainingPauseNanos() > 0 || !filter.test(loop.process.machine));
            if (loops.isEmpty()) {
                connectClient(RETRY_NANOS, filter, client);
            } else {
                client.accept(scheduler.drawElement(loops));
            }
        });
    }

    /** Repeats {@code call} through random loops until its answer is accepted, while the simulation runs. */
    public <T> void repeatCall(
            Predicate<SimulatedMachine> filter,
            BiConsumer<SimulatedLoop, Consumer<T>> call,
            Predicate<T> isAccepted,
            Consumer<T> callback) {
        connectClient(
                scheduler.random.nextLong(RETRY_NANOS),
                filter,
                loop -> call.accept(loop, answer -> {
                    if (isAccepted.test(answer)) {
                        callback.accept(answer);
                    } else {
                        repeatCall(filter, call, isAccepted, callback);
                    }
                }));
    }

    /** Runs the simulation until {@code operation} calls back, and returns what it passes. */
    public <T> T awaitResult(Supplier<String> description, Consumer<Consumer<T>> operation) {
        var results = new ArrayList<T>();
        operation.accept(results::add);
        scheduler.runUntil(LIVENESS_TIMEOUT_NANOS, () -> !results.isEmpty(), description);
        return results.getFirst();
    }

    /** Repeats a catalog call until the metadata group answers, and passes on the loop's catalog with the answer. */
    public void callCatalog(BiConsumer<Catalog, Consumer<MapStatus>> call, BiConsumer<Catalog, MapStatus> callback) {
        connectClient(RETRY_NANOS, ANY_MACHINE, loop -> {
            Catalog catalog = loop.getNodeLoop().getCatalog();
            loop.startCall(answer -> call.accept(catalog, answer), MapStatus.UNAVAILABLE, status -> {
                scheduler.recordEvent("result.catalog." + status, loop);
                if (status == MapStatus.UNAVAILABLE) {
                    callCatalog(call, callback);
                } else {
                    callback.accept(catalog, status);
                }
            });
        });
    }

    /** Runs the simulation until the table exists. */
    public TableDefinition awaitTable(TableDefinition definition) {
        return awaitResult(
                () -> "table=" + definition.name() + " was not created", callback -> createTable(definition, callback));
    }

    public void createTable(String name, Consumer<TableDefinition> callback) {
        createTable(ItemModel.createDefinition(name), callback);
    }

    private void createTable(TableDefinition definition, Consumer<TableDefinition> callback) {
        String name = definition.name();
        callCatalog((catalog, answer) -> catalog.createTable(definition, answer), (catalog, status) -> {
            TableDefinition table = catalog.getTable(name);
            callback.accept(Objects.requireNonNull(table, () -> "no table=" + name + " after " + status));
        });
    }

    public void setConflictMode(TableDefinition table, ConflictMode mode, Runnable callback) {
        callCatalog(
                (catalog, answer) -> catalog.updateTable(
                        table, new TableUpdate.Settings(null, mode, null, null, Provisioning.NONE), _ -> {}, answer),
                (_, _) -> {
                    scheduler.recordEvent("table.conflictMode." + mode, table.name());
                    callback.run();
                });
    }

    /** Adds the counters of a process to the coverage, when it stops or the simulation ends. */
    void addStatistics(SimulatedProcess process) {
        if (!process.hasNode()) {
            return;
        }
        for (SimulatedLoop loop : process.loops) {
            RaftStatistics raft = loop.getNodeLoop().getRaft().getStatistics();
            scheduler.addCoverage("raft.election", raft.electionCount());
            scheduler.addCoverage("raft.retransmission", raft.retransmissionCount());
            scheduler.addCoverage("raft.installedSnapshot", raft.installedSnapshotCount());
            TransactionStatistics transactions =
                    loop.getNodeLoop().getTransactions().getStatistics();
            scheduler.addCoverage("transaction.abandoned", transactions.abandonedCount());
            scheduler.addCoverage("transaction.conflict", transactions.conflictCount());
        }
    }
}
