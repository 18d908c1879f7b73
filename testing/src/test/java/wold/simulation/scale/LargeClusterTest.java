package wold.simulation.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.history.WriteRequest;
import wold.item.ShardRanges;
import wold.item.TableDefinition;
import wold.node.Node;
import wold.routing.NodeEntry;
import wold.routing.Topology;
import wold.simulation.RecordingClient;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedMachine;
import wold.simulation.Simulation;
import wold.simulation.SimulationSettings;
import wold.simulation.TrafficMeter;
import wold.transaction.protocol.Result;

/**
 * Forms a large cluster, loads it, takes the power from 1% of its machines and cuts off its leader site. Times are virtual.
 * The property {@code wold.nodesPerSite} sets the size; 900 needs a heap of 24 GiB.
 */
class LargeClusterTest {
    private static final int NODES_PER_SITE = Integer.getInteger("wold.nodesPerSite", 48);
    private static final int GATEWAYS_PER_SITE = (int) Math.ceil(Math.sqrt(NODES_PER_SITE) * 5 / 6);
    private static final int SHARD_COUNT = NODES_PER_SITE * 1024 / 900;
    private static final long START_SPREAD_NANOS = Integer.getInteger("wold.startSeconds", 5) * SECOND;

    private final Scheduler scheduler = new Scheduler(Long.getLong("wold.seed", 1), null);
    private final Simulation simulation =
            new Simulation(scheduler, SimulationSettings.createLarge(NODES_PER_SITE, GATEWAYS_PER_SITE, SHARD_COUNT));
    private final SimulatedCluster cluster = simulation.cluster;
    private final TrafficMeter meter = new TrafficMeter(cluster);
    private final String[] keyByShard = new String[SHARD_COUNT];
    private Predicate<SimulatedMachine> isClientMachine =
            machine -> machine.site != SITE_A && machine.member.gatewayOnly();
    private long lastRequestId;

    @Test
    void boundsControlTrafficAndCommitsOnEveryShardThroughFaults() {
        formCluster();
        scheduler.runFor(3 * SECOND);
        checkTraffic("idle");
        assertThat(commitOnEveryShard("healthy")).isLessThan(SECOND);

        // A machine has three consecutive nodes. The failed nodes share no shard, and include the metadata group's
        // leader.
        int machineCount = Math.max(3, cluster.machines.size() / 300);
        List<Integer> failedNodeIds = IntStream.range(0, machineCount)
                .map(index -> getTopology().getReplicas(SHARD_COUNT - index * SHARD_COUNT / machineCount)[index % 3])
                .flatMap(id -> IntStream.of(id, id - 1, id - 2))
                .boxed()
                .toList();
        failedNodeIds.forEach(id -> cluster.machines.get(id - 1).cutPower(SimulatedMachine.UNTIL_STARTED));
        assertThat(commitOnEveryShard("1% dead")).isLessThan(5 * SECOND);
        scheduler.runFor(45 * SECOND);
        checkTraffic("repair");
        assertThat(getTopology().getMoves()).isEmpty();

        assertThat(getTopology().getNodes())
                .filteredOn(node -> node.state() != NodeEntry.State.ACTIVE)
                .extracting(NodeEntry::getId)
                .containsExactlyInAnyOrderElementsOf(failedNodeIds);

        Runnable reconnectSite = cluster.isolateSite(SITE_A);
        assertThat(commitOnEveryShard("site cut off")).isLessThan(5 * SECOND);
        scheduler.runFor(15 * SECOND);
        checkTraffic("site still cut off");

        reconnectSite.run();
        cluster.machines.forEach(SimulatedMachine::startProcess);
        scheduler.runFor(15 * SECOND);
        checkTraffic("return");
        simulation.auditCluster();
    }

    @Test
    void commitsThroughANodeThatHasLostItsThreeEntryNodesOfBothOtherSites() {
        formCluster();
        scheduler.runFor(3 * SECOND);
        SimulatedMachine gateway = cluster.machines.getLast();
        isClientMachine = gateway::equals;
        for (String site : List.of("a", "b")) {
            for (int nodeId : getTopology().selectCounterparts(gateway.member, site, 3)) {
                cluster.machines.get(nodeId - 1).cutPower(SimulatedMachine.UNTIL_STARTED);
            }
        }
        assertThat(commitOnEveryShard("entry nodes dead")).isLessThan(5 * SECOND);
        // Requests pass their exit nodes until the gateway suspects its entry nodes.
        scheduler.runFor(2 * SECOND);
        assertThat(commitOnEveryShard("entry nodes suspected")).isLessThan(5 * SECOND);
    }

    private TableDefinition formCluster() {
        cluster.machines.forEach(machine ->
                scheduler.scheduleTask(scheduler.random.nextLong(START_SPREAD_NANOS), machine::startProcess));
        scheduler.runFor(START_SPREAD_NANOS);
        checkTraffic("start");
        TableDefinition table = simulation.startCluster();
        System.out.println(
                "formed " + (scheduler.getNanos() - START_SPREAD_NANOS) / MILLISECOND + " ms after the last start");
        for (int index = 0, keyCount = 0; keyCount < SHARD_COUNT; index++) {
            String key = simulation.client.model.addKey(table, "item-" + index, 0);
            int shard = ShardRanges.createEqual(SHARD_COUNT).getShardOfKey(simulation.client.model.getEncodedKey(key));
            if (keyByShard[shard] == null) {
                keyByShard[shard] = key;
                keyCount++;
            }
        }
        return table;
    }

    /** Returns the time until every shard has taken part in a commit that a client of site b or c has started. */
    private long commitOnEveryShard(String phase) {
        long startNanos = scheduler.getNanos();
        List<Long> durationsNanos = new ArrayList<>();
        int offset = Math.ceilDiv(SHARD_COUNT, 2);
        for (int shard = 0; shard < offset; shard++) {
            List<String> keys = IntStream.of(shard, shard + offset)
                    .filter(each -> each < SHARD_COUNT)
                    .mapToObj(each -> keyByShard[each])
                    .toList();
            commitTransaction(keys, () -> durationsNanos.add(scheduler.getNanos() - startNanos));
        }
        scheduler.runUntil(
                60 * SECOND, () -> durationsNanos.size() == offset, () -> phase + ": a shard does not commit");
        System.out.printf(
                "%s: commits after %d ms (median), %d ms (all)%n",
                phase, durationsNanos.get(offset / 2) / MILLISECOND, durationsNanos.getLast() / MILLISECOND);
        checkTraffic(phase);
        return durationsNanos.getLast();
    }

    private void commitTransaction(List<String> keys, Runnable callback) {
        long requestId = ++lastRequestId;
        Write write = simulation.client.compileWrite(
                new WriteRequest(
                        requestId,
                        "token-" + requestId,
                        keys.stream().map(Scenario::createAppend).toList()),
                false);
        cluster.<Result>repeatCall(
                isClientMachine,
                (loop, answer) -> simulation.client.sendWrite(loop, write, answer),
                result -> RecordingClient.convertResult(result).isFinal(),
                result -> {
                    if (result instanceof Result.Committed) {
                        callback.run();
                    } else {
                        commitTransaction(keys, callback);
                    }
                });
    }

    private void checkTraffic(String phase) {
        TrafficMeter.Traffic traffic = meter.takeTraffic();
        System.out.println(
                phase + ": " + traffic + " mapVersion=" + getGateway().getMap().version());
        assertThat(traffic.controlRate()).as(phase).isLessThan(15);
        assertThat(traffic.maxPeerCount()).as(phase).isLessThan(300);
    }

    private Topology getTopology() {
        return getGateway().getMap().topology();
    }

    private Node getGateway() {
        return cluster.machines.getLast().getProcess().getNode();
    }
}
