package wold.simulation;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import wold.codec.ByteWriter;
import wold.history.Event;
import wold.history.ItemState;
import wold.history.Mutation;
import wold.history.RecordedOutcome;
import wold.history.RecordedOutcome.ReasonCode;
import wold.history.RecordedOutcome.Status;
import wold.history.WriteRequest;
import wold.item.Digest;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.runtime.KeyRange;
import wold.runtime.Row;
import wold.transaction.client.Database;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.ResendContext;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.WriteId;

/** Calls a loop's {@link Database}, records each call in the history, and checks what one answer alone can show. */
public final class RecordingClient {
    /** A request in the model's terms and in the store's. */
    public record Write(WriteRequest request, List<Operation> operations, boolean isPlain) {}

    /** By {@code endNanos}, one of {@code tableIds} rejected a request from a map whose ids were below {@code nextTableId}. */
    public record IndexRejection(WriteRequest request, Set<Integer> tableIds, int nextTableId, long endNanos) {}

    private static final Result TABLE_DELETED_REFUSAL = new Result.Refused(Result.Cause.TABLE_DELETED);

    private interface Recorder {
        void recordResult(long startNanos, Result result);
    }

    public final List<Event> events = new ArrayList<>();
    public final List<IndexRejection> indexRejections = new ArrayList<>();
    public final ItemModel model = new ItemModel();

    /** Whether requests carry the date of a correct clock, as those of HTTP clients do. */
    public boolean signsRequests;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Map<String, ItemState> lastSeenByKey = new HashMap<>();
    private final Map<String, Long> firstUseNanosByToken = new HashMap<>();
    private final Set<Long> requestIdsWithFirstAttempt = new HashSet<>();

    /** Whether each request has the indexes of its gateway's catalog, instead of those of the table's creation. */
    public boolean followsIndexChanges;

    RecordingClient(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.scheduler;
    }

    /** Returns the schema of the key's table, with the indexes that {@code loop} knows of. */
    public KeySchema findSchema(SimulatedLoop loop, String key) {
        KeySchema schema = model.getSchema(key);
        TableDefinition table = followsIndexChanges
                ? loop.getNodeLoop().getCatalog().getTable(schema.getTable().name())
                : null;
        return table != null && table.id() == schema.getTable().id() ? new KeySchema(table) : schema;
    }

    private List<Operation> bindOperations(SimulatedLoop loop, Write write) {
        return !followsIndexChanges
                ? write.operations()
                : IntStream.range(0, write.operations().size())
                        .mapToObj(index -> Operation.bind(
                                findSchema(
                                        loop,
                                        write.request().mutations().get(index).key()),
                                write.operations().get(index).key(),
                                write.operations().get(index).program()))
                        .toList();
    }

    /**
     * Returns the tables that {@code result} rejects for an index that the request lacks, which has the reason of a deleted table.
     * Only the tables of untracked keys are deleted. A refusal does not name its table.
     */
    private List<Set<Integer>> listOutdatedTables(Write write, Result result) {
        List<Mutation> mutations = write.request().mutations();
        if (followsIndexChanges && result instanceof Result.Cancelled cancelled) {
            return IntStream.range(0, cancelled.reasons().size())
                    .filter(index -> cancelled.reasons().get(index).code() == Reason.Code.TABLE_DELETED)
                    .mapToObj(mutations::get)
                    .filter(mutation -> mutation.action() != Mutation.Action.UNTRACKED)
                    .map(mutation -> Set.of(getTableId(mutation)))
                    .toList();
        }
        return followsIndexChanges
                        && result.equals(TABLE_DELETED_REFUSAL)
                        && mutations.stream().noneMatch(mutation -> mutation.action() == Mutation.Action.UNTRACKED)
                ? List.of(mutations.stream().map(this::getTableId).collect(Collectors.toSet()))
                : List.of();
    }

    private int getTableId(Mutation mutation) {
        return model.getSchema(mutation.key()).getTable().id();
    }

    public Write compileWrite(WriteRequest request, boolean isPlain) {
        List<Operation> operations = request.mutations().stream()
                .map(mutation -> model.createOperation(request.id(), mutation, isPlain))
                .toList();
        return new Write(request, operations, isPlain);
    }

    /** Returns the item as the most recently completed read saw it. */
    public ItemState getLastSeen(String key) {
        return lastSeenByKey.getOrDefault(key, ItemState.ABSENT);
    }

    public void sendWrite(SimulatedLoop loop, Write write, Consumer<Result> callback) {
        WriteRequest request = write.request();
        String token = request.token();

        long nowNanos = scheduler.getNanos();
        long firstUseNanos = token == null ? nowNanos : firstUseNanosByToken.computeIfAbsent(token, _ -> nowNanos);
        BiConsumer<Database, Consumer<Result>> call = write.isPlain()
                ? (database, answer) -> database.writeItem(
                        token == null ? null : drawWriteId(request),
                        bindOperations(loop, write).getFirst(),
                        answer)
                : (database, answer) -> database.writeTransaction(
                        computeDigest(Objects.requireNonNull(token)),
                        Operation.computeDigest(write.operations(), new ByteWriter(256)),
                        bindOperations(loop, write),
                        answer);
        int nextTableId = loop.getNodeLoop().getMembership().getMap().nextTableId();
        // A resend has the current indexes. Without one, the history shows whether a rejected send has applied.
        Consumer<Result> answerCaller = result -> callback.accept(
                listOutdatedTables(write, result).isEmpty()
                        ? result
                        : result instanceof Result.Cancelled && request.id() % 2 == 0
                                ? TABLE_DELETED_REFUSAL
                                : new Result.Unknown());
        callDatabase(
                loop, write.isPlain() ? "plainWrite" : "transaction", request, call, answerCaller, (start, result) -> {
                    List<Set<Integer>> outdatedTables = listOutdatedTables(write, result);
                    outdatedTables.forEach(tableIds -> indexRejections.add(
                            new IndexRejection(request, tableIds, nextTableId, scheduler.getNanos())));
                    if (result instanceof Result.Duplicate duplicate) {
                        checkDuplicate(request, duplicate, firstUseNanos);
                    }
                    RecordedOutcome outcome;
                    if (!outdatedTables.isEmpty()) {
                        // A refusal follows a transmission that may apply.
                        outcome = result instanceof Result.Refused
                                ? Status.UNKNOWN
                                : write.isPlain() ? Status.REFUSED : Status.INEFFECTIVE;
                        scheduler.recordEvent("index.rejectedWrite." + outcome, request);
                    } else if (!write.isPlain()
                            && result instanceof Result.Cancelled cancelled
                            && cancelled.hasDeletedTable()) {
                        outcome = new RecordedOutcome.Abandoned(convertReasons(cancelled));
                    } else {
                        outcome = convertWriteResult(result, !write.isPlain());
                    }
                    events.add(new Event.Write(start, scheduler.getNanos(), request, outcome));
                    if (outcome.isFinal()) {
                        checkMajority(loop, firstUseNanos, request);
                    }
                    if (result instanceof Result.Written(var _, byte[] newItem, var _, var _) && newItem != null) {
                        String key = request.mutations().getFirst().key();
                        ItemState state = ItemModel.decodeItem(newItem);
                        if (state.writeIds().getLast() != request.id()) {
                            throw new SimulationFailure(request + " returned newItem=" + state);
                        }
                        recordRead(firstUseNanos, Map.of(key, state));
                    }
                });
    }

    /** A request has at most one first attempt, so only the end of its token's window can prevent a replay. */
    private void checkDuplicate(WriteRequest request, Result.Duplicate duplicate, long firstUseNanos) {
        long ageNanos = scheduler.getNanos() - firstUseNanos;
        if (!duplicate.isExpired() || ageNanos < cluster.settings.getTokenWindowNanos()) {
            throw new SimulationFailure(request + " got " + duplicate + " at ageNanos=" + ageNanos);
        }
    }

    /**
     * Many calls on one item share an invocation id. Any one send of a call may be its first attempt, since retries can overtake that.
     */
    private WriteId drawWriteId(WriteRequest request) {
        boolean isFirstAttempt = scheduler.random.nextBoolean() && requestIdsWithFirstAttempt.add(request.id());
        Mutation mutation = request.mutations().getFirst();
        // Two deletes can have one payload, and would then be one call.
        long invocationId = mutation.action() == Mutation.Action.DELETE ? request.id() : request.id() % 2;
        return new WriteId(
                computeDigest(mutation.key() + "#" + invocationId),
                isFirstAttempt ? scheduler.random.nextInt() | 1 : 0);
    }

    public void sendLookup(SimulatedLoop loop, String token, boolean revoking, Consumer<Result> callback) {
        Digest digest = computeDigest(token);
        firstUseNanosByToken.putIfAbsent(token, scheduler.getNanos());
        BiConsumer<Database, Consumer<Result>> call = revoking
                ? (database, answer) -> database.cancelTransaction(digest, answer)
                : (database, answer) -> database.describeTransaction(digest, answer);
        callDatabase(
                loop,
                revoking ? "revoke" : "describe",
                token,
                call,
                callback,
                (start, result) -> events.add(new Event.Lookup(
                        start, scheduler.getNanos(), token, revoking, convertWriteResult(result, false))));
    }

    public void readItems(SimulatedLoop loop, List<String> keys, boolean allowSubset, Consumer<Result> callback) {
        List<byte[]> encodedKeys = keys.stream().map(model::getEncodedKey).toList();
        BiConsumer<Database, Consumer<Result>> call =
                (database, answer) -> database.readItems(encodedKeys, allowSubset, answer);
        callDatabase(loop, "readItems", keys, call, callback, (start, result) -> {
            if (result instanceof Result.Items(var items, var unread)) {
                if (items.size() != keys.size() || unread.cardinality() > (allowSubset ? keys.size() - 1 : 0)) {
                    throw new SimulationFailure(
                            "keys=" + keys + " got itemCount=" + items.size() + ", unread=" + unread);
                }
                var states = new LinkedHashMap<String, ItemState>();
                for (int index = 0; index < keys.size(); index++) {
                    if (!unread.get(index)) {
                        states.put(keys.get(index), ItemModel.decodeItem(items.get(index)));
                    }
                }
                checkMajority(loop, start, keys);
                recordRead(start, states);
            }
        });
    }

    public void readRange(
            SimulatedLoop loop, KeyRange range, boolean descending, int maxRows, Consumer<Result> callback) {
        NavigableMap<byte[], String> names = descending ? model.getNames(range).descendingMap() : model.getNames(range);
        BiConsumer<Database, Consumer<Result>> call =
                (database, answer) -> database.readRange(range, descending, maxRows, answer);
        callDatabase(loop, "readRange", names.values(), call, callback, (start, result) -> {
            if (result instanceof Result.Page page) {
                checkMajority(loop, start, names.values());
                recordRead(start, convertPage(page, names, maxRows));
            }
        });
    }

    /** Fetches the items of an index that does not project them. */
    public void readIndex(SimulatedLoop loop, IndexModel.IndexRead read, Consumer<Result> callback) {
        Collection<String> names = model.getNames(read.itemKeys()).values();
        BiConsumer<Database, Consumer<Result>> call = (database, answer) -> database.readRange(
                read.entryKeys(),
                read.descending(),
                read.maxRows(),
                read.index().projectsAllAttributes() ? null : read.index(),
                answer);
        callDatabase(loop, "readIndex", names, call, callback, (start, result) -> {
            if (result instanceof Result.Page page) {
                checkMajority(loop, start, names);
                recordRead(start, IndexModel.convertPage(model, read, page));
            }
        });
    }

    /** A page covers its range up to its last row or its end key, or all of the range if it is exhausted. */
    private static Map<String, ItemState> convertPage(
            Result.Page page, NavigableMap<byte[], String> names, int maxRows) {
        List<Row> rows = page.rows();
        var states = new LinkedHashMap<String, ItemState>();
        int rowIndex = 0;
        for (Map.Entry<byte[], String> entry : names.entrySet()) {
            if (rowIndex < rows.size() && Arrays.equals(rows.get(rowIndex).key(), entry.getKey())) {
                states.put(
                        entry.getValue(),
                        ItemModel.decodeItem(rows.get(rowIndex++).value()));
            } else if (rowIndex < rows.size()
                    || page.exhausted()
                    || (page.endKey() != null && Arrays.compareUnsigned(entry.getKey(), page.endKey()) < 0)) {
                states.put(entry.getValue(), ItemState.ABSENT);
            }
        }
        if (rowIndex < rows.size()
                || rows.size() > maxRows
                || (rows.isEmpty() && !page.exhausted() && page.endKey() == null)) {
            throw new SimulationFailure("the page for maxRows=%d is out of order, too long or empty: rowCount=%d, %s"
                    .formatted(maxRows, rows.size(), states));
        }
        return states;
    }

    private void recordRead(long startNanos, Map<String, ItemState> states) {
        events.add(new Event.Read(startNanos, scheduler.getNanos(), states));
        scheduler.printTrace(() -> "client saw " + states);
        lastSeenByKey.putAll(states);
    }

    private void checkMajority(SimulatedLoop loop, long startNanos, Object subject) {
        if (cluster.isIsolatedSince(loop.process.machine.site, startNanos)) {
            throw new SimulationFailure("the isolated site of node=" + loop + " completed " + subject);
        }
    }

    private void callDatabase(
            SimulatedLoop loop,
            String operationName,
            Object subject,
            BiConsumer<Database, Consumer<Result>> call,
            Consumer<Result> callback,
            Recorder recorder) {
        long startNanos = scheduler.getNanos();
        scheduler.printTrace(() -> "client " + loop + " starts " + operationName + " " + subject);
        ResendContext context = signsRequests
                ? new ResendContext(SimulatedProcess.WALL_EPOCH_MILLIS / 1000 + startNanos / Scheduler.SECOND)
                : ResendContext.UNSIGNED;
        cluster.wallClocks.recordSignature(context.signedSeconds());
        loop.startCall(
                answer -> call.accept(loop.getDatabase().bindResendContext(context), answer),
                (Result) new Result.Unknown(),
                result -> {
                    String resultName = result instanceof Result.Refused(var cause, var refusal)
                            ? (refusal == null ? cause : refusal).name()
                            : result.getClass().getSimpleName();
                    scheduler.recordEvent("result." + operationName + "." + resultName, subject);
                    recorder.recordResult(startNanos, result);
                    callback.accept(result);
                    if (result instanceof Result.Committed || result instanceof Result.Written) {
                        loop.process.reachFaultPoint("client.committed");
                    } else if (result instanceof Result.Cancelled) {
                        loop.process.reachFaultPoint("client.cancelled");
                    }
                });
    }

    /** Only for a transaction can {@code TABLE_DELETED} answer the replay of a commit. */
    private static RecordedOutcome convertWriteResult(Result result, boolean isTransaction) {
        return result instanceof Result.Refused refused
                        && isTransaction
                        && refused.cause() == Result.Cause.TABLE_DELETED
                ? Status.UNKNOWN
                : convertResult(result);
    }

    public static RecordedOutcome convertResult(Result result) {
        return switch (result) {
            case Result.Committed _, Result.Written _ -> Status.COMMITTED;
            case Result.Cancelled cancelled -> new RecordedOutcome.Cancelled(convertReasons(cancelled));
            case Result.Revoked _ -> Status.REVOKED;
            case Result.Mismatch _ -> Status.MISMATCH;
            case Result.InProgress _, Result.Unknown _ -> Status.UNKNOWN;
            case Result.Absent _ -> Status.ABSENT;
            case Result.Refused _ -> Status.REFUSED;
            case Result.Duplicate duplicate -> duplicate.hasApplied() ? Status.COMMITTED : Status.REJECTED;
            case Result.Items _,
                    Result.Page _,
                    Result.Versions _,
                    Result.Sizes _,
                    Result.Imported _,
                    Result.Index _,
                    Result.TableSize _,
                    Result.Votes _ -> throw new SimulationFailure("a write was answered with " + result);
        };
    }

    private static List<RecordedOutcome.Reason> convertReasons(Result.Cancelled cancelled) {
        return cancelled.reasons().stream().map(RecordingClient::convertReason).toList();
    }

    private static RecordedOutcome.Reason convertReason(Reason reason) {
        return switch (reason.code()) {
            case NONE -> new RecordedOutcome.Reason(ReasonCode.NONE, ItemState.ABSENT);
            case CONFLICT -> new RecordedOutcome.Reason(ReasonCode.CONFLICT, ItemState.ABSENT);
            case CONDITION_FAILED ->
                new RecordedOutcome.Reason(ReasonCode.CONDITION_FAILED, ItemModel.decodeItem(reason.detail()));
            case WRONG_SHARD, STALE_ENTRIES -> throw new SimulationFailure("a client got reason=" + reason);
            case INVALID, TABLE_DELETED, THROTTLED, DUPLICATE_KEY ->
                new RecordedOutcome.Reason(ReasonCode.OTHER, ItemState.ABSENT);
        };
    }

    public static Digest computeDigest(String token) {
        byte[] bytes = token.getBytes(StandardCharsets.UTF_8);
        return Digest.compute(bytes, 0, bytes.length);
    }
}
