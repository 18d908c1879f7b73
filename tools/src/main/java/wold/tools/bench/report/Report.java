package wold.tools.bench.report;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.json.JsonMapper;

/** Named lines of named values, printed as {@code line: key=value ...} or as one JSON object. */
public final class Report {
    private final Map<String, Map<String, Object>> valuesByLine = new LinkedHashMap<>();

    /** The values of one line, in the order in which they are added. */
    public static final class Line {
        private final Map<String, Object> values;

        private Line(Map<String, Object> values) {
            this.values = values;
        }

        @CanIgnoreReturnValue
        public Line add(String key, Object value) {
            values.put(key, value);
            return this;
        }

        /** Adds {@code value} with {@code scale} decimals, or nothing if it came from a division by zero. */
        @CanIgnoreReturnValue
        public Line addDecimal(String key, double value, int scale) {
            return Double.isFinite(value)
                    ? add(key, BigDecimal.valueOf(value).setScale(scale, RoundingMode.HALF_UP))
                    : this;
        }

        @CanIgnoreReturnValue
        public Line addLatencies(Histogram micros) {
            if (micros.getTotalCount() == 0) {
                return this;
            }
            return addDecimal("p50_ms", micros.getValueAtPercentile(50) / 1000.0, 1)
                    .addDecimal("p99_ms", micros.getValueAtPercentile(99) / 1000.0, 1)
                    .addDecimal("p999_ms", micros.getValueAtPercentile(99.9) / 1000.0, 1)
                    .addDecimal("max_ms", micros.getMaxValue() / 1000.0, 0);
        }
    }

    /** Returns the line called {@code name}, which is appended if it is new. */
    public Line addLine(String name) {
        return new Line(valuesByLine.computeIfAbsent(name, _ -> new LinkedHashMap<>()));
    }

    public String formatText() {
        return valuesByLine.entrySet().stream()
                .map(line -> line.getValue().entrySet().stream()
                        .map(value -> value.getKey() + "=" + value.getValue())
                        .collect(Collectors.joining(" ", line.getKey() + ": ", "")))
                .collect(Collectors.joining("\n"));
    }

    public String formatJson() {
        return JsonMapper.shared().writeValueAsString(valuesByLine);
    }
}
