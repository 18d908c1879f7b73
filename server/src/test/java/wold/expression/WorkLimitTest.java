package wold.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wold.expression.Fixtures.createCheck;
import static wold.expression.Fixtures.createUpdate;
import static wold.expression.Fixtures.evaluateAction;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.item.Items;
import wold.item.ValidationException;

class WorkLimitTest {
    private static final byte[] LARGE_STRING = Items.encode(Map.of("s", "a".repeat(400_000)));
    private static final byte[] LARGE_LIST = Items.encode(Map.of("s", Collections.nCopies(100_000, null)));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            NOT contains(s, :bc) | 1 | 10 | 12
            NOT contains(s, :bc) | 100 | 1 | 2
            """)
    void sharesSearchLimitAmongActions(String term, int actionCount, int allowedCount, int refusedCount) {
        assertThat(evaluateAction(
                        createCheck(repeatTerm(term, allowedCount)).setActionCount(actionCount), LARGE_STRING))
                .isInstanceOf(Evaluation.Unchanged.class);
        assertRefused(createCheck(repeatTerm(term, refusedCount)).setActionCount(actionCount), LARGE_STRING);
    }

    @Test
    void countsElementsThatContainsVisits() {
        assertThat(evaluateAction(createCheck(repeatTerm("NOT contains(s, :1)", 30)), LARGE_LIST))
                .isInstanceOf(Evaluation.Unchanged.class);
        assertRefused(createCheck(repeatTerm("NOT contains(s, :1)", 50)), LARGE_LIST);
    }

    @Test
    void countsComparedBytes() {
        byte[] item = Items.encode(Map.of("a", new byte[200_000], "b", new byte[200_000]));
        assertRefused(createCheck(repeatTerm("a = b", 100)).setActionCount(100), item);
    }

    @Test
    void countsBytesOfIntermediateResults() {
        String operand = "s";
        for (int level = 0; level < 60; level++) {
            operand = "if_not_exists(x, list_append(" + operand + ", :list))";
        }
        WriteAction update = createUpdate("SET s = " + operand);
        assertThat(evaluateAction(update, LARGE_LIST)).isInstanceOf(Evaluation.Write.class);
        assertRefused(update.setActionCount(100), LARGE_LIST);
    }

    @Test
    void computesEachSizeOncePerEvaluation() {
        WriteAction check = createCheck(repeatTerm("size(s) > :10", 100)).setActionCount(100);
        assertThat(evaluateAction(check, LARGE_STRING)).isInstanceOf(Evaluation.Unchanged.class);
        assertThat(evaluateAction(check, LARGE_LIST)).isInstanceOf(Evaluation.Unchanged.class);
        byte[] twoStrings = Items.encode(Map.of("a", "é".repeat(300), "b", "a".repeat(301)));
        assertThat(evaluateAction(createCheck("size(a) < size(b)"), twoStrings))
                .isInstanceOf(Evaluation.Unchanged.class);
    }

    @Test
    void endsPageAtLimit() {
        List<byte[]> items = Collections.nCopies(100, Items.encode(Map.of("s", "a".repeat(10_000))));
        assertThat(compileFilter(1).filterPage(items).scannedCount()).isEqualTo(100);
        ReadPlan.FilteredPage page = compileFilter(100).filterPage(items);
        assertThat(page.scannedCount()).isEqualTo(4);
        assertThat(page.matches()).hasSize(4);
    }

    @Test
    void countsExpressionLengthForEachItemOfPage() {
        List<byte[]> items = Collections.nCopies(30_000, Items.encode(Map.of("x", 1)));
        assertThat(compileFilter(100).filterPage(items).scannedCount()).isBetween(1000, 2000);
    }

    @Test
    void refusesFilterThatExceedsLimitOnOneItem() {
        assertThatThrownBy(() -> compileFilter(12).filterPage(List.of(LARGE_STRING)))
                .isInstanceOf(ValidationException.class)
                .hasMessageContaining("work limit");
    }

    private static ReadPlan compileFilter(int searchCount) {
        String filter = repeatTerm("NOT contains(s, :bc)", searchCount);
        return new ExpressionCompiler()
                .compileRead(
                        Fixtures.SCHEMA, new ReadExpressions(null, filter, null, null, Fixtures.selectValues(filter)));
    }

    private static String repeatTerm(String term, int count) {
        return String.join(" AND ", Collections.nCopies(count, term));
    }

    private static void assertRefused(WriteAction action, byte[] item) {
        assertThat(evaluateAction(action, item))
                .isInstanceOfSatisfying(
                        Evaluation.Invalid.class,
                        invalid -> assertThat(invalid.message()).contains("work limit"));
    }
}
