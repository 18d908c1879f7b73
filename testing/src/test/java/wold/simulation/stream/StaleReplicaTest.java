package wold.simulation.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;

/** No stream read is answered from a replica's own knowledge. */
class StaleReplicaTest {
    private final Scenario scenario = new Scenario(1);
    private final StreamedTable table = new StreamedTable(scenario);
    private final JsonNode shard = table.listShards().getFirst();
    private final String iterator = table.createIterator(shard, "'TRIM_HORIZON'");

    @Test
    void failsAtANodeThatRestartsWhileIsolated() {
        // A restarted follower applies nothing beyond its checkpoint.
        table.putItems("key-", 1);
        scenario.scheduler.runFor(80 * SECOND);
        String lastIterator = table.createIterator(shard, "'LATEST'");
        scenario.cluster.isolateSite(SITE_C);
        for (SimulatedMachine machine : scenario.cluster.listSite(SITE_C)) {
            Scenario.killMachine(machine);
            machine.startProcess();
        }
        scenario.scheduler.runFor(2 * SECOND);
        table.selectSite(SITE_C);

        assertUnavailable(table.readPage(lastIterator, 1000));
    }

    /** The node could have missed a revocation or a new setting of the access log. Site a has the leader. */
    @ParameterizedTest
    @ValueSource(ints = {SITE_A, SITE_C})
    void returnsNoRecordOrIteratorInAnIsolatedSite(int site) {
        table.putItems("key-", 2);
        scenario.scheduler.runFor(SECOND);
        table.selectSite(site);
        scenario.cluster.isolateSite(site);

        assertUnavailable(table.readPage(iterator, 1000));
        assertUnavailable(table.requestIterator(shard, "'TRIM_HORIZON'"));
    }

    @Test
    void returnsTheRecordsThatTheSitesReplicaLacks() {
        table.selectSite(SITE_C);
        scenario.cluster.network.addFilter(
                (_, receiver, type, address) -> receiver.site == SITE_C && address == 0 && Scenario.isRaftMessage(type)
                        ? MessageFilter.DROP
                        : MessageFilter.PASS);
        List<String> keys = table.putItems("key-", 2);

        assertThat(table.readKeys(iterator)).isEqualTo(keys);
    }

    @Test
    void returnsATransactionAsSoonAsItIsConfirmed() {
        table.api.sendSuccessfulRequest("TransactWriteItems", """
                {'ClientRequestToken':'token','TransactItems':[{'Put':{'TableName':'changes','Item':{'k':{'S':'a'}}}}]}""");

        assertThat(table.readKeys(iterator)).containsExactly("a");
    }

    /** The votes stay pending. Each shard has older records, which the iterator skips. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsNoEmptyPageBeforeAConfirmedTransactionAfterSkippedRecords(boolean areExpired) {
        var threeShards = new Scenario();
        var changes = new StreamedTable(threeShards);
        changes.api.sendSuccessfulRequest("UpdateStreamRetention", "{'RetentionSeconds':60}");
        List<String> keys = changes.putItems("key-", 12);
        threeShards.scheduler.runFor((areExpired ? 75 : 5) * SECOND);
        long nowSeconds =
                changes.findLoop(SITE_A).getNodeLoop().getContext().clock().getWallMillis() / 1000;
        String type = areExpired ? "'TRIM_HORIZON'" : "'AT_TIMESTAMP','Timestamp':" + (nowSeconds - 2);
        List<String> iterators = changes.listShards().stream()
                .map(listed -> changes.createIterator(listed, type))
                .toList();
        threeShards.cluster.network.addFilter(
                (_, _, messageType, _) -> messageType == Scenario.RESOLVE ? 700 * MILLISECOND : MessageFilter.PASS);
        changes.api.sendSuccessfulRequest(
                "TransactWriteItems",
                "{'ClientRequestToken':'token','TransactItems':%s}"
                        .formatted(keys.stream()
                                .map("{'Put':{'TableName':'changes','Item':{'k':{'S':'%s'}}}}"::formatted)
                                .toList()));

        JsonNode pages = changes.api
                .sendSuccessfulRequest("GetRecords", "{'ShardIterators':['" + String.join("','", iterators) + "']}")
                .required("Pages");
        assertThat(StreamedTable.listKeys(pages.valueStream().toList())).containsExactlyInAnyOrderElementsOf(keys);
    }

    private static void assertUnavailable(JsonNode response) {
        assertThat(SimulatedApi.getErrorType(response)).isIn("InternalServerError", "ServiceUnavailable");
    }
}
