package wold.node.recovery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.item.HashRange;
import wold.item.ShardSplit;
import wold.item.ShardSplit.Phase;
import wold.node.recovery.ReplicaInventory.Replica;
import wold.runtime.Generations;
import wold.transaction.replica.AppliedRange.PastSplit;

/**
 * The part of a {@link ResetPlan} that concerns splits. The map, a parent and its child can each survive from another time, so the longest
 * log of each shard decides whether a split has happened. Any replica of an ancestor can have the child's rows.
 */
final class SplitRecovery {
    /**
     * The nearest ancestor with a child's rows.
     *
     * @param donor null if the ancestor's longest log has them, so that its next leader sends them
     * @param isComplete false if they are only a part of the copy that the ancestor was receiving
     */
    private record Origin(int shard, @Nullable Replica donor, boolean isComplete) {}

    private final NavigableMap<Integer, ShardSplit> splitByChild = new TreeMap<>();
    private final NavigableMap<Long, Integer> shardByStartHash = new TreeMap<>();

    /** Omits the shards of which no entry survives. */
    private final NavigableMap<Integer, ReplicaRange> rangeByShard = new TreeMap<>();

    private final Map<Integer, Replica> replicaByShard = new HashMap<>();
    private final Map<Integer, Map<Replica, ReplicaRange>> rangeByReplicaByShard = new HashMap<>();
    private final Set<Integer> abandonedChildren = new TreeSet<>();
    private final int mapGroupCount;
    private final int mapGeneration;

    SplitRecovery(ReplicaInventory newest, List<ReplicaInventory> inventories) {
        ReplicaInventory.Splits splits = newest.splits();
        splits.mapSplits().forEach(split -> splitByChild.put(split.child(), split));
        splits.startHashByShard().forEach((shard, startHash) -> shardByStartHash.put(startHash, shard));
        mapGroupCount = newest.votersByShard().size();
        mapGeneration = Math.toIntExact(Generations.getGeneration(newest.survivingMapVersion()));
        inventories.forEach(this::addReplicas);
    }

    private void addReplicas(ReplicaInventory inventory) {
        Map<Integer, ReplicaRange> ranges = new HashMap<>();

        inventory.splits().ranges().forEach(range -> ranges.put(range.shard(), range));
        Comparator<Replica> order = Comparator.comparing(Replica::serving).thenComparing(ResetPlan.LOG_ORDER);
        for (Replica replica : inventory.streamAllReplicas().toList()) {
            int shard = replica.shard();
            Replica previous = replicaByShard.get(shard);
            if (replica.lastIndex() == 0 || isOfLostSplit(replica)) {
                continue;
            }
            ReplicaRange range = ranges.getOrDefault(
                    shard, new ReplicaRange(shard, null, List.of(), HashRange.HASH_COUNT, 0, false, null));
            rangeByReplicaByShard
                    .computeIfAbsent(shard, _ -> new LinkedHashMap<>())
                    .put(replica, range);
            if (previous == null || order.compare(replica, previous) > 0) {
                replicaByShard.put(shard, replica);
                rangeByShard.put(shard, range);
            }
        }
    }

    /** An earlier recovery has lost that split, and made its child's id available again. */
    private boolean isOfLostSplit(Replica replica) {
        ShardSplit split = splitByChild.get(replica.shard());
        int minGeneration = replica.shard() >= mapGroupCount ? mapGeneration : split == null ? 0 : split.generation();
        return Generations.getGeneration(replica.lastTerm()) < minGeneration;
    }

    /**
     * Adds and returns the splits that the map lacks, although a parent has given up the range or a child has got it. The ids have no gap,
     * so each unknown one among them becomes an abandoned split.
     */
    List<ShardSplit> addUnlistedSplits(IntFunction<List<Integer>> getVoters) {
        splitByChild.values().stream()
                .filter(this::hasTransferredRange)
                .forEach(split -> shardByStartHash.put(split.splitHash(), split.child()));
        NavigableMap<Integer, Long> splitHashByChild = new TreeMap<>();
        rangeByShard.forEach((shard, range) -> {
            if (range.startHash() != null) {
                splitHashByChild.put(shard, range.startHash());
            }
            range.pastSplits().forEach(past -> splitHashByChild.put(past.child(), past.splitHash()));
        });
        splitHashByChild.tailMap(mapGroupCount).forEach((child, splitHash) -> {
            // An earlier split can have left no trace. Each halves a range, so the hashes show which ones have
            // happened.
            while (!shardByStartHash.containsKey(splitHash)) {
                if (!splitOwner(child, splitHash, splitHashByChild.keySet(), getVoters)) {
                    return;
                }
            }
        });

        for (ShardSplit split : List.copyOf(splitByChild.tailMap(mapGroupCount).values())) {
            for (int id = split.child() - 1; id >= mapGroupCount && !splitByChild.containsKey(id); id--) {
                splitByChild.put(
                        id,
                        ShardSplit.createCopying(
                                        split.parent(), id, split.splitHash(), split.initialVoters(), mapGeneration)
                                .withProgress(Phase.ABANDONED, 0));
            }
        }
        return List.copyOf(splitByChild.tailMap(mapGroupCount).values());
    }

    /** Halves the range that contains {@code startHash}, the start of {@code descendant}. Returns false if no id is left for the child. */
    private boolean splitOwner(
            int descendant, long startHash, Set<Integer> knownIds, IntFunction<List<Integer>> getVoters) {
        Map.Entry<Long, Integer> owner = shardByStartHash.floorEntry(startHash);
        int parent = owner.getValue();
        long endHash = Objects.requireNonNullElse(shardByStartHash.higherKey(startHash), HashRange.HASH_COUNT);
        long splitHash = new HashRange(owner.getKey(), endHash).computeSplitHash();
        ShardSplit last = splitByChild.descendingMap().values().stream()
                .filter(split -> split.parent() == parent && split.phase() != Phase.ABANDONED)
                .findFirst()
                .orElse(null);
        int child;
        if (splitHash == startHash) {
            child = descendant;
            if (last != null && last.splitHash() == splitHash) {
                // The lost history has abandoned that split, and repeated it.
                splitByChild.put(last.child(), last.withProgress(Phase.ABANDONED, 0));
                abandonedChildren.add(last.child());
            }
        } else if (last != null && last.splitHash() == splitHash) {
            child = last.child();
        } else {
            int minId = Math.max(mapGroupCount, 1 + (last == null ? parent : last.child()));
            child = IntStream.range(minId, descendant)
                    .filter(id -> !knownIds.contains(id) && !splitByChild.containsKey(id))
                    .findFirst()
                    .orElse(-1);
        }
        if (child < 0) {
            return false;
        }
        List<Integer> voters = parent < mapGroupCount
                ? getVoters.apply(parent)
                : Objects.requireNonNull(splitByChild.get(parent)).initialVoters();
        splitByChild.putIfAbsent(child, ShardSplit.createCopying(parent, child, splitHash, voters, mapGeneration));
        shardByStartHash.put(splitHash, child);
        return true;
    }

    /** Returns the value of {@code MapReset.reopenedSplits}. */
    List<ShardSplit> listReopenedSplits(IntPredicate isReset) {
        List<ShardSplit> reopened = new ArrayList<>();
        for (ShardSplit split : splitByChild.values()) {
            if (split.phase() == Phase.ABANDONED) {
                if (split.child() >= mapGroupCount || abandonedChildren.contains(split.child())) {
                    reopened.add(split);
                }
            } else if (needsReopening(split, isReset)) {
                int sourceShard = hasRange(split.child())
                        ? split.parent()
                        : findOrigin(split)
                                .map(origin -> origin.donor == null ? origin.shard : split.child())
                                .orElse(split.parent());
                reopened.add(split.withProgress(Phase.PUBLISHED, findTimestamp(split))
                        .withSourceShard(sourceShard));
            }
        }
        return reopened;
    }

    /** Returns the copies for those of {@code reopenedSplits} that no leader can repeat. */
    List<RowCopy> listRowCopies(List<ShardSplit> reopenedSplits, int generation) {
        return reopenedSplits.stream()
                .filter(ShardSplit::awaitsDonor)
                .map(split -> new RowCopy(
                        split.child(),
                        generation,
                        findOrigin(split).map(Origin::donor).orElseThrow()))
                .toList();
    }

    /** Returns the children that still lack the rows which an interrupted recovery was to copy from a donor. */
    List<Integer> listWaitingChildren() {
        return splitByChild.values().stream()
                .filter(split -> split.awaitsDonor() && !hasRange(split.child()))
                .map(ShardSplit::child)
                .toList();
    }

    /** Returns whether {@code shard} is a child without a range that gets its rows from another shard. */
    boolean hasOrigin(int shard) {
        ShardSplit split = splitByChild.get(shard);
        return split != null && !hasRange(shard) && findOrigin(split).isPresent();
    }

    /** Returns the ancestors of {@code shard} if it is a child without a range, and otherwise nothing. */
    Stream<Integer> streamAncestors(int shard) {
        Stream.Builder<Integer> ancestors = Stream.builder();
        for (ShardSplit split = hasRange(shard) ? null : splitByChild.get(shard);
                split != null;
                split = splitByChild.get(split.parent())) {
            ancestors.add(split.parent());
        }
        return ancestors.build();
    }

    /** Returns whether {@code shard} is a child that keeps or gets only a part of a copy. */
    boolean hasIncompleteRows(int shard) {
        ShardSplit split = splitByChild.get(shard);
        return split != null
                && !hasRange(shard)
                && findOrigin(split).map(origin -> !origin.isComplete).orElse(rangeByShard.containsKey(shard));
    }

    /** Returns whether the parent of {@code child} has given up the range, or the child has got it. */
    boolean hasTransferredRange(int child) {
        ShardSplit split = splitByChild.get(child);
        return split != null && hasTransferredRange(split);
    }

    private boolean hasTransferredRange(ShardSplit split) {
        return split.phase() != Phase.ABANDONED
                && (split.child() == shardByStartHash.getOrDefault(split.splitHash(), -1)
                        || findPastSplit(split).isPresent()
                        || hasRange(split.child()));
    }

    private boolean needsReopening(ShardSplit split, IntPredicate isReset) {
        if (split.phase() == Phase.FINISHED) {
            return (hasParentRows(split) && (isReset.test(split.parent()) || !hasRange(split.parent())))
                    || (!hasRange(split.child()) && findOrigin(split).isPresent());
        }
        // The partial copy of a child can be all that survives.
        return hasTransferredRange(split) || (rangeByShard.containsKey(split.child()) && !hasParentRows(split));
    }

    /** A donor's partial copy does not replace the child's own, unless that is from an interrupted recovery. */
    private Optional<Origin> findOrigin(ShardSplit split) {
        ReplicaRange range = rangeByShard.get(split.child());
        boolean acceptsPartialDonor = range == null || !range.hasImportedRows() || split.awaitsDonor();
        return searchAncestors(split, false)
                .or(() -> acceptsPartialDonor ? searchAncestors(split, true) : Optional.empty());
    }

    private Optional<Origin> searchAncestors(ShardSplit split, boolean acceptsPartialDonor) {
        int parent = split.parent();
        if (hasParentRows(split)) {
            return Optional.of(new Origin(parent, null, !hasIncompleteRows(parent)));
        }
        ShardSplit parentSplit = splitByChild.get(parent);
        return rangeByReplicaByShard.getOrDefault(parent, Map.of()).entrySet().stream()
                .filter(entry -> split.splitHash() < entry.getValue().retainedHash())
                .filter(entry -> parentSplit == null
                        || entry.getValue().startHash() != null
                        || (acceptsPartialDonor && entry.getValue().hasImportedRows()))
                .map(Map.Entry::getKey)
                .max(ResetPlan.LOG_ORDER)
                .map(donor -> new Origin(parent, donor, !acceptsPartialDonor))
                .or(() -> parentSplit == null ? Optional.empty() : searchAncestors(parentSplit, acceptsPartialDonor));
    }

    /** Returns whether the parent has the child's rows, or will get them with its own. */
    private boolean hasParentRows(ShardSplit split) {
        ReplicaRange range = rangeByShard.get(split.parent());
        return range == null ? hasOrigin(split.parent()) : split.splitHash() < range.discardedHash();
    }

    private boolean hasRange(int shard) {
        ReplicaRange range = rangeByShard.get(shard);
        return range != null && range.startHash() != null;
    }

    private Optional<PastSplit> findPastSplit(ShardSplit split) {
        return Optional.ofNullable(rangeByShard.get(split.parent())).stream()
                .flatMap(range -> range.pastSplits().stream())
                .filter(past -> past.child() == split.child())
                .findFirst();
    }

    /** If the timestamp is lost, 0 precedes the child's stream records as well. */
    private long findTimestamp(ShardSplit split) {
        return split.isPublished()
                ? split.timestamp()
                : findPastSplit(split).map(PastSplit::timestamp).orElse(0L);
    }
}
