package wold.node.monitoring;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/** One loop's latencies by operation and table, since its start. A request counts once for each of its tables. */
public final class OperationLatencies {
    /** A histogram then has about 3 KB, and its quantiles an error of up to 6%. */
    private static final int SIGNIFICANT_DIGITS = 1;

    private final Predicate<String> isTable;
    private final Map<String, Map<String, Histogram>> histogramsByOperation = new HashMap<>();

    public record Series(String operation, String table, Histogram latencyMicros) {}

    /** Only names that satisfy {@code isTable} get a histogram, so that clients cannot fill the memory with others. */
    public OperationLatencies(Predicate<String> isTable) {
        this.isTable = isTable;
    }

    public void recordRequest(String operation, List<String> tableNames, long latencyMicros) {
        Map<String, Histogram> histogramsByTable =
                histogramsByOperation.computeIfAbsent(operation, _ -> new HashMap<>());
        for (int index = 0; index < tableNames.size(); index++) {
            String tableName = tableNames.get(index);
            Histogram histogram = histogramsByTable.get(tableName);
            if (histogram == null && isTable.test(tableName)) {
                histogramsByTable.keySet().removeIf(isTable.negate());
                histogram = new Histogram(SIGNIFICANT_DIGITS);
                histogramsByTable.put(tableName, histogram);
            }
            if (histogram != null) {
                histogram.recordValue(latencyMicros);
            }
        }
    }

    /** Returns copies, which any thread may read. */
    public List<Series> listSeries() {
        return histogramsByOperation.entrySet().stream()
                .flatMap(operation -> operation.getValue().entrySet().stream()
                        .map(table -> new Series(
                                operation.getKey(),
                                table.getKey(),
                                table.getValue().copy())))
                .toList();
    }
}
