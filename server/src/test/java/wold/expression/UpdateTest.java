package wold.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static wold.expression.Fixtures.ITEM;
import static wold.expression.Fixtures.KEY;
import static wold.expression.Fixtures.applyAction;
import static wold.expression.Fixtures.compileAction;
import static wold.expression.Fixtures.createUpdate;
import static wold.expression.Fixtures.evaluateAction;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import wold.item.Items;

class UpdateTest {
    private static final Object REMOVED = new Object();

    static Stream<Arguments> listUpdates() {
        return Stream.of(
                arguments("SET n = n - :10, a = :a, zz = n", Map.of("n", -5, "a", "a", "zz", 5)),
                arguments("set n = t, t = n", Map.of("n", true, "t", 5)),
                arguments("SET c = if_not_exists(c, :1) + if_not_exists(n, absent)", Map.of("c", 6)),
                arguments("SET n = if_not_exists(n, list_append(s, t[1])), c = (n + :1)", Map.of("c", 6)),
                arguments(
                        "SET l = list_append(if_not_exists(absent, list_append(:list, l)), if_not_exists(absent, :list))",
                        Map.of("l", Arrays.asList(7, null, 0, 1, "a", 7, null))),
                arguments(
                        "SET l[9] = :5, l[7] = :3, l[1] = :a REMOVE l[0], l[8]", Map.of("l", List.of("a", "a", 3, 5))),
                arguments(
                        "SET l[4294967294] = :5, l[2147483648] = :3 REMOVE l[3000000000]",
                        Map.of("l", List.of(0, 1, "a", 3, 5))),
                arguments("REMOVE l[2], l[0], l[1], n, absent", Map.of("l", List.of(), "n", REMOVED)),
                arguments(
                        "SET m.y[0].a = list_append(:list, :list) REMOVE m.y[0].z ADD m.x :4",
                        Map.of("m", Map.of("x", 5, "y", List.of(Map.of("a", Arrays.asList(7, null, 7, null)))))),
                arguments("ADD n :1, c :3, ss :ab", Map.of("n", 6, "c", 3, "ss", Set.of("a", "b", "c"))),
                arguments("DELETE ss :ab, absent :ab", Map.of("ss", Set.of("c"))),
                arguments("DELETE ss :ac", Map.of("ss", REMOVED)));
    }

    @ParameterizedTest
    @MethodSource("listUpdates")
    void changesOnlyItsTargets(String update, Map<String, Object> changes) {
        Map<String, Object> expected = new HashMap<>(Fixtures.ATTRIBUTES);
        expected.putAll(changes);
        expected.values().removeIf(REMOVED::equals);
        assertThat(applyAction(createUpdate(update), ITEM)).isEqualTo(Items.encode(expected));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SET a = absent             | does not exist in the item
            SET a = absent + :1        | does not exist in the item
            SET a = s + :1             | incorrect data type
            SET a = list_append(l, ss) | incorrect data type
            ADD s :1                   | incorrect data type
            ADD ns :ab                 | incorrect data type
            DELETE l :ab               | incorrect data type
            SET absent.a = :1          | invalid for update
            SET m[0] = :1              | invalid for update
            REMOVE l[5].a              | invalid for update
            ADD n :max                 | 38 significant digits
            """)
    void reportsUpdatesThatDoNotFitTheItem(String update, String message) {
        assertInvalid(createUpdate(update), ITEM, message);
    }

    @Test
    void createsMissingItemFromItsKey() {
        assertThat(applyAction(createUpdate("ADD n :1"), null))
                .isEqualTo(Items.encode(Map.of("pk", "p", "sk", "s", "n", 1)));
        WriteAction withoutExpression = WriteAction.createUpdate(Items.encode(KEY));
        assertThat(applyAction(withoutExpression, null)).isEqualTo(Items.encode(KEY));
        assertThat(applyAction(withoutExpression, ITEM)).isEqualTo(ITEM);
        assertInvalid(createUpdate("SET a = pk"), null, "does not exist in the item");
    }

    @Test
    void enforcesTheSizeLimitOnTheResult() {
        byte[] item = Items.encode(Map.of("l", List.of(new byte[300_000])));
        assertInvalid(createUpdate("SET a = l"), item, "Item size to update has exceeded");
        String nested = "list_append(l,if_not_exists(x,".repeat(125) + "l" + ")".repeat(250);
        assertInvalid(createUpdate("SET a = " + nested), item, "Item size to update has exceeded");
    }

    @Test
    void enforcesTheNestingLimitOnTheResult() {
        Object deepest = "leaf";
        for (int level = 1; level < 32; level++) {
            deepest = List.of(deepest);
        }
        byte[] item = Items.encode(Map.of("a", deepest, "m", Map.of()));
        assertThat(evaluateAction(createUpdate("SET b = a, m.b = a[0]"), item)).isInstanceOf(Evaluation.Write.class);
        assertInvalid(createUpdate("SET m.b = a"), item, "Nesting Levels");
    }

    @Property(seed = "1")
    void mergesSetsLikeHashSet(
            @ForAll @Size(min = 1, max = 80) Set<Byte> stored, @ForAll @Size(min = 1, max = 80) Set<Byte> operand) {
        Set<Byte> union = new HashSet<>(stored);
        union.addAll(operand);
        Set<Byte> difference = new HashSet<>(stored);
        difference.removeAll(operand);
        WriteAction action = createUpdate("ADD a :v DELETE b :v").setValues(Items.encode(Map.of(":v", operand)));
        assertThat(applyAction(action, Items.encode(Map.of("a", stored, "b", stored))))
                .isEqualTo(
                        Items.encode(difference.isEmpty() ? Map.of("a", union) : Map.of("a", union, "b", difference)));
    }

    @Test
    void projectsUpdatedAttributes() {
        var evaluator = new WriteEvaluator();
        WriteAction action = createUpdate("SET m.x = :5, a = :1 REMOVE l[0]");
        assertThat(evaluator.selectReturnValues(
                        compileAction(action.setReturnValues(ReturnValues.UPDATED_OLD)), ITEM, null))
                .isEqualTo(Items.encode(Map.of("m", Map.of("x", 1), "l", List.of(0))));
        byte[] newItem = applyAction(action, ITEM);
        assertThat(evaluator.selectReturnValues(
                        compileAction(action.setReturnValues(ReturnValues.UPDATED_NEW)), ITEM, newItem))
                .isEqualTo(Items.encode(Map.of("m", Map.of("x", 5), "a", 1, "l", List.of(1))));
        assertThat(WritePrograms.returnsNewItem(compileAction(action))).isTrue();
        assertThat(WritePrograms.returnsOldItem(compileAction(action))).isFalse();
    }

    @Test
    void readsTheItemOnlyIfTheOutcomeDependsOnIt() {
        WriteAction put = WriteAction.createPut(ITEM);
        WriteAction delete = WriteAction.createDelete(Items.encode(KEY));
        assertThat(applyAction(put, Items.encode(Map.of("a", 1)))).isEqualTo(ITEM);
        assertThat(applyAction(delete, ITEM)).isNull();
        assertThat(Stream.of(put, delete).map(Fixtures::compileAction))
                .allMatch(WritePrograms::isWrite)
                .noneMatch(WritePrograms::readsItem);
        put.setCondition("attribute_not_exists(pk)");
        delete.setReturnValues(ReturnValues.ALL_OLD);
        assertThat(Stream.of(put, delete, createUpdate("REMOVE a")).map(Fixtures::compileAction))
                .allMatch(WritePrograms::readsItem);
        assertThat(WritePrograms.isWrite(compileAction(Fixtures.createCheck("n = :1"))))
                .isFalse();
    }

    private static void assertInvalid(WriteAction action, byte[] item, String message) {
        assertThat(evaluateAction(action, item))
                .isInstanceOfSatisfying(
                        Evaluation.Invalid.class,
                        invalid -> assertThat(invalid.message()).contains(message));
    }
}
