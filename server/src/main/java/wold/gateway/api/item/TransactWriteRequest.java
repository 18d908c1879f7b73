package wold.gateway.api.item;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.catalog.Catalog;
import wold.codec.ByteWriter;
import wold.expression.WritePrograms;
import wold.gateway.api.ApiContext;
import wold.gateway.api.ApiException;
import wold.gateway.api.Call;
import wold.gateway.api.Failures;
import wold.gateway.api.parameter.ConsumedCapacity;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.http.Response;
import wold.gateway.json.JsonReader;
import wold.item.Digest;
import wold.item.IndexCodec;
import wold.item.Items;
import wold.item.KeyLayout;
import wold.item.KeySchema;
import wold.item.KeySchemaException;
import wold.item.TableDefinition;
import wold.item.ValidationException;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;

/** TransactWriteItems. While it waits for the result, it keeps only its actions and their keys. */
public final class TransactWriteRequest implements Runnable, Consumer<Result> {
    static final String DUPLICATE_KEY = "Transaction request cannot include multiple operations on one item";

    private static final int MAX_PAYLOAD_BYTES = 4 << 20;

    private final Call call;
    private final @Nullable Digest clientToken;
    private final UnboundAction[] unboundActions;
    private final long[] keyLocators;

    /** The names or ARNs of the actions, if the response needs them. */
    private final List<String> requestedNames;

    /** One for each action, unless there is a {@link #rejection}. */
    private List<Operation> operations;

    private Digest payload;
    private boolean triedInheritedPayload;

    /** The answer, unless the token has an outcome, if the actions do not fit the current tables or validation rules. */
    private @Nullable Rejection rejection;

    /** If {@code response} is a {@code cancellation}, a token gets that only from the ledger. */
    private record Rejection(Response response, Result.@Nullable Cancelled cancellation) {}

    private ConsumedCapacity.Detail capacityDetail = ConsumedCapacity.Detail.NONE;
    private @Nullable ItemCollections collections;

    public TransactWriteRequest(Call call) {
        this.call = call;
        ApiContext context = call.getContext();
        JsonReader json = context.json();
        List<TransactAction> actions = null;
        String tokenText = null;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "TransactItems" ->
                    actions = Parameters.readList(
                            json,
                            Parameters.MAX_KEY_COUNT,
                            _ -> context.patterns().actions().readObject(context));
                case "ClientRequestToken" -> tokenText = json.readString();
                case "ReturnConsumedCapacity" -> capacityDetail = Parameters.readCapacityDetail(json);
                case "ReturnItemCollectionMetrics" ->
                    collections = Parameters.readMetricsOption(json) ? new ItemCollections(call) : null;
                default -> throw json.createUnsupportedError();
            }
        }
        actions = Parameters.require(actions, "TransactItems");
        json.requireValidMembers();
        clientToken = tokenText == null ? null : context.digests().digestToken(tokenText);
        requestedNames = capacityDetail.isRequested()
                ? actions.stream()
                        .map(action -> Objects.requireNonNullElse(action.tableName(), ""))
                        .toList()
                : List.of();
        call.getAccessRecord().setToken(tokenText);
        unboundActions = new UnboundAction[actions.size()];
        keyLocators = new long[actions.size()];
        operations = new ArrayList<>(actions.size());
        context.digests().beginPayload();
        compileActions(actions);
        payload = context.digests().digestPayload();
    }

    private void compileActions(List<TransactAction> actions) {
        int payloadBytes = 0;
        boolean hasCheckedTables = false;
        for (int index = 0; index < actions.size(); index++) {
            switch (actions.get(index)) {
                case TransactAction.Compiled(var _, KeySchema schema, Operation operation, long keyLocator) -> {
                    WritePrograms.setActionCount(operation.program(), actions.size());
                    addOperation(index, schema, operation);
                    keyLocators[index] = keyLocator;
                }
                case TransactAction.Parsed parsed -> {
                    if (!hasCheckedTables) {
                        call.getContext()
                                .tables()
                                .checkTablesTogether(actions.stream().map(TransactAction::tableName));
                        hasCheckedTables = true;
                    }
                    compileAction(index, parsed);
                }
            }
            UnboundAction action = unboundActions[index];
            WriteRights.authorizeProgram(call, action.tableName(), action.program());
            payloadBytes += action.program().length;
            if (payloadBytes > MAX_PAYLOAD_BYTES) {
                throw new ValidationException(
                        "Transaction request cannot be larger than 4 MB, got at least " + payloadBytes + " bytes");
            }
            call.getContext().digests().addPayloadAction(action.tableName(), action.program(), action.keyAttributes());
        }
        rejectDuplicateKeys();
    }

    private void compileAction(int index, TransactAction.Parsed action) {
        switch (CompiledWrite.compileWrite(
                call.getContext(), action.kind(), action.parameters(), unboundActions.length)) {
            case ItemWrite(KeySchema schema, var _, Operation operation) -> {
                addOperation(index, schema, operation);
                keyLocators[index] = UnboundAction.createKeyLocator(schema, operation.program());
            }
            case CompiledWrite.Rejected rejected -> {
                unboundActions[index] = rejected.unbound();
                if (rejected.dependsOnTable()) {
                    recordRejection(index, rejected.error());
                } else {
                    rejectRequest(rejected.error());
                }
            }
        }
    }

    private void bindOperation(KeySchema schema, Operation operation) {
        if (clientToken == null && WritePrograms.isWrite(operation.program())) {
            ItemWrite.checkWriteWithoutId(schema.getTable(), operation.program());
        }
        operations.add(operation);
    }

    private void addOperation(int index, KeySchema schema, Operation operation) {
        bindOperation(schema, operation);
        unboundActions[index] = UnboundAction.createFrom(schema, operation);
    }

    /**
     * Encodes the keys for the tables that now have the same names. The programs stay valid: they do not depend on the table, and an update whose key still fits has the same key attributes.
     */
    private Runnable rebindTables() {
        operations = new ArrayList<>(unboundActions.length);
        call.getContext()
                .tables()
                .checkTablesTogether(Arrays.stream(unboundActions).map(UnboundAction::tableName));
        for (int index = 0; index < unboundActions.length; index++) {
            UnboundAction action = unboundActions[index];
            try {
                KeySchema schema = call.getContext().tables().resolveTable(action.tableName());
                ItemWrite.checkUniqueKeys(schema, action.program());
                bindOperation(schema, action.bindTo(schema));
                keyLocators[index] = UnboundAction.createKeyLocator(schema, action.program());
            } catch (ApiException | ValidationException e) {
                recordRejection(index, e);
            }
        }
        rejectDuplicateKeys();
        return this;
    }

    private void rejectDuplicateKeys() {
        try {
            Parameters.requireDistinctKeys(operations, Operation::key, DUPLICATE_KEY);
        } catch (ValidationException e) {
            rejectRequest(e);
        }
    }

    private void rejectRequest(RuntimeException error) {
        rejection = new Rejection(CompiledWrite.describeError(error), null);
    }

    private void recordRejection(int index, RuntimeException error) {
        int actionCount = unboundActions.length;
        if (rejection == null && error instanceof KeySchemaException invalidKey) {
            rejection = new Rejection(
                    Cancellations.describeInvalidKey(
                            actionCount, index, unboundActions[index].tableName(), invalidKey.getMessage()),
                    Cancellations.createForInvalidKey(actionCount, index, invalidKey.getMessage()));
        } else if (rejection == null) {
            rejectRequest(error);
        }
    }

    @Override
    public void run() {
        if (rejection == null) {
            call.releaseInput(this::rebindTables);
            if (capacityDetail.isRequested()) {
                operations.forEach(operation -> WritePrograms.requireOldItemSize(operation.program()));
            }
            if (collections != null) {
                measureCollections(collections);
            }
            RandomGenerator random = call.getContext().loop().random();
            Digest token = clientToken == null ? new Digest(random.nextLong(), random.nextLong()) : clientToken;
            call.getDatabase().writeTransaction(token, payload, operations, keyLocators, this);
        } else if (clientToken == null) {
            call.handleCatalogError(rejection.response());
        } else if (rejection.cancellation() != null && call.hasRefreshedCatalog()) {
            call.getDatabase()
                    .rejectTransaction(
                            clientToken, payload, rejection.cancellation().reasons(), this);
        } else {
            call.getDatabase().writeTransaction(clientToken, payload, List.of(), this);
        }
    }

    /** Switches to the digest that release 0.1.0 gave these actions, unless the leader has compared that already. */
    private boolean adoptInheritedPayload() {
        if (triedInheritedPayload) {
            return false;
        }
        triedInheritedPayload = true;
        Catalog catalog = call.getContext().catalog();
        boolean isCompared = rejection == null;
        List<Operation> inherited = new ArrayList<>();
        for (UnboundAction action : unboundActions) {
            TableDefinition deleted = catalog.getDeletedTables().findLegacyTable(action.tableName());
            TableDefinition table = deleted == null ? catalog.getTable(action.tableName()) : deleted;
            if (table == null) {
                return false;
            }
            try {
                inherited.add(action.bindTo(new KeySchema(table)));
            } catch (ValidationException _) {
                return false;
            }
            isCompared &= deleted == null;
        }
        if (!isCompared) {
            payload = Operation.computeDigest(inherited, new ByteWriter(0));
        }
        return !isCompared;
    }

    /** Returns whether the catalog proves which table each name denoted before the upgrade. A missing lower id may have had the same name. */
    private boolean hasLegacyDefinitions() {
        Catalog catalog = call.getContext().catalog();
        Map<Integer, TableDefinition> tablesById = new HashMap<>();
        catalog.getTables().forEach(table -> tablesById.put(table.id(), table));
        catalog.getDeletedTables()
                .entries()
                .forEach(entry -> tablesById.put(entry.table().id(), entry.table()));
        Set<String> provenNames = new HashSet<>();
        for (int id = KeyLayout.FIRST_USER_TABLE_ID; tablesById.containsKey(id); id++) {
            provenNames.add(tablesById.get(id).name());
        }
        return Arrays.stream(unboundActions).allMatch(action -> provenNames.contains(action.tableName()));
    }

    private List<ItemReference.Name> listItems(List<Reason> reasons) {
        List<ItemReference.Name> items = new ArrayList<>(unboundActions.length);
        for (UnboundAction action : unboundActions) {
            Reason reason = reasons.get(items.size());
            // An outcome of an earlier release has no locator.
            long locator = reason.keyLocator() == 0 ? keyLocators[items.size()] : reason.keyLocator();
            items.add(new ItemReference.Name(
                    action.tableName(), reason.code() == Reason.Code.NONE ? null : action.findKey(locator)));
        }
        return items;
    }

    private void respondToCommit(List<Integer> writeUnits) {
        if (!capacityDetail.isRequested() && collections == null) {
            call.sendResponse(Response.EMPTY_JSON);
            return;
        }
        ItemCollections.awaitSizes(
                collections,
                () -> call.respondWithObject(json -> {
                    if (capacityDetail.isRequested()) {
                        writeCapacity(json, writeUnits);
                    }
                    if (collections != null) {
                        collections.writeMap(json);
                    }
                }));
    }

    private void measureCollections(ItemCollections target) {
        for (int index = 0; index < operations.size(); index++) {
            Operation operation = operations.get(index);
            if (operation.indexes() != null) {
                target.measureCollection(
                        IndexCodec.decodeIndexes(operation.indexes()).getFirst().getTableSchema(),
                        unboundActions[index].tableName(),
                        operation.key());
            }
        }
    }

    /** If the token's first request did not ask for {@code writeUnits}, only a Put counts more than the minimum. */
    private void writeCapacity(JsonGenerator json, List<Integer> writeUnits) {
        var capacity = ConsumedCapacity.createForWriteTransaction(capacityDetail);
        requestedNames.forEach(capacity::addRequestedName);
        for (int index = 0; index < unboundActions.length; index++) {
            UnboundAction action = unboundActions[index];
            capacity.addUnits(
                    action.tableName(),
                    writeUnits.isEmpty()
                            ? Items.getWriteUnits(WritePrograms.findPutItem(action.program()))
                            : writeUnits.get(index));
        }
        List<Integer> indexUnits =
                writeUnits.stream().skip(unboundActions.length).toList();
        Arrays.stream(unboundActions)
                .map(UnboundAction::tableName)
                .distinct()
                .forEach(tableName -> capacity.addIndexWrites(call.getContext().catalog(), tableName, indexUnits));
        capacity.writeArray(json);
    }

    /** The request is its own callback: after the wait, a lambda would be one more cache miss. */
    @Override
    public void accept(Result result) {
        if (rejection != null && ReplayLookup.restartToVerify(call, result)) {
            return;
        }
        if (result instanceof Result.Committed committed) {
            respondToCommit(committed.writeUnits());
        } else if (result instanceof Result.Cancelled cancelled && !Call.isTableDeleted(result)) {
            call.sendResponse(Cancellations.describeTransaction(cancelled, listItems(cancelled.reasons())));
        } else if (result instanceof Result.Mismatch && adoptInheritedPayload()) {
            run();
        } else if (result instanceof Result.Mismatch mismatch && mismatch.isLegacyRecord() && !hasLegacyDefinitions()) {
            call.sendResponse(Failures.INCOMPARABLE_PAYLOAD);
        } else if (result instanceof Result.Absent && rejection != null) {
            call.handleCatalogError(rejection.response());
        } else if (result instanceof Result.Refused && Call.isTableDeleted(result)) {
            call.recordWriteResult(result);
            // Otherwise a restart would draw a new token or report a missing table.
            boolean canRestart = clientToken != null && !call.hasRefreshedCatalog();
            call.handleFailure(canRestart ? result : new Result.Unknown());
        } else if (result instanceof Result.Revoked) {
            call.sendResponse(Cancellations.describeRevoked(unboundActions.length));
        } else {
            call.handleFailure(result);
        }
    }
}
