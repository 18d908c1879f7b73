package wold.routing;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import wold.runtime.PeerStatus;
import wold.runtime.Routes;
import wold.runtime.SendSchedule;
import wold.time.Clock;

/**
 * Bounds the number of nodes that one node exchanges transaction messages with, so that they batch.
 *
 * <p>Inside a site, a message follows the {@link SiteGrid}. It crosses between sites from one replica peer to another, on
 * a link that carries the log anyway: at once, or from an exit node if the destination's site leads and has relays. A
 * request and its reply then both use the followers' grid, which has more spare CPU. A suspected hop is skipped. Nodes
 * need not agree on the hops, because every node forwards whatever it receives.
 */
public final class ForwardingTable implements Routes {
    private static final int ENTRY_NODE_COUNT = 3;
    private static final long MONITOR_REFRESH_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record EntryPath(int preferredId, EntryNodes entryNodes) {}

    private final Member self;
    private final Clock clock;
    private final ForwardingSettings settings;
    private final LinkStates links;

    /** For a node of another site, how messages enter that site. */
    private final Int2ObjectHashMap<EntryPath> entryPathByNodeId = new Int2ObjectHashMap<>();

    private final Int2IntHashMap exitIdByNodeId = new Int2IntHashMap(PeerStatus.NO_NODE);
    private final Int2ObjectHashMap<int[]> fallbackRouteRelayIdsByNodeId = new Int2ObjectHashMap<>();
    private SiteGrid grid;
    private boolean forwardsMessages;
    private boolean hasRelays;
    private long nextRefreshNanos = Long.MIN_VALUE;

    public ForwardingTable(Member self, Topology topology, ForwardingSettings settings, Clock clock, LinkStates links) {
        this.self = self;
        this.clock = clock;
        this.settings = settings;
        this.links = links;
        setTopology(topology);
    }

    public void setTopology(Topology topology) {
        Map<String, List<Member>> membersBySite = Stream.concat(
                        topology.getNodes().stream()
                                .filter(node -> node.state() != NodeEntry.State.REMOVED && node.getId() != self.id())
                                .map(NodeEntry::member),
                        Stream.of(self))
                .sorted(Comparator.comparingInt(Member::id))
                .collect(Collectors.groupingBy(Member::site));
        int largestNodeCount =
                membersBySite.values().stream().mapToInt(List::size).max().orElseThrow();
        forwardsMessages = largestNodeCount >= settings.minForwardingNodeCount();
        hasRelays = settings.needsRelays(largestNodeCount);
        assignFallbackRouteRelays(topology, membersBySite);
        List<Member> ownMembers = Objects.requireNonNull(membersBySite.remove(self.site()));
        grid = new SiteGrid(self.id(), ownMembers, settings.maxLinkCount(), links);
        Int2IntCounterMap shardCountByPeerId = countCommonShards(topology);
        entryPathByNodeId.clear();
        for (List<Member> members : membersBySite.values()) {
            if (members.size() >= settings.minForwardingNodeCount()) {
                assignEntryNodes(topology, members, shardCountByPeerId);
            }
        }
        exitIdByNodeId.clear();
        List<String> sites = topology.getLeaderSites();
        for (int rank = 0; rank < sites.indexOf(self.site()); rank++) {
            if (settings.needsRelays(
                    membersBySite.getOrDefault(sites.get(rank), List.of()).size())) {
                assignExits(topology, sites.get(rank));
            }
        }
    }

    public void tick() {
        if (hasRelays && clock.getNanos() >= nextRefreshNanos) {
            nextRefreshNanos = clock.getNanos() + MONITOR_REFRESH_NANOS;
            grid.refreshMonitors();
        }
    }

    @Override
    public int getNextHop(int nodeId) {
        if (!forwardsMessages) {
            return nodeId;
        }
        EntryPath entryPath = entryPathByNodeId.get(nodeId);
        return entryPath == null
                ? grid.getNextHop(nodeId)
                : entryPath.entryNodes().selectHop(entryPath.preferredId(), nodeId);
    }

    @Override
    public int getExit(int nodeId) {
        return hasRelays ? exitIdByNodeId.get(nodeId) : PeerStatus.NO_NODE;
    }

    @Override
    public int[] listFallbackRouteRelays(int nodeId) {
        return fallbackRouteRelayIdsByNodeId.getOrDefault(nodeId, new int[0]);
    }

    @Override
    public boolean sharesLinks() {
        return forwardsMessages;
    }

    @Override
    public SendSchedule getSendSchedule(int nodeId) {
        return grid.getSendSchedule(nodeId);
    }

    @Override
    public boolean isInOwnSite(int nodeId) {
        return grid.hasNode(nodeId);
    }

    /** Returns whether paths inside some site pass through relays, so that their round trips are longer and vary more. */
    public boolean hasRelays() {
        return hasRelays;
    }

    private void assignFallbackRouteRelays(Topology topology, Map<String, List<Member>> membersBySite) {
        fallbackRouteRelayIdsByNodeId.clear();
        membersBySite.forEach((destinationSite, members) -> {
            int[] relayIds = topology.getSites().stream()
                    .filter(site -> !site.equals(self.site()) && !site.equals(destinationSite))
                    .flatMapToInt(site -> Arrays.stream(topology.selectCounterparts(self, site, ENTRY_NODE_COUNT)))
                    .toArray();
            members.forEach(member -> fallbackRouteRelayIdsByNodeId.put(member.id(), relayIds));
        });
    }

    /** Returns, for each replica peer, the number of shards that it and this node both hold. */
    private Int2IntCounterMap countCommonShards(Topology topology) {
        Int2IntCounterMap shardCountByPeerId = new Int2IntCounterMap(0);
        for (int shard = 0; shard < topology.getGroupCount(); shard++) {
            if (topology.isCandidate(shard, self.id())) {
                Arrays.stream(topology.getCandidates(shard)).forEach(shardCountByPeerId::incrementAndGet);
            }
        }
        return shardCountByPeerId;
    }

    /** The senders of a site use each replica peer of a destination in proportion to their common shards. */
    private void assignExits(Topology topology, String site) {
        Map<Integer, List<Integer>> peerIdsByNodeId = IntStream.range(0, topology.getGroupCount())
                .boxed()
                .collect(Collectors.groupingBy(
                        shard -> topology.getFirstReplica(shard, site),
                        Collectors.mapping(
                                shard -> topology.getFirstReplica(shard, self.site()), Collectors.toList())));
        peerIdsByNodeId.forEach((nodeId, peerIds) -> {
            if (!peerIds.contains(self.id())) {
                exitIdByNodeId.put(nodeId, peerIds.get(Math.floorMod(Hashing.hash(self.id()), peerIds.size())));
            }
        });
    }

    private void assignEntryNodes(Topology topology, List<Member> members, Int2IntCounterMap shardCountByPeerId) {
        IntStream replicaPeerIds = members.stream()
                .map(Member::id)
                .filter(shardCountByPeerId::containsKey)
                .sorted(Comparator.comparingInt(peerId -> -shardCountByPeerId.get((int) peerId)))
                .mapToInt(Integer::intValue);
        int[] counterpartIds =
                topology.selectCounterparts(self, members.getFirst().site(), ENTRY_NODE_COUNT);
        int[] entryIds = IntStream.concat(replicaPeerIds, Arrays.stream(counterpartIds))
                .distinct()
                .limit(ENTRY_NODE_COUNT)
                .toArray();
        if (entryIds.length == 0) {
            return;
        }
        int[] fallbackIds = Arrays.stream(
                        topology.listNodeIds(members.getFirst().site()))
                .filter(nodeId -> topology.hasState(nodeId, NodeEntry.State.ACTIVE)
                        || topology.hasState(nodeId, NodeEntry.State.DRAINING))
                .filter(nodeId -> Arrays.stream(entryIds).noneMatch(entryId -> entryId == nodeId))
                .boxed()
                // Consecutive ids share a machine, and the senders must not all probe the same node.
                .sorted(Comparator.comparingInt(nodeId -> Hashing.hash(Hashing.compoundKey(self.id(), nodeId))))
                .mapToInt(Integer::intValue)
                .toArray();
        var entryNodes = new EntryNodes(entryIds, fallbackIds, clock, links);
        // A node of a small site has several replica peers in a large one. Each forwards in proportion to its shards.
        int[] peerIdByCommonShard = members.stream()
                .filter(member -> topology.hasState(member.id(), NodeEntry.State.ACTIVE))
                .flatMapToInt(member -> IntStream.generate(member::id).limit(shardCountByPeerId.get(member.id())))
                .toArray();
        List<Member> destinations = members.stream()
                .filter(member -> !shardCountByPeerId.containsKey(member.id()))
                .toList();
        for (int index = 0; index < destinations.size(); index++) {
            int preferredId = peerIdByCommonShard.length == 0
                    ? entryIds[0]
                    : peerIdByCommonShard[(int) ((index + 0.5) * peerIdByCommonShard.length / destinations.size())];
            entryPathByNodeId.put(destinations.get(index).id(), new EntryPath(preferredId, entryNodes));
        }
    }
}
