package wold.simulation.hot;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import wold.codec.ByteWriter;
import wold.expression.ExpressionCompiler;
import wold.expression.ReturnValues;
import wold.expression.WriteAction;
import wold.item.IndexDefinition;
import wold.item.Items;
import wold.item.KeySchema;
import wold.item.StreamView;
import wold.ledger.RecordOrigin;
import wold.simulation.IndexModel;
import wold.simulation.RecordingClient;
import wold.simulation.Scenario;
import wold.transaction.participant.IndexChanges;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.OperationRecord;
import wold.transaction.protocol.Peers;
import wold.transaction.protocol.Position;
import wold.transaction.support.RequestMemory;

/** Prints the lines of {@code evaluations.tsv} with this release's results. Add cases at the end, and append only their lines to the file. */
public final class EvaluationRecorder {
    /** Above every timestamp of the simulated cluster. */
    private static final long FIRST_TIMESTAMP = 1L << 40;

    private static final String MAX_NUMBER = "9.9999999999999999999999999999999999999E+125";
    private static final Pattern VALUE_NAME = Pattern.compile(":\\w+");

    private static final Map<String, Object> ATTRIBUTES = Map.of(
            "balance",
            10,
            "lastWriteId",
            7,
            "title",
            "caf\u00e9",
            "bytes",
            new byte[] {1, -1},
            "isActive",
            true,
            "tags",
            Set.of("a", "b"),
            "numbers",
            Set.of(1, 2),
            "entries",
            List.of(1, "two", Map.of("x", 3)),
            "details",
            Map.of("x", Map.of("y", 1)));

    private static final Map<String, Object> VALUES = Map.ofEntries(
            Map.entry(":one", 1),
            Map.entry(":ten", 10),
            Map.entry(":fraction", new BigDecimal("-10.000000000000000000000000000000000001")),
            Map.entry(":tiny", new BigDecimal("1E-130")),
            Map.entry(":max", new BigDecimal(MAX_NUMBER)),
            Map.entry(":text", "caf"),
            Map.entry(":empty", ""),
            Map.entry(":type", "SS"),
            Map.entry(":bytes", new byte[] {1}),
            Map.entry(":true", true),
            Map.entry(":tags", Set.of("b", "c")),
            Map.entry(":allTags", Set.of("a", "b")),
            Map.entry(":numbers", Set.of(2, 3)),
            Map.entry(":list", List.of("z")),
            Map.entry(":padding", List.of("x".repeat(150))));

    private static final List<String> CONDITIONS = List.of(
            "balance >= :ten",
            "balance > :ten",
            "balance <> :text",
            "absent <> :one",
            "absent = :one",
            "balance < :text",
            "title > :text",
            "bytes > :bytes",
            "balance BETWEEN :one AND :ten",
            "balance IN (:one, :text, :ten)",
            "tags = :allTags",
            "isActive = :true",
            "attribute_exists(details.x.y)",
            "attribute_not_exists(entries[2].x)",
            "attribute_type(tags, :type)",
            "begins_with(title, :text)",
            "begins_with(bytes, :bytes)",
            "contains(title, :text)",
            "contains(numbers, :one)",
            "contains(entries, :one)",
            "size(title) > :one",
            "size(balance) = :one",
            "size(title) = size(entries)",
            "NOT balance = :one AND (absent = :one OR balance = :ten)");

    private static final List<String> UPDATES = List.of(
            "ADD balance :fraction",
            "ADD balance :tiny",
            "ADD absent :max",
            "SET balance = :max + :max",
            "SET balance = balance - :ten",
            "SET balance = absent + :one",
            "SET balance = title + :one",
            "ADD title :one",
            "ADD tags :tags",
            "ADD tags :numbers",
            "DELETE tags :tags",
            "DELETE tags :allTags",
            "DELETE absent :tags",
            "SET entries = list_append(:list, entries)",
            "SET entries = list_append(title, :list)",
            "SET entries[9] = :one, entries[7] = :ten",
            "REMOVE entries[0], entries[2].x, absent",
            "SET details.x.z = if_not_exists(details.x.y, :ten)",
            "SET absent.x = :one",
            "SET title = balance, balance = title",
            "SET balance = :ten",
            "SET title = :empty",
            "REMOVE balance");

    private final Scenario scenario = new Scenario(1);
    private final ExpressionCompiler compiler = new ExpressionCompiler();
    private final List<RecordedEvaluation> evaluations = new ArrayList<>();

    /** The inputs of one record, with the defaults of a transaction. */
    private final class Case {
        final String name;
        final KeySchema schema;
        final List<Operation> operations = new ArrayList<>();
        final List<ItemChange> items = new ArrayList<>();
        List<Command.SetStream> streams = List.of();
        List<Integer> droppedIndexIds = List.of();
        int allowedBytes = RequestMemory.MAX_TRANSACTION_BYTES;
        int maxDetailBytes = Integer.MAX_VALUE;
        boolean measuresUnits;
        boolean isPlain;
        String partition = "p" + evaluations.size();

        Case(String name, KeySchema schema) {
            this.name = name;
            this.schema = schema;
        }

        byte[] encodeItem(Map<String, Object> attributes) {
            var item = new TreeMap<>(attributes);
            item.putAll(Map.of("pk", partition, "sk", Integer.toString(operations.size())));
            return Items.encode(item);
        }

        /** Stores the item of the next operation. */
        Case storeItem() {
            byte[] item = encodeItem(ATTRIBUTES);
            items.add(new ItemChange(schema.encodeKeyOfItem(item), true, item));
            return this;
        }

        Case addUpdate(String update, ReturnValues returnValues) {
            return addAction(
                    WriteAction.createUpdate(encodeItem(Map.of()))
                            .setUpdate(update)
                            .setReturnValues(returnValues),
                    update);
        }

        Case addCheck(String condition) {
            return addAction(
                    WriteAction.createConditionCheck(encodeItem(Map.of())).setCondition(condition), condition);
        }

        Case addAction(WriteAction action, String expression) {
            Map<String, Object> values = VALUE_NAME
                    .matcher(expression)
                    .results()
                    .map(MatchResult::group)
                    .distinct()
                    .collect(Collectors.toMap(valueName -> valueName, VALUES::get));
            action.setValues(values.isEmpty() ? null : Items.encode(values)).setReturnOldOnConditionFailure(true);
            operations.add(Operation.bind(schema, action.encodeKey(schema), compiler.compileWrite(schema, action)));
            return this;
        }

        OperationRecord createRecord() {
            int index = evaluations.size();
            return new OperationRecord(
                    isPlain ? null : new Position(0, 1, 1_000_000 + index),
                    Peers.NONE,
                    isPlain
                            ? new OperationRecord.LedgerKey(
                                    RecordingClient.computeDigest(name),
                                    RecordingClient.computeDigest(partition),
                                    RecordOrigin.UNKNOWN)
                            : null,
                    operations,
                    FIRST_TIMESTAMP + index,
                    isPlain ? 0 : index % 2,
                    allowedBytes,
                    maxDetailBytes,
                    measuresUnits,
                    streams,
                    droppedIndexIds);
        }

        void addEvaluation() {
            var writer = new ByteWriter(256);
            createRecord().writeTo(writer);
            evaluations.add(new RecordedEvaluation(
                    name, ItemChange.encodeAll(items, new ByteWriter(256)), writer.toByteArray(), ""));
        }
    }

    private EvaluationRecorder() {}

    public static void main(String[] arguments) {
        var recorder = new EvaluationRecorder();
        KeySchema schema = recorder.createSchema("plain", List.of());
        recorder.addExpressions(schema);
        recorder.addPlainWrites(schema);
        recorder.addLimits(schema);
        recorder.addStreams(schema);
        recorder.addLocalIndexes(recorder.createSchema("local", IndexModel.INDEXES));
        recorder.addGlobalIndexes(recorder.createSchema("global", IndexModel.GLOBAL_INDEXES));
        List<String> results = RecordedEvaluation.evaluateAfterFailover(recorder.evaluations);
        for (int index = 0; index < results.size(); index++) {
            System.out.println(recorder.evaluations.get(index).formatLine(results.get(index)));
        }
    }

    private KeySchema createSchema(String tableName, List<IndexDefinition> indexes) {
        scenario.simulation.indexes = indexes;
        return new KeySchema(scenario.simulation.createTable(tableName));
    }

    private void addExpressions(KeySchema schema) {
        CONDITIONS.forEach(condition ->
                new Case(condition, schema).storeItem().addCheck(condition).addEvaluation());
        UPDATES.forEach(update -> new Case(update, schema)
                .storeItem()
                .addUpdate(update, ReturnValues.NONE)
                .addEvaluation());
        new Case("update of an absent item", schema)
                .addUpdate("ADD balance :one", ReturnValues.NONE)
                .addEvaluation();
        new Case("a reason for each item", schema)
                .storeItem()
                .addUpdate("ADD balance :one", ReturnValues.NONE)
                .addCheck("attribute_exists(pk)")
                .storeItem()
                .addUpdate("ADD title :one", ReturnValues.NONE)
                .addEvaluation();
    }

    private void addPlainWrites(KeySchema schema) {
        for (ReturnValues returnValues : ReturnValues.values()) {
            var plain = new Case("plain update with " + returnValues, schema)
                    .storeItem()
                    .addUpdate("SET details.x.y = :ten REMOVE title", returnValues);
            plain.isPlain = true;
            plain.addEvaluation();
        }
        for (int maxDetailBytes : List.of(Integer.MAX_VALUE, 20)) {
            var failed = new Case("plain delete with a false condition and maxDetailBytes=" + maxDetailBytes, schema)
                    .storeItem();
            failed.addAction(
                    WriteAction.createDelete(failed.encodeItem(Map.of())).setCondition("balance < :ten"), ":ten");
            failed.isPlain = true;
            failed.maxDetailBytes = maxDetailBytes;
            failed.addEvaluation();
        }
    }

    private void addLimits(KeySchema schema) {
        var detail = new Case("reason above maxDetailBytes", schema).storeItem().addCheck("balance < :ten");
        detail.maxDetailBytes = 20;
        detail.addEvaluation();
        for (int allowedBytes = 90; allowedBytes <= 150; allowedBytes += 6) {
            var sized = new Case("allowedBytes=" + allowedBytes, schema)
                    .storeItem()
                    .addUpdate("ADD tags :tags", ReturnValues.NONE);
            sized.allowedBytes = allowedBytes;
            sized.addEvaluation();
        }
        // Each record doubles the item of its predecessor, up to the size limit.
        for (int step = 0; step <= 12; step++) {
            var doubled = new Case("growing item, step " + step, schema);
            doubled.partition = "growing";
            doubled.measuresUnits = true;
            doubled.addUpdate(
                            step == 0 ? "SET entries = :padding" : "SET entries = list_append(entries, entries)",
                            ReturnValues.NONE)
                    .addEvaluation();
        }
    }

    private void addStreams(KeySchema schema) {
        for (StreamView view : StreamView.values()) {
            var streamed = new Case("stream with " + view, schema)
                    .storeItem()
                    .addUpdate("ADD balance :one", ReturnValues.NONE)
                    .storeItem()
                    .addUpdate("SET balance = :ten", ReturnValues.NONE)
                    .storeItem()
                    .addCheck("balance = :ten");
            streamed.addAction(WriteAction.createPut(streamed.encodeItem(Map.of())), "")
                    .storeItem();
            streamed.addAction(WriteAction.createDelete(streamed.encodeItem(Map.of())), "");
            streamed.streams =
                    List.of(new Command.SetStream(99, schema.getTable().id(), view, true, 1));
            streamed.addEvaluation();
        }
    }

    private void addLocalIndexes(KeySchema schema) {
        for (String update :
                List.of("ADD balance :one", "REMOVE lastWriteId", "SET title = :text", "SET balance = :text")) {
            var indexed =
                    new Case("local indexes: " + update, schema).storeItem().addUpdate(update, ReturnValues.NONE);
            indexed.measuresUnits = true;
            indexed.addEvaluation();
        }
    }

    private void addGlobalIndexes(KeySchema schema) {
        new Case("missing prediction", schema)
                .storeItem()
                .addUpdate("ADD balance :one", ReturnValues.NONE)
                .addEvaluation();
        var dropped = new Case("dropped indexes", schema).storeItem().addUpdate("ADD balance :one", ReturnValues.NONE);
        dropped.droppedIndexIds =
                schema.getTable().indexes().stream().map(IndexDefinition::id).toList();
        dropped.addEvaluation();
        var plain = new Case("plain write that needs an attempt", schema)
                .storeItem()
                .addUpdate("ADD balance :one", ReturnValues.NONE);
        plain.isPlain = true;
        plain.addEvaluation();

        var predicted = new Case("correct prediction with its entries", schema).storeItem();
        var attributes = new HashMap<>(ATTRIBUTES);
        attributes.put("balance", 11);
        byte[] newItem = predicted.encodeItem(attributes);
        Operation update = predicted
                .addUpdate("ADD balance :one", ReturnValues.NONE)
                .operations
                .removeFirst();
        var indexChanges = new IndexChanges();
        List<Operation> entries = indexChanges.predictEntries(
                predicted.createRecord(), update, predicted.items.getFirst().value(), newItem);
        predicted.operations.add(update.withEntryDigest(indexChanges.computeDigest(entries, null)));
        predicted.operations.addAll(entries);
        predicted.addEvaluation();
    }
}
