package wold.node.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import wold.metadata.AccessKey;
import wold.node.NodeIdentity;
import wold.node.NodeSettings;
import wold.routing.Member;
import wold.storage.environment.StorageSettings;
import wold.time.Clock;

/**
 * Six nodes with their own clock, network and disks, all in memory and on one thread. It holds no reference to a real
 * node, file or socket, so nothing that it does can reach real data.
 */
final class ShadowCluster implements Clock, AutoCloseable {
    static final int STEP_MILLIS = 5;
    static final int NODES_PER_SITE = 2;
    static final int SHADOW_NODE_TOTAL = 3 * NODES_PER_SITE;
    static final int SHARD_COUNT = 32;
    static final AccessKey ACCESS_KEY = new AccessKey("SHADOW", "unused", true, true);

    /** Small limits, so that checkpoints, cache misses, ledger expiry and refusals all occur within seconds. */
    static final NodeSettings SETTINGS = new NodeSettings(
            NodeSettings.DEFAULT.transport(),
            NodeSettings.DEFAULT.forwarding(),
            new StorageSettings(4 << 20, 1 << 20, MILLISECONDS.toNanos(4000), 256 << 10, 512, 0, false),
            NodeSettings.DEFAULT.raft().withMaxLogBytes(4 << 20),
            NodeSettings.DEFAULT.transaction().withClientTimeoutMillis(400).withTokenRetentionMillis(4000),
            NodeSettings.DEFAULT.placement());

    private static final int STEPS_PER_TICK = 2;
    /** One-way delays, indexed by the sum of the two sites' indexes less one. */
    private static final int[] DELAY_STEPS = {4, 6, 8};

    private static final int MAX_DELAY_STEPS = 16;
    private static final long MAX_CONGESTED_LAG_NANOS = MILLISECONDS.toNanos(100);
    private static final int CONGESTED_LOSS_PERCENT = 5;
    private static final int CONGESTED_UNFINISHED_COUNT = 10_000;

    private record Frame(ShadowNode sender, int targetIndex, byte[] bytes) {}

    final SplittableRandom random;

    private final List<ShadowNode> nodes = new ArrayList<>();
    private final List<List<Frame>> framesByStep = new ArrayList<>();
    private long stepIndex;
    private boolean isCongested;

    ShadowCluster(long seed, int replicaCount) {
        random = new SplittableRandom(seed);
        for (int i = 0; i < MAX_DELAY_STEPS; i++) {
            framesByStep.add(new ArrayList<>());
        }
        List<Member> members = new ArrayList<>();
        for (int i = 0; i < SHADOW_NODE_TOTAL; i++) {
            members.add(new Member(i + 1, "shadow-" + i, "site-" + i / NODES_PER_SITE, "none", "none"));
        }
        for (Member member : members) {
            var identity = new NodeIdentity(member, members, List.of(), SHARD_COUNT, replicaCount, ACCESS_KEY);
            nodes.add(new ShadowNode(this, identity, new MemoryDisk()));
        }
    }

    ShadowNode getNode(int nodeIndex) {
        return nodes.get(nodeIndex);
    }

    /**
     * While {@code congested}, ticks report a lag, admission windows are closed and frames are lost. That causes refusals,
     * resends and timeouts. Calls must alternate between true and false, without a restart in between.
     */
    void setCongested(boolean congested) {
        isCongested = congested;
        nodes.forEach(
                node -> node.addUnfinishedWrites(congested ? CONGESTED_UNFINISHED_COUNT : -CONGESTED_UNFINISHED_COUNT));
    }

    /** Advances the clock by {@link #STEP_MILLIS}, delivers the frames that are due, and iterates every loop. */
    void runStep() {
        stepIndex++;
        List<Frame> frames = framesByStep.get((int) (stepIndex % MAX_DELAY_STEPS));
        for (Frame frame : frames) {
            ShadowNode target = nodes.get(frame.targetIndex);
            if (!target.isIsolated && !frame.sender.isIsolated) {
                target.node
                        .getTransport()
                        .receiveFrame(frame.sender.identity.self().id(), frame.bytes);
            }
        }
        frames.clear();
        for (ShadowNode node : nodes) {
            node.runIteration(
                    stepIndex % STEPS_PER_TICK == 0, isCongested ? random.nextLong(MAX_CONGESTED_LAG_NANOS) : 0);
        }
    }

    void sendFrame(ShadowNode sender, int nodeId, byte[] array, int length) {
        if (isCongested && random.nextInt(100) < CONGESTED_LOSS_PERCENT) {
            return;
        }
        int senderSite = (sender.identity.self().id() - 1) / NODES_PER_SITE;
        int targetSite = (nodeId - 1) / NODES_PER_SITE;
        int delaySteps = senderSite == targetSite ? 1 : DELAY_STEPS[senderSite + targetSite - 1];
        framesByStep
                .get((int) ((stepIndex + delaySteps) % MAX_DELAY_STEPS))
                .add(new Frame(sender, nodeId - 1, Arrays.copyOf(array, length)));
    }

    /** Stops the node, and tells its peers that their connections have failed. */
    void killNode(int nodeIndex) {
        nodes.get(nodeIndex).isIsolated = true;
        nodes.get(nodeIndex).isPaused = true;
        nodes.forEach(node -> node.node.getTransport().onConnectionFailed(nodeIndex + 1));
    }

    void restartNode(int nodeIndex) {
        ShadowNode stopped = nodes.get(nodeIndex);
        nodes.set(nodeIndex, new ShadowNode(this, stopped.identity, stopped.disk));
        stopped.close();
    }

    @Override
    public long getNanos() {
        return MILLISECONDS.toNanos(getWallMillis());
    }

    @Override
    public long getWallMillis() {
        return stepIndex * STEP_MILLIS;
    }

    @Override
    public void close() {
        nodes.forEach(ShadowNode::close);
    }
}
