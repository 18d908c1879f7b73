package wold.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.expression.Fixtures.ITEM;
import static wold.expression.Fixtures.createCheck;
import static wold.expression.Fixtures.evaluateAction;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.item.Items;

class ConditionTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "n = :5",
                "n <> :a",
                "absent <> :1",
                "n < :10",
                "n <= :5",
                "n>=:5",
                ":1 < n",
                "s > :a",
                "b > :bytes",
                "ss = :ac",
                "t = :true",
                "m.x = l[1]",
                "m.y[0].z = :a",
                "n between :1 and :5",
                "n IN (:a, :5, absent)",
                "attribute_exists(m.y[0])",
                "attribute_not_exists(m.y[1])",
                "attribute_not_exists(n.x)",
                "attribute_not_exists(m[0])",
                "attribute_not_exists(l[2147483647])",
                "attribute_not_exists(l[4294967294])",
                "attribute_type(n, :N)",
                "attribute_type(:1, :N)",
                "begins_with(s, :a)",
                "begins_with(b, :bytes)",
                "contains(s, :bc)",
                "contains(s, :empty)",
                "contains(ss, :a)",
                "contains(ns, n)",
                "contains(l, :1)",
                "size(s) = :4",
                "size(l) = size(b)",
                "size(m) < :3",
                "n = :5 OR n = :1 AND n = :3",
                "NOT n = :1 AND NOT(n = :3)",
                "((n = :5) AND (n > :1))"
            })
    void acceptsTrueCondition(String condition) {
        assertThat(evaluateAction(createCheck(condition), ITEM)).isInstanceOf(Evaluation.Unchanged.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "n = :1",
                "n <> :5",
                "n < :5",
                "n > :5",
                "s > :1",
                "s <= :1",
                "absent = :1",
                "absent < :1",
                "absent = other_absent",
                "ss <= ns",
                "n BETWEEN :1 AND :4",
                "n BETWEEN :10 AND :10",
                "n IN (:1, :3)",
                "attribute_exists(absent)",
                "attribute_type(s, :N)",
                "attribute_type(:a, :N)",
                "begins_with(s, :bc)",
                "begins_with(b, :a)",
                "begins_with(:a, s)",
                "contains(ss, :bc)",
                "contains(m, :1)",
                "contains(n, :5)",
                "size(n) >= :1",
                "(n = :5 OR n = :1) AND n = :3",
                "NOT (n = :5 OR n = :1)"
            })
    void rejectsFalseCondition(String condition) {
        assertThat(evaluateAction(createCheck(condition), ITEM)).isEqualTo(new Evaluation.ConditionFailed(null));
    }

    @Test
    void seesNoKeyAttributesInMissingItem() {
        WriteAction update = Fixtures.createUpdate("SET n = :1").setCondition("attribute_exists(pk)");
        assertThat(evaluateAction(update, null)).isInstanceOf(Evaluation.ConditionFailed.class);
    }

    @Test
    void returnsOldItemOnFailureWhenRequested() {
        Evaluation evaluation = evaluateAction(createCheck("n = :1").setReturnOldOnConditionFailure(true), ITEM);
        assertThat(((Evaluation.ConditionFailed) evaluation).oldItem()).isEqualTo(ITEM);
    }

    @Test
    void treatsNamePlaceholderAsOneStep() {
        WriteAction check = createCheck("#name = :1").setNames(Items.encode(Map.of("#name", "m.x")));
        assertThat(evaluateAction(check, ITEM)).isInstanceOf(Evaluation.ConditionFailed.class);
        assertThat(evaluateAction(check, Items.encode(Map.of("m.x", 1)))).isInstanceOf(Evaluation.Unchanged.class);
    }

    @Test
    void resolvesManyPathsInLargeContainers() {
        Map<String, Integer> members =
                IntStream.range(0, 2000).boxed().collect(Collectors.toMap(index -> "a" + index, index -> index));
        byte[] item = Items.encode(
                Map.of("m", members, "l", IntStream.range(0, 2000).boxed().toList()));
        String condition = IntStream.range(0, 100)
                .map(index -> index * 1999 / 99)
                .mapToObj(index -> "m.a" + index + " = l[" + index + "] AND ")
                .collect(Collectors.joining("", "", "attribute_not_exists(m.a2000) AND attribute_not_exists(l[2000])"));
        assertThat(evaluateAction(createCheck(condition), item)).isInstanceOf(Evaluation.Unchanged.class);
    }

    @Property(seed = "1", tries = 3000)
    void findsSubstringsLikeString(
            @ForAll @Chars({'a', 'b'}) @StringLength(max = 30) String text,
            @ForAll @Chars({'a', 'b'}) @StringLength(max = 7) String pattern) {
        Evaluation evaluation =
                evaluateAction(createCheck("contains(a, b)"), Items.encode(Map.of("a", text, "b", pattern)));
        assertThat(evaluation instanceof Evaluation.Unchanged).isEqualTo(text.contains(pattern));
    }
}
