package wold.simulation.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static wold.simulation.Scenario.COORDINATOR_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.gateway.http.HttpSettings;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;
import wold.simulation.SimulatedHttpClient;
import wold.simulation.SimulatedHttpClient.Call;
import wold.simulation.SimulatedHttpClient.Reply;
import wold.simulation.SimulatedLoop;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.simulation.SimulatedProcess;
import wold.transaction.protocol.ResendContext;
import wold.transaction.protocol.Result;
import wold.transaction.support.TransactionSettings;

/** A client resends a committed token at the end of its ten minutes, and the resend reaches the ledger later. */
class DelayedResendTest {
    private static final String KEY = "'TableName':'accounts','Key':{'k':{'S':'%s'}}";
    private static final String UPDATE =
            "{" + KEY + ",'UpdateExpression':'ADD n :n','ExpressionAttributeValues':{':n':{'N':'1'}}}";

    private static final String TRANSACTION =
            "{'ClientRequestToken':'token','TransactItems':[{'Update':" + UPDATE.formatted("transaction") + "}]}";

    /** The date that a record stores wraps around within the ten minutes. */
    private static final long START_SECONDS = (1L << 31) - 400;

    private final Scenario scenario = new Scenario();
    private final SimulatedApi api = new SimulatedApi(scenario.cluster);
    private long startNanos;

    @BeforeEach
    void setWallClocks() {
        shiftAllClocks(START_SECONDS - SimulatedProcess.WALL_EPOCH_MILLIS / 1000);
    }

    private void shiftAllClocks(long seconds) {
        scenario.cluster.machines.forEach(machine -> machine.wallOffsetMillis += seconds * 1000);
        scenario.scheduler.runFor(2 * SECOND);
    }

    @Test
    void appliesOnceIfBodyTakesTheWholeTransferTimeout() {
        // Both the headers and the body can wait in the node for the maximum age.
        assertAppliedOnce(HttpSettings.DEFAULT.transferTimeoutMillis()
                + 2 * TransactionSettings.DEFAULT.getMaxRequestAgeMillis());
    }

    /** The longest delays are those after which the signature is still valid. */
    @ParameterizedTest
    @CsvSource({"0, 120", "300, 600", "-200, 100"})
    void appliesOnceIfNetworkDelaysResendWhileItsSignatureIsValid(int skewSeconds, int delaySeconds) {
        sendFirstWrites(skewSeconds);
        sendWrites(599 + delaySeconds, 599 + skewSeconds);
        assertWriteCounts(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {-100, -200})
    void appliesOnceIfAProxyDelaysTheResendOfAnotherHost(int skewSeconds) {
        sendFirstWrites(skewSeconds);
        assertWritesRefused(699, 599);
        assertWriteCounts(1);
    }

    @ParameterizedTest
    @CsvSource({"0,false", "1,true", "2,true"})
    void appliesOnceIfALaggingNodeAcceptsAResendAfterItsRecordWasDiscarded(int site, boolean isClientAhead) {
        assertAppliedOnceAtLaggingNode(site, isClientAhead);
    }

    @Test
    void appliesOnceIfOneNodeInEachOfTwoSitesLags() {
        scenario.cluster.listSite(Scenario.SITE_B).getFirst().wallOffsetMillis -= 702_000;
        assertAppliedOnceAtLaggingNode(SITE_A, false);
    }

    @Test
    void appliesOnceIfANodeAndAnotherSiteLag() {
        scenario.cluster.listSite(Scenario.SITE_B).forEach(machine -> machine.wallOffsetMillis -= 702_000);
        assertAppliedOnceAtLaggingNode(SITE_A, false);
    }

    @Test
    @ExpectedToFail(
            value = "L34: at a lagging node, a late resend from a clock that is ahead is identical to a new token",
            withExceptions = AssertionError.class)
    void appliesOnceIfALaggingNodeAcceptsALateResendFromAClockThatIsAhead() {
        sendFirstWrites(-100);
        // The signature is valid only at a node that lags by over seven minutes.
        prepareWrites(1_320, 599);
        api.sendRequest("UpdateItem", UPDATE.formatted("plain"));
        api.sendRequest("TransactWriteItems", TRANSACTION);
        assertWriteCounts(1);
    }

    @Test
    void appliesOnceIfAllNodesLag() {
        assertAppliedOnceAtLaggingNode(SITE_A, false, gateway -> {
            gateway.wallOffsetMillis += 702_000;
            shiftAllClocks(-702);
        });
    }

    @Test
    void appliesOnceIfASiteFailedDuringAPause() {
        assertAppliedOnceAfterSiteFailure(machine -> machine.getProcess().pauseFor(20 * SECOND));
    }

    @Test
    void appliesOnceIfASiteFailedDuringARestart() {
        assertAppliedOnceAfterSiteFailure(machine -> machine.killProcess(20 * SECOND));
    }

    private void assertAppliedOnceAfterSiteFailure(Consumer<SimulatedMachine> fault) {
        assertAppliedOnceAtLaggingNode(SITE_A, false, gateway -> {
            fault.accept(gateway);
            scenario.scheduler.runFor(2 * SECOND);
            scenario.cluster.listSite(Scenario.SITE_C).forEach(Scenario::killMachine);
            scenario.scheduler.runFor(28 * SECOND);
        });
    }

    @Test
    void keepsTheFloorAcrossARestartOfAllNodesAndAResetWithACorrectClock() {
        assertAppliedOnceAtLaggingNode(SITE_A, false, gateway -> {
            gateway.wallOffsetMillis += 702_000;
            shiftAllClocks(-702);
            api.resendContext = new ResendContext(START_SECONDS + 1_300);
            api.sendSuccessfulRequest("ResetDateFloor", "{}");
            scenario.cluster.machines.forEach(machine -> machine.killProcess(SECOND));
            scenario.scheduler.runFor(20 * SECOND);
        });
    }

    @Test
    void keepsRecordsWhileTheWallClocksHaveNotPassedTheirDates() {
        sendFirstWrites(0);
        shiftAllClocks(-1_500);
        sendWrites(2_000, 599);
        assertWriteCounts(1);
    }

    @Test
    void acceptsWritesIfOnlyALaggingSiteIsKnownAfterARestart() {
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("accounts"));
        scenario.cluster.listSite(Scenario.SITE_B).forEach(machine -> machine.wallOffsetMillis -= 3_600_000);
        scenario.cluster.listSite(Scenario.SITE_C).forEach(Scenario::killMachine);
        scenario.cluster.listSite(SITE_A).forEach(machine -> machine.killProcess(SECOND));
        sendWrites(40, 40);
        assertWriteCounts(1);
    }

    @Test
    void discardsRecordsOnTimeAfterOneOfTwoKnownClocksWasFarAhead() {
        long errorMillis = 30 * 86_400_000L;
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("accounts"));
        scenario.cluster.listSite(Scenario.SITE_C).forEach(machine -> machine.killProcess(60 * SECOND));
        scenario.cluster.listSite(SITE_A).forEach(machine -> machine.killProcess(SECOND));
        scenario.cluster.listSite(Scenario.SITE_B).forEach(machine -> machine.wallOffsetMillis += errorMillis);
        startNanos = scenario.scheduler.getNanos();
        sendWrites(40, 40);
        scenario.cluster.listSite(Scenario.SITE_B).forEach(machine -> machine.wallOffsetMillis -= errorMillis);

        sendWrites(1_400, 1_400);
        assertWriteCounts(2);
    }

    @Test
    @ExpectedToFail(
            value = "During a site outage, a client and one site with the same wrong clock raise a shard's latest date",
            withExceptions = AssertionError.class)
    void discardsRecordsOnTimeAfterAClientAndOneOfTwoKnownClocksWereFarAhead() {
        int errorSeconds = 30 * 86_400;
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("accounts"));
        scenario.cluster.listSite(Scenario.SITE_C).forEach(machine -> machine.killProcess(60 * SECOND));
        scenario.cluster.listSite(SITE_A).forEach(machine -> machine.killProcess(SECOND));
        List<SimulatedMachine> skewedMachines = scenario.cluster.listSite(Scenario.SITE_B);
        skewedMachines.forEach(machine -> machine.wallOffsetMillis += errorSeconds * 1000L);
        startNanos = scenario.scheduler.getNanos();
        prepareWrites(40, 40 + errorSeconds);
        api.invocationId = "skewed";
        api.sendSuccessfulRequest("UpdateItem", UPDATE.formatted("plain"));
        skewedMachines.forEach(machine -> machine.wallOffsetMillis -= errorSeconds * 1000L);
        sendWrites(100, 100);

        prepareWrites(1_500, 1_500);
        assertThat(SimulatedApi.getErrorType(api.sendRequest("UpdateItem", UPDATE.formatted("plain"))))
                .isEmpty();
    }

    @Test
    void acceptsCurrentDatesAfterTheLeadersWereSuspendedDuringASiteOutage() {
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("accounts"));
        startNanos = scenario.scheduler.getNanos();
        scenario.cluster.listSite(Scenario.SITE_C).forEach(Scenario::killMachine);
        scenario.scheduler.runFor(40 * SECOND);
        scenario.cluster
                .listSite(SITE_A)
                .forEach(machine -> machine.getProcess().suspendFor(660 * SECOND));

        sendWrites(740, 740);
        assertWriteCounts(1);
    }

    @Test
    void refusesADateThatWouldRetainLaterRecords() {
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("accounts"));
        api.resendContext = new ResendContext(START_SECONDS + 700);
        assertThat(api.sendRequest("TransactWriteItems", TRANSACTION).toString())
                .contains("over 600 s ahead");
    }

    @Test
    void acceptsCurrentDatesAfterAResetAndKeepsItsRecords() {
        shiftAllClocks(86_400);
        sendFirstWrites(86_400);
        sendWrites(1_320, 86_400 + 1_320);
        shiftAllClocks(-86_400);
        prepareWrites(1_330, 1_330);
        api.invocationId = "later";
        assertThat(api.sendRequest("UpdateItem", UPDATE.formatted("plain")).toString())
                .contains("reset-date-floor");

        api.sendSuccessfulRequest("ResetDateFloor", "{}");

        sendWrites(1_400, 1_400);
        assertWriteCounts(2);
        sendWrites(2_900, 2_900);
        assertWriteCounts(3);
    }

    @Test
    @ExpectedToFail(
            value =
                    "N11: clocks that are corrected are identical to clocks that step back, which must not lower the floor",
            withExceptions = AssertionError.class)
    void acceptsCurrentDatesAfterAllClocksWereAhead() {
        shiftAllClocks(86_400);
        sendFirstWrites(86_400);
        sendWrites(1_320, 86_400 + 1_320);
        shiftAllClocks(-86_400);
        prepareWrites(1_400, 1_400);
        api.invocationId = "later";

        assertThat(SimulatedApi.getErrorType(api.sendRequest("UpdateItem", UPDATE.formatted("plain"))))
                .isEmpty();
    }

    private void assertAppliedOnceAtLaggingNode(int site, boolean isClientAhead) {
        assertAppliedOnceAtLaggingNode(site, isClientAhead, _ -> {});
    }

    private void assertAppliedOnceAtLaggingNode(
            int site, boolean isClientAhead, Consumer<SimulatedMachine> gatewayFault) {
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("accounts"));
        var client = new SimulatedHttpClient(scenario.cluster);
        SimulatedMachine machine =
                scenario.cluster.listMachines(Scenario.selectSite(site)).getFirst();
        SimulatedLoop loop = machine.getProcess().loops.getFirst();
        List<Call> calls = List.of(
                client.createCall("UpdateItem", UPDATE.formatted("plain")),
                client.createCall("TransactWriteItems", TRANSACTION));
        // The client signs with this machine's clock.
        machine.wallOffsetMillis += isClientAhead ? 300_000 : -300_000;
        for (Call call : calls) {
            SimulatedHttpClient.checkSuccess(sendBytes(loop, call, client.encodeRequest(loop, call, 1)), call);
        }
        scenario.scheduler.runFor(598 * SECOND);
        List<byte[]> resends =
                calls.stream().map(call -> client.encodeRequest(loop, call, 2)).toList();
        scenario.scheduler.runFor(702 * SECOND);
        machine.wallOffsetMillis -= 702_000;
        gatewayFault.accept(machine);

        SimulatedLoop currentLoop = machine.getProcess().loops.getFirst();
        List<Reply> replies = List.of(
                sendBytes(currentLoop, calls.get(0), resends.get(0)),
                sendBytes(currentLoop, calls.get(1), resends.get(1)));

        assertWriteCounts(1);
        assertThat(replies).map(Reply::status).containsOnly(503);
        assertThat(replies).allMatch(reply -> reply.body().toString().contains("date floor"));
    }

    @Test
    void followsNoMinorityOfASitesClocks() {
        for (int site : List.of(Scenario.SITE_B, Scenario.SITE_C)) {
            scenario.cluster.listSite(site).getLast().wallOffsetMillis += 3_600_000;
        }
        for (int count = 0; count < 30; count++) {
            scenario.scheduler.runFor(SECOND);
            for (SimulatedMachine machine : scenario.cluster.listSite(SITE_A)) {
                var catalog =
                        machine.getProcess().loops.getFirst().getNodeLoop().getCatalog();
                assertThat(catalog.getMedianWallMillis()).isCloseTo(START_SECONDS * 1000, within(300_000L));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsWritesWhileTheClockOfOneOtherSiteIsAhead(boolean isThirdSiteDown) {
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("accounts"));
        for (SimulatedMachine machine : scenario.cluster.listMachines(_ -> true)) {
            if (machine.site == Scenario.SITE_B) {
                machine.wallOffsetMillis += 3_600_000;
            } else if (machine.site == Scenario.SITE_C && isThirdSiteDown) {
                machine.killProcess(100 * SECOND);
            }
        }
        scenario.scheduler.runFor(30 * SECOND);
        var client = new SimulatedHttpClient(scenario.cluster);
        SimulatedLoop loop = scenario.cluster
                .listMachines(Scenario.selectSite(SITE_A))
                .getFirst()
                .getProcess()
                .loops
                .getFirst();
        Call call = client.createCall("TransactWriteItems", TRANSACTION);
        assertThat(sendBytes(loop, call, client.encodeRequest(loop, call, 1)).status())
                .isEqualTo(200);
    }

    private Reply sendBytes(SimulatedLoop loop, Call call, byte[] request) {
        return scenario.cluster.awaitResult(
                () -> "no reply to call=" + call,
                callback -> new SimulatedHttpClient(scenario.cluster).sendRequest(loop, call, request, callback));
    }

    @Test
    void replaysACommitToADelayedResendAfterALateCancellation() {
        sendFirstWrites(0);
        scenario.scheduler.runFor(650 * SECOND);
        api.resendContext = new ResendContext(START_SECONDS + 650);
        for (int count = 0; count < 2; count++) {
            assertThat(api.sendRequest("CancelTransaction", "{'ClientRequestToken':'token'}")
                            .path("Status")
                            .asString())
                    .isEqualTo("COMMITTED");
        }
        sendWrites(660, 599);
        assertWritesRefused(661, 661);
        assertWriteCounts(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {-300, 300})
    void refusesAReusedTokenUntilItsRecordIsDiscarded(int skewSeconds) {
        sendFirstWrites(skewSeconds);
        assertWritesRefused(650, 650 + skewSeconds);
        assertWritesRefused(1_260, 1_260 + skewSeconds);
        assertWriteCounts(1);
        sendWrites(1_320, 1_320 + skewSeconds);
        assertWriteCounts(2);
        sendWrites(2_070, 1_919 + skewSeconds);
        assertWriteCounts(2);
    }

    @Test
    void doesNotReportACommittedTokenAsInProgressIfItsLeaderDoesNotAnswer() {
        Write write = scenario.createTransaction(scenario.createKey(COORDINATOR_SHARD));
        scenario.commitWrite(SITE_A, write);
        scenario.dropMessages(Scenario.REPLY);
        assertThat(scenario.sendOnce(Scenario.SITE_B, write)).isEqualTo(new Result.Unknown());
    }

    @Test
    @ExpectedToFail(
            value = "L43: without a leader, a gateway can prove neither an outcome nor that there is none",
            withExceptions = AssertionError.class)
    void answersAResendWithItsOutcomeOrAsInProgressDuringASlowFailover() {
        Write write = scenario.createTransaction(scenario.createKey(COORDINATOR_SHARD));
        scenario.commitWrite(SITE_A, write);
        scenario.getLeader(COORDINATOR_SHARD).getProcess().pauseFor(10 * SECOND);
        scenario.cluster
                .listSite(Scenario.SITE_B)
                .forEach(machine -> scenario.scheduler.scheduleTask(
                        10 * SECOND, scenario.dropReplication(machine, COORDINATOR_SHARD)));

        assertThat(scenario.sendOnce(Scenario.SITE_C, write)).isIn(new Result.Committed(), new Result.InProgress());
    }

    @Test
    void reportsATokenAsInProgressBeforeItsOutcomeCanHaveBeenReported() {
        Write write = scenario.createTransaction(scenario.createKey(Scenario.REMOTE_SHARD));
        scenario.dropMessages(Scenario.PREPARE);
        scenario.sendUntilFault(Scenario.SITE_B, write, "coordinator.afterBeginAppended", _ -> {});
        long sendNanos = scenario.scheduler.getNanos();
        assertThat(scenario.sendOnce(SITE_A, write)).isEqualTo(new Result.InProgress());
        assertThat(scenario.scheduler.getNanos() - sendNanos).isLessThan(400 * MILLISECOND);
    }

    @Test
    void doesNotReportACommittedTokenAsInProgressIfItsCoordinatorLacksAVote() {
        Write write = scenario.createTransaction(scenario.createKey(Scenario.REMOTE_SHARD));
        var noticeCount = scenario.countMessages(Scenario.NOTICE);
        scenario.cluster.network.addFilter((_, _, type, _) ->
                type == Scenario.VOTE_REPORT && noticeCount.get() > 0 ? MessageFilter.DROP : MessageFilter.PASS);
        Result firstResult = scenario.sendOnce(Scenario.SITE_B, write);
        if (!(firstResult instanceof Result.Committed)) {
            throw new IllegalStateException("firstResult=" + firstResult + ", expected Committed");
        }
        assertThat(scenario.sendOnce(SITE_A, write)).isNotEqualTo(new Result.InProgress());
    }

    private void sendFirstWrites(int skewSeconds) {
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("accounts"));
        startNanos = scenario.scheduler.getNanos();
        sendWrites(0, skewSeconds);
    }

    private void prepareWrites(int arrivalSeconds, int signedSeconds) {
        scenario.scheduler.runFor(startNanos + arrivalSeconds * SECOND - scenario.scheduler.getNanos());
        api.resendContext = new ResendContext(START_SECONDS + signedSeconds);
        api.invocationId = "call";
    }

    private void assertWritesRefused(int arrivalSeconds, int signedSeconds) {
        prepareWrites(arrivalSeconds, signedSeconds);
        assertThat(List.of(
                        api.sendRequest("UpdateItem", UPDATE.formatted("plain")),
                        api.sendRequest("TransactWriteItems", TRANSACTION)))
                .allSatisfy(response -> {
                    assertThat(SimulatedApi.getErrorType(response)).isEqualTo("DuplicateRequestException");
                    assertThat(response.get("Outcome").asString()).isEqualTo("COMMITTED");
                });
    }

    private void sendWrites(int arrivalSeconds, int signedSeconds) {
        prepareWrites(arrivalSeconds, signedSeconds);
        api.sendSuccessfulRequest("UpdateItem", UPDATE.formatted("plain"));
        api.sendSuccessfulRequest("TransactWriteItems", TRANSACTION);
    }

    private void assertWriteCounts(int expectedCount) {
        assertThat(List.of("plain", "transaction"))
                .map(key -> api.sendRequest("GetItem", "{" + KEY.formatted(key) + "}")
                        .at("/Item/n/N")
                        .asInt())
                .containsExactly(expectedCount, expectedCount);
    }

    private void assertAppliedOnce(long delayMillis) {
        String key = scenario.createKey(COORDINATOR_SHARD);
        Write write = scenario.createTransaction(key);
        scenario.commitWrite(SITE_A, write);
        scenario.scheduler.runFor(599 * SECOND + delayMillis * MILLISECOND);
        // Another write advances the ledger's clock.
        scenario.commitWrite(SITE_A, scenario.createTransaction(scenario.createKey(COORDINATOR_SHARD)));
        scenario.scheduler.runFor(SECOND);
        scenario.commitWrite(SITE_A, write);
        scenario.assertApplied(key, write);
    }
}
