package wold.tools.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class TimelineTest {
    private static final int SHARD_COUNT = 120;

    @Test
    void coarseGapGrowsWhileAnyOneShardHasNoCommit() {
        assertThat(formatCsvWithout(-1)).endsWith(",0\n");
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            assertThat(formatCsvWithout(shard)).as("shard=%d", shard).endsWith(",100\n");
        }
    }

    /** The second interval has a commit in each range that does not lie wholly within {@code silentShard}. */
    private static String formatCsvWithout(int silentShard) {
        var timeline = new Timeline(new ArrayList<>());
        int rangeCount = Interval.TOKEN_RANGE_COUNT;
        for (int range = 0; range < rangeCount; range++) {
            if (range * SHARD_COUNT < silentShard * rangeCount
                    || (range + 1) * SHARD_COUNT > (silentShard + 1) * rangeCount) {
                timeline.getInterval(Timeline.INTERVAL_MILLIS).recordCommittedRange(range);
            }
        }
        return timeline.formatCsv(0, 0);
    }
}
