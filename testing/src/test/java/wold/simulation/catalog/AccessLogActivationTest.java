package wold.simulation.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;
import wold.simulation.SimulatedHttpClient;
import wold.simulation.SimulatedLoop;

class AccessLogActivationTest {
    private final Scenario scenario = new Scenario();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            GetItem | {'TableName':'orders','Key':{'pk':{'S':'#'}}}
            Scan | {'TableName':'orders'}
            PutItem | {'TableName':'orders','Item':{'pk':{'S':'#'}}}
            TransactWriteItems | {'TransactItems':[{'Put':{'TableName':'orders','Item':{'pk':{'S':'#'}}}}]}
            DescribeTransaction | {'ClientRequestToken':'#'}
            """)
    void logsRequestsAtEveryNodeOnceUpdateTableHasReturned(String operation, String body) {
        var api = new SimulatedApi(scenario.cluster);
        api.sendRequest("CreateTable", """
                {'TableName':'orders','KeySchema':[{'AttributeName':'pk','KeyType':'HASH'}],
                'AttributeDefinitions':[{'AttributeName':'pk','AttributeType':'S'}]}""");
        scenario.scheduler.runFor(3 * SECOND);
        var accessLog = new StringBuilder();
        scenario.cluster.accessLogSink = (lines, _) -> accessLog.append(new String(lines, StandardCharsets.US_ASCII));

        assertThat(api.sendRequest("UpdateTable", "{'TableName':'orders','AccessLogEnabled':true}")
                        .at("/TableDescription/AccessLogEnabled")
                        .asBoolean())
                .isTrue();
        var client = new SimulatedHttpClient(scenario.cluster);
        List<SimulatedLoop> loops = scenario.cluster.listLoops();
        List<SimulatedHttpClient.Reply> replies = new ArrayList<>();
        for (SimulatedLoop loop : loops) {
            var call = client.createCall(operation, body.replace("#", "key" + loops.indexOf(loop)));
            client.sendRequest(loop, call, client.encodeRequest(loop, call, 1), replies::add);
        }
        scenario.scheduler.runFor(3 * SECOND);

        assertThat(replies).hasSameSizeAs(loops).allMatch(SimulatedHttpClient.Reply::isSuccess);
        assertThat(accessLog.toString().lines().filter(line -> line.contains('"' + operation + '"')))
                .hasSameSizeAs(loops);
    }
}
