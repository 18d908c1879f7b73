package wold.catalog;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.item.ConflictMode;
import wold.item.TableDefinition;
import wold.metadata.DeletedTables;

class RetentionTimerTest {
    /** The clock advances by {@code millisPerSecond}, and jumps by {@code jumpDays} each hour. A second timer is a deposed controller. */
    @ParameterizedTest
    @CsvSource({"1000, 0, 1", "1008, 0, 1", "1008, 400, 1", "1000, -400, 1", "1000, 0, 2"})
    void retainsATableForADay(int millisPerSecond, int jumpDays, int timerCount) {
        List<RetentionTimer> timers =
                Stream.generate(RetentionTimer::new).limit(timerCount).toList();
        DeletedTables tables = DeletedTables.NONE.withEntry(createEntry(2));
        long nowNanos = 0;
        int ageSeconds = -599;
        for (; !tables.listRetained().isEmpty() && ageSeconds < 100_000; ageSeconds++) {
            if (ageSeconds == 0) {
                // The step that the first table started is about to end.
                tables = tables.withEntry(createEntry(3));
            }
            nowNanos += MILLISECONDS.toNanos(millisPerSecond) + (ageSeconds % 3600 == 1 ? DAYS.toNanos(jumpDays) : 0);
            DeletedTables observed = tables;
            for (RetentionTimer timer : timers) {
                if (timer.advanceTime(observed, nowNanos)) {
                    tables = timer.applyStep(tables);
                }
            }
        }
        assertThat(ageSeconds).isBetween(24 * 3600, 25 * 3600);
    }

    @Test
    void endsTheRetentionOfTheOldestTablesBeyondTheLimit() {
        DeletedTables tables = DeletedTables.NONE;
        for (int id = 0; id < DeletedTables.MAX_RETAINED_COUNT + 2; id++) {
            tables = tables.withEntry(createEntry(id));
        }
        assertThat(tables.entries())
                .filteredOn(entry -> !entry.isRetained())
                .extracting(entry -> entry.table().id())
                .containsExactly(0, 1);
    }

    private static DeletedTables.Entry createEntry(int tableId) {
        var key = new TableDefinition.KeyAttribute("k", TableDefinition.KeyType.S);
        return new DeletedTables.Entry(
                new TableDefinition(tableId, "orders", key, null, 0, false, null, true, ConflictMode.EXCLUSIVE),
                0,
                RetentionTimer.RETENTION_MINUTES);
    }
}
