package wold.check;

import static wold.tools.bench.http.BlockingClient.sleepMillis;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import wold.history.RecordedOutcome;
import wold.tools.cluster.ClusterFile.Node;

/** Starts random operations at random nodes at a fixed rate, each on a virtual thread. */
final class Workload implements AutoCloseable {
    private static final int MAX_BACKOFF_MILLIS = 1000;
    private static final int MAX_SCAN_LIMIT = 20;
    private static final int REPLAY_INTERVAL = 10;

    /** Bounds the operations in progress to this many seconds of the rate. */
    private static final int BACKLOG_SECONDS = 4;

    private final NodeClients clients;
    private final Recorder recorder;
    private final KeySpace keys;
    private final WriteFactory writes;
    private final Findings findings;
    private final GlobalIndexChanger globalIndexes;
    private final long replayAgeMillis;
    private final List<TrackedWrite> sentWrites = new ArrayList<>();
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private volatile boolean starting = true;
    private volatile boolean resending = true;

    /** {@code replayAgeMillis} is 0 for no timed replays. */
    Workload(
            NodeClients clients,
            Recorder recorder,
            KeySpace keys,
            WriteFactory writes,
            Findings findings,
            GlobalIndexChanger globalIndexes,
            long replayAgeMillis) {
        this.clients = clients;
        this.recorder = recorder;
        this.keys = keys;
        this.writes = writes;
        this.findings = findings;
        this.globalIndexes = globalIndexes;
        this.replayAgeMillis = replayAgeMillis;
    }

    void startLoad(int ratePerSecond) {
        var permits = new Semaphore(BACKLOG_SECONDS * ratePerSecond);
        startTask(() -> {
            for (long dueNanos = System.nanoTime(); starting; dueNanos += 1_000_000_000L / ratePerSecond) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
                if (permits.tryAcquire()) {
                    startTask(() -> {
                        runOperation();
                        permits.release();
                    });
                }
            }
        });
    }

    /** Starts no further operation. Unresolved tokens are still resent, and timed replays still happen. */
    void stopLoad() {
        starting = false;
    }

    /** Returns false if operations remain after {@code timeoutSeconds} plus the replay age. */
    boolean awaitOperations(long timeoutSeconds) throws InterruptedException {
        stopLoad();
        executor.shutdown();
        return executor.awaitTermination(1000 * timeoutSeconds + replayAgeMillis, TimeUnit.MILLISECONDS);
    }

    /** Returns a sample of the writes that may still be resent. */
    synchronized List<TrackedWrite> sampleWrites() {
        return sentWrites.stream()
                .filter(write -> write.isResendable() && write.request().id() % REPLAY_INTERVAL == 1)
                .toList();
    }

    /** Sends {@code write} to random nodes until it has an outcome or may no longer be resent. */
    @CanIgnoreReturnValue
    RecordedOutcome resolveWrite(TrackedWrite write) {
        RecordedOutcome outcome = RecordedOutcome.Status.UNKNOWN;
        for (int backoffMillis = 20; write.isResendable() && resending; ) {
            outcome = recorder.sendWrite(clients.drawNode(), write);
            if (outcome.isFinal() || outcome == RecordedOutcome.Status.MISMATCH) {
                break;
            }
            sleepMillis(ThreadLocalRandom.current().nextInt(backoffMillis));
            backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
        }
        return outcome;
    }

    private void startTask(Runnable task) {
        try {
            executor.execute(() -> {
                try {
                    task.run();
                } catch (RuntimeException exception) {
                    if (resending) {
                        findings.addViolation(Promise.NO_ERROR, "a client failed: " + exception);
                    }
                }
            });
        } catch (RejectedExecutionException _) {
            // The load has stopped, and every such task is optional.
        }
    }

    private void runOperation() {
        int percentile = ThreadLocalRandom.current().nextInt(100);
        if (percentile < 40) {
            runWrite(writes.drawTransaction());
        } else if (percentile < 48) {
            runWrite(writes.drawPlainWrite());
        } else if (percentile < 60) {
            runTokenCall();
        } else if (percentile < 65) {
            // Through one node, the two transactions reach their items at nearly the same time.
            Node node = clients.drawNode();
            writes.createWriteSkewPair().forEach(write -> startTask(() -> recorder.sendWrite(node, write)));
        } else {
            runRead(clients.drawNode(), writes.drawKeys());
        }
    }

    private void runWrite(TrackedWrite write) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        if (write.request().token() == null) {
            recorder.sendWrite(clients.drawNode(), write);
            return;
        }
        synchronized (this) {
            sentWrites.add(write);
        }
        if (random.nextInt(8) == 0) {
            int delayMillis = random.nextInt(100);
            startTask(() -> {
                sleepMillis(delayMillis);
                resolveWrite(write);
            });
        }
        if (replayAgeMillis > 0 && write.request().id() % REPLAY_INTERVAL == 0) {
            startTask(() -> replayLate(write));
        }
        // A client that never resends leaves the recovery of its transaction to the store alone.
        if (random.nextInt(8) == 0) {
            recorder.sendWrite(clients.drawNode(), write);
        } else if (resolveWrite(write) == RecordedOutcome.Status.COMMITTED && random.nextInt(4) == 0) {
            runRead(clients.drawNode(), write.listKeys());
        }
    }

    private void replayLate(TrackedWrite write) {
        sleepMillis(Math.max(0, replayAgeMillis - write.getAgeMillis()));
        if (write.hasOutcome().get() && resolveWrite(write).isFinal()) {
            findings.addEvidence(Promise.TOKEN_WINDOW, 1);
        }
    }

    /** Acts on an earlier token. Its age is log-uniform, so that calls meet both running and old transactions. */
    private void runTokenCall() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        TrackedWrite write;
        synchronized (this) {
            if (sentWrites.isEmpty()) {
                return;
            }
            write = sentWrites.get(sentWrites.size() - (int) Math.pow(sentWrites.size(), random.nextDouble()));
        }
        if (!write.isResendable()) {
            return;
        }
        switch (write.isPlain() ? 0 : random.nextInt(4)) {
            case 0 -> resolveWrite(write);
            case 1 -> resolveWrite(writes.createChangedPayload(write));
            default -> recorder.sendLookup(clients.drawNode(), write, random.nextBoolean());
        }
    }

    private void runRead(Node node, List<String> readKeys) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Requests requests = recorder.requests;
        String key = readKeys.getFirst();
        readKeys.stream()
                .filter(readKey -> KeySpace.getTableIndex(readKey) == CheckedIndex.TABLE_INDEX)
                .findFirst()
                .ifPresent(readKey -> startTask(() -> queryIndex(node, readKey)));
        startTask(() -> globalIndexes.queryIndex(node, readKeys));
        switch (random.nextInt(8)) {
            case 0, 1 ->
                recorder.sendRead(
                        node, requests.createGet(key), body -> Map.of(key, Replies.decodeItem(key, body.path("Item"))));
            case 2, 3 ->
                recorder.sendRead(
                        node, requests.createBatchGet(readKeys), body -> Replies.decodeBatchGet(body, readKeys));
            case 4, 5 ->
                recorder.sendRead(
                        node, requests.createTransactGet(readKeys), body -> Replies.decodeTransactGet(body, readKeys));
            case 6 -> {
                boolean ascending = random.nextBoolean();
                List<String> partitionKeys = KeySpace.listPartitionKeys(key);
                recorder.sendRead(
                        node,
                        requests.createQuery(key, ascending, random.nextInt(1, 2 * partitionKeys.size())),
                        body -> Replies.decodePage(body, ascending ? partitionKeys : partitionKeys.reversed()));
            }
            default ->
                recorder.sendRead(
                        node,
                        requests.createScan(KeySpace.getTableIndex(key), key, random.nextInt(1, MAX_SCAN_LIMIT)),
                        body -> Replies.decodeScanPage(body, keys.getKeysAfter(key)));
        }
    }

    private void queryIndex(Node node, String key) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        CheckedIndex index = CheckedIndex.values()[random.nextInt(CheckedIndex.values().length)];
        boolean ascending = random.nextBoolean();
        List<String> partitionKeys = KeySpace.listPartitionKeys(key);
        recorder.sendRead(
                node,
                index.convertQuery(
                        recorder.requests.createQuery(key, ascending, random.nextInt(1, 2 * partitionKeys.size()))),
                body -> index.decodePage(body, partitionKeys, ascending));
    }

    /** Abandons all operations, and returns once every call in flight is in the history. */
    @Override
    public void close() {
        starting = false;
        resending = false;
        executor.shutdownNow();
        executor.close();
    }
}
