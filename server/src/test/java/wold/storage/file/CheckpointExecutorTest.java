package wold.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class CheckpointExecutorTest {
    @Test
    void changesTheThreadOnlyBetweenTasks() {
        var lowPriorityTasks = new ArrayDeque<Runnable>();
        var normalPriorityTasks = new ArrayDeque<Runnable>();
        var finishedNames = new ArrayList<String>();
        var executor = new CheckpointExecutor(lowPriorityTasks::add, normalPriorityTasks::add);

        executor.execute(() -> finishedNames.add("first"));
        executor.raisePriority();
        executor.execute(() -> finishedNames.add("second"));
        int overlappingCount = normalPriorityTasks.size();
        lowPriorityTasks.remove().run();
        normalPriorityTasks.remove().run();

        assertThat(overlappingCount).isZero();
        assertThat(lowPriorityTasks).isEmpty();
        assertThat(finishedNames).containsExactly("first", "second");
    }
}
