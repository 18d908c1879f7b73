package wold.routing;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;
import wold.runtime.Clock;
import wold.runtime.Routes;

/**
 * Bounds the number of nodes that one node exchanges transaction messages with, so that they batch.
 *
 * <p>A message for another site crosses to a replica peer there, on a link that carries the log anyway. Inside a large
 * site it goes to the sender's relay, then to the destination's relay. Many relays form a grid, which a message crosses
 * along a row and then along a column. A suspected hop is skipped, and a slow relay
 * loses some of its nodes to their substitutes. Nodes need not agree
 * on the hops, because every node forwards whatever it receives.
 */
public final class ForwardingTable implements Routes {
    private static final int ENTRY_NODE_COUNT = 3;
    private static final long MONITOR_REFRESH_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Each node leaves a slow relay at a delay of its own in this range, so the relay sheds only as much as it must. */
    private static final int MIN_SLOW_MILLIS = 50;

    private static final int MAX_SLOW_MILLIS = 150;

    private record EntryPath(int preferredId, EntryNodes entryNodes) {}

    private final Member self;
    private final Clock clock;
    private final ForwardingSettings settings;
    private final IntPredicate isSuspected;
    private final IntToLongFunction delayNanos;

    /** For a node of another site, how messages enter that site. */
    private final Int2ObjectHashMap<EntryPath> entryPathByNodeId = new Int2ObjectHashMap<>();

    /** For a node of the own site, the relays through which this node or its relay reaches it, in order of preference. */
    private final Int2ObjectHashMap<int[]> relayIdsByNodeId = new Int2ObjectHashMap<>();

    private boolean forwardsMessages;
    private int[] ownRelayIds = {};
    private boolean hasRelays;
    private long nextRefreshNanos = Long.MIN_VALUE;

    public ForwardingTable(
            Member self,
            Topology topology,
            ForwardingSettings settings,
            Clock clock,
            IntPredicate isSuspected,
            IntToLongFunction delayNanos) {
        this.delayNanos = delayNanos;
        this.self = self;
        this.clock = clock;
        this.settings = settings;
        this.isSuspected = isSuspected;
        setTopology(topology);
    }

    public void setTopology(Topology topology) {
        entryPathByNodeId.clear();
        relayIdsByNodeId.clear();
        forwardsMessages = false;
        hasRelays = false;
        Int2IntCounterMap shardCountByPeerId = countCommonShards(topology);
        for (String site : topology.getSites()) {
            List<Member> members = topology.getNodes().stream()
                    .filter(node -> node.getSite().equals(site) && node.state() != NodeEntry.State.REMOVED)
                    .map(NodeEntry::member)
                    .toList();
            if (members.size() < settings.minForwardingNodeCount()) {
                continue;
            }
            forwardsMessages = true;
            int[] relayIds = selectRelays(members);
            hasRelays |= relayIds.length > 0;
            if (site.equals(self.site())) {
                assignRelays(members, relayIds);
            } else {
                assignEntryNodes(topology, members, shardCountByPeerId);
            }
        }
        ownRelayIds = relayIdsByNodeId.getOrDefault(self.id(), new int[0]);
        shardCountByPeerId.forEach((peerId, _) -> {
            entryPathByNodeId.remove(peerId);
            relayIdsByNodeId.remove(peerId);
        });
    }

    /** Keeps the links to and from relays monitored. Otherwise a message on an idle path finds dead hops one by one. */
    public void tick() {
        if (hasRelays && clock.getNanos() >= nextRefreshNanos) {
            nextRefreshNanos = clock.getNanos() + MONITOR_REFRESH_NANOS;
            relayIdsByNodeId.forEachInt((nodeId, _) -> {
                boolean _ = isSuspected.test(getNextHop(nodeId));
            });
        }
    }

    @Override
    public int getNextHop(int nodeId) {
        if (!forwardsMessages || nodeId == self.id()) {
            return nodeId;
        }
        EntryPath entryPath = entryPathByNodeId.get(nodeId);
        if (entryPath != null) {
            return entryPath.entryNodes().selectHop(entryPath.preferredId());
        }
        int[] relayIds = relayIdsByNodeId.get(nodeId);
        if (relayIds == null) {
            return nodeId;
        }
        int hopId = selectRelay(ownRelayIds, self.id());
        if (hopId == self.id()) {
            hopId = selectRelay(relayIds, nodeId);
        }
        return hopId == self.id() ? nodeId : hopId;
    }

    @Override
    public boolean sharesLinks() {
        return forwardsMessages;
    }

    @Override
    public boolean hasRelays() {
        return hasRelays;
    }

    /** Returns one of the relays of {@code nodeId}, or the own id if all are suspected. */
    private int selectRelay(int[] relayIds, int nodeId) {
        int relayId = findUnsuspected(relayIds, self.id());
        if (relayIds.length < 2 || relayId != relayIds[0]) {
            return relayId;
        }
        long relayNanos = delayNanos.applyAsLong(relayId);
        int slowMillis = MIN_SLOW_MILLIS + Math.floorMod(Hashing.hash(nodeId), MAX_SLOW_MILLIS - MIN_SLOW_MILLIS);
        if (relayNanos < TimeUnit.MILLISECONDS.toNanos(slowMillis) || isSuspected.test(relayIds[1])) {
            return relayId;
        }
        // If this node causes the delay, substituteNanos is as high as relayNanos, and the relay is kept.
        long substituteNanos = delayNanos.applyAsLong(relayIds[1]);
        return substituteNanos >= 0 && substituteNanos < relayNanos / 2 ? relayIds[1] : relayId;
    }

    private int findUnsuspected(int[] nodeIds, int defaultId) {
        for (int nodeId : nodeIds) {
            if (!isSuspected.test(nodeId)) {
                return nodeId;
            }
        }
        return defaultId;
    }

    /** Returns, for each replica peer, the number of shards that it and this node both hold. */
    private Int2IntCounterMap countCommonShards(Topology topology) {
        Int2IntCounterMap shardCountByPeerId = new Int2IntCounterMap(0);
        for (int shard = 0; shard <= topology.getShardCount(); shard++) {
            if (topology.isCandidate(shard, self.id())) {
                Arrays.stream(topology.getCandidates(shard)).forEach(shardCountByPeerId::incrementAndGet);
            }
        }
        return shardCountByPeerId;
    }

    /** Takes one gateway-only node per host, because the nodes of a host share its cores and its packet rate. */
    private int[] selectRelays(List<Member> members) {
        Set<String> hosts = new HashSet<>();
        int[] configuredIds = members.stream()
                .filter(member ->
                        member.gatewayOnly() && hosts.add(member.peerAddress().replaceFirst(":\\d+$", "")))
                .mapToInt(Member::id)
                .toArray();
        if (configuredIds.length > 0 || members.size() < settings.minRelayingNodeCount()) {
            return configuredIds;
        }
        // A relay has a link to each other relay and to each of its own nodes. The square root minimizes the sum.
        int relayCount = (int) Math.ceil(Math.sqrt(members.size()));
        return IntStream.range(0, relayCount)
                .map(index -> members.get(index * members.size() / relayCount).id())
                .toArray();
    }

    private void assignRelays(List<Member> members, int[] relayIds) {
        if (relayIds.length == 0) {
            return;
        }
        RelayGrid grid = new RelayGrid(relayIds, members.size(), self.id());
        for (int group = 0; group < relayIds.length; group++) {
            relayIdsByNodeId.put(relayIds[group], grid.selectCandidates(group, 0));
        }
        // Consecutive ids mostly share a machine, whose packets to one relay can then batch below the sockets.
        List<Member> leaves = members.stream()
                .filter(member -> !relayIdsByNodeId.containsKey(member.id()))
                .sorted(Comparator.comparing(Member::gatewayOnly))
                .toList();
        long holderCount =
                leaves.stream().filter(member -> !member.gatewayOnly()).count();
        for (int index = 0; index < leaves.size(); index++) {
            int group = (int)
                    (index < holderCount ? (long) index * relayIds.length / holderCount : index % relayIds.length);
            relayIdsByNodeId.put(leaves.get(index).id(), grid.selectCandidates(group, index));
        }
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
                        topology.getActiveNodeIds(members.getFirst().site()))
                .filter(nodeId -> Arrays.stream(entryIds).noneMatch(entryId -> entryId == nodeId))
                .boxed()
                // Consecutive ids share a machine, and the senders must not all probe the same node.
                .sorted(Comparator.comparingInt(nodeId -> Hashing.hash(Hashing.compoundKey(self.id(), nodeId))))
                .mapToInt(Integer::intValue)
                .toArray();
        var entryNodes = new EntryNodes(entryIds, fallbackIds, clock, isSuspected, delayNanos);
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
