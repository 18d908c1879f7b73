package wold.check;

import static wold.tools.bench.http.BlockingClient.sleepMillis;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import wold.history.RecordedOutcome;
import wold.tools.bench.Parallel;

/** Checks through the API that items are writable, and reads their final state into the history. */
final class FinalStateAudit {
    private static final int CONCURRENCY = 32;
    private static final int RETRY_DELAY_MILLIS = 50;
    private static final int SCAN_LIMIT = 500;
    private static final long REPORT_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    /** Enough random keys to reach every node's shards. */
    private static final int PROBE_KEY_COUNT = 200;

    /** How long an item may stay pending once its shards serve. Generous, for a machine with starved cores. */
    private static final Duration PENDING_TIMEOUT = Duration.ofSeconds(30);

    private final NodeClients clients;
    private final Recorder recorder;
    private final KeySpace keys;
    private final WriteFactory writes;
    private final Findings findings;
    private final Consumer<String> progress;
    private final AtomicLong nextReportNanos = new AtomicLong(System.nanoTime());

    FinalStateAudit(
            NodeClients clients,
            Recorder recorder,
            KeySpace keys,
            WriteFactory writes,
            Findings findings,
            Consumer<String> progress) {
        this.progress = progress;
        this.clients = clients;
        this.recorder = recorder;
        this.keys = keys;
        this.writes = writes;
        this.findings = findings;
    }

    /** Throws {@link FatalViolationException} if {@code condition} has not held within {@code timeout}. */
    void waitUntil(Promise promise, Duration timeout, Supplier<String> expectation, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            long nowNanos = System.nanoTime();
            if (nowNanos - startNanos > timeout.toNanos()) {
                throw new FatalViolationException(
                        promise, "expected within " + timeout.toSeconds() + " s: " + expectation.get());
            }
            long reportNanos = nextReportNanos.get();
            if (nowNanos - startNanos > REPORT_INTERVAL_NANOS
                    && nowNanos - reportNanos > 0
                    && nextReportNanos.compareAndSet(reportNanos, nowNanos + REPORT_INTERVAL_NANOS)) {
                progress.accept("still waiting for " + expectation.get());
            }
            sleepMillis(RETRY_DELAY_MILLIS);
        }
    }

    /** Waits until transactions on fresh items all over the key space have committed. */
    void waitForCommits(Duration timeout) {
        List<String> freshKeys =
                Stream.generate(keys::createFreshKey).limit(PROBE_KEY_COUNT).toList();
        writeItems(freshKeys, Promise.MAJORITY_COMMITS, timeout);
    }

    /** A pending item cancels every transaction that touches it, so a commit proves that none of its items was. */
    void checkNotPending(List<String> checkedKeys) {
        writeItems(checkedKeys, Promise.NO_PENDING_ITEM, PENDING_TIMEOUT);
        findings.addEvidence(Promise.NO_PENDING_ITEM, checkedKeys.size());
    }

    /** Reads every key that the run has used. */
    void readAllItems(Duration timeout) {
        processChunks(
                keys.listKeys(),
                chunk -> readUntilAnswered(
                        timeout,
                        () -> recorder.sendRead(
                                clients.drawResponsiveNode(),
                                recorder.requests.createTransactGet(chunk),
                                body -> Replies.decodeTransactGet(body, chunk))));
    }

    /** Scans a table, which also finds an item that no client has written. */
    void scanTable(int tableIndex, Duration timeout) {
        List<String> tableKeys = keys.listKeys().stream()
                .filter(key -> KeySpace.getTableIndex(key) == tableIndex)
                .toList();
        String nextKey = null;
        do {
            String startKey = nextKey;
            JsonNode page = readUntilAnswered(
                    timeout,
                    () -> recorder.sendRead(
                            clients.drawResponsiveNode(),
                            recorder.requests.createScan(tableIndex, startKey, SCAN_LIMIT),
                            body -> Replies.decodeScanPage(
                                    body, startKey == null ? tableKeys : keys.getKeysAfter(startKey))));
            nextKey = Replies.findLastEvaluatedKey(page);
        } while (nextKey != null);
    }

    private void writeItems(List<String> writtenKeys, Promise promise, Duration timeout) {
        processChunks(writtenKeys, chunk -> {
            TrackedWrite[] write = {writes.createCredits(chunk)};
            RecordedOutcome[] outcome = {RecordedOutcome.Status.UNKNOWN};
            waitUntil(promise, timeout, () -> "a commit; last outcome=" + outcome[0] + ", keys=" + chunk, () -> {
                if (outcome[0].isFinal() || !write[0].isResendable()) {
                    write[0] = writes.createCredits(chunk);
                }
                outcome[0] = recorder.sendWrite(clients.drawResponsiveNode(), write[0]);
                return outcome[0] == RecordedOutcome.Status.COMMITTED;
            });
        });
    }

    private JsonNode readUntilAnswered(Duration timeout, Supplier<@Nullable JsonNode> read) {
        JsonNode[] body = new JsonNode[1];
        waitUntil(Promise.MAJORITY_COMMITS, timeout, () -> "an answer to a read of the final state", () -> {
            JsonNode answer = read.get();
            if (answer != null) {
                body[0] = answer;
            }
            return answer != null;
        });
        return body[0];
    }

    private static void processChunks(List<String> allKeys, Consumer<List<String>> action) {
        List<List<String>> chunks = allKeys.stream()
                .gather(Gatherers.windowFixed(WriteFactory.MAX_ITEM_COUNT))
                .toList();
        Parallel.runTasks(chunks.size(), CONCURRENCY, index -> action.accept(chunks.get((int) index)));
    }
}
