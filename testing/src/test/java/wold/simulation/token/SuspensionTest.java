package wold.simulation.token;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.COORDINATOR_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.codec.ByteWriter;
import wold.item.Digest;
import wold.simulation.ItemModel;
import wold.simulation.RecordingClient;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedHttpClient;
import wold.simulation.SimulatedLoop;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork;
import wold.simulation.SimulatedProcess;
import wold.simulation.SimulatedSocket;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Result;

/** A site and its clocks stop while it holds a request, which commits elsewhere and expires from the ledger. */
class SuspensionTest {
    private static final long SUSPENSION_NANOS = 12 * 60 * SECOND;

    /** Outlasts the record of a signed request, which would otherwise answer it. */
    private static final long LONG_SUSPENSION_NANOS = 22 * 60 * SECOND;

    private final Scenario scenario = new Scenario();
    private final Scheduler scheduler = scenario.scheduler;
    private final String key = scenario.createKey(COORDINATOR_SHARD);
    private long suspensionNanos = SUSPENSION_NANOS;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesRequestOfSuspendedGatewayOnce(boolean isPlain) {
        Write write = isPlain ? scenario.createPlainWrite(key) : scenario.createTransaction(key);
        suspendGatewayWithRequest(write);
        scenario.commitWrite(SITE_B, write);
        assertAppliedOnceAfterResume(write);
    }

    @Test
    void appliesRequestOnceWhenAllOtherNodesRestartDuringSuspension() {
        scheduler.runFor(2 * SUSPENSION_NANOS);
        Write write = scenario.createTransaction(key);
        long stampMillis = getClusterMillis(SITE_C);
        suspendGatewayWithRequest(write);
        scenario.cluster
                .listMachines(machine -> machine.site != SITE_C)
                .forEach(machine -> machine.killProcess(SECOND));
        scenario.commitWrite(SITE_B, write);
        assertClusterTimeExceeds(stampMillis);
        assertAppliedOnceAfterResume(write);
    }

    /** The idle shard has logged no recent cluster time, so the restarted nodes count from an earlier one. */
    @ParameterizedTest
    @ValueSource(longs = {0, 500})
    void appliesRequestOnceIfTheRestartedNodesLackTheMetadataGroup(long callDelayMillis) {
        scheduler.runFor(2 * SUSPENSION_NANOS);
        Write write = scenario.createTransaction(key);
        suspendGatewayWithRequest(write);
        scenario.cluster.network.addFilter((sender, _, type, address) ->
                address == scenario.cluster.settings.shardCount() && Scenario.isRaftMessage(type)
                        ? SimulatedNetwork.MessageFilter.DROP
                        : type == Scenario.CALL && sender.site == SITE_C
                                ? callDelayMillis * MILLISECOND
                                : SimulatedNetwork.MessageFilter.PASS);
        scenario.cluster
                .listMachines(machine -> machine.site != SITE_C)
                .forEach(machine -> machine.killProcess(SECOND));
        scenario.commitWrite(SITE_B, write);
        assertAppliedOnceAfterResume(write);
    }

    /** No peer advances the gateway's time, so only the ledger can show that the request has waited. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesRequestOnceIfTheResumedGatewaySucceedsUnsynchronizedLeaders(boolean isPlain) {
        scheduler.runFor(2 * SUSPENSION_NANOS);
        Write write = isPlain ? scenario.createPlainWrite(key) : scenario.createTransaction(key);
        scenario.cluster.network.addFilter((_, _, type, address) ->
                address == scenario.cluster.settings.shardCount() && Scenario.isRaftMessage(type)
                        ? SimulatedNetwork.MessageFilter.DROP
                        : SimulatedNetwork.MessageFilter.PASS);
        long resumeNanos = scheduler.getNanos() + SUSPENSION_NANOS;
        // Only the transmission at 1.2 s after the resume arrives, when site a leads again.
        scenario.cluster.network.addFilter((sender, _, type, _) -> type != Scenario.CALL || sender.site != SITE_A
                ? SimulatedNetwork.MessageFilter.PASS
                : scheduler.getNanos() < resumeNanos + SECOND
                        ? SimulatedNetwork.MessageFilter.DROP
                        : 200 * MILLISECOND);
        SimulatedProcess gateway = scenario.cluster.listSite(SITE_A).getLast().getProcess();
        var results = new ArrayList<Result>();
        scenario.client.sendWrite(gateway.loops.getFirst(), write, results::add);
        scheduler.runFor(5 * MILLISECOND);
        suspendSite(SITE_A);
        scenario.cluster
                .listMachines(machine -> machine.site != SITE_A)
                .forEach(machine -> machine.killProcess(SECOND));
        scenario.commitWrite(SITE_B, write);
        scheduler.runFor(resumeNanos + 3 * SECOND - scheduler.getNanos());
        scenario.assertApplied(key, write);
        assertThat(results).singleElement().isInstanceOf(isPlain ? Result.Written.class : Result.Committed.class);
        scenario.finishScenario();
    }

    @Test
    void appliesRequestOnceIfTheMetadataGroupWasDownBeforeTheRestart() {
        Runnable repairGroup = scenario.cluster.network.addFilter((_, _, type, address) ->
                address == scenario.cluster.settings.shardCount() && Scenario.isRaftMessage(type)
                        ? SimulatedNetwork.MessageFilter.DROP
                        : SimulatedNetwork.MessageFilter.PASS);
        scheduler.runFor(SUSPENSION_NANOS + 60 * SECOND);
        Write write = scenario.createTransaction(key);
        long stampMillis = getClusterMillis(SITE_C);
        suspendGatewayWithRequest(write);
        scenario.cluster
                .listMachines(machine -> machine.site != SITE_C)
                .forEach(machine -> machine.killProcess(SECOND));
        repairGroup.run();
        scenario.commitWrite(SITE_B, write);
        assertClusterTimeExceeds(stampMillis);
        assertAppliedOnceAfterResume(write);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 500})
    void appliesRequestOnceIfAnotherSuspendedMachineSynchronizesTheRestartedNodes(long callDelayMillis) {
        scenario.cluster.network.addFilter((sender, _, type, _) -> type == Scenario.CALL && sender.site == SITE_C
                ? callDelayMillis * MILLISECOND
                : SimulatedNetwork.MessageFilter.PASS);
        assertAppliedOnceAfterTwoSuspensions(SUSPENSION_NANOS + 60 * SECOND);
    }

    /** No node's clock shows that the request has waited, and its record is discarded. Only its date remains. */
    @Test
    void appliesRequestOnceIfBothSuspensionsAreEquallyLong() {
        scenario.client.signsRequests = true;
        suspensionNanos = LONG_SUSPENSION_NANOS;
        assertAppliedOnceAfterTwoSuspensions(suspensionNanos - 2 * SECOND);
    }

    private void assertAppliedOnceAfterTwoSuspensions(long outageNanos) {
        scenario.cluster.network.addFilter((_, _, type, address) ->
                address == scenario.cluster.settings.shardCount() && Scenario.isRaftMessage(type)
                        ? SimulatedNetwork.MessageFilter.DROP
                        : SimulatedNetwork.MessageFilter.PASS);
        SimulatedMachine earlierMachine = scenario.cluster.listSite(SITE_C).getLast();
        earlierMachine.getProcess().suspendFor(outageNanos + 2 * SECOND);
        Runnable deliverMessages =
                scenario.cluster.network.addFilter((_, receiver, _, _) -> receiver.equals(earlierMachine)
                        ? SimulatedNetwork.MessageFilter.DROP
                        : SimulatedNetwork.MessageFilter.PASS);
        scheduler.runFor(outageNanos);
        Write write = scenario.createTransaction(key);
        SimulatedProcess gateway = scenario.cluster.listSite(SITE_C).getFirst().getProcess();
        Runnable reconnect = scenario.cluster.isolateSite(SITE_C);
        scenario.client.sendWrite(gateway.loops.getFirst(), write, _ -> {});
        scheduler.runFor(5 * MILLISECOND);
        gateway.suspendFor(suspensionNanos);
        reconnect.run();
        scheduler.scheduleTask(SECOND, deliverMessages);
        scenario.cluster
                .listMachines(machine -> machine.site != SITE_C)
                .forEach(machine -> machine.killProcess(SECOND));
        scenario.commitWrite(SITE_B, write);
        assertAppliedOnceAfterResume(write);
    }

    @Test
    void appliesRequestInSocketBufferOfSuspendedCoordinatorOnce() {
        Write write = scenario.createTransaction(key);
        suspendSite(SITE_A);
        scenario.commitWrite(SITE_B, write);
        assertAppliedOnceAfterResume(write);
    }

    @Test
    void refusesRequestThatGatewayReadsAfterLearningClusterTime() {
        Write write = scenario.createTransaction(key);
        SimulatedLoop gateway =
                scenario.cluster.listSite(SITE_C).getFirst().getProcess().loops.getFirst();
        long arrivalMillis =
                gateway.getNodeLoop().getTransactions().getClusterClock().getMillis();
        suspendSite(SITE_C);
        long resumeNanos = scheduler.getNanos() + SUSPENSION_NANOS;
        scenario.commitWrite(SITE_B, write);
        scheduler.runFor(resumeNanos + SECOND - scheduler.getNanos());
        Digest token = RecordingClient.computeDigest(write.request().token());
        Digest payload = Operation.computeDigest(write.operations(), new ByteWriter(256));
        Result result = scenario.cluster.awaitResult(
                () -> "no answer for " + write.request(),
                callback -> gateway.<Result>startCall(
                        answer -> gateway.getDatabase()
                                .bindArrival(arrivalMillis)
                                .writeTransaction(token, payload, write.operations(), answer),
                        new Result.Unknown(),
                        callback));
        assertThat(result).isEqualTo(new Result.Refused(Result.Cause.STALE));
        scheduler.runFor(2 * SECOND);
        Write next = scenario.createTransaction(key);
        assertThat(scenario.sendOnce(SITE_C, next)).isEqualTo(new Result.Committed());
        scenario.assertApplied(key, write, next);
    }

    @Test
    void refusesHttpRequestThatWaitedInItsSocket() {
        assertGatewayRefusesRequest(0);
    }

    @Test
    void refusesHttpRequestThatIsRetransmittedAfterTheResume() {
        assertGatewayRefusesRequest(LONG_SUSPENSION_NANOS + SECOND);
    }

    /** The gateway stamps the request itself. */
    private void assertGatewayRefusesRequest(long arrivalDelayNanos) {
        var client = new SimulatedHttpClient(scenario.cluster);
        scenario.cluster.awaitTable(ItemModel.createDefinition("counters"));
        SimulatedLoop loop =
                scenario.cluster.listSite(SITE_C).getFirst().getProcess().loops.getFirst();
        SimulatedSocket socket = loop.getGateway().openSocket();
        scheduler.runFor(SECOND);
        var call = client.createCall(
                "TransactWriteItems",
                "{'ClientRequestToken':'token','TransactItems':[{'Update':{'TableName':'counters','Key':{"
                        + SimulatedHttpClient.formatKey("item")
                        + "},'UpdateExpression':'ADD n :one','ExpressionAttributeValues':{':one':{'N':'1'}}}}]}");
        var replies = new ArrayList<SimulatedHttpClient.Reply>();
        scenario.cluster
                .listSite(SITE_C)
                .forEach(machine -> machine.getProcess().suspendFor(LONG_SUSPENSION_NANOS));
        socket.sendRequest(client.encodeRequest(loop, call, 1), arrivalDelayNanos, replies::add);
        client.awaitSuccess(call.operation(), call.body());
        scheduler.runFor(LONG_SUSPENSION_NANOS + 10 * SECOND);

        assertThat(replies).singleElement().matches(reply -> reply.status() == 503 || reply.status() == 0);
        assertThat(client.scanTable("counters").get("item").at("/n/N").asString())
                .isEqualTo("1");
    }

    /** The first transmission is lost, so the gateway resends the request when it resumes. */
    private void suspendGatewayWithRequest(Write write) {
        Runnable reconnect = scenario.cluster.isolateSite(SITE_C);
        scenario.startWrite(SITE_C, write, _ -> {});
        scheduler.runFor(5 * MILLISECOND);
        suspendSite(SITE_C);
        reconnect.run();
    }

    private long getClusterMillis(int site) {
        SimulatedLoop loop =
                scenario.cluster.listSite(site).getFirst().getProcess().loops.getFirst();
        return loop.getNodeLoop().getTransactions().getClusterClock().getMillis();
    }

    /** Otherwise a suspension of the same length as the lag would end with a request that looks new. */
    private void assertClusterTimeExceeds(long stampMillis) {
        scheduler.runFor(10 * SECOND);
        assertThat(getClusterMillis(SITE_B)).isGreaterThan(stampMillis);
    }

    private void suspendSite(int site) {
        scenario.cluster.listSite(site).forEach(machine -> machine.getProcess().suspendFor(SUSPENSION_NANOS));
    }

    private void assertAppliedOnceAfterResume(Write write) {
        scheduler.runFor(suspensionNanos + 10 * SECOND);
        scenario.assertApplied(key, write);
        scenario.finishScenario();
    }
}
