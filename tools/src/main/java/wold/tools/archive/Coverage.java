package wold.tools.archive;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The times that an archive can restore: for each period, from the end of a base that it has or continues, to its last checkpoint. A damaged period is a gap. */
record Coverage(List<Span> spans, Map<Period, String> damageByPeriod) {
    /** The changes of {@code periods} apply to the base of the first one. The last one has the times. */
    record Span(List<Period> periods, long startTimestamp, long startMillis, long endTimestamp, long endMillis) {
        String formatCutIdPrefix() {
            return periods.getFirst().readStreamArn() + " "
                    + periods.getFirst().path().getName() + " ";
        }
    }

    /** A period with its own base has two spans if it continues another: the older base serves until its own ends. */
    static Coverage readCoverage(ArchiveDirectory archive) throws IOException {
        List<Span> spans = new ArrayList<>();
        List<Period> chain = new ArrayList<>();
        String previousEnd = "";
        Map<Period, String> damageByPeriod = new LinkedHashMap<>();
        for (Period period : archive.listPeriods()) {
            List<Checkpoint> checkpoints = period.readIfUndamaged(damage -> damageByPeriod.put(period, damage));
            if (checkpoints.isEmpty()) {
                previousEnd = "";
                continue;
            }
            if (!previousEnd.equals(period.formatPosition(checkpoints.getFirst()))) {
                chain.clear();
            }
            if (!chain.isEmpty()) {
                chain.add(period);
                createSpan(chain, checkpoints).ifPresent(spans::add);
            }
            if (period.readBaseEnd().isPresent()) {
                chain = new ArrayList<>(List.of(period));
                createSpan(chain, checkpoints).ifPresent(spans::add);
            }
            previousEnd = period.formatPosition(checkpoints.getLast());
        }
        return new Coverage(spans, damageByPeriod);
    }

    boolean hasDamageAfterLastSpan() {
        return damageByPeriod.keySet().stream()
                .anyMatch(period -> spans.isEmpty()
                        || period.getNumber()
                                > spans.getLast().periods().getLast().getNumber());
    }

    /** Merges the spans that have no gap between them. */
    List<Span> listWindows() {
        List<Span> windows = new ArrayList<>();
        for (Span span : spans) {
            Span first = !windows.isEmpty()
                            && span.periods.contains(windows.getLast().periods.getLast())
                    ? windows.removeLast()
                    : span;
            windows.add(
                    new Span(span.periods, first.startTimestamp, first.startMillis, span.endTimestamp, span.endMillis));
        }
        return windows;
    }

    String describeWindows() {
        String windows = spans.isEmpty()
                ? "no time yet"
                : listWindows().stream()
                        .map(window -> Instant.ofEpochMilli(window.startMillis) + " to "
                                + Instant.ofEpochMilli(window.endMillis))
                        .collect(Collectors.joining(", and "));
        return damageByPeriod.isEmpty()
                ? windows
                : windows + ". It lacks the times of each damaged period: "
                        + String.join("; ", damageByPeriod.values());
    }

    /** Returns the newest base that leaves {@code retention} restorable. Timestamps measure that, so no step of a wall clock shortens it. */
    Optional<Period> findOldestRequiredPeriod(Duration retention) {
        long laterMicros = 0;
        Span later = null;
        for (Span span : spans.reversed()) {
            boolean overlapsLater = later != null && later.periods.contains(span.periods.getLast());
            laterMicros +=
                    (later != null && overlapsLater ? later.startTimestamp : span.endTimestamp) - span.startTimestamp;
            if (laterMicros / 1_000 >= retention.toMillis()) {
                return Optional.of(span.periods.getFirst());
            }
            later = span;
        }
        return Optional.empty();
    }

    private static Optional<Span> createSpan(List<Period> chain, List<Checkpoint> checkpoints) {
        Period.BaseEnd base = chain.getFirst().readBaseEnd().orElseThrow();
        Checkpoint first = checkpoints.getFirst();
        Checkpoint last = checkpoints.getLast();
        if (base.timestamp() > last.timestamp()) {
            return Optional.empty();
        }
        return Optional.of(new Span(
                List.copyOf(chain),
                Math.max(base.timestamp(), first.timestamp()),
                base.timestamp() > first.timestamp() ? computeEndMillis(base, checkpoints) : first.wallMillis(),
                last.timestamp(),
                last.wallMillis()));
    }

    /** The two checkpoints around the end of {@code base} bound its time, which is one reading of clocks that may have been wrong. */
    private static long computeEndMillis(Period.BaseEnd base, List<Checkpoint> checkpoints) {
        int index = 1;
        while (checkpoints.get(index).timestamp() < base.timestamp()) {
            index++;
        }
        return Math.min(
                Math.max(base.wallMillis(), checkpoints.get(index - 1).wallMillis() + 1),
                checkpoints.get(index).wallMillis());
    }
}
