package wold.simulation;

import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import wold.placement.PlacementHost;
import wold.raft.RaftHost;

/** Counts the messages that nodes send, by kind, and the peers of each node, from one report to the next. */
public final class TrafficMeter implements SimulatedNetwork.MessageFilter {
    /** Rates are per node and second. The maxima are those of the busiest node, and count both directions. */
    public record Traffic(
            double controlRate,
            double maxControlRate,
            double probeRate,
            double raftRate,
            double meanPeerCount,
            int maxPeerCount) {
        @Override
        public String toString() {
            return "control=%.1f maxControl=%.0f probes=%.1f raft=%.1f peers=%.1f maxPeers=%d"
                    .formatted(controlRate, maxControlRate, probeRate, raftRate, meanPeerCount, maxPeerCount);
        }
    }

    private final Scheduler scheduler;
    private final List<BitSet> peersByNode = new ArrayList<>();
    private long[] controlCountByNode;
    private long probeCount;
    private long raftCount;
    private long startNanos;

    public TrafficMeter(SimulatedCluster cluster) {
        scheduler = cluster.scheduler;
        cluster.machines.forEach(_ -> peersByNode.add(new BitSet()));
        controlCountByNode = new long[peersByNode.size()];
        cluster.network.addFilter(this);
    }

    @Override
    public long getDelayNanos(SimulatedMachine sender, SimulatedMachine receiver, int type, int address) {
        peersByNode.get(sender.getId() - 1).set(receiver.getId());
        peersByNode.get(receiver.getId() - 1).set(sender.getId());
        if (type >= PlacementHost.FIRST_MESSAGE_TYPE) {
            controlCountByNode[sender.getId() - 1]++;
            controlCountByNode[receiver.getId() - 1]++;
        } else if (type <= SimulatedNetwork.PONG_TYPE) {
            probeCount++;
        } else if (type >= RaftHost.FIRST_MESSAGE_TYPE && type <= RaftHost.LAST_MESSAGE_TYPE) {
            raftCount++;
        }
        return PASS;
    }

    public Traffic takeTraffic() {
        double seconds = (double) (scheduler.getNanos() - startNanos) / SECOND;
        double nodeSeconds = seconds * peersByNode.size();
        var control = IntStream.range(0, peersByNode.size())
                .mapToLong(index -> controlCountByNode[index])
                .summaryStatistics();
        var peers = peersByNode.stream().mapToInt(BitSet::cardinality).summaryStatistics();
        var traffic = new Traffic(
                control.getAverage() / 2 / seconds,
                control.getMax() / seconds,
                probeCount / nodeSeconds,
                raftCount / nodeSeconds,
                peers.getAverage(),
                peers.getMax());
        peersByNode.forEach(BitSet::clear);
        controlCountByNode = new long[peersByNode.size()];
        probeCount = 0;
        raftCount = 0;
        startNanos = scheduler.getNanos();
        return traffic;
    }
}
