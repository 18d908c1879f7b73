package wold.simulation.hot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * During a rolling upgrade, a new release evaluates records whose votes the previous one has reported. So no result in the file may ever
 * change: a release that computes another must raise the evaluator version of {@link wold.transaction.protocol.OperationRecord}.
 * {@link EvaluationRecorder} prints further lines.
 */
class RecordedEvaluationTest {
    @Test
    void computesTheRecordedResultOfEachInheritedRecord() throws IOException {
        List<RecordedEvaluation> evaluations;
        try (InputStream input = getClass().getResourceAsStream("/evaluations.tsv")) {
            evaluations = new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .map(RecordedEvaluation::parseLine)
                    .toList();
        }

        List<String> results = RecordedEvaluation.evaluateAfterFailover(evaluations);

        assertSoftly(softly -> {
            softly.assertThat(evaluations).isNotEmpty();
            for (int index = 0; index < evaluations.size(); index++) {
                softly.assertThat(results.get(index))
                        .as(evaluations.get(index).name())
                        .isEqualTo(evaluations.get(index).result());
            }
        });
    }
}
