package wold.transaction.split;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.item.ShardRanges;
import wold.item.ShardSplit;
import wold.raft.Replica;
import wold.transaction.protocol.Command;
import wold.transaction.replica.AppliedRange;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.ShardState;

/** Starts the splits that the cluster map lists for a loop's leaders, and reports the size and load of their shards. */
public final class SplitHost {
    private static final int POLL_MILLIS = 500;
    private static final int USAGE_INTERVAL_MILLIS = 30_000;

    private final SplitContext context;
    private @Nullable SplitMap map;
    private @Nullable ShardRanges ranges;
    private List<ShardSplit> unfinishedSplits = List.of();
    private @Nullable DonorCopy donorCopy;

    public SplitHost(SplitContext context) {
        this.context = context;
    }

    public void setMap(SplitMap newMap) {
        map = newMap;
    }

    public boolean isChild(int shard) {
        return map != null && map.getRanges().findSplit(shard) != null;
    }

    public SplitChild startChild(Replica replica, ShardState state, Runnable onActive) {
        var child = new SplitChild(context, Objects.requireNonNull(map), replica, state, onActive);
        context.timers().repeatUntil(POLL_MILLIS, child::pollMap);
        return child;
    }

    /** Starts a copy for {@code split}, unless one is running. It replaces that for another split, because each holds a ledger in memory. */
    public void continueCopy(ShardSplit split, DonorCopy.Donor donor) {
        if (donorCopy != null) {
            if (donorCopy.isRunning() && donorCopy.getChild() == split.child()) {
                return;
            }
            donorCopy.stopCopy();
        }
        DonorCopy started = new DonorCopy(context, Objects.requireNonNull(map), split, donor, () -> donorCopy = null);
        donorCopy = started;
        started.startCopy();
    }

    /** Monitors {@code leader} until its term ends. */
    public void addLeader(Replica replica, ShardLeader leader) {
        if (map != null) {
            context.timers().repeatUntil(POLL_MILLIS, new Monitor(map, replica, leader)::pollMap);
        }
    }

    private final class Monitor {
        private final SplitMap splitMap;
        private final Replica replica;
        private final ShardLeader leader;
        private @Nullable SplitParent parent;
        private int lastChild = -1;
        private long finishIndex;
        private long usageMillis = context.timers().getNowMillis();
        private long usageIndex;

        Monitor(SplitMap splitMap, Replica replica, ShardLeader leader) {
            this.splitMap = splitMap;
            this.replica = replica;
            this.leader = leader;
            usageIndex = replica.getLastIndex();
        }

        @SuppressWarnings("ReferenceEquality") // A range table is immutable.
        boolean pollMap() {
            if (!leader.isServing()) {
                return true;
            }
            // A map from before a reset can list a reopened split as finished.
            if (splitMap.getVersion() < leader.state.getMinMapVersion()) {
                return false;
            }
            ShardRanges current = splitMap.getRanges();
            if (current != ranges) {
                ranges = current;
                unfinishedSplits = current.listUnfinishedSplits();
            }

            if (parent != null && current.isAbandoned(lastChild)) {
                parent.stopSplit();
                parent = null;
            } else if (parent != null && streamSplits().noneMatch(split -> split.child() == lastChild)) {
                parent.stopWork();
            }

            // The end of the shard's own split discards the rows of that child's descendants too.
            ShardSplit split = streamSplits()
                    .min(Comparator.comparing(other -> other.parent() == leader.shard))
                    .orElse(null);
            AppliedRange applied = leader.state.getSplits();
            int handoverChild = applied.getHandover() == null
                    ? -1
                    : applied.getPastSplits().getLast().child();
            ShardSplit last = current.findSplit(handoverChild);
            if (last != null && last.phase() == ShardSplit.Phase.FINISHED) {
                if (leader.isApplied(finishIndex)) {
                    finishIndex = leader.appendCommand(new Command.FinishSplit(handoverChild), true);
                }
            } else if (split != null && (parent == null || parent.isStopped())) {
                lastChild = split.child();
                parent = new SplitParent(context, splitMap, replica, leader, split, current);
                parent.startSplit();
            }
            measureUsage(split != null);
            return false;
        }

        private Stream<ShardSplit> streamSplits() {
            return unfinishedSplits.stream().filter(split -> split.sourceShard() == leader.shard);
        }

        private void measureUsage(boolean isSplitting) {
            long elapsedMillis = context.timers().getNowMillis() - usageMillis;
            if (!isSplitting && elapsedMillis < USAGE_INTERVAL_MILLIS) {
                return;
            }
            if (!isSplitting) {
                splitMap.reportUsage(
                        leader.shard,
                        leader.range,
                        leader.state.getSplits().estimateOwnedBytes(),
                        (replica.getLastIndex() - usageIndex) * 1000 / elapsedMillis);
            }
            usageMillis += elapsedMillis;
            usageIndex = replica.getLastIndex();
        }
    }
}
