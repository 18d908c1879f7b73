package wold.simulation.fault;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedCluster.ANY_MACHINE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import wold.raft.log.CommitWitness;
import wold.routing.Topology;
import wold.simulation.ClusterInspector;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedDisk;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork;
import wold.simulation.SimulatedOperator;
import wold.simulation.SimulatedProcess;
import wold.simulation.fault.FaultPlan.Fault;

/**
 * Injects the faults of a {@link FaultPlan} at random times and at named fault points, and ends them.
 *
 * <p>The protocol survives any number of crashes and reboots, but the loss of acknowledged data in one site at a time
 * only. So disks are damaged in one site, which changes only while every replica is known to be current.
 * The disks of several sites are only unmounted, and return unchanged.
 */
public final class FaultDriver {
    private static final long MIN_DURATION_NANOS = 10 * MILLISECOND;
    private static final long FOCUSED_ODDS = 8;
    private static final double FOLLOW_UP_PROBABILITY = 0.25;
    private static final int STORM_LEADER_COUNT = 6;
    private static final long MAX_CLOCK_JUMP_MILLIS = 3_600_000;

    /** Linux slews a clock by up to a tenth, which is 1 ms in this time. */
    private static final long SLEW_STEP_NANOS = 10 * MILLISECOND;

    private record DiskCopy(SimulatedDisk.Image image, Runnable restoreMarker) {}

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final FaultPlan plan;
    private final ClusterInspector inspector;
    private final NetworkFaults networkFaults;
    private final SimulatedOperator operator;
    private final Map<Integer, DiskCopy> copyByNodeId = new HashMap<>();
    private final List<Runnable> pendingRepairs = new ArrayList<>();
    private int damagedSite;
    private boolean active = true;
    private boolean hasUnmountedDisks;
    private long firstFaultNanos = Long.MAX_VALUE;

    public FaultDriver(
            SimulatedCluster cluster, FaultPlan plan, ClusterInspector inspector, SimulatedOperator operator) {
        this.cluster = cluster;
        this.scheduler = cluster.scheduler;
        this.plan = plan;
        this.inspector = inspector;
        this.networkFaults = new NetworkFaults(cluster);
        this.operator = operator;
        this.damagedSite = scheduler.random.nextInt(Topology.SITE_COUNT);
    }

    /** Injects faults until {@link #stopFaults}. */
    public void scheduleNextFault() {
        scheduler.scheduleTask(scheduler.random.nextLong(2 * plan.meanGapNanos()), () -> {
            if (!active || plan.faults().isEmpty()) {
                return;
            }
            Fault fault = scheduler.drawElement(plan.faults());
            if (scheduler.drawChance(plan.faultPointProbability()) && !cluster.faultPoints.isArmed()) {
                // The chance falls with the hits, so that frequent points do not take all faults.
                long maxOdds = plan.faultPointPrefix().isEmpty() ? Long.MAX_VALUE : FOCUSED_ODDS;
                cluster.faultPoints.armFault(
                        (_, name, hitCount) -> name.startsWith(plan.faultPointPrefix())
                                && scheduler.random.nextLong(Math.min(2 * hitCount, maxOdds)) == 0,
                        machine -> injectFault(fault, machine));
            } else {
                injectFault(fault, drawMachine());
            }
            scheduleNextFault();
        });
    }

    /** Ending the faults counts as one, since it can destroy a site. */
    public long getFirstFaultNanos() {
        return firstFaultNanos;
    }

    /** Ends every fault and starts every machine that is not destroyed. */
    public void stopFaults() {
        active = false;
        firstFaultNanos = Math.min(firstFaultNanos, scheduler.getNanos());
        cluster.faultPoints.disarmFault();
        if (plan.losesSite()) {
            scheduler.recordEvent("fault.DESTROY_SITE", damagedSite);
            cluster.listSite(damagedSite).forEach(SimulatedMachine::destroyMachine);
        }
        if (plan.losesMachines()) {
            operator.discardPinsOfDestroyedPartners();
        }
        pendingRepairs.forEach(Runnable::run);
        pendingRepairs.clear();
        for (SimulatedMachine machine : cluster.listMachines(ANY_MACHINE)) {
            machine.disk.failNextSync = false;
            machine.startProcess();
        }
    }

    private void injectFault(Fault fault, SimulatedMachine machine) {
        long durationNanos = scheduler.drawLogUniform(MIN_DURATION_NANOS, plan.maxDurationNanos());
        if (scheduler.random.nextBoolean()) {
            durationNanos = scheduler.random.nextLong(MIN_DURATION_NANOS, plan.maxDurationNanos());
        }
        firstFaultNanos = Math.min(firstFaultNanos, scheduler.getNanos());
        scheduler.recordEvent("fault." + fault, machine + " for " + durationNanos / MILLISECOND + " ms");
        injectFault(fault, machine, durationNanos);
        if (scheduler.drawChance(FOLLOW_UP_PROBABILITY)) {
            // A second fault while the machine still recovers from the first.
            scheduler.scheduleTask(durationNanos + scheduler.drawLogUniform(MILLISECOND, 200 * MILLISECOND), () -> {
                if (active && !machine.isDestroyed()) {
                    injectFault(scheduler.drawElement(plan.faults()), machine);
                }
            });
        }
    }

    private void injectFault(Fault fault, SimulatedMachine machine, long durationNanos) {
        switch (fault) {
            case KILL -> drawGroup(machine).forEach(target -> target.killProcess(drawDowntime(durationNanos)));
            case GRACEFUL_STOP -> drawGroup(machine).forEach(target -> stopGracefully(target, durationNanos));
            case POWER_LOSS ->
                drawGroup(machine).stream()
                        .filter(this::mayLoseMarker)
                        .forEach(target -> target.cutPower(drawDowntime(durationNanos)));
            case PAUSE -> drawGroup(machine).forEach(target -> pauseProcess(target, durationNanos));
            case REPEATED_PAUSE -> pauseRepeatedly(machine, durationNanos);
            case SUSPEND ->
                drawGroup(machine).stream()
                        .filter(this::mayLoseMarker)
                        .forEach(target -> suspendMachine(target, durationNanos));
            case STARVED_CPU -> drawGroup(machine).forEach(target -> starveProcessor(target, durationNanos));
            case ISOLATE_SITE -> scheduleRepair(durationNanos, cluster.isolateSite(machine.site));
            case PARTITION -> scheduleRepair(durationNanos, networkFaults.cutOff(drawGroup(machine)));
            case ONE_WAY_PARTITION -> scheduleRepair(durationNanos, networkFaults.cutOneWay(drawGroup(machine)));
            case LINK_FAILURES -> scheduleRepair(durationNanos, networkFaults.cutRandomLinks());
            case NETWORK_NOISE -> scheduleRepair(2 * durationNanos, networkFaults.addNoise());
            case PACKET_LOSS -> scheduleRepair(2 * durationNanos, networkFaults.addPacketLoss());
            case MESSAGE_TYPE_FILTER -> filterMessageTypes(2 * durationNanos);
            case SHARD_FILTER -> scheduleRepair(2 * durationNanos, networkFaults.filterShard(machine));
            case STALE_LEADER -> cutOffLeader(machine, 2 * durationNanos);
            case ELECTION_STORM -> {
                scheduleRepair(2 * durationNanos, networkFaults.dropAppends());
                killSuccessiveLeaders(machine, STORM_LEADER_COUNT);
            }
            case QUORUM_SWITCH -> switchQuorum(machine.site, durationNanos);
            case PINNED_OUTAGE -> rebootInPinnedOutage(machine, durationNanos);
            case SLOW_DISK -> drawGroup(machine).forEach(target -> slowDownDisk(target, durationNanos));
            case CRASH_WITH_UNSYNCED_LOG -> crashWithUnsyncedLog(machine, durationNanos);
            case FULL_DISK -> drawGroup(machine).forEach(target -> fillDisk(target, durationNanos));
            case FAILED_SYNC -> machine.disk.failNextSync = mayLoseMarker(machine);
            case OLD_DISK -> copyOrRestoreDisk(machine, durationNanos);
            case EMPTY_DISK -> damageDisk(machine, durationNanos, this::eraseDisk);
            case CORRUPT_DISK -> damageDisk(machine, durationNanos, target -> target.disk.corruptContents());
            case UNMOUNTED_DISKS -> unmountDisks(machine, durationNanos, false);
            case UNMOUNTED_DISKS_WITHOUT_WITNESSES -> unmountDisks(machine, durationNanos, true);
            case CLOCK_JUMP ->
                machine.wallOffsetMillis += scheduler.random.nextLong(-MAX_CLOCK_JUMP_MILLIS, MAX_CLOCK_JUMP_MILLIS);
            case CLOCK_SLEW -> slewWallClock(machine, scheduler.random.nextBoolean() ? 1 : -1);
            case ADD_NODE -> operator.addNode(machine.site);
            case REMOVE_NODE -> operator.removeNode(machine);
            case REPLACE_NODE -> operator.replaceNode(scheduler.drawElement(cluster.listSite(damagedSite)));
        }
    }

    /** A power loss deletes the marker, and so does the node after a failed sync. A suspension invalidates it. */
    private boolean mayLoseMarker(SimulatedMachine machine) {
        return !plan.losesMachines() || (plan.losesSite() && machine.site == damagedSite);
    }

    /** With a short token window, some outages outlast it, so that entries would expire in flight. */
    private void filterMessageTypes(long durationNanos) {
        if (cluster.settings.hasShortTokenWindow() && scheduler.random.nextBoolean()) {
            scheduleRepair(durationNanos + cluster.settings.getTokenWindowNanos(), networkFaults.dropProtocolTypes());
        } else {
            scheduleRepair(durationNanos, networkFaults.filterMessageTypes());
        }
    }

    /** Cuts one shard's leader off from its followers only, so that it keeps answering while they elect another. */
    private void cutOffLeader(SimulatedMachine machine, long durationNanos) {
        int groupCount = SplitDriver.findNewestRanges(cluster).getGroupCount();
        int firstShard = scheduler.random.nextInt(groupCount);
        for (int offset = 0; offset < groupCount; offset++) {
            int shard = (firstShard + offset) % groupCount;
            if (machine.equals(inspector.findLeader(shard))) {
                scheduleRepair(durationNanos, networkFaults.cutOffLeader(machine, shard));
                return;
            }
        }
    }

    /** Hands leadership off as a terminated node does, and exits whether or not that has finished. */
    private void stopGracefully(SimulatedMachine machine, long durationNanos) {
        SimulatedProcess process = machine.getProcess();
        if (process != null) {
            process.loops.forEach(
                    loop -> loop.execute(() -> loop.getNodeLoop().getRaft().beginShutdown()));
            if (!plan.losesMachines()) {
                OutageRestartFault.pinQuorums(machine, durationNanos / 2);
            }
            process.scheduleTask(durationNanos / 2, () -> machine.killProcess(durationNanos / 2));
        }
    }

    /** Kills each new leader within about a round trip, which leaves logs with conflicting tails of many terms. */
    private void killSuccessiveLeaders(SimulatedMachine machine, int remainingCount) {
        long maxDelayNanos = 3 * Collections.max(cluster.settings.siteDelayNanos()) + cluster.settings.tickNanos();
        scheduler.scheduleTask(scheduler.random.nextLong(maxDelayNanos), () -> {
            if (active) {
                machine.killProcess(scheduler.random.nextLong(4 * maxDelayNanos));
            }
            if (active && remainingCount > 1) {
                cluster.faultPoints.armFault(
                        (_, name, _) -> name.equals("raft.afterElection"),
                        leader -> killSuccessiveLeaders(leader, remainingCount - 1));
            }
        });
    }

    private void pauseProcess(SimulatedMachine machine, long durationNanos) {
        SimulatedProcess process = machine.getProcess();
        if (process != null && process.getRemainingPauseNanos() == 0) {
            process.pauseFor(Math.min(durationNanos, SimulatedNetwork.MAX_FRAME_AGE_NANOS));
        }
    }

    /** With a short token window, the suspension outlasts the ledger entries of the requests that it holds. */
    private void suspendMachine(SimulatedMachine machine, long durationNanos) {
        SimulatedProcess process = machine.getProcess();
        if (process != null && process.getRemainingPauseNanos() == 0) {
            process.suspendFor(
                    cluster.settings.hasShortTokenWindow()
                            ? durationNanos + cluster.settings.getTokenWindowNanos() * 3 / 2
                            : 2 * durationNanos);
        }
    }

    /** A pause or suspension that makes the requests in the sockets stale, a slow resume, and a second pause before all are read. */
    private void pauseRepeatedly(SimulatedMachine machine, long durationNanos) {
        SimulatedProcess process = machine.getProcess();
        if (process == null || process.getRemainingPauseNanos() > 0) {
            return;
        }
        // The record of a signed request is kept for two token windows.
        long pauseNanos = durationNanos
                + (cluster.settings.hasShortTokenWindow()
                        ? cluster.settings.getTokenWindowNanos() * 5 / 2
                        : cluster.settings.transaction().getMaxRequestAgeMillis() * MILLISECOND);
        if (mayLoseMarker(machine) && scheduler.random.nextBoolean()) {
            process.suspendFor(pauseNanos);
        } else {
            process.pauseFor(pauseNanos);
        }
        machine.maxIterationNanos = scheduler.drawLogUniform(20 * MILLISECOND, 800 * MILLISECOND);
        scheduler.scheduleTask(pauseNanos + scheduler.random.nextLong(durationNanos), () -> {
            if (active) {
                pauseProcess(machine, durationNanos);
            }
            machine.maxIterationNanos = 0;
        });
    }

    /** One site alone acknowledges the leaders of {@code leaderSite}, on slow disks. It then restarts, and reaches only the third. */
    private void switchQuorum(int leaderSite, long durationNanos) {
        int siteOffset = scheduler.random.nextInt(1, Topology.SITE_COUNT);
        List<SimulatedMachine> followers = cluster.listSite((leaderSite + siteOffset) % Topology.SITE_COUNT);
        Runnable reconnectThirdSite = cluster.isolateSite((leaderSite + 2 * siteOffset) % Topology.SITE_COUNT);
        long delayNanos = scheduler.drawLogUniform(50 * MILLISECOND, 500 * MILLISECOND);
        followers.forEach(follower -> slowDownDisk(follower, delayNanos / 2));
        scheduleRepair(delayNanos, () -> {
            reconnectThirdSite.run();
            if (active) {
                followers.forEach(follower -> follower.killProcess(MIN_DURATION_NANOS));
                scheduleRepair(durationNanos, cluster.isolateSite(leaderSite));
            }
        });
    }

    /** The machine pins its quorums in an outage, and reboots on its disk or a copy. The partition then moves to its partners. */
    private void rebootInPinnedOutage(SimulatedMachine machine, long durationNanos) {
        if (plan.losesMachines()) {
            return;
        }
        int siteOffset = scheduler.random.nextInt(1, Topology.SITE_COUNT);
        long outageNanos = SECOND + 2 * durationNanos;
        Runnable reconnectSite = cluster.isolateSite((machine.site + siteOffset) % Topology.SITE_COUNT);
        OutageRestartFault.pinQuorums(machine, outageNanos);
        scheduler.scheduleTask(scheduler.random.nextLong(SECOND / 2, outageNanos + durationNanos), () -> {
            if (active) {
                if (plan.faults().contains(Fault.OLD_DISK) && scheduler.random.nextBoolean()) {
                    copyOrRestoreDisk(machine, durationNanos / 4);
                }
                machine.cutPower(durationNanos / 4);
            }
        });
        scheduleRepair(outageNanos, () -> {
            reconnectSite.run();
            if (active) {
                scheduleRepair(
                        durationNanos, cluster.isolateSite((machine.site + 2 * siteOffset) % Topology.SITE_COUNT));
            }
        });
    }

    private void slewWallClock(SimulatedMachine machine, int stepMillis) {
        if (active) {
            machine.wallOffsetMillis += stepMillis;
            scheduler.scheduleTask(SLEW_STEP_NANOS, () -> slewWallClock(machine, stepMillis));
        }
    }

    private void starveProcessor(SimulatedMachine machine, long durationNanos) {
        machine.maxIterationNanos = scheduler.drawLogUniform(20 * MILLISECOND, 800 * MILLISECOND);
        scheduleRepair(2 * durationNanos, () -> machine.maxIterationNanos = 0);
    }

    private void slowDownDisk(SimulatedMachine machine, long durationNanos) {
        machine.maxDiskLatencyNanos = scheduler.drawLogUniform(5 * MILLISECOND, 800 * MILLISECOND);
        scheduleRepair(2 * durationNanos, () -> machine.maxDiskLatencyNanos = SimulatedMachine.NORMAL_DISK_NANOS);
    }

    /** The followers get ahead of this machine's disk. It then loses its unsynced log, and reaches only one of them. */
    private void crashWithUnsyncedLog(SimulatedMachine machine, long durationNanos) {
        machine.extraDiskLatencyNanos = scheduler.drawLogUniform(50 * MILLISECOND, 1_500 * MILLISECOND);
        scheduleRepair(durationNanos, () -> {
            machine.extraDiskLatencyNanos = 0;
            if (!active || machine.isDestroyed()) {
                return;
            }
            long downtimeNanos = scheduler.drawLogUniform(MILLISECOND, durationNanos);
            if (mayLoseMarker(machine) && scheduler.random.nextBoolean()) {
                machine.cutPower(downtimeNanos);
            } else {
                machine.killProcess(downtimeNanos);
            }
            int siteOffset = scheduler.random.nextInt(1, Topology.SITE_COUNT);
            scheduleRepair(durationNanos, cluster.isolateSite((machine.site + siteOffset) % Topology.SITE_COUNT));
        });
    }

    private void fillDisk(SimulatedMachine machine, long durationNanos) {
        machine.disk.space = scheduler.random.nextBoolean() ? SimulatedDisk.Space.LOW : SimulatedDisk.Space.EXHAUSTED;
        machine.disk.lowFreeBytes = scheduler.drawElement(List.of(
                0L,
                scheduler.random.nextLong(SimulatedDisk.RESERVE_BYTES),
                // Less than a typical store, which is then compacted in parts.
                scheduler.drawLogUniform(1 << 10, 32 << 10)));
        scheduleRepair(durationNanos, () -> machine.disk.space = SimulatedDisk.Space.AMPLE);
    }

    /** Restarts two or three sites on empty disks, and later on their own disks again. */
    private void unmountDisks(SimulatedMachine machine, long durationNanos, boolean erasesWitnesses) {
        if (plan.losesMachines() || hasUnmountedDisks || !inspector.isEveryReplicaCurrent()) {
            return;
        }
        boolean includesEverySite = scheduler.random.nextBoolean();
        hasUnmountedDisks = true;
        scheduler.recordEvent("disk.unmount", includesEverySite ? "all sites" : "two sites");
        if (erasesWitnesses) {
            cluster.machines.forEach(other -> other.witness = new CommitWitness(cluster.settings.shardCount() + 1));
        } else if (!plan.changesMembers() && inspector.isEveryShardWitnessed()) {
            scheduleRepair(durationNanos, operator.repeatBootstrapOrder());
        }
        List<Runnable> mounts = cluster.listMachines(other -> includesEverySite || other.site != machine.site).stream()
                .map(other -> other.unmountDisk(scheduler.random.nextBoolean(), drawDowntime(durationNanos) / 4))
                .toList();
        scheduleRepair(durationNanos, () -> {
            mounts.forEach(Runnable::run);
            hasUnmountedDisks = false;
        });
    }

    private void copyOrRestoreDisk(SimulatedMachine machine, long durationNanos) {
        if (hasUnmountedDisks) {
            return;
        }
        DiskCopy copy = copyByNodeId.get(machine.getId());
        if (copy != null) {
            damageDisk(machine, durationNanos, target -> {
                target.disk.restoreImage(copy.image());
                if (scheduler.random.nextBoolean()) {
                    copy.restoreMarker().run();
                }
                inspector.recordRestoredDisk(target);
            });
        }
        for (SimulatedMachine other : cluster.listMachines(ANY_MACHINE)) {
            if (!other.disk.isDamaged() && (!copyByNodeId.containsKey(other.getId()) || scheduler.drawChance(0.3))) {
                copyByNodeId.put(other.getId(), new DiskCopy(other.disk.createImage(), other.copyMarker()));
            }
        }
    }

    private void eraseDisk(SimulatedMachine machine) {
        machine.disk.eraseContents();
        inspector.recordErasedDisk(machine);
    }

    private void damageDisk(SimulatedMachine machine, long downtimeNanos, Consumer<SimulatedMachine> damage) {
        if (hasUnmountedDisks || (plan.losesMachines() && !plan.losesSite())) {
            return;
        }
        if (machine.site != damagedSite) {
            if (plan.losesSite() || !inspector.isEveryReplicaCurrent()) {
                return;
            }
            damagedSite = machine.site;
        }
        scheduler.recordEvent("disk.damage", machine);
        machine.killProcess(downtimeNanos);
        if (scheduler.random.nextBoolean()) {
            machine.cutPower(downtimeNanos);
        }
        if (scheduler.random.nextBoolean()) {
            machine.witness = new CommitWitness(cluster.settings.shardCount() + 1);
        }
        damage.accept(machine);
    }

    /** Prefers leaders, whose failures matter most. */
    private SimulatedMachine drawMachine() {
        SimulatedMachine leader = inspector.findLeader(
                scheduler.random.nextInt(SplitDriver.findNewestRanges(cluster).getGroupCount()));
        return leader != null && scheduler.random.nextBoolean()
                ? leader
                : scheduler.drawElement(cluster.listMachines(ANY_MACHINE));
    }

    /** Returns the machine alone, its site, two sites, a random subset, or all machines. */
    private List<SimulatedMachine> drawGroup(SimulatedMachine machine) {
        int otherSite = scheduler.random.nextInt(Topology.SITE_COUNT);
        return switch (scheduler.random.nextInt(10)) {
            case 0, 1 -> cluster.listSite(machine.site);
            case 2 -> cluster.listMachines(other -> other.site == machine.site || other.site == otherSite);
            case 3 -> cluster.listMachines(other -> other.equals(machine) || scheduler.random.nextBoolean());
            case 4 -> cluster.listMachines(ANY_MACHINE);
            default -> List.of(machine);
        };
    }

    private long drawDowntime(long durationNanos) {
        return scheduler.random.nextLong(durationNanos / 2, durationNanos);
    }

    private void scheduleRepair(long delayNanos, Runnable repair) {
        pendingRepairs.add(repair);
        scheduler.scheduleTask(delayNanos, () -> {
            if (pendingRepairs.remove(repair)) {
                scheduler.printTrace(() -> "== repair of the fault from " + delayNanos / MILLISECOND + " ms ago");
                repair.run();
            }
        });
    }
}
