package wold.node.warmup;

import java.util.stream.IntStream;
import wold.item.ConflictMode;
import wold.item.Digest;
import wold.load.Refusal;
import wold.node.NodeLoop;
import wold.runtime.Invariants;

/** Takes a loaded {@link ShadowCluster} through every kind of failover and return, one per round. */
final class ShadowScenario implements AutoCloseable {
    private static final int REQUESTS_PER_STEP = 4;
    private static final int BUSY_REQUESTS_PER_STEP = 12;
    private static final int BURST_REQUEST_COUNT = 300;
    private static final int BACKLOG_REQUEST_COUNT = 900;
    private static final int DOWN_MILLIS = 1500;
    private static final int ELECTION_MILLIS = 450;
    private static final int RETURN_TIMEOUT_MILLIS = 10_000;
    private static final int MISSED_MILLIS = 50;
    private static final int POLL_MILLIS = 300;
    /** Exceeds the longest wait in the admission queue, so that leaders refuse writes. */
    private static final int CONGESTION_MILLIS = 350;

    private static final int TABLE_TIMEOUT_MILLIS = 3000;
    private static final int BACKUP_TIMEOUT_MILLIS = 10_000;

    /** A pause lengthens the suspicion timeout for 10 s, so the two faults after it are ones that need no timeout. */
    enum Fault {
        ISOLATE_SITE,
        ISOLATE_NODE,
        PAUSE_NODE,
        KILL_NODE,
        RESTART_NODE
    }

    private final ShadowCluster cluster;
    private final ShadowClient client;
    private final Runnable beforeStep;
    private int roundCount;
    private long backupCount;

    ShadowScenario(long seed, int replicaCount, Runnable beforeStep) {
        this.beforeStep = beforeStep;
        cluster = new ShadowCluster(seed, replicaCount);
        client = new ShadowClient(cluster);
    }

    long getCommitCount() {
        return client.getCommitCount();
    }

    long getBackupCount() {
        return backupCount;
    }

    /** Counts those of the second and third site, whose nodes never restart. */
    long countElections() {
        return IntStream.range(ShadowCluster.NODES_PER_SITE, ShadowCluster.SHADOW_NODE_TOTAL)
                .mapToLong(nodeIndex -> cluster.getNode(nodeIndex).countElections())
                .sum();
    }

    long countRefusals(Refusal refusal) {
        return IntStream.range(0, ShadowCluster.SHADOW_NODE_TOTAL)
                .mapToObj(nodeIndex -> cluster.getNode(nodeIndex)
                        .node
                        .getLoop(0)
                        .getLoadControl()
                        .getPolicy())
                .mapToLong(policy -> policy.getRefusalCounts().getOrDefault(refusal, 0L))
                .sum();
    }

    void createTables() {
        runSteps(TABLE_TIMEOUT_MILLIS, 0);
        for (ShadowRequests.Request request : ShadowRequests.listTableRequests()) {
            long successCount = client.getSuccessCount();
            client.sendRequest(request);
            for (int millis = 0; client.getSuccessCount() == successCount; millis += ShadowCluster.STEP_MILLIS) {
                if (millis > TABLE_TIMEOUT_MILLIS) {
                    throw Invariants.createViolation("the shadow cluster created no table in %d ms", millis);
                }
                beforeStep.run();
                cluster.runStep();
            }
        }
        client.queueRecords();
        runRequests(ShadowRequests.getRecordCount());
    }

    /** Injects {@code fault} into the leader site, repairs it, and runs until the leaders have returned. */
    void runRound(Fault fault) {
        int nodeIndex = cluster.random.nextInt(ShadowCluster.NODES_PER_SITE);
        injectFault(fault, nodeIndex);
        // The successors of a whole site are congested by its backlog.
        int congestedMillis = fault == Fault.ISOLATE_SITE ? CONGESTION_MILLIS : 0;
        runSteps(ELECTION_MILLIS, REQUESTS_PER_STEP);
        runCongestedSteps(congestedMillis);
        runSteps(DOWN_MILLIS - ELECTION_MILLIS - congestedMillis, REQUESTS_PER_STEP);
        for (int index = 0; index < ShadowCluster.NODES_PER_SITE; index++) {
            ShadowNode node = cluster.getNode(index);
            if (node.isIsolated && node.isPaused) {
                cluster.restartNode(index);
            }
            node.isIsolated = false;
            node.isPaused = false;
        }
        runCongestedSteps(CONGESTION_MILLIS);
        for (int millis = 0; millis < RETURN_TIMEOUT_MILLIS && !haveLeadersReturned(); millis += POLL_MILLIS) {
            IntStream.range(0, ShadowCluster.NODES_PER_SITE)
                    .forEach(index -> cluster.getNode(index).resetLeaderBackoff());
            runSteps(POLL_MILLIS, REQUESTS_PER_STEP / 2);
        }
        // A new map invalidates what the gateways have cached, as a change of the leader site does.
        client.sendRequest(ShadowRequests.createMapChangeRequest(roundCount++));
        // One round of each pass has a pipelined table.
        client.sendRequest(ShadowRequests.createConflictModeRequest(
                fault == Fault.ISOLATE_SITE ? ConflictMode.PIPELINED : ConflictMode.EXCLUSIVE));
        NodeLoop followerLoop =
                cluster.getNode(ShadowCluster.NODES_PER_SITE + nodeIndex).node.getLoop(0);
        var backup = new ShadowBackup(followerLoop, new Digest(0, roundCount));
        backup.createSnapshot();
        for (int millis = 0; millis < BACKUP_TIMEOUT_MILLIS && !backup.isReleased(); millis += POLL_MILLIS) {
            backup.sendDueReads();
            runSteps(POLL_MILLIS, REQUESTS_PER_STEP);
        }
        backupCount += backup.isReleased() ? 1 : 0;
    }

    /** Sends about {@code requestCount} requests without a fault, in the larger batches of a busy node. */
    void runRequests(int requestCount) {
        runSteps(requestCount / BUSY_REQUESTS_PER_STEP * ShadowCluster.STEP_MILLIS, BUSY_REQUESTS_PER_STEP);
    }

    boolean haveLeadersReturned() {
        return IntStream.range(ShadowCluster.NODES_PER_SITE, ShadowCluster.SHADOW_NODE_TOTAL)
                .allMatch(nodeIndex -> cluster.getNode(nodeIndex).countLeaders() == 0);
    }

    @Override
    public void close() {
        cluster.close();
    }

    private void injectFault(Fault fault, int nodeIndex) {
        // Fills the batches, frames and logs whose limits a real failover reaches.
        client.sendLargeTransactions();
        if (fault == Fault.ISOLATE_SITE) {
            client.sendBacklog(BACKLOG_REQUEST_COUNT);
            runSteps(POLL_MILLIS, REQUESTS_PER_STEP);
        }
        runSteps(2 * ShadowCluster.STEP_MILLIS, BURST_REQUEST_COUNT);
        runSteps(cluster.random.nextInt(60), REQUESTS_PER_STEP);
        switch (fault) {
            case ISOLATE_SITE -> {
                // A node of the second site misses the leaders' last entries.
                ShadowNode successor = cluster.getNode(ShadowCluster.NODES_PER_SITE + nodeIndex);
                successor.isIsolated = true;
                runSteps(MISSED_MILLIS, REQUESTS_PER_STEP);
                successor.isIsolated = false;
                for (int index = 0; index < ShadowCluster.NODES_PER_SITE; index++) {
                    cluster.getNode(index).isIsolated = true;
                }
            }
            case KILL_NODE -> cluster.killNode(nodeIndex);
            case PAUSE_NODE -> cluster.getNode(nodeIndex).isPaused = true;
            case ISOLATE_NODE -> cluster.getNode(nodeIndex).isIsolated = true;
            case RESTART_NODE -> {
                cluster.getNode(nodeIndex).beginShutdown();
                runSteps(DOWN_MILLIS, REQUESTS_PER_STEP);
                cluster.killNode(nodeIndex);
            }
        }
    }

    private void runCongestedSteps(int millis) {
        cluster.setCongested(true);
        runSteps(millis, REQUESTS_PER_STEP);
        cluster.setCongested(false);
    }

    private void runSteps(int millis, int requestsPerStep) {
        for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += ShadowCluster.STEP_MILLIS) {
            client.sendRequests(requestsPerStep);
            beforeStep.run();
            cluster.runStep();
        }
    }
}
