package wold.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.dynamodb.model.AttributeValue;
import software.amazon.awssdk.services.dynamodb.model.CancellationReason;
import software.amazon.awssdk.services.dynamodb.model.DynamoDbException;
import software.amazon.awssdk.services.dynamodb.model.GetItemRequest;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItem;
import wold.client.FakeStore.Fault;

class WoldClientTest {
    private static final Outcome COMMITTED = new Outcome.Committed();
    private static final List<TransactWriteItem> DEBIT = createItems(Map.of("id", AttributeValue.fromS("member-7")));

    private final FakeStore store = new FakeStore();

    private static List<TransactWriteItem> createItems(Map<String, AttributeValue> item) {
        return List.of(TransactWriteItem.builder()
                .put(put -> put.tableName("accounts").item(item))
                .build());
    }

    /** A new client is a restarted caller: it shares nothing with earlier ones. */
    private WoldClient startClient() {
        return startClient(new RetryPolicy(1000, 60_000, true));
    }

    private WoldClient startClient(RetryPolicy policy) {
        List<List<URI>> sites =
                List.of(List.of(URI.create("fake://a0"), URI.create("fake://a1")), List.of(URI.create("fake://b0")));
        return new WoldClient(new WoldClient.Settings(sites, "payments", policy), store::connectClient);
    }

    private void injectFaults(Fault... faults) {
        Collections.addAll(store.faults, faults);
    }

    @Test
    void keepsTheTokenUntilItHasAnOutcome() {
        injectFaults(Fault.THROTTLE, Fault.IN_PROGRESS, Fault.LOSE_REPLY);
        assertThat(startClient().writeTransaction("order-1", DEBIT)).isEqualTo(COMMITTED);
        assertThat(store.receivedTokens).hasSize(4).containsOnly(store.receivedTokens.getFirst());
        assertThat(store.balance).isEqualTo(9);
    }

    @Test
    void findsACommitWithOneRequestAfterARestart() {
        injectFaults(Fault.CONFLICT, Fault.CONFLICT);
        assertThat(startClient().writeTransaction("order-1", DEBIT)).isEqualTo(COMMITTED);
        assertThat(store.receivedTokens).hasSize(3);
        assertThat(startClient().writeTransaction("order-1", DEBIT)).isEqualTo(COMMITTED);
        assertThat(store.receivedTokens).hasSize(4).doesNotHaveDuplicates();
        assertThat(store.balance).isEqualTo(9);
    }

    @Test
    void resolvesAKeyWithOneRequestAfterManyConflicts() {
        for (int conflictCount = 0; conflictCount < 90; conflictCount++) {
            injectFaults(Fault.CONFLICT_WITH_LATE_HINT);
            assertThat(startClient().writeTransaction("order-1", DEBIT)).isInstanceOf(Outcome.Unresolved.class);
        }
        assertThat(startClient().writeTransaction("order-1", DEBIT)).isEqualTo(COMMITTED);
        assertThat(store.receivedTokens).hasSize(91);
        assertThat(store.balance).isEqualTo(9);
    }

    @Test
    void reportsAPaidKeyWhoseRequestHasBecomeInvalid() {
        startClient().writeTransaction("order-1", DEBIT);
        store.expireTokens();
        injectFaults(Fault.INVALID);
        assertThat(startClient().writeTransaction("order-1", DEBIT)).isEqualTo(COMMITTED);
    }

    @Test
    void readsTheIdempotencyItemOfEarlierReleases() {
        store.idempotencyItems.put(
                "order-1",
                Map.of(
                        "idempotency_key",
                        AttributeValue.fromS("order-1"),
                        "payload_digest",
                        AttributeValue.fromS("b048999aa643c55ad61023f283ea0e90261e1a15ea978bf081c1ca3eaca4f2c3")));
        assertThat(startClient().writeTransaction("order-1", DEBIT)).isEqualTo(COMMITTED);
        assertThat(store.balance).isEqualTo(10);
    }

    @Test
    void recordsADeclineThatEarlierReleasesCannotReadAsACommit() {
        store.balance = 0;
        startClient().writeTransaction("order-1", DEBIT);
        assertThat(store.idempotencyItems.get("order-1")).doesNotContainKey("payload_digest");
    }

    @Test
    void keepsTheIdempotencyItemForTenMinutesDespiteAnEarlierExpiry() {
        long minExpirySeconds = Instant.now().getEpochSecond() + 600;
        startClient().writeTransaction("order-1", DEBIT, Instant.now());
        assertThat(Long.parseLong(store.idempotencyItems
                        .get("order-1")
                        .get(WoldClient.EXPIRY_ATTRIBUTE)
                        .n()))
                .isGreaterThanOrEqualTo(minExpirySeconds);
    }

    @Test
    void keepsTheOverridesOfARead() {
        startClient()
                .getItem(GetItemRequest.builder()
                        .key(Map.of(WoldClient.KEY_ATTRIBUTE, AttributeValue.fromS("order-1")))
                        .overrideConfiguration(overrides -> overrides.putHeader("trace", "1"))
                        .build());
        var overrides = store.lastRead.overrideConfiguration().orElseThrow();
        assertThat(overrides.headers()).containsKey("trace");
        assertThat(overrides.apiCallTimeout()).isPresent();
    }

    @Test
    void failsOverWithinACallWhoseDeadlineIsBelowTheRequestTimeout() {
        Collections.addAll(store.pausedHosts, "a0", "a1");
        assertThat(startClient(new RetryPolicy(5000, 4000, true)).writeTransaction("order-1", DEBIT))
                .isEqualTo(COMMITTED);
    }

    @Test
    void leavesASilentSiteInTheNextCallIfTheDeadlineAllowsOneRequest() {
        // Loads the classes, which could otherwise use up the deadline.
        startClient().writeTransaction("order-0", DEBIT);
        Collections.addAll(store.pausedHosts, "a0", "a1");
        WoldClient client = startClient(new RetryPolicy(1000, 400, true));
        assertThat(client.writeTransaction("order-1", DEBIT)).isInstanceOf(Outcome.Unresolved.class);
        assertThat(client.writeTransaction("order-1", DEBIT)).isEqualTo(COMMITTED);
    }

    @Test
    void paysOnceAfterTheLedgerHasForgottenTheToken() {
        startClient().writeTransaction("order-1", DEBIT);
        store.expireTokens();
        assertThat(startClient().writeTransaction("order-1", DEBIT)).isEqualTo(COMMITTED);
        assertThat(store.balance).isEqualTo(9);
    }

    @Test
    void reportsAForgottenCommitThatEmptiedTheBalanceAsCommitted() {
        store.balance = 1;
        startClient().writeTransaction("order-1", DEBIT);
        store.expireTokens();
        injectFaults(Fault.KEY_CONFLICT);
        assertThat(startClient().writeTransaction("order-1", DEBIT)).isEqualTo(COMMITTED);
        assertThat(store.balance).isZero();
    }

    @Test
    void refusesAKeyWithOtherItemsBeforeAndAfterTheLedgerForgets() {
        List<TransactWriteItem> otherItems = createItems(Map.of("id", AttributeValue.fromS("member-8")));
        startClient().writeTransaction("order-1", DEBIT);
        assertThat(startClient().writeTransaction("order-1", otherItems)).isEqualTo(new Outcome.KeyReused());
        store.expireTokens();
        assertThat(startClient().writeTransaction("order-1", otherItems)).isEqualTo(new Outcome.KeyReused());
        assertThat(store.balance).isEqualTo(9);
    }

    @Test
    void repeatsADeclineAfterTheLedgerForgets() {
        store.balance = 0;
        var declined = new Outcome.Declined(List.of(
                CancellationReason.builder().code("ConditionalCheckFailed").build()));
        assertThat(startClient().writeTransaction("order-1", DEBIT)).isEqualTo(declined);
        store.balance = 5;
        assertThat(startClient().writeTransaction("order-1", DEBIT)).isEqualTo(declined);
        store.expireTokens();
        assertThat(startClient().writeTransaction("order-1", DEBIT)).isEqualTo(declined);
        assertThat(store.balance).isEqualTo(5);
    }

    @Test
    void failsOverToAnotherSiteAndThenAvoidsTheSilentNode() {
        store.silentHosts.add("a0");
        WoldClient client = startClient();
        for (String key : List.of("order-1", "order-2", "order-3")) {
            assertThat(client.writeTransaction(key, DEBIT)).isEqualTo(COMMITTED);
        }
        assertThat(store.contactedHosts).containsExactly("a0", "b0", "a1", "a1");
    }

    @Test
    void leavesTheSecondSiteAfterOneFailureWhileTheFirstIsAvoided() {
        List<List<URI>> sites = List.of(
                List.of(URI.create("fake://a0")),
                List.of(URI.create("fake://b0"), URI.create("fake://b1")),
                List.of(URI.create("fake://c0")));
        var settings = new WoldClient.Settings(sites, "payments", new RetryPolicy(1000, 60_000, true));
        var client = new WoldClient(settings, store::connectClient);
        store.silentHosts.add("a0");
        client.writeTransaction("order-1", DEBIT);
        Collections.addAll(store.silentHosts, "b0", "b1");
        store.contactedHosts.clear();

        assertThat(client.writeTransaction("order-2", DEBIT)).isEqualTo(COMMITTED);
        assertThat(store.contactedHosts).hasSize(2).endsWith("c0");
    }

    @Test
    void failsOverFromNodesWithSkewedClocks() {
        store.signatureErrorByHost.put("a0", "Signature expired: 20270106T093000Z is more than 300 seconds from");
        store.signatureErrorByHost.put("b0", "Signature not yet current: 20270106T093000Z is more than 300 seconds");
        assertThat(startClient().writeTransaction("order-1", DEBIT)).isEqualTo(COMMITTED);
        assertThat(store.contactedHosts).containsExactly("a0", "b0", "a1");
    }

    @Test
    void throwsAWrongSignatureWithoutFailover() {
        store.signatureErrorByHost.put("a0", "The request signature we calculated does not match");
        assertThatThrownBy(() -> startClient().writeTransaction("order-1", DEBIT))
                .isInstanceOf(DynamoDbException.class);
        assertThat(store.contactedHosts).containsExactly("a0");
    }

    @Test
    void throwsAPermanentErrorWithoutARetry() {
        injectFaults(Fault.INVALID);
        assertThatThrownBy(() -> startClient().writeTransaction("order-1", DEBIT))
                .isInstanceOf(DynamoDbException.class);
        assertThat(store.receivedTokens).hasSize(1);
    }

    @Test
    void writesTheExpiryIntoTheIdempotencyItem() {
        startClient().writeTransaction("order-1", DEBIT, Instant.ofEpochSecond(2_000_000_000));
        assertThat(store.idempotencyItems
                        .get("order-1")
                        .get(WoldClient.EXPIRY_ATTRIBUTE)
                        .n())
                .isEqualTo("2000000000");
    }

    @Test
    void digestsMapsAndSetsInAnyOrderButListsInOrder() {
        var item = new LinkedHashMap<String, AttributeValue>();
        item.put("tags", AttributeValue.fromSs(List.of("x", "y")));
        item.put("path", AttributeValue.fromL(List.of(AttributeValue.fromS("x"), AttributeValue.fromS("y"))));
        String digest = Digests.digestItems(createItems(item));
        item.put("tags", AttributeValue.fromSs(List.of("y", "x")));
        assertThat(Digests.digestItems(createItems(item.reversed()))).isEqualTo(digest);
        item.put("path", AttributeValue.fromL(item.get("path").l().reversed()));
        assertThat(Digests.digestItems(createItems(item))).isNotEqualTo(digest);
    }
}
