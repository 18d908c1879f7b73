package wold.expression;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import wold.item.ConflictMode;
import wold.item.Items;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;

/** A table, an item with every type, and values that are bound to the placeholders an expression uses. */
final class Fixtures {
    static final KeySchema SCHEMA = createSchema(KeyType.S);
    static final Map<String, Object> KEY = Map.of("pk", "p", "sk", "s");
    static final Map<String, Object> ATTRIBUTES = Map.ofEntries(
            Map.entry("pk", "p"),
            Map.entry("sk", "s"),
            Map.entry("n", 5),
            Map.entry("s", "abcé"),
            Map.entry("b", new byte[] {1, 2, -1}),
            Map.entry("t", true),
            Map.entry("ss", Set.of("a", "c")),
            Map.entry("ns", Set.of(1, 5)),
            Map.entry("l", List.of(0, 1, "a")),
            Map.entry("m", Map.of("x", 1, "y", List.of(Map.of("z", "a")))));
    static final byte[] ITEM = Items.encode(ATTRIBUTES);
    static final Map<String, Object> VALUES = Map.ofEntries(
            Map.entry(":1", 1),
            Map.entry(":3", 3),
            Map.entry(":4", 4),
            Map.entry(":5", 5),
            Map.entry(":10", 10),
            Map.entry(":max", new BigDecimal("1e125")),
            Map.entry(":a", "a"),
            Map.entry(":bc", "bc"),
            Map.entry(":empty", ""),
            Map.entry(":N", "N"),
            Map.entry(":bytes", new byte[] {1, 2}),
            Map.entry(":true", true),
            Map.entry(":ab", Set.of("a", "b")),
            Map.entry(":ac", Set.of("c", "a")),
            Map.entry(":list", Arrays.asList(7, null)));
    private static final Pattern VALUE_PLACEHOLDER = Pattern.compile(":\\w+");

    /** Shared, so that state left by one evaluation would affect other tests. */
    private static final WriteEvaluator EVALUATOR = new WriteEvaluator();

    private Fixtures() {}

    static KeySchema createSchema(KeyType sortType) {
        KeyAttribute partitionKey = new KeyAttribute("pk", KeyType.S);
        return new KeySchema(new TableDefinition(
                2,
                "table",
                partitionKey,
                new KeyAttribute("sk", sortType),
                0,
                false,
                null,
                false,
                ConflictMode.EXCLUSIVE));
    }

    /** Returns the entries of {@link #VALUES} that {@code expression} uses, or null if there are none. */
    static byte[] selectValues(String expression) {
        Map<String, Object> selected = new HashMap<>(VALUES);
        selected.keySet()
                .retainAll(VALUE_PLACEHOLDER
                        .matcher(expression)
                        .results()
                        .map(match -> match.group())
                        .toList());
        return selected.isEmpty() ? null : Items.encode(selected);
    }

    static WriteAction createCheck(String condition) {
        return WriteAction.createConditionCheck(Items.encode(KEY))
                .setCondition(condition)
                .setValues(selectValues(condition));
    }

    static WriteAction createUpdate(String update) {
        return WriteAction.createUpdate(Items.encode(KEY)).setUpdate(update).setValues(selectValues(update));
    }

    static byte[] compileAction(WriteAction action) {
        return new ExpressionCompiler().compileWrite(SCHEMA, action);
    }

    static Evaluation evaluateAction(WriteAction action, byte[] item) {
        return EVALUATOR.evaluate(compileAction(action), item);
    }

    static byte[] applyAction(WriteAction action, byte[] item) {
        return ((Evaluation.Write) evaluateAction(action, item)).newItem();
    }
}
