package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.node.StartupException;
import wold.storage.environment.StorageSettings;

class DescriptorLimitTest {
    /** A partition's merge is forced at 48 files, and checkpoints wait at 192. */
    @ParameterizedTest
    @CsvSource({"4096,64", "16384,192", "1048576,192"})
    void leavesTwoDescriptorsForEachSortedFile(long maxFileCount, int filesPerPartition) {
        long reservedCount = 2L * filesPerPartition * StorageSettings.DEFAULT.getPartitionCount() + 512;
        assertThat(NodeFactory.computeConnectionLimit(maxFileCount)).isBetween(1024L, maxFileCount - reservedCount);
    }

    @Test
    void refusesALimitThatTheStorageAloneCanExceed() {
        assertThatThrownBy(() -> NodeFactory.computeConnectionLimit(1024))
                .isInstanceOf(StartupException.class)
                .hasMessageContaining("open-file limit=1024");
    }
}
