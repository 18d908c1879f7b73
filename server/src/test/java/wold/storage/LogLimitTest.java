package wold.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogLimitTest {
    @TempDir
    Path root;

    @Test
    void stopsAcknowledgingRecordsThatFillNoBufferDuringAStalledCheckpoint() {
        try (var node = new StorageTestNode(root, 1)) {
            node.commitRecords("first");
            // The checkpoint's task ends here, so the checkpoint never does.
            node.crashPoint = "storage.checkpointCommitted";
            assertThatThrownBy(node::completeCheckpoint).isInstanceOf(StorageTestNode.Crash.class);

            for (int count = 0; count < 40; count++) {
                node.writeRecord(0, new byte[(int) StorageTestNode.SETTINGS.checkpointLogBytes() / 10]);
                node.runSteps(200);
            }

            assertThat(node.isSynced()).isFalse();
        }
    }

    /** The rows may reflect entries that other replicas have committed, and that this log has not synced. */
    @Test
    void writesNoCheckpointBeforeTheLogIsSynced() {
        try (var node = new StorageTestNode(root, 1)) {
            node.commitRecords("first");
            node.onCheckpoint = () -> node.writeRecord(0, "applied".getBytes(UTF_8));
            node.crashPoint = "storage.checkpointFrozen";
            assertThatThrownBy(node::completeCheckpoint).isInstanceOf(StorageTestNode.Crash.class);
        }
        try (var node = new StorageTestNode(root, 2)) {
            assertThat(node.getReplayedTexts()).contains("applied");
        }
    }

    @Test
    void replaysALargeRewrittenLog() {
        List<String> texts = IntStream.range(0, 200)
                .mapToObj(index -> index + "x".repeat(5_000))
                .toList();
        try (var node = new StorageTestNode(root, 1)) {
            node.commitRecords("first");
            node.onCheckpoint = () -> texts.forEach(text -> node.writeRecord(0, text.getBytes(UTF_8)));
            node.completeCheckpoint();
            node.runUntil(node::isSynced);
            assertThat(node.getLoop(0).getUnsyncedBytes()).isZero();
        }
        try (var node = new StorageTestNode(root, 2)) {
            assertThat(node.getReplayedTexts()).containsSequence(texts);
        }
    }
}
