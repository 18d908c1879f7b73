package wold.simulation.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;
import wold.simulation.SimulatedHttpClient;
import wold.simulation.SimulatedLoop;
import wold.simulation.SimulatedMachine;

class AccessLogCrashTest {
    private static final String READ = "{'TableName':'orders','Key':{'k':{'S':'a'}}}";

    private final Scenario scenario = new Scenario();
    private final SimulatedMachine gateway =
            scenario.cluster.listSite(Scenario.SITE_C).getFirst();
    private final List<JsonNode> storedLines = new ArrayList<>();
    private final List<SimulatedHttpClient.Reply> replies = new ArrayList<>();
    private boolean isDiskFull;

    @BeforeEach
    void createLoggedTable() {
        var api = new SimulatedApi(scenario.cluster);
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("orders"));
        api.sendSuccessfulRequest("UpdateTable", "{'TableName':'orders','AccessLogEnabled':true}");
        scenario.scheduler.runFor(SECOND);
        scenario.cluster.accessLogSink = (lines, callback) -> {
            if (!isDiskFull) {
                new String(lines, StandardCharsets.US_ASCII)
                        .lines()
                        .forEach(line -> storedLines.add(JsonMapper.shared().readTree(line)));
            }
            callback.completeWrite(!isDiskFull);
        };
    }

    @Test
    void countsAnAnsweredRequestWhoseLineAKillLosesOnce() {
        answerTwoReads();

        restartGateway();
        assertThat(countDroppedLines()).isPositive();
        assertThat(countStoredAndDroppedLines()).isEqualTo(2);

        restartGateway();
        assertThat(countStoredAndDroppedLines()).isEqualTo(2);
    }

    @Test
    void countsAWriteThatAKillLeavesUnanswered() {
        sendRequest("PutItem", "{'TableName':'orders','Item':{'k':{'S':'a'}}}");
        scenario.scheduler.runFor(15 * MILLISECOND);
        assertThat(replies).isEmpty();

        restartGateway();

        assertThat(countDroppedLines()).isOne();
    }

    @Test
    void keepsTheCountOfAFullDiskThroughTwoKills() {
        isDiskFull = true;
        answerTwoReads();
        scenario.scheduler.runFor(2 * SECOND);
        restartGateway();

        gateway.killProcess(SECOND);
        isDiskFull = false;
        startGateway();

        assertThat(countDroppedLines()).isEqualTo(2);
    }

    @Test
    @ExpectedToFail(
            value = "N4: a power loss also takes the count of the lines that are not on the disk",
            withExceptions = AssertionError.class)
    void logsOrCountsARequestThatWasAnsweredBeforeAPowerLoss() {
        answerTwoReads();

        gateway.cutPower(SECOND);
        startGateway();

        assertThat(countStoredAndDroppedLines()).isEqualTo(2);
    }

    @Test
    void reportsOneGapForTheLinesThatAPowerLossTakes() {
        answerTwoReads();

        gateway.cutPower(SECOND);
        startGateway();
        assertThat(storedLines).map(line -> line.has("gap")).containsExactly(false, true);

        restartGateway();
        assertThat(storedLines).hasSize(2);
    }

    @Test
    void keepsAGapThroughAFullDiskAndAKill() {
        isDiskFull = true;
        gateway.cutPower(SECOND);
        startGateway();
        restartGateway();

        isDiskFull = false;
        scenario.scheduler.runFor(3 * SECOND);

        assertThat(storedLines).singleElement().matches(line -> line.has("gap"));
    }

    @Test
    void addsTheInheritedCountToTheMetric() {
        answerTwoReads();

        restartGateway();

        assertThat(gateway.getProcess().loops.stream()
                        .mapToLong(loop -> loop.getGateway().getStatistics().droppedLogLineTotal())
                        .sum())
                .isPositive()
                .isEqualTo(countDroppedLines());
        assertThat(storedLines).noneMatch(line -> line.has("gap"));
    }

    /** The first line after an idle period is written at once, and the second starts a batch. */
    private void answerTwoReads() {
        for (int count = 0; count < 2; count++) {
            sendRequest("GetItem", READ);
            scenario.scheduler.runFor(15 * MILLISECOND);
        }
        scenario.waitUntil("both requests are answered", () -> replies.size() == 2);
        assertThat(replies).allMatch(reply -> reply.status() == 200);
    }

    private void sendRequest(String operation, String body) {
        SimulatedLoop loop = gateway.getProcess().loops.getFirst();
        var client = new SimulatedHttpClient(scenario.cluster);
        var call = client.createCall(operation, body);
        client.sendRequest(loop, call, client.encodeRequest(loop, call, 1), replies::add);
    }

    private void restartGateway() {
        gateway.killProcess(SECOND);
        startGateway();
    }

    /** The simulator creates a loop's gateway at its first use. */
    private void startGateway() {
        scenario.scheduler.runFor(5 * SECOND);
        gateway.getProcess().loops.forEach(SimulatedLoop::getGateway);
        scenario.scheduler.runFor(5 * SECOND);
    }

    private long countDroppedLines() {
        return storedLines.stream()
                .mapToLong(line -> line.path("dropped_lines").asLong(0))
                .sum();
    }

    private long countStoredAndDroppedLines() {
        return countDroppedLines()
                + storedLines.stream().filter(line -> line.has("operation")).count();
    }
}
