package wold.tools.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wold.tools.backup.RestoreTables;
import wold.tools.cluster.CommandException;

/** For each table of an archive's last checkpoint, the first checkpoint from which every time is restorable. */
final class TableWindows {
    private Map<String, Long> earliestMillisByTableId = Map.of();
    private Period.@Nullable BaseEnd base;
    private long latestMillis;

    /** Starts at the last period that has a base and the windows at its start, because a month has two million checkpoints. */
    static TableWindows readWindows(ArchiveDirectory archive, Consumer<String> onDamage) throws IOException {
        var windows = new TableWindows();
        String previousEnd = "";
        List<Period> periods = archive.listPeriods();
        int startIndex = Math.max(0, periods.size() - 1);
        while (startIndex > 0 && !hasBaseAndWindows(periods.get(startIndex))) {
            startIndex--;
        }
        for (Period period : periods.subList(startIndex, periods.size())) {
            var checkpoints = period.readIfUndamaged(onDamage);
            if (checkpoints.isEmpty()) {
                previousEnd = "";
                continue;
            }
            if (!previousEnd.equals(period.formatPosition(checkpoints.getFirst()))) {
                windows.earliestMillisByTableId = startIndex > 0 && period.equals(periods.get(startIndex))
                        ? Objects.requireNonNull(period.readHeader().earliestMillisByTableId())
                        : Map.of();
                windows.base = null;
            }
            Optional<Period.BaseEnd> baseEnd = period.readBaseEnd();
            period.visitCheckpoints((checkpoint, _) -> windows.addCheckpoint(checkpoint, baseEnd));
            previousEnd = period.formatPosition(checkpoints.getLast());
        }
        return windows;
    }

    private static boolean hasBaseAndWindows(Period period) {
        try {
            return period.readHeader().earliestMillisByTableId() != null
                    && period.readBaseEnd().isPresent();
        } catch (CommandException | UncheckedIOException _) {
            // The reading of its checkpoints reports the cause.
            return false;
        }
    }

    /** {@code baseEnd} is that of the checkpoint's period. */
    void addCheckpoint(Checkpoint checkpoint, Optional<Period.BaseEnd> baseEnd) {
        latestMillis = checkpoint.wallMillis();
        base = baseEnd.filter(end -> end.timestamp() <= checkpoint.timestamp()).orElse(base);
        Map<String, Long> continued = new HashMap<>();
        checkpoint.requireTables().forEach((number, table) -> {
            boolean isCovered = base == null
                    ? earliestMillisByTableId.containsKey(Objects.requireNonNull(table.tableId()))
                    : base.coversTable(number);
            if (isCovered && !RestoreTables.isInternal(table)) {
                String tableId = Objects.requireNonNull(table.tableId());
                continued.put(tableId, earliestMillisByTableId.getOrDefault(tableId, latestMillis));
            }
        });
        earliestMillisByTableId = continued;
    }

    /** Drops the times before {@code minMillis}, as after the damage of a period that {@link #readWindows} has skipped. */
    void limitEarliestMillis(long minMillis) {
        earliestMillisByTableId = earliestMillisByTableId.entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, entry -> Math.max(entry.getValue(), minMillis)));
    }

    Map<String, Long> getEarliestMillisByTableId() {
        return earliestMillisByTableId;
    }

    /** Returns whether a base makes the last checkpoint restorable. */
    boolean hasBase() {
        return base != null;
    }

    /** Omits the times before {@code retention}, whose periods can be deleted at any moment. */
    Map<String, Long> getEarliestMillisByTableId(Duration retention) {
        return earliestMillisByTableId.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        entry -> Math.clamp(entry.getValue(), latestMillis - retention.toMillis(), latestMillis)));
    }
}
