package wold.tools.bench.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import wold.tools.bench.workload.Dataset;
import wold.tools.bench.workload.Dataset.Entity;
import wold.tools.bench.workload.KeyType;
import wold.tools.bench.workload.RequestWriter;
import wold.tools.bench.workload.Transaction;
import wold.tools.bench.workload.TransactionFactory;

/** Applies the benchmark's real request bodies to a model store, damages that store, and audits its Scan pages. */
class AuditTest {
    private static final JsonMapper JSON = JsonMapper.shared();
    private static final int RUN_TAG = 0xabcdef;

    private final SplittableRandom random = new SplittableRandom(7);
    private final Map<String, ObjectNode> itemByKey = new LinkedHashMap<>();
    private Dataset dataset;
    private Audit replies;

    private void runWorkload(boolean singleTable, KeyType keyType) {
        dataset = new Dataset("", 600, 300, singleTable, keyType, 0, 0);
        var writer = new RequestWriter(dataset);
        for (Entity entity : List.of(Entity.ACCOUNT, Entity.MERCHANT, Entity.COUNTER)) {
            int count = entity == Entity.ACCOUNT ? 600 : 300;
            String table = dataset.getTable(entity).name();
            for (JsonNode put : JSON.readTree(writer.writeOpeningState(
                            entity, IntStream.range(0, count).toArray(), random))
                    .get("RequestItems")
                    .get(table)) {
                putItem(table, put.at("/PutRequest/Item"));
            }
        }
        // The rows of an earlier run, whose replies this run's audit never saw.
        for (int count = 0; count < 50; count++) {
            applyTransaction(createTransaction(RUN_TAG - 1, 0), _ -> true);
        }
        replies = Audit.createEmpty();
        for (int count = 0; count < 300; count++) {
            Transaction transaction = createTransaction(RUN_TAG, 0);
            applyTransaction(transaction, _ -> true);
            replies.recordCommit(transaction);
        }
    }

    /** Returns a transaction that the opening state cannot decline. */
    private Transaction createTransaction(int runTag, int itemCount) {
        var factory = new TransactionFactory(dataset, new TransactionFactory.Mix(2, false, itemCount, false), runTag);
        while (true) {
            Transaction transaction = factory.createTransaction(random, 1000);
            if (IntStream.range(0, transaction.countItems()).noneMatch(transaction::mayFailCondition)) {
                return transaction;
            }
        }
    }

    private void applyTransaction(Transaction transaction, Predicate<Integer> appliesItem) {
        JsonNode actions = JSON.readTree(new RequestWriter(dataset).writeTransaction(transaction, UUID.randomUUID()))
                .get("TransactItems");
        assertThat(actions.size()).isEqualTo(transaction.countItems());
        for (int index = 0; index < actions.size(); index++) {
            JsonNode action = actions.get(index);
            if (appliesItem.test(index) && action.has("Put")) {
                putItem(action.at("/Put/TableName").asString(), action.at("/Put/Item"));
            } else if (appliesItem.test(index) && action.has("Update")) {
                applyUpdate(action.get("Update"));
            }
        }
    }

    private void applyUpdate(JsonNode update) {
        ObjectNode item = itemByKey.get(getKey(update.get("TableName").asString(), update.get("Key")));
        String expression = update.get("UpdateExpression").asString();
        JsonNode values = update.get("ExpressionAttributeValues");
        if (expression.startsWith("ADD")) {
            addNumber(item, "purchase_count", 1);
            addNumber(item, "points_total", values.at("/:points/N").asLong());
        } else {
            addNumber(
                    item,
                    "balance",
                    (expression.contains("+") ? 1 : -1)
                            * values.at("/:amount/N").asLong());
        }
    }

    private static void addNumber(ObjectNode item, String name, long delta) {
        long sum = item.get(name).get("N").asLong() + delta;
        item.putObject(name).put("N", Long.toString(sum));
    }

    private void putItem(String table, JsonNode item) {
        itemByKey.put(getKey(table, item), (ObjectNode) item);
    }

    private String getKey(String table, JsonNode attributes) {
        var definition = dataset.listTables().stream()
                .filter(candidate -> candidate.name().equals(table))
                .findFirst()
                .orElseThrow();
        return table + definition.keyNames().stream().map(attributes::get).toList();
    }

    private ObjectNode getAccount(int member) {
        return itemByKey.get(
                getKey("accounts", JSON.readTree(new RequestWriter(dataset).writeKey(Entity.ACCOUNT, member))));
    }

    /** Scans in two parts, as two generators would. */
    private List<String> auditStore() {
        List<ObjectNode> items = new ArrayList<>(itemByKey.values());
        for (List<ObjectNode> page : List.of(items.subList(0, 700), items.subList(700, items.size()))) {
            Audit part = Audit.createEmpty();
            new PageReader(part, dataset, RUN_TAG)
                    .readPage(JSON.writeValueAsBytes(
                            Map.of("Items", page, "Count", page.size(), "ScannedCount", page.size())));
            replies.merge(part);
        }
        return replies.listFailures(dataset);
    }

    @ParameterizedTest
    @CsvSource({"false,STRING", "false,NUMBER", "false,BINARY", "true,STRING"})
    void passesWhenTheStoreMatchesTheReplies(boolean singleTable, KeyType keyType) {
        runWorkload(singleTable, keyType);
        assertThat(auditStore()).isEmpty();
        assertThat(replies.countItems(Entity.EVENT)).isGreaterThan(350);
    }

    @Test
    void findsALostCommit() {
        runWorkload(false, KeyType.STRING);
        Transaction lost = createTransaction(RUN_TAG, 4);
        replies.recordCommit(lost);
        assertThat(auditStore())
                .containsExactly("member " + lost.members()[0] + ": stored minus committed event rows is -1");
    }

    @Test
    void findsACancelledTransactionThatWasApplied() {
        runWorkload(false, KeyType.STRING);
        Transaction cancelled = createTransaction(RUN_TAG, 4);
        applyTransaction(cancelled, _ -> true);
        assertThat(auditStore())
                .containsExactly("member " + cancelled.members()[0] + ": stored minus committed event rows is +1");
    }

    @Test
    void findsALostCommitThatAnotherRowOfTheSameMemberReplaces() {
        runWorkload(false, KeyType.STRING);
        Transaction lost = createTransaction(RUN_TAG, 4);
        replies.recordCommit(lost);
        applyTransaction(
                new Transaction(
                        lost.members(),
                        lost.amounts(),
                        lost.merchant(),
                        lost.merchantKind(),
                        lost.eventIdHigh() + 1,
                        lost.eventIdLow(),
                        0),
                _ -> true);
        assertThat(auditStore()).singleElement().asString().contains("not item by item");
    }

    @Test
    void findsATransactionThatWasAppliedTwice() {
        runWorkload(false, KeyType.STRING);
        Transaction repeated = createTransaction(RUN_TAG, 4);
        replies.recordCommit(repeated);
        applyTransaction(repeated, _ -> true);
        applyTransaction(repeated, _ -> true);
        assertThat(auditStore())
                .contains(
                        "member %d: balance minus event rows is %d"
                                .formatted(repeated.members()[0], repeated.amounts()[0]),
                        "merchant " + repeated.merchant() + ": purchase_count minus purchases is +1",
                        "merchant " + repeated.merchant() + ": points_total minus debits is +"
                                + -repeated.amounts()[0]);
    }

    @ParameterizedTest
    @CsvSource({
        "0,balance minus",
        "1,stored minus",
        "2,purchase_count",
        "4,balance minus",
        "5,stored minus",
        "6,stored minus"
    })
    void findsATransactionThatLacksOneWrite(int missingIndex, String expectedText) {
        runWorkload(false, KeyType.STRING);
        Transaction partial = createTransaction(RUN_TAG, 7);
        replies.recordCommit(partial);
        applyTransaction(partial, index -> index != missingIndex);
        assertThat(auditStore()).anyMatch(failure -> failure.contains(expectedText));
    }

    @Test
    void findsPointsThatMovedBetweenMembersOfOneBucket() {
        runWorkload(false, KeyType.STRING);
        addNumber(getAccount(3), "balance", 5);
        addNumber(getAccount(3 + 256), "balance", -5);
        assertThat(auditStore()).singleElement().asString().contains("balance", "not item by item");
    }

    @Test
    void findsANegativeBalanceThatItsEventRowsExplain() {
        runWorkload(false, KeyType.STRING);
        var overdraft = new Transaction(
                new int[] {199}, new int[] {-100_000}, 5, Transaction.MerchantKind.ORDINARY, 1, (long) RUN_TAG << 8, 0);
        replies.recordCommit(overdraft);
        applyTransaction(overdraft, _ -> true);
        assertThat(auditStore()).singleElement().asString().startsWith("member 199 has the negative balance");
    }

    @Test
    void findsAPurchaseAtASuspendedMerchant() {
        runWorkload(false, KeyType.STRING);
        var purchase = new Transaction(
                new int[] {1}, new int[] {-1}, 199, Transaction.MerchantKind.ORDINARY, 1, (long) RUN_TAG << 8, 0);
        replies.recordCommit(purchase);
        applyTransaction(purchase, _ -> true);
        assertThat(auditStore()).containsExactly("a purchase at suspended merchant 199 committed");
    }

    @Test
    void findsALostAccountAndAMalformedOne() {
        runWorkload(false, KeyType.STRING);
        getAccount(598).remove("balance");
        itemByKey.values().remove(getAccount(599));
        assertThat(auditStore())
                .contains("expected 600 ACCOUNT items, found 598")
                .anyMatch(failure -> failure.contains("attribute balance is missing"));
    }
}
