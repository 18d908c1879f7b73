package wold.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import wold.item.ShardRanges;
import wold.item.ShardSplit;

/**
 * The nodes of the cluster and the desired location of every replica and leader. Immutable; callers must not modify the
 * arrays that it returns.
 *
 * <p>Each shard has one replica per <em>slot</em>, and a slot belongs to one site permanently, so no assignment can give a
 * site the majority. Slots 0 to 2 are the entries of {@link #getSiteEntries}; slots 3 and 4, with five replicas, are the first
 * two sites again.
 */
public final class Topology {
    public static final int SITE_COUNT = 3;

    private static final int[] NO_IDS = {};

    private final ShardRanges ranges;
    private final List<Site> siteEntries;
    private final List<NodeEntry> nodes;
    private final int[][] replicasByShard;
    private final List<Move> moves;
    private final LeaderPlacement leaders;
    private final List<String> sites;
    private final Int2ObjectHashMap<NodeEntry> nodeById = new Int2ObjectHashMap<>();
    private final int[][] candidatesByShard;
    private final Map<String, int[]> activeIdsBySite;
    private final Map<String, int[]> holderIdsBySite;

    /**
     * Creates a topology that takes ownership of {@code replicasByShard}.
     *
     * @param replicasByShard for each group of {@code ranges}, the node id in each slot
     */
    public Topology(
            ShardRanges ranges,
            List<Site> siteEntries,
            Collection<NodeEntry> nodes,
            int[][] replicasByShard,
            List<Move> moves,
            LeaderPlacement leaders) {
        this.nodes =
                nodes.stream().sorted(Comparator.comparingInt(NodeEntry::getId)).toList();
        this.replicasByShard = replicasByShard;
        for (ShardSplit split : ranges.getSplits()) {
            if (split.phase() == ShardSplit.Phase.ABANDONED) {
                // The row of a group without replicas must neither name nor retain a node that leaves.
                replicasByShard[split.child()] = replicasByShard[split.parent()].clone();
            }
        }
        this.moves = List.copyOf(moves);
        this.leaders = leaders;
        this.ranges = ranges;
        this.siteEntries = List.copyOf(siteEntries);
        this.sites = siteEntries.stream().map(Site::name).toList();
        nodes.forEach(node -> nodeById.put(node.getId(), node));
        this.candidatesByShard = computeCandidates();
        Predicate<NodeEntry> isActive = node -> node.state() == NodeEntry.State.ACTIVE;
        activeIdsBySite = groupIds(isActive);
        holderIdsBySite = groupIds(isActive.and(node -> !node.member().gatewayOnly()));
    }

    /**
     * Assigns each founder that holds shards one contiguous range, in id order. Machines with equally many consecutive
     * ids therefore differ by at most one shard. The result ignores the order of {@code founders}.
     */
    public static Topology createBootstrap(List<Member> founders, ShardRanges ranges, int replicaCount) {
        if (replicaCount != 3 && replicaCount != 5) {
            throw new IllegalArgumentException("replicaCount=" + replicaCount + " must be 3 or 5");
        }
        Set<Integer> ids = new HashSet<>();
        Set<String> names = new HashSet<>();
        for (Member founder : founders) {
            if (!ids.add(founder.id()) || !names.add(founder.name())) {
                throw new IllegalArgumentException(
                        "founder id=" + founder.id() + ", name=" + founder.name() + " repeats an id or a name");
            }
        }
        List<String> sites =
                founders.stream().map(Member::site).distinct().sorted().toList();
        if (sites.size() != SITE_COUNT) {
            throw new IllegalArgumentException("founders must span exactly 3 sites, got sites=" + sites);
        }
        int[][] replicasByShard = new int[ranges.getGroupCount()][replicaCount];
        for (int slot = 0; slot < replicaCount; slot++) {
            String site = sites.get(slot % SITE_COUNT);
            int[] siteIds = founders.stream()
                    .filter(founder -> founder.site().equals(site) && !founder.gatewayOnly())
                    .mapToInt(Member::id)
                    .sorted()
                    .toArray();
            int rotation = slot / SITE_COUNT;
            if (siteIds.length <= rotation) {
                throw new IllegalArgumentException(
                        "replicaCount=%d needs at least %d founders that hold shards in site=%s"
                                .formatted(replicaCount, rotation + 1, site));
            }
            for (int shard = 0; shard < replicasByShard.length; shard++) {
                int rangeIndex = (int) ((long) shard * siteIds.length / replicasByShard.length);
                replicasByShard[shard][slot] = siteIds[(rangeIndex + rotation) % siteIds.length];
            }
        }
        List<NodeEntry> nodes = founders.stream()
                .map(founder -> new NodeEntry(founder, NodeEntry.State.ACTIVE))
                .toList();
        return new Topology(
                ranges, createDefaultSites(sites), nodes, replicasByShard, List.of(), new LeaderPlacement(sites, 1));
    }

    /** Creates the topology of a new cluster with {@code shardCount} equal ranges. */
    public static Topology createBootstrap(List<Member> founders, int shardCount, int replicaCount) {
        return createBootstrap(founders, ShardRanges.createEqual(shardCount), replicaCount);
    }

    /** Returns the sites of a new cluster, and of a map before format 4, whose slots are in name order. */
    public static List<Site> createDefaultSites(List<String> names) {
        return names.stream().sorted().map(Site::createDefault).toList();
    }

    public ShardRanges getRanges() {
        return ranges;
    }

    public int getGroupCount() {
        return ranges.getGroupCount();
    }

    public int getMetadataShard() {
        return ranges.getMetadataShard();
    }

    public int getSlotCount() {
        return replicasByShard[0].length;
    }

    /** Returns the sites in slot order. */
    public List<Site> getSiteEntries() {
        return siteEntries;
    }

    public Site getSiteEntry(String name) {
        return siteEntries.get(sites.indexOf(name));
    }

    /** Returns the names of the sites in slot order. */
    public List<String> getSites() {
        return sites;
    }

    public String getSlotSite(int slot) {
        return sites.get(slot % SITE_COUNT);
    }

    public List<String> getLeaderSites() {
        return leaders.sites();
    }

    public LeaderPlacement getLeaderPlacement() {
        return leaders;
    }

    /** Returns all entries, removed nodes included, in id order. */
    public List<NodeEntry> getNodes() {
        return nodes;
    }

    public @Nullable NodeEntry getNode(int nodeId) {
        return nodeById.get(nodeId);
    }

    /** Returns whether {@code member} is listed with exactly these addresses, in any state. */
    public boolean hasMember(Member member) {
        NodeEntry node = nodeById.get(member.id());
        return node != null && node.member().equals(member);
    }

    public boolean hasState(int nodeId, NodeEntry.State state) {
        NodeEntry node = nodeById.get(nodeId);
        return node != null && node.state() == state;
    }

    /** Returns the ids of the ACTIVE nodes of {@code site} in ascending order. */
    public int[] getActiveNodeIds(String site) {
        return activeIdsBySite.getOrDefault(site, NO_IDS);
    }

    /** Returns those of {@link #getActiveNodeIds} that may hold shards. */
    public int[] getHolderIds(String site) {
        return holderIdsBySite.getOrDefault(site, NO_IDS);
    }

    /** Returns the ids of the nodes of {@code site} in any state, whose positions a failure does not change. */
    public int[] listNodeIds(String site) {
        return nodes.stream()
                .filter(node -> node.getSite().equals(site))
                .mapToInt(NodeEntry::getId)
                .toArray();
    }

    /**
     * Returns up to {@code count} ACTIVE nodes of {@code site}, evenly spaced from the position that corresponds to that of
     * {@code member} in its own site. They have the role of {@code member} if {@code site} has that role. In the bootstrap
     * layout the first one is a replica peer of {@code member}. A failure replaces only the failed ones, since each new
     * peer costs a TLS handshake.
     */
    public int[] selectCounterparts(Member member, String site, int count) {
        Map<String, int[]> idsBySite = groupIds(node -> node.member().gatewayOnly() == member.gatewayOnly());
        int[] ownIds = idsBySite.getOrDefault(member.site(), NO_IDS);
        int[] siteIds = idsBySite.getOrDefault(site, NO_IDS);
        int[] activeIds = Arrays.stream(siteIds)
                .filter(nodeId -> hasState(nodeId, NodeEntry.State.ACTIVE))
                .toArray();
        int rank = Math.max(0, Arrays.binarySearch(ownIds, member.id()));
        // Consecutive ids share a machine, and would fail together.
        return IntStream.concat(
                        selectEvenly(siteIds, rank, ownIds.length, count)
                                .filter(nodeId -> hasState(nodeId, NodeEntry.State.ACTIVE)),
                        selectEvenly(
                                activeIds.length > 0 ? activeIds : getActiveNodeIds(site), rank, ownIds.length, count))
                .distinct()
                .limit(count)
                .toArray();
    }

    private static IntStream selectEvenly(int[] nodeIds, int rank, int rankCount, int count) {
        int firstIndex = rank * nodeIds.length / Math.max(1, rankCount);
        int selectedCount = Math.min(count, nodeIds.length);
        return IntStream.range(0, selectedCount)
                .map(index -> nodeIds[(firstIndex + index * nodeIds.length / selectedCount) % nodeIds.length]);
    }

    /** Returns the desired voters of {@code shard}, by slot. */
    public int[] getReplicas(int shard) {
        return replicasByShard[shard];
    }

    /** Returns the voter of {@code shard} that should lead it while {@code site} does. */
    public int getFirstReplica(int shard, String site) {
        return replicasByShard[shard][sites.indexOf(site)];
    }

    /** Returns the desired voters of {@code shard} and the sources of its moves, in order of preference as leader. */
    public int[] getCandidates(int shard) {
        return candidatesByShard[shard];
    }

    /** Returns the node's index in {@link #getCandidates}, or the length of that array if the node is not in it. */
    public int getCandidateRank(int shard, int nodeId) {
        int[] candidates = candidatesByShard[shard];
        int rank = 0;
        while (rank < candidates.length && candidates[rank] != nodeId) {
            rank++;
        }
        return rank;
    }

    public boolean isCandidate(int shard, int nodeId) {
        return getCandidateRank(shard, nodeId) < candidatesByShard[shard].length;
    }

    public boolean hasCommonShard(int nodeId, int otherId) {
        return IntStream.range(0, getGroupCount())
                .anyMatch(shard -> isCandidate(shard, nodeId) && isCandidate(shard, otherId));
    }

    public List<Move> getMoves() {
        return moves;
    }

    public int getTargetId(Move move) {
        return replicasByShard[move.shard()][move.slot()];
    }

    /** Returns a modifiable copy of the assignment, for {@link #withAssignment}. */
    public int[][] copyReplicas() {
        return Arrays.stream(replicasByShard).map(int[]::clone).toArray(int[][]::new);
    }

    public Topology withAssignment(int[][] newReplicasByShard, List<Move> newMoves) {
        return new Topology(ranges, siteEntries, nodes, newReplicasByShard, newMoves, leaders);
    }

    public Topology withMoves(List<Move> newMoves) {
        return withAssignment(replicasByShard, newMoves);
    }

    public Topology withNodes(Collection<NodeEntry> newNodes) {
        return new Topology(ranges, siteEntries, newNodes, replicasByShard, moves, leaders);
    }

    /** Adds {@code node}, or replaces the entry that has its id. */
    public Topology withNode(NodeEntry node) {
        List<NodeEntry> newNodes = new ArrayList<>(nodes);
        newNodes.removeIf(other -> other.getId() == node.getId());
        newNodes.add(node);
        return withNodes(newNodes);
    }

    /** {@code newRanges} must have the same groups. */
    public Topology withRanges(ShardRanges newRanges) {
        return new Topology(newRanges, siteEntries, nodes, replicasByShard, moves, leaders);
    }

    /** Adds the child of {@code split}, with its initial voters, or records its progress. */
    public Topology withSplit(ShardSplit split) {
        ShardRanges newRanges = ranges.withSplit(split);
        int[][] newReplicas = Arrays.copyOf(replicasByShard, newRanges.getGroupCount());
        if (split.child() == replicasByShard.length) {
            newReplicas[split.child()] =
                    split.initialVoters().stream().mapToInt(Integer::intValue).toArray();
        }
        List<Move> newMoves = moves.stream()
                .filter(move -> !newRanges.isAbandoned(move.shard()))
                .toList();
        return new Topology(newRanges, siteEntries, nodes, newReplicas, newMoves, leaders);
    }

    /** Replaces the entry that has the name of {@code site}. */
    public Topology withSite(Site site) {
        List<Site> newEntries = new ArrayList<>(siteEntries);
        newEntries.set(sites.indexOf(site.name()), site);
        return new Topology(ranges, newEntries, nodes, replicasByShard, moves, leaders);
    }

    public Topology withLeaderPlacement(LeaderPlacement newLeaders) {
        return new Topology(ranges, siteEntries, nodes, replicasByShard, moves, newLeaders);
    }

    private Map<String, int[]> groupIds(Predicate<NodeEntry> isIncluded) {
        return nodes.stream()
                .filter(isIncluded)
                .collect(Collectors.groupingBy(
                        NodeEntry::getSite,
                        Collectors.collectingAndThen(
                                Collectors.toList(),
                                group -> group.stream()
                                        .mapToInt(NodeEntry::getId)
                                        .toArray())));
    }

    private int[][] computeCandidates() {
        Int2ObjectHashMap<List<Move>> movesByShard = new Int2ObjectHashMap<>();
        for (Move move : moves) {
            movesByShard.computeIfAbsent(move.shard(), _ -> new ArrayList<>()).add(move);
        }
        int[][] result = new int[replicasByShard.length][];
        IntArrayList candidates = new IntArrayList();
        for (int shard = 0; shard < result.length; shard++) {
            candidates.clear();
            for (String site : leaders.getSiteOrder(shard)) {
                int siteIndex = sites.indexOf(site);
                for (int slot = siteIndex; slot < getSlotCount(); slot += SITE_COUNT) {
                    candidates.addInt(replicasByShard[shard][slot]);
                }
                for (Move move : movesByShard.getOrDefault(shard, List.of())) {
                    if (move.slot() % SITE_COUNT == siteIndex && !candidates.containsInt(move.sourceId())) {
                        candidates.addInt(move.sourceId());
                    }
                }
            }
            result[shard] = candidates.toIntArray();
        }
        return result;
    }
}
