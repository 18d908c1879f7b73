package wold.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wold.expression.Fixtures.ITEM;
import static wold.expression.Fixtures.SCHEMA;

import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.item.Items;
import wold.item.KeySchema;
import wold.item.TableDefinition.KeyType;

class ReadPlanTest {
    private final ExpressionCompiler compiler = new ExpressionCompiler();

    @Provide
    Arbitrary<byte[]> createSortValues() {
        return Arbitraries.of((byte) 0, (byte) 1, (byte) -1)
                .array(byte[].class)
                .ofMinSize(1)
                .ofMaxSize(3);
    }

    @Provide
    Arbitrary<String> createKeyConditions() {
        return Arbitraries.of(
                        "sk = :v",
                        "sk < :v",
                        "sk <= :v",
                        "sk > :v",
                        "sk >= :v",
                        ":v < sk",
                        ":v >= sk",
                        "sk BETWEEN :v AND :v",
                        "begins_with(sk, :v)")
                .map(term -> "(" + term + ") AND pk = :p");
    }

    @Property(seed = "1", tries = 5000)
    void selectsTheKeysThatTheSameTextAcceptsAsFilter(
            @ForAll("createKeyConditions") String condition,
            @ForAll("createSortValues") byte[] operand,
            @ForAll("createSortValues") byte[] sortValue,
            @ForAll boolean samePartition) {
        KeySchema schema = Fixtures.createSchema(KeyType.B);
        byte[] values = Items.encode(Map.of(":p", "p", ":v", operand));
        byte[] item = Items.encode(Map.of("pk", samePartition ? "p" : "q", "sk", sortValue));
        ReadPlan query = compiler.compileRead(schema, new ReadExpressions(condition, null, null, null, values));
        ReadPlan scan = compiler.compileRead(schema, new ReadExpressions(null, condition, null, null, values));
        assertThat(query.getKeyRange().contains(schema.encodeKeyOfItem(item)))
                .isEqualTo(!scan.filterPage(List.of(item)).matches().isEmpty());
    }

    @Test
    void includesBothBoundsOfNumericRange() {
        KeySchema schema = Fixtures.createSchema(KeyType.N);
        byte[] values = Items.encode(Map.of(":p", "p", ":low", -1, ":high", 10));
        ReadPlan plan = compiler.compileRead(
                schema, new ReadExpressions("pk = :p AND sk BETWEEN :low AND :high", null, null, null, values));
        assertThat(List.of(-1.5, -1.0, 0.0, 9.0, 10.0, 10.5, 100.0))
                .filteredOn(number ->
                        plan.getKeyRange().contains(schema.encodeKey(Items.encode(Map.of("pk", "p", "sk", number)))))
                .containsExactly(-1.0, 0.0, 9.0, 10.0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sk = :a                         |         | missed key schema element: pk
            pk = :a AND n = :a              |         | missed key schema element: sk
            pk > :a                         |         | not supported
            pk = :a OR sk = :a              |         | Invalid operator used in KeyConditionExpression: OR
            pk = :a AND sk > :a AND sk < :a |         | one condition per key
            pk.a = :a                       |         | nested attributes
            pk = sk                         |         | must compare one key attribute
            pk = :1                         |         | does not match schema type
            pk = :empty                     |         | empty string
            pk = :a                         | sk = :a | Primary key attribute: sk
            """)
    void rejectsInvalidQuery(String keyCondition, String filter, String message) {
        ReadExpressions read =
                new ReadExpressions(keyCondition, filter, null, null, Fixtures.selectValues(keyCondition));
        assertThatThrownBy(() -> compiler.compileRead(SCHEMA, read)).hasMessageContaining(message);
    }

    @Test
    void projectsNestedPathsAndOmitsMissingOnes() {
        assertThat(projectItem("s, l[2], l[0], l[7], m.y[0].z, absent, n.x"))
                .isEqualTo(Items.encode(
                        Map.of("s", "abcé", "l", List.of(0, "a"), "m", Map.of("y", List.of(Map.of("z", "a"))))));
        assertThat(Items.isEmpty(projectItem("m.y[0].absent, l[3]"))).isTrue();
        assertThatThrownBy(() -> projectItem("m, m.x")).hasMessageContaining("Invalid ProjectionExpression: Two");
    }

    private byte[] projectItem(String projection) {
        return compiler.compileRead(SCHEMA, new ReadExpressions(null, null, projection, null, null))
                .projectItem(ITEM);
    }
}
