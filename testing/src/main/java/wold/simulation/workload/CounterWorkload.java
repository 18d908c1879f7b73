package wold.simulation.workload;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import wold.simulation.ItemModel;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedHttpClient;
import wold.simulation.SimulatedHttpClient.Call;
import wold.simulation.SimulatedHttpClient.Reply;
import wold.simulation.SimulatedLoop;
import wold.simulation.SimulationFailure;

/**
 * Each call sets the counters of new items to 1. The SDK retries it, and a proxy repeats its bytes. A counter must end at 1
 * after a success, at 0 if every transmission was refused or one listed it as unprocessed, and never above 1.
 */
final class CounterWorkload implements HttpWorkload {
    private static final String TABLE_NAME = "counters";
    private static final int MAX_RUNNING_CALLS = 8;
    private static final int MAX_ATTEMPTS = 4;

    private static final class Write {
        final Call call;
        final List<String> itemNames;
        final long startNanos;
        final List<String> unprocessedNames = new ArrayList<>();
        int firstAttemptCount;
        boolean mayApply;
        boolean isConfirmed;

        Write(Call call, List<String> itemNames, long startNanos) {
            this.call = call;
            this.itemNames = itemNames;
            this.startNanos = startNanos;
        }
    }

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedHttpClient client;
    private final List<Write> writes = new ArrayList<>();
    private int runningCallCount;
    private boolean isActive = true;

    CounterWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.scheduler;
        this.client = new SimulatedHttpClient(cluster);
    }

    @Override
    public void startClients() {
        cluster.awaitTable(ItemModel.createDefinition(TABLE_NAME));
        startNextCall();
    }

    @Override
    public void stopClients() {
        isActive = false;
    }

    @Override
    public boolean isIdle() {
        return runningCallCount == 0;
    }

    @Override
    public void auditTable() {
        Map<String, JsonNode> itemsByName = client.scanTable(TABLE_NAME);
        for (Write write : writes) {
            for (String name : write.itemNames) {
                JsonNode item = itemsByName.get(name);
                int count = item == null ? 0 : Integer.parseInt(item.at("/n/N").asString());
                boolean isProcessed = !write.unprocessedNames.contains(name);
                int minCount = write.isConfirmed && isProcessed ? 1 : 0;
                int maxCount = write.mayApply && isProcessed ? 1 : 0;
                if (count < minCount || count > maxCount) {
                    throw new SimulationFailure("item=%s has count=%d, expected %d to %d after %s"
                            .formatted(name, count, minCount, maxCount, write.call));
                }
            }
        }
    }

    private void startNextCall() {
        if (!isActive) {
            return;
        }
        if (runningCallCount < MAX_RUNNING_CALLS) {
            runningCallCount++;
            writes.add(drawWrite());
            sendAttempt(writes.getLast(), 1, scheduler.random.nextInt(MAX_ATTEMPTS) + 1);
        }
        scheduler.scheduleTask(scheduler.random.nextLong(150 * MILLISECOND), this::startNextCall);
    }

    private Write drawWrite() {
        String name = "item-" + writes.size();
        int kind = scheduler.random.nextInt(3);
        List<String> names = kind == 0 ? List.of(name) : List.of(name + "a", name + "b");
        Call call = switch (kind) {
            case 0 -> client.createCall("UpdateItem", formatUpdate(name));
            case 1 ->
                client.createCall(
                        "TransactWriteItems",
                        "{'ClientRequestToken':'%s','TransactItems':%s}"
                                .formatted(name, formatList(names, item -> "{'Update':" + formatUpdate(item) + "}")));
            default ->
                client.createCall(
                        "BatchWriteItem",
                        "{'RequestItems':{'%s':%s}}"
                                .formatted(TABLE_NAME, formatList(names, CounterWorkload::formatPut)));
        };
        return new Write(call, names, scheduler.getNanos());
    }

    private static String formatList(List<String> names, UnaryOperator<String> formatElement) {
        return names.stream().map(formatElement).collect(Collectors.joining(",", "[", "]"));
    }

    private static String formatPut(String name) {
        return "{'PutRequest':{'Item':{" + SimulatedHttpClient.formatKey(name) + ",'n':{'N':'1'}}}}";
    }

    private static String formatUpdate(String name) {
        return "{'TableName':'" + TABLE_NAME + "','Key':{" + SimulatedHttpClient.formatKey(name)
                + "},'UpdateExpression':'ADD n :one','ExpressionAttributeValues':{':one':{'N':'1'}}}";
    }

    private void sendAttempt(Write write, int attemptNumber, int maxAttemptNumber) {
        if (attemptNumber > maxAttemptNumber || !isResendable(write)) {
            runningCallCount--;
            return;
        }
        Consumer<Reply> handleReply = client.addTimeout(reply -> {
            if (reply.isRetryable()) {
                client.scheduleRetry(() -> sendAttempt(write, attemptNumber + 1, maxAttemptNumber));
            } else {
                runningCallCount--;
            }
        });
        client.drawLoop()
                .ifPresent(loop -> transmitRequest(
                        loop,
                        write,
                        attemptNumber,
                        client.encodeRequest(loop, write.call, attemptNumber),
                        handleReply));
    }

    private void transmitRequest(
            SimulatedLoop loop, Write write, int attemptNumber, byte[] request, Consumer<Reply> callback) {
        write.firstAttemptCount += attemptNumber == 1 ? 1 : 0;

        client.sendRequest(loop, write.call, request, reply -> {
            recordReply(write, attemptNumber, reply);
            callback.accept(reply);
        });
        if (scheduler.drawChance(0.25)) {
            scheduler.scheduleTask(
                    scheduler.drawLogUniform(MILLISECOND, SECOND),
                    () -> client.drawLoop()
                            .filter(_ -> isActive && isResendable(write))
                            .ifPresent(
                                    otherLoop -> transmitRequest(otherLoop, write, attemptNumber, request, _ -> {})));
        }
    }

    private void recordReply(Write write, int attemptNumber, Reply reply) {
        if (reply.hasErrorType("DuplicateRequestException")) {
            checkDuplicate(write, attemptNumber, reply);
        }
        write.mayApply |= !reply.isRefusal();
        String namedOutcome = reply.body().path("Outcome").asString("");
        write.isConfirmed |= reply.isSuccess() || namedOutcome.equals("COMMITTED");
        reply.body()
                .at("/UnprocessedItems/" + TABLE_NAME)
                .forEach(entry -> write.unprocessedNames.add(
                        entry.at("/PutRequest/Item/pk/S").asString()));
        if (reply.hasErrorType("TransactionCanceledException") || namedOutcome.equals("CANCELLED")) {
            write.unprocessedNames.addAll(write.itemNames);
        } else if (!reply.isRetryable() && !reply.hasErrorType("DuplicateRequestException")) {
            SimulatedHttpClient.checkSuccess(reply, write.call);
        }
    }

    /** Only a second first attempt of a plain write, or a request after its token's window, may be denied its outcome. */
    private void checkDuplicate(Write write, int attemptNumber, Reply reply) {
        long ageNanos = scheduler.getNanos() - write.startNanos;
        boolean isCopy = attemptNumber == 1
                && write.firstAttemptCount > 1
                && !write.call.operation().equals("TransactWriteItems");
        if (!isCopy && ageNanos < cluster.settings.getTokenWindowNanos()) {
            throw new SimulationFailure("attemptNumber=%d of %s got %s at ageNanos=%d, with firstAttemptCount=%d"
                    .formatted(attemptNumber, write.call, reply, ageNanos, write.firstAttemptCount));
        }
        scheduler.recordEvent("http.duplicate", write.call);
    }

    private boolean isResendable(Write write) {
        return scheduler.getNanos() - write.startNanos < cluster.settings.getResendWindowNanos();
    }
}
