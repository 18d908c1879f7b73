package wold.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wold.expression.Fixtures.ITEM;
import static wold.expression.Fixtures.SCHEMA;
import static wold.expression.Fixtures.compileAction;
import static wold.expression.Fixtures.createCheck;
import static wold.expression.Fixtures.createUpdate;
import static wold.expression.Fixtures.evaluateAction;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.item.Items;
import wold.item.ValidationException;

class ExpressionCompilerTest {
    private static final List<String> FUZZING_CORPUS = List.of(
            "n BETWEEN :1 AND :5 OR NOT ( size ( l ) IN ( :3 , m . x ) AND contains ( ss , :a ) )",
            "attribute_type ( m . y [ 0 ] , :N ) AND begins_with ( s , :a ) OR b <= :bytes",
            "SET a = if_not_exists ( n , :1 ) - :5 , m . y = list_append ( l , :list ) REMOVE l [ 1 ]",
            "ADD n :max , ss :ab DELETE ns :ac SET l [ 9 ] = ( m )");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ' '                       | The expression can not be empty
            n                         | Syntax error; token: "<EOF>"
            n = = :1                  | Syntax error; token: "=", near: "= = :1"
            n != :1                   | Syntax error; token: "!"
            n = :1 AND s              | Syntax error
            n < :1 < :3               | Syntax error
            _n = :1                   | Syntax error
            l[-1] = :1                | Syntax error
            l[4294967295] = :1        | List index is not within the allowable range
            l[99999999999] = :1       | List index is not within the allowable range
            m.Status = :1             | reserved keyword: Status
            ((n = :1))                | redundant parentheses
            n = :undefined            | attribute value: :undefined
            n = #undefined            | attribute name: #undefined
            Contains(s, :a)           | Invalid function name
            if_not_exists(n, :1) = :1 | not allowed in a condition expression
            size(s)                   | not allowed to be used this way
            contains(s, :a) = :true   | not allowed to be used this way
            contains(s)               | number of operands: 1
            attribute_exists(:a)      | requires a document path
            attribute_type(n, :a)     | Invalid attribute type name
            attribute_type(n, s)      | operand type: document path
            begins_with(s, :1)        | function: begins_with, operand type: N
            size(size(s)) = :1        | function: size, operand type: N
            n < :true                 | function: <, operand type: BOOL
            n BETWEEN :5 AND :1       | upper bound to be greater
            n BETWEEN :1 AND :a       | same data type
            m.x = m.x                 | first operand must be distinct
            """)
    void rejectsInvalidCondition(String condition, String message) {
        assertRejected(createCheck(condition), "Invalid ConditionExpression: ");
        assertRejected(createCheck(condition), message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            n = :1                        | Syntax error
            SET n = n + :1 + :1           | Syntax error
            ADD n n                       | Syntax error
            SET n = :1 SET a = :1         | The "SET" section can only be used once
            SET n = :1 REMOVE n           | overlap with each other
            SET m.x = :1, m = :1          | path one: [m, x], path two: [m]
            REMOVE l, l[0]                | path one: [l], path two: [l, [0]]
            SET m.x = :1, m[0] = :1       | conflict with each other
            SET sk = :a                   | Cannot update attribute sk
            REMOVE pk.a                   | Cannot update attribute pk
            SET n = size(s)               | not allowed in an update expression
            SET n = n + :a                | function: +, operand type: S
            SET l = list_append(l, :1)    | function: list_append, operand type: N
            SET n = if_not_exists(:1, :1) | requires a document path
            SET l = list_append(l, list_append(l, l)) | used this way in an expression; function: list_append
            ADD l :list                   | operator: ADD, operand type: LIST
            DELETE n :1                   | operator: DELETE, operand type: NUMBER
            """)
    void rejectsInvalidUpdate(String update, String message) {
        assertRejected(createUpdate(update), message);
    }

    @Test
    void quotesBinaryBoundsInBase64() {
        byte[] values = Items.encode(Map.of(":lower", new byte[] {'f'}, ":upper", new byte[] {0}));
        assertRejected(
                createCheck("b BETWEEN :lower AND :upper").setValues(values),
                "lower bound operand: AttributeValue: {B:Zg==}, upper bound operand: AttributeValue: {B:AA==}");
    }

    @Test
    void rejectsUnusedAndEmptyPlaceholders() {
        assertRejected(
                createCheck("n = :1").setValues(Fixtures.selectValues(":1 :a")), "unused in expressions: keys: {:a}");
        assertRejected(
                createCheck("n = :a").setValues(Fixtures.selectValues(":1 :a")), "unused in expressions: keys: {:1}");
        assertRejected(createCheck("n = :1").setNames(Items.encode(Map.of("#a", "a"))), "keys: {#a}");
        assertRejected(createCheck("n = :1").setNames(Items.encode(Map.of("a", "a"))), "invalid key: Syntax error");
        assertRejected(createCheck("#a = :1").setNames(Items.encode(Map.of("#a", ""))), "Empty attribute name");
        assertRejected(createCheck("n = :1").setNames(Items.encode(Map.of())), "must not be empty");
        assertRejected(WriteAction.createPut(ITEM).setValues(Fixtures.selectValues(":1")), "only be specified");
    }

    @Test
    void enforcesLimitsWithoutOverflowingTheStack() {
        assertThat(evaluateAction(createCheck("NOT ".repeat(299) + "n = :1"), ITEM))
                .isInstanceOf(Evaluation.Unchanged.class);
        assertThat(evaluateAction(createCheck("n IN (" + ":1,".repeat(99) + ":5)" + " ".repeat(3790)), ITEM))
                .isInstanceOf(Evaluation.Unchanged.class);
        assertRejected(createCheck("NOT ".repeat(1000)), "operator count: 301");
        assertRejected(createCheck("size(".repeat(800)), "operator count: 301");
        assertRejected(createCheck("(".repeat(4096)), "too many nested parentheses");
        assertRejected(createCheck("n = :1" + " ".repeat(4091)), "Expression size has exceeded");
        assertRejected(createCheck("n IN (" + ":1,".repeat(100) + ":5)"), "number of operands: 101");
        assertRejected(createCheck("a.".repeat(32) + "a = :1"), "nesting levels: 33");
        assertRejected(createCheck("n = :" + "v".repeat(255)), "too long");
        assertRejected(createCheck("n = :v").setValues(Items.encode(Map.of(":v", new byte[1 << 21]))), "2097152 bytes");
        assertRejected(WriteAction.createPut(Items.encode(Map.of("a", new byte[409_600]))), "Item size has exceeded");
    }

    @Test
    void compilesEquivalentSpellingsToOneProgram() {
        WriteAction respelled = createUpdate("set  #n=#n-:x")
                .setNames(Items.encode(Map.of("#n", "n")))
                .setValues(Items.encode(Map.of(":x", 1.0)));
        assertThat(compileAction(respelled))
                .isEqualTo(compileAction(createUpdate("SET n = n - :1")))
                .isNotEqualTo(compileAction(createUpdate("SET n = n - :3")))
                .isNotEqualTo(compileAction(createUpdate("SET n = n + :1")));
    }

    @Test
    void storesRepeatedValueOnce() {
        WriteAction check = createCheck("n IN (" + ":v,".repeat(99) + ":v)")
                .setValues(Items.encode(Map.of(":v", new byte[10_000])));
        assertThat(compileAction(check).length).isLessThan(10_300);
    }

    @Test
    void reservesVoidButNotAbandoned() {
        assertThatThrownBy(() -> compileAction(createUpdate("REMOVE void")))
                .hasMessageContaining("reserved keyword: void");
        assertThat(compileAction(createUpdate("REMOVE abandoned")))
                .isEqualTo(compileAction(createUpdate("REMOVE #a").setNames(Items.encode(Map.of("#a", "abandoned")))));
    }

    @Test
    void keysTheCacheByNamesAndBoundsIt() {
        ExpressionCompiler compiler = new ExpressionCompiler();
        for (int index = 0; index < 10_000; index++) {
            WriteAction action = createUpdate("REMOVE #a").setNames(Items.encode(Map.of("#a", "a" + index)));
            assertThat(compiler.compileWrite(SCHEMA, action))
                    .isEqualTo(compileAction(createUpdate("REMOVE a" + index)));
        }
        assertThat(compiler.getCacheWeight())
                .isBetween(ExpressionCompiler.MAX_CACHE_WEIGHT / 2, ExpressionCompiler.MAX_CACHE_WEIGHT);
    }

    /** A program that throws on a shard leader would stop the node. */
    @Property(seed = "1", tries = 20_000)
    void rejectsMutatedExpressionOrEvaluatesItToCanonicalItem(@ForAll long seed) {
        Random random = new Random(seed);
        int corpusIndex = random.nextInt(FUZZING_CORPUS.size());
        List<String> tokens =
                new ArrayList<>(List.of(FUZZING_CORPUS.get(corpusIndex).split(" ", -1)));
        List<String> vocabulary = List.of(String.join(" ", FUZZING_CORPUS).split(" ", -1));
        for (int remaining = 1 + random.nextInt(2); remaining > 0; remaining--) {
            int index = random.nextInt(tokens.size());
            switch (random.nextInt(6)) {
                case 0 ->
                    tokens.subList(index + 1, index + 1 + random.nextInt(tokens.size() - index))
                            .clear();
                case 1 -> tokens.add(index, Character.toString(random.nextInt(0x100)));
                default -> tokens.set(index, vocabulary.get(random.nextInt(vocabulary.size())));
            }
        }
        String text = String.join(" ", tokens);
        byte[] program;
        try {
            program = compileAction(corpusIndex < 2 ? createCheck(text) : createUpdate(text));
        } catch (ValidationException e) {
            assertThat(e).hasMessageStartingWith("Invalid ");
            return;
        }
        if (new WriteEvaluator().evaluate(program, random.nextBoolean() ? ITEM : null)
                instanceof Evaluation.Write(var item)) {
            assertThat(Items.encode(Items.decode(item))).isEqualTo(item);
        }
    }

    private static void assertRejected(WriteAction action, String message) {
        assertThatThrownBy(() -> compileAction(action))
                .isInstanceOf(ValidationException.class)
                .hasMessageContaining(message);
    }
}
