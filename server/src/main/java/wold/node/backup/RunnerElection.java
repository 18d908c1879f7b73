package wold.node.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wold.metadata.BackupConfiguration;
import wold.metadata.BackupRunner;
import wold.metadata.ClusterMap;
import wold.routing.NodeEntry;
import wold.routing.Topology;

/** Decides when one node claims the runner. A wrong decision only repeats work, because a claim revokes the previous runner's key. */
final class RunnerElection {
    static final long REPORT_TIMEOUT_NANOS = SECONDS.toNanos(10);

    /** The first report follows the start of a JVM with a low priority. */
    static final long START_TIMEOUT_NANOS = SECONDS.toNanos(30);

    static final long RANK_DELAY_NANOS = SECONDS.toNanos(2);

    private final int nodeId;
    private @Nullable BackupRunner observed;
    private long observedNanos;

    RunnerElection(int nodeId) {
        this.nodeId = nodeId;
    }

    /** {@code hasStartedRunner} is whether this process has started the runner of {@code map}, which may have exited since. */
    boolean isClaimDue(ClusterMap map, boolean hasStartedRunner, long nowNanos) {
        BackupRunner runner = map.backups().runner();
        if (!map.backups().needsRunner()) {
            observed = null;
            return false;
        }
        if (!runner.equals(observed)) {
            observed = runner;
            observedNanos = nowNanos;
        }
        List<Integer> candidateIds = listCandidates(map);
        if (!candidateIds.contains(nodeId)) {
            return false;
        }
        // A runner ends with the process of its node.
        if (runner.nodeId() == nodeId && !hasStartedRunner) {
            return true;
        }
        // Another node may reach a destination that this runner's cannot.
        if (candidateIds.remove(Integer.valueOf(runner.nodeId()))) {
            candidateIds.add(runner.nodeId());
        }
        long timeoutNanos =
                runner.nodeId() == 0 ? 0 : runner.reportCount() == 0 ? START_TIMEOUT_NANOS : REPORT_TIMEOUT_NANOS;
        return nowNanos - observedNanos >= timeoutNanos + candidateIds.indexOf(nodeId) * RANK_DELAY_NANOS;
    }

    /** By default, those are the replicas of the metadata group. The site that would lead last has the least load. */
    private static List<Integer> listCandidates(ClusterMap map) {
        Topology topology = map.topology();
        List<Integer> namedIds = map.backups().findConfiguration(topology).stream()
                .map(BackupConfiguration::nodeNames)
                .flatMap(List::stream)
                .flatMap(name -> topology.getNodes().stream()
                        .filter(node -> node.member().name().equals(name) && node.state() != NodeEntry.State.REMOVED))
                .map(NodeEntry::getId)
                .toList();
        return new ArrayList<>(
                namedIds.isEmpty()
                        ? IntStream.of(topology.getCandidates(topology.getMetadataShard()))
                                .boxed()
                                .toList()
                                .reversed()
                        : namedIds);
    }
}
