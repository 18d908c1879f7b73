package wold.simulation.fault;

import java.util.BitSet;
import java.util.List;
import wold.raft.RaftHost;
import wold.runtime.Outbox;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.simulation.SimulatedNetwork.Noise;

/** Draws network faults. Each method starts one and returns the action that ends it. */
public final class NetworkFaults {
    private static final int TYPE_COUNT = 112;
    private static final int APPEND_TYPE = RaftHost.FIRST_MESSAGE_TYPE;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedNetwork network;

    public NetworkFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.scheduler;
        this.network = cluster.network;
    }

    public Runnable cutOff(List<SimulatedMachine> group) {
        scheduler.printTrace(() -> "cut off " + group);
        return cluster.addPartition((sender, receiver) -> group.contains(sender) != group.contains(receiver));
    }

    Runnable cutOneWay(List<SimulatedMachine> group) {
        boolean outbound = scheduler.random.nextBoolean();
        scheduler.printTrace(() -> "cut " + (outbound ? "from " : "to ") + group);
        return cluster.addPartition(
                (sender, receiver) -> group.contains(sender) == outbound && group.contains(receiver) != outbound);
    }

    /** Cuts pairs of machines, so that reachability is not transitive. */
    Runnable cutRandomLinks() {
        int stride = SimulatedNetwork.MAX_NODE_ID + 1;
        BitSet links = drawSubset(stride * stride, 0.3);
        return cluster.addPartition((sender, receiver) -> links.get(
                Math.min(sender.getId(), receiver.getId()) * stride + Math.max(sender.getId(), receiver.getId())));
    }

    Runnable addNoise() {
        network.noise = new Noise(drawRate(), network.hasDuplicates ? drawRate() : 0, drawRate());
        scheduler.printTrace(network.noise::toString);
        return () -> network.noise = Noise.NONE;
    }

    Runnable addPacketLoss() {
        network.packetLossProbability = scheduler.drawElement(List.of(0.001, 0.01, 0.05, 0.2));
        scheduler.printTrace(() -> "packetLossProbability=" + network.packetLossProbability);
        return () -> network.packetLossProbability = 0;
    }

    /** Loses or delays some kinds of message, while pings and the other kinds pass. */
    Runnable filterMessageTypes() {
        BitSet types = drawSubset(TYPE_COUNT, scheduler.drawElement(List.of(0.1, 0.3, 1.0)));
        types.clear(0, scheduler.random.nextBoolean() ? RaftHost.FIRST_MESSAGE_TYPE : RaftHost.LAST_MESSAGE_TYPE + 1);
        scheduler.printTrace(() -> "filter types=" + types);
        return addFilter((_, _, type, _) -> types.get(type));
    }

    /** Loses every message of a few kinds above Raft, which stalls the attempts that reach those steps. */
    Runnable dropProtocolTypes() {
        BitSet types = drawSubset(TYPE_COUNT, 0.15);
        types.clear(0, RaftHost.LAST_MESSAGE_TYPE + 1);
        scheduler.printTrace(() -> "drop types=" + types);
        return network.addFilter((_, _, type, _) -> types.get(type) ? MessageFilter.DROP : MessageFilter.PASS);
    }

    /** Loses half of Raft's appends, so that followers get only part of a new leader's tail. */
    Runnable dropAppends() {
        return network.addFilter((_, _, type, _) ->
                type == APPEND_TYPE && scheduler.random.nextBoolean() ? MessageFilter.DROP : MessageFilter.PASS);
    }

    /** Keeps the replicas of {@code receivers} from catching up, while their queries and votes pass. */
    Runnable dropReplicationTo(List<SimulatedMachine> receivers) {
        return network.addFilter((_, receiver, type, _) ->
                receivers.contains(receiver) && (type == APPEND_TYPE || type == Outbox.BULK_TYPE)
                        ? MessageFilter.DROP
                        : MessageFilter.PASS);
    }

    /** Loses or delays one shard's replication, or its commit protocol, on all machines or on one. */
    Runnable filterShard(SimulatedMachine machine) {
        int shard =
                scheduler.random.nextInt(SplitDriver.findNewestRanges(cluster).getGroupCount());
        boolean everywhere = scheduler.random.nextBoolean();
        boolean replication = scheduler.random.nextBoolean();
        scheduler.printTrace(() -> "filter shard=" + shard + " everywhere=" + everywhere + " raft=" + replication);
        return addFilter((sender, receiver, type, address) -> address == shard
                && type >= RaftHost.FIRST_MESSAGE_TYPE
                && (type <= RaftHost.LAST_MESSAGE_TYPE) == replication
                && (everywhere || sender.equals(machine) || receiver.equals(machine)));
    }

    /** Drops one shard's replication to and from its leader; sometimes also its pongs, which speeds up the election. */
    Runnable cutOffLeader(SimulatedMachine leader, int shard) {
        boolean suspected = scheduler.random.nextBoolean();
        scheduler.printTrace(() -> "cut off the leader of shard=" + shard + " suspected=" + suspected);
        return network.addFilter((sender, receiver, type, address) -> {
            boolean isReplication =
                    address == shard && type >= RaftHost.FIRST_MESSAGE_TYPE && type <= RaftHost.LAST_MESSAGE_TYPE;
            boolean isDropped = isReplication
                    ? sender.equals(leader) || receiver.equals(leader)
                    : suspected
                            && type == SimulatedNetwork.PONG_TYPE
                            && sender.equals(leader)
                            && receiver.site != leader.site;
            return isDropped ? MessageFilter.DROP : MessageFilter.PASS;
        });
    }

    private interface MessageSelector {
        boolean isSelected(SimulatedMachine sender, SimulatedMachine receiver, int type, int address);
    }

    private Runnable addFilter(MessageSelector selector) {
        double probability = scheduler.drawElement(List.of(0.3, 0.7, 1.0, 1.0));
        boolean dropping = scheduler.random.nextBoolean();
        return network.addFilter((sender, receiver, type, address) -> {
            if (!selector.isSelected(sender, receiver, type, address) || !scheduler.drawChance(probability)) {
                return MessageFilter.PASS;
            }
            return dropping ? MessageFilter.DROP : network.drawLongDelay();
        });
    }

    private BitSet drawSubset(int size, double probability) {
        var subset = new BitSet(size);
        for (int index = 0; index < size; index++) {
            subset.set(index, scheduler.drawChance(probability));
        }
        return subset;
    }

    private double drawRate() {
        return scheduler.drawElement(List.of(0.0, 0.02, 0.1, 0.3));
    }
}
