package wold.tools.bench.audit;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;
import wold.client.stream.StreamRecord;
import wold.client.stream.StreamTransaction;
import wold.client.stream.TransactionReader;
import wold.tools.bench.report.Report;
import wold.tools.bench.workload.Dataset;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;

/**
 * Consumes the streams of the accounts and the events during a run. It rebuilds the balances and the run's event rows from whole
 * transactions, and compares them with a scan.
 */
public final class StreamAudit implements AutoCloseable {
    /** The reader has passed the end of the run once it delivers nothing for this long, while its position advances. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

    private static final long UNKNOWN_BALANCE = Long.MIN_VALUE;

    private record Images(Map<String, String> oldItem, Map<String, String> newItem) {}

    private final AdminClient client;
    private final Dataset dataset;
    private final TransactionReader reader;
    private final long[] balanceByMember;
    private final Audit streamed = Audit.createEmpty();
    private final Histogram delayMillis = new Histogram(2);
    private CompletableFuture<Void> consumer = CompletableFuture.allOf();
    private long transactionCount;
    private long recordCount;
    private volatile boolean isDraining;

    /** Enables the streams, and reads them in the cluster's last site. */
    public StreamAudit(ClusterFile cluster, Dataset dataset) throws InterruptedException {
        this.dataset = dataset;
        client = new AdminClient(cluster);
        List<String> tables = Stream.of(Dataset.Entity.ACCOUNT, Dataset.Entity.EVENT)
                .map(entity -> dataset.getTable(entity).name())
                .toList();
        for (String table : tables) {
            if (!client.callCluster("DescribeTable", Map.of("TableName", table))
                    .path("Table")
                    .has("StreamSpecification")) {
                client.callCluster(
                        "UpdateTable",
                        Map.of(
                                "TableName",
                                table,
                                "StreamSpecification",
                                Map.of("StreamEnabled", true, "StreamViewType", "NEW_AND_OLD_IMAGES")));
            }
        }
        reader = TransactionReader.openReader(
                client.connectToStreams(cluster.listSites().getLast()), tables, TransactionReader.Start.LATEST);
        balanceByMember = new long[dataset.memberCount()];
        Arrays.fill(balanceByMember, UNKNOWN_BALANCE);
    }

    /** Delays count for the transactions that are created from {@code measuredWallMillis} on. */
    public void startConsumer(int runTag, long measuredWallMillis) {
        consumer = CompletableFuture.runAsync(
                () -> consumeTransactions(new PageReader(streamed, dataset, runTag), measuredWallMillis),
                task -> Thread.ofPlatform().daemon().start(task));
    }

    /** No transaction may be running. */
    public void awaitConsumer() {
        isDraining = true;
        try {
            consumer.join();
        } catch (CompletionException e) {
            streamed.recordViolation("the stream's consumer failed: " + e.getCause());
        }
    }

    /** Follows {@link #awaitConsumer}. Any thread may call it. */
    synchronized void compareBalance(int member, long storedBalance) {
        long balance = member < balanceByMember.length ? balanceByMember[member] : UNKNOWN_BALANCE;
        if (balance != UNKNOWN_BALANCE && balance != storedBalance) {
            streamed.recordViolation(
                    "member %d has the balance %d, and %d by the stream".formatted(member, storedBalance, balance));
        }
    }

    /** Adds the differences from the stream to {@code scanned}, which has only the result of the scan. */
    public void compareScan(Audit scanned) {
        streamed.violations().forEach(scanned::recordViolation);
        if (!Arrays.equals(streamed.events().sums(), scanned.events().sums())) {
            scanned.recordViolation("the event rows in the stream differ from the stored ones");
        }
    }

    public void addFigures(Report report) {
        report.addLine("stream")
                .add("transactions", transactionCount)
                .add("records", recordCount)
                .add("request_to_delivery_p50_ms", delayMillis.getValueAtPercentile(50))
                .add("p99_ms", delayMillis.getValueAtPercentile(99))
                .add("max_ms", delayMillis.getMaxValue());
    }

    @Override
    public void close() {
        reader.close();
        client.close();
    }

    private void consumeTransactions(PageReader events, long measuredWallMillis) {
        try {
            for (boolean isFinished = false; !isFinished; ) {
                boolean wasDraining = isDraining;
                long startTimestamp = reader.getPosition().commitTimestamp();
                List<StreamTransaction> transactions = reader.pollTransactions(IDLE_TIMEOUT);
                long wallMillis = System.currentTimeMillis();
                List<List<Images>> images = transactions.parallelStream()
                        .map(transaction -> transaction.records().stream()
                                .map(StreamAudit::parseImages)
                                .toList())
                        .toList();
                for (int index = 0; index < images.size(); index++) {
                    long createdMillis = applyTransaction(transactions.get(index), images.get(index), events);
                    if (createdMillis >= measuredWallMillis) {
                        delayMillis.recordValue(Math.max(0, wallMillis - createdMillis));
                    }
                }
                isFinished = reader.isEnded()
                        || (wasDraining
                                && transactions.isEmpty()
                                && reader.getPosition().commitTimestamp() > startTimestamp);
            }
        } catch (InterruptedException e) {
            throw new CompletionException(e);
        }
    }

    /** Returns when the generator created the transaction, or 0 if it has no event row. */
    private long applyTransaction(StreamTransaction transaction, List<Images> changes, PageReader events) {
        long imbalance = 0;
        long createdMillis = 0;
        for (Images change : changes) {
            if (change.newItem.containsKey("event_id")) {
                events.recordItem(change.newItem);
                imbalance -= getNumber(change.newItem, "amount");
                createdMillis = getNumber(change.newItem, "created_at");
            } else if (change.newItem.containsKey("balance")) {
                int member = dataset.keyType().parseId(change.newItem.getOrDefault("member_id", ""));
                compareBalance(member, getNumber(change.oldItem, "balance"));
                balanceByMember[member] = getNumber(change.newItem, "balance");
                imbalance += balanceByMember[member] - getNumber(change.oldItem, "balance");
            }
        }
        if (imbalance != 0 || changes.size() != transaction.recordCount()) {
            streamed.recordViolation(
                    "the transaction at %s has %d of %d records, and its balances differ from its events by %d"
                            .formatted(transaction.position(), changes.size(), transaction.recordCount(), imbalance));
        }
        transactionCount++;
        recordCount += changes.size();
        return createdMillis;
    }

    private static long getNumber(Map<String, String> item, String name) {
        return Long.parseLong(item.getOrDefault(name, "missing " + name));
    }

    private static Images parseImages(StreamRecord record) {
        var images = new Images(new HashMap<>(), new HashMap<>());
        try (JsonParser parser = JsonMapper.shared().createParser(record.getJson())) {
            for (JsonToken token; (token = parser.nextToken()) != null; ) {
                if (token == JsonToken.START_OBJECT && "OldImage".equals(parser.currentName())) {
                    PageReader.readItem(parser, images.oldItem);
                } else if (token == JsonToken.START_OBJECT && "NewImage".equals(parser.currentName())) {
                    PageReader.readItem(parser, images.newItem);
                }
            }
        }
        return images;
    }
}
