package wold.simulation.workload;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.SimulatedCluster.ANY_MACHINE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import wold.history.Condition;
import wold.history.ItemState;
import wold.history.Mutation;
import wold.history.WriteRequest;
import wold.item.IndexSchema;
import wold.item.IndexStatus;
import wold.item.TableDefinition;
import wold.simulation.IndexModel.IndexRead;
import wold.simulation.ItemModel;
import wold.simulation.RecordingClient;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedLoop;
import wold.transaction.protocol.Result;

/** Clients that call random nodes with random operations on a few keys, retry hard, and resend old tokens. */
public final class RandomWorkload {
    private record SentWrite(Write write, long firstSendNanos) {}

    private static final int MAX_AMOUNT = 10;
    private static final int MAX_ITEM_COUNT = 5;
    private static final int MAX_BACKOFF_FACTOR = 8;

    /** Bounds the backlog, so that the liveness timeout measures a stall and not the throughput of tiny limits. */
    private static final int MAX_UNRESOLVED_COUNT = 100;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final RecordingClient client;
    private final List<TableDefinition> tables;
    private final TableChurn tableChurn;
    private final CollidingCalls collidingCalls;

    private final List<String> keys = new ArrayList<>();

    /** Empty, or the few keys of which nearly every call has one. */
    private final List<String> hotKeys;

    private final List<SentWrite> sentWrites = new ArrayList<>();
    private final List<Consumer<SimulatedLoop>> weightedOperations = new ArrayList<>();
    private final long maxThinkNanos;
    private final double checkProbability;
    private final double deleteProbability;
    private final double duplicateProbability;
    private long lastRequestId;
    private int unresolvedCount;
    private int runningClientCount;
    private boolean active = true;
    private boolean areWritesPaused;

    public RandomWorkload(SimulatedCluster cluster, RecordingClient client, List<TableDefinition> tables) {
        this.cluster = cluster;
        this.scheduler = cluster.scheduler;
        this.client = client;
        this.tables = tables;
        this.tableChurn = new TableChurn(cluster, client.model);

        this.collidingCalls = new CollidingCalls(cluster);
        boolean hasHotKeys = scheduler.drawChance(0.3);
        int sortKeyCount = scheduler.random.nextInt(1, hasHotKeys ? 3 : 4);
        for (long partition = hasHotKeys ? 24 : scheduler.drawLogUniform(2, 16); partition > 0; partition--) {
            String partitionName = "p" + partition + (char) scheduler.random.nextInt('a', 'z');
            TableDefinition table = scheduler.drawElement(tables);
            for (int sortIndex = 0; sortIndex < sortKeyCount; sortIndex++) {
                keys.add(client.model.addKey(table, partitionName, sortIndex));
            }
        }
        hotKeys = List.copyOf(keys.subList(0, hasHotKeys ? scheduler.random.nextInt(1, 4) : 0));
        maxThinkNanos = scheduler.drawLogUniform(10 * MILLISECOND, 200 * MILLISECOND);
        checkProbability = scheduler.drawElement(List.of(0.15, 0.15, 0.15, 0.6));
        deleteProbability = scheduler.drawElement(List.of(0.0, 0.1, 0.5));
        duplicateProbability = scheduler.drawElement(List.of(0.0, 0.1, 0.4));
        addOperation(4, 12, this::startTransaction);
        addOperation(0, 4, this::startPlainWrite);
        addOperation(1, 8, this::startItemRead);
        addOperation(0, 4, this::startRangeRead);
        addOperation(0, 4, this::startTokenCall);
        if (!tables.getFirst().indexes().isEmpty() || client.followsIndexChanges) {
            addOperation(2, 10, this::startIndexRead);
        }
    }

    public List<String> getKeys() {
        return keys;
    }

    public long createRequestId() {
        return ++lastRequestId;
    }

    public void startClients() {
        runningClientCount = scheduler.random.nextInt(3, 10);
        for (int index = 0; index < runningClientCount; index++) {
            scheduleNextOperation();
        }
        if (scheduler.drawChance(0.2)) {
            tableChurn.createNextTable();
        }
        if (scheduler.drawChance(0.3)) {
            collidingCalls.startCalls();
        }
    }

    /** Starts no further operation; the requests without an outcome are still resent. */
    public void stopClients() {
        active = false;
        tableChurn.stopChurn();
        collidingCalls.stopCalls();
    }

    /** While {@code action} runs, the clients only read, and resend the requests without an outcome. */
    public void runWithoutNewWrites(Runnable action) {
        areWritesPaused = true;
        action.run();
        areWritesPaused = false;
    }

    public boolean isIdle() {
        return runningClientCount == 0 && unresolvedCount == 0 && tableChurn.isIdle();
    }

    /** Resends a sample of all tokens, whose outcomes must have survived every fault. */
    public void replayTokens() {
        for (SentWrite sent : sentWrites) {
            if (scheduler.drawChance(0.2)) {
                resolveWrite(sent, 0);
            }
        }
    }

    private void addOperation(int minWeight, int maxWeight, Consumer<SimulatedLoop> operation) {
        weightedOperations.addAll(Collections.nCopies(scheduler.random.nextInt(minWeight, maxWeight), operation));
    }

    private void scheduleNextOperation() {
        if (active && (areWritesPaused || unresolvedCount > MAX_UNRESOLVED_COUNT)) {
            cluster.connectClient(maxThinkNanos, ANY_MACHINE, this::startItemRead);
        } else if (active) {
            cluster.connectClient(
                    scheduler.random.nextLong(maxThinkNanos), ANY_MACHINE, scheduler.drawElement(weightedOperations));
        } else {
            runningClientCount--;
        }
    }

    private void finishOperation(Result ignored) {
        scheduleNextOperation();
    }

    private void startTransaction(SimulatedLoop loop) {
        long requestId = createRequestId();
        startWrite(loop, drawTransaction(requestId, "token-" + requestId));
    }

    private void startPlainWrite(SimulatedLoop loop) {
        long requestId = createRequestId();
        String token = scheduler.random.nextBoolean() ? null : "request-" + requestId;
        var request =
                new WriteRequest(requestId, token, List.of(drawWrite(drawKeys(1).getFirst())));
        startWrite(loop, client.compileWrite(request, true));
    }

    private void startWrite(SimulatedLoop loop, Write write) {
        if (write.request().token() == null) {
            client.sendWrite(loop, write, this::finishOperation);
            return;
        }
        var sent = new SentWrite(write, scheduler.getNanos());
        sentWrites.add(sent);
        if (scheduler.drawChance(duplicateProbability)) {
            resolveWrite(sent, scheduler.drawLogUniform(MILLISECOND, 1000 * MILLISECOND));
        }
        if (cluster.settings.hasShortTokenWindow() && !write.isPlain() && scheduler.drawChance(0.2)) {
            describeBeforeExpiry(write.request().token());
        }
        sendWrite(loop, write, result -> {
            if (!isResolved(result)) {
                resolveWrite(sent, drawRetryDelay());
            }
            scheduleNextOperation();
        });
    }

    private void describeBeforeExpiry(String token) {
        long delayNanos =
                cluster.settings.getTokenWindowNanos() - scheduler.drawLogUniform(10 * MILLISECOND, 500 * MILLISECOND);
        cluster.connectClient(delayNanos, ANY_MACHINE, loop -> {
            if (active) {
                client.sendLookup(loop, token, false, _ -> {});
            }
        });
    }

    /** Resends until the token has an outcome, or could have expired on arrival. */
    private void resolveWrite(SentWrite sent, long delayNanos) {
        unresolvedCount++;
        cluster.connectClient(delayNanos, ANY_MACHINE, loop -> {
            if (!isResendable(sent)) {
                unresolvedCount--;
                return;
            }
            sendWrite(loop, sent.write(), result -> {
                unresolvedCount--;
                if (!isResolved(result)) {
                    resolveWrite(sent, drawRetryDelay() * Math.min(1 + unresolvedCount / 4, MAX_BACKOFF_FACTOR));
                }
            });
        });
    }

    private void sendWrite(SimulatedLoop loop, Write write, Consumer<Result> callback) {
        client.sendWrite(loop, write, result -> {
            tableChurn.checkResult(write.request(), result);
            callback.accept(result);
        });
    }

    /** Acts on an earlier token, mostly a recent one: a late retry, another payload, a lookup or a revocation. */
    private void startTokenCall(SimulatedLoop loop) {
        if (sentWrites.isEmpty()) {
            startTransaction(loop);
            return;
        }
        int age = (int) scheduler.drawLogUniform(1, sentWrites.size() + 1L);
        SentWrite sent = sentWrites.get(Math.max(0, sentWrites.size() - age));
        String token = String.valueOf(sent.write().request().token());
        int kind = scheduler.random.nextInt(4);
        if (sent.write().isPlain() ? isResendable(sent) : isResendable(sent) && kind == 0) {
            sendWrite(loop, sent.write(), this::finishOperation);
        } else if (sent.write().isPlain()) {
            startItemRead(loop);
        } else if (kind == 1 && isResendable(sent)) {
            sendWrite(loop, drawTransaction(createRequestId(), token), this::finishOperation);
        } else {
            client.sendLookup(loop, token, kind == 2 && isResendable(sent), this::finishOperation);
        }
    }

    private void startItemRead(SimulatedLoop loop) {
        client.readItems(loop, drawKeys(2 * MAX_ITEM_COUNT), scheduler.random.nextBoolean(), this::finishOperation);
    }

    private void startRangeRead(SimulatedLoop loop) {
        int maxRows = scheduler.random.nextInt(1, keys.size() + 2);
        boolean scanning = scheduler.random.nextBoolean();
        client.readRange(
                loop,
                scanning
                        ? ItemModel.createTableRange(
                                scheduler.drawElement(tables).id())
                        : client.model.createPartitionRange(scheduler.drawElement(keys)),
                !scanning && scheduler.random.nextBoolean(),
                maxRows,
                this::finishOperation);
    }

    private void startIndexRead(SimulatedLoop loop) {
        int maxRows = scheduler.random.nextInt(1, keys.size() + 2);
        String key = scheduler.drawElement(keys);
        List<IndexSchema> indexes = client.findSchema(loop, key).getIndexes().stream()
                .filter(index -> index.getDefinition().status().state() == IndexStatus.State.ACTIVE
                        && (!index.getDefinition().isGlobal() || index.projectsAllAttributes()))
                .toList();
        if (indexes.isEmpty()) {
            startItemRead(loop);
            return;
        }
        IndexSchema index = scheduler.drawElement(indexes);
        client.readIndex(
                loop,
                index.getDefinition().isGlobal() || scheduler.random.nextBoolean()
                        ? IndexRead.createScan(index, maxRows)
                        : IndexRead.createQuery(
                                index, key.substring(0, key.indexOf('/')), scheduler.random.nextBoolean(), maxRows),
                this::finishOperation);
    }

    /** The first mutation of a second payload appends, since only the request id in it makes the payload differ. */
    private Write drawTransaction(long requestId, String token) {
        boolean reusesToken = !token.equals("token-" + requestId);
        var mutations = new ArrayList<Mutation>();
        for (String key : drawKeys(MAX_ITEM_COUNT)) {
            if (reusesToken && mutations.isEmpty()) {
                mutations.add(drawAppend(key));
            } else if (scheduler.drawChance(checkProbability)) {
                mutations.add(Mutation.createCheck(key, createSeenCondition(key)));
            } else {
                mutations.add(drawWrite(key));
            }
        }
        tableChurn.drawMutation(requestId).ifPresent(mutations::add);
        return client.compileWrite(new WriteRequest(requestId, token, mutations), false);
    }

    private Mutation drawWrite(String key) {
        ItemState seen = client.getLastSeen(key);
        return !seen.isAbsent() && scheduler.drawChance(deleteProbability)
                ? Mutation.createDelete(key, seen.writeIds().getLast())
                : drawAppend(key);
    }

    private Mutation drawAppend(String key) {
        int amount = scheduler.random.nextInt(MAX_AMOUNT);
        return switch (scheduler.random.nextInt(8)) {
            case 0 -> Mutation.createAppend(key, amount, createSeenCondition(key));
            case 1, 2 -> Mutation.createDebit(key, 2L * amount);
            default -> Mutation.createAppend(key, amount, new Condition.Always());
        };
    }

    private Condition createSeenCondition(String key) {
        ItemState seen = client.getLastSeen(key);
        return seen.isAbsent()
                ? new Condition.Absent()
                : new Condition.LastWriteIs(seen.writeIds().getLast());
    }

    private List<String> drawKeys(int maxCount) {
        Collections.shuffle(keys, scheduler.random);
        int count = 1 + scheduler.random.nextInt(Math.min(maxCount, keys.size()));
        if (hotKeys.isEmpty() || scheduler.drawChance(0.1)) {
            return List.copyOf(keys.subList(0, count));
        }
        // With many other keys, most transactions would conflict before their record.
        return Stream.of(
                        hotKeys.stream().filter(_ -> scheduler.drawChance(0.2)),
                        Stream.of(scheduler.drawElement(hotKeys)),
                        keys.stream().limit(count / 2))
                .flatMap(Function.identity())
                .distinct()
                .limit(maxCount)
                .toList();
    }

    private long drawRetryDelay() {
        return scheduler.drawLogUniform(5 * MILLISECOND, 500 * MILLISECOND);
    }

    private boolean isResendable(SentWrite sent) {
        return scheduler.getNanos() - sent.firstSendNanos() < cluster.settings.getResendWindowNanos();
    }

    private static boolean isResolved(Result result) {
        return result instanceof Result.Mismatch
                || result.equals(new Result.Refused(Result.Cause.TABLE_DELETED))
                || RecordingClient.convertResult(result).isFinal();
    }
}
