package wold.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.codec.ByteWriter;
import wold.runtime.Row;
import wold.runtime.StorageException;
import wold.storage.format.EngineLayout;
import wold.storage.format.Envelope;

/** Covers what the archive of {@code UpgradeTest} lacks: an installed snapshot, and a conversion that fails midway. */
class Format1ConversionTest {
    private static final int ROW_COUNT = 200;
    private static final int LIVE_STORE_VERSION = 1;

    @Test
    void repeatsAnInterruptedConversionAndKeepsOnlyTheLiveStoreVersion(@TempDir Path root) throws IOException {
        long lineage;
        try (StorageTestNode node = new StorageTestNode(root, 1)) {
            node.commitRecords("first");
            lineage = node.getEngine().getMetadata().lineage();
        }
        Files.write(
                root.resolve("data/state/owner"),
                Envelope.appendChecksum(Envelope.begin(1)
                        .writeBytes("cluster".getBytes(UTF_8))
                        .writeInt(1)
                        .writeLong(lineage)));
        List<Row> rows = new ArrayList<>(List.of(
                createAttribute(0, new byte[0], lineage),
                createAttribute(1, new byte[0], 1, 1),
                createAttribute(2, new byte[0], 1),
                createAttribute(3, EngineLayout.createPrefix(0, 0), LIVE_STORE_VERSION)));
        for (byte storeVersion = 0; storeVersion < 3; storeVersion++) {
            for (int index = 0; index < ROW_COUNT; index++) {
                byte[] key = {0, 0, 0, 2, (byte) index};
                rows.add(new Row(
                        EngineLayout.prependPrefix(EngineLayout.createPrefix(0, storeVersion), key),
                        new byte[] {storeVersion}));
            }
        }
        assertThatThrownBy(() -> startNode(root, consumer -> {
                    rows.subList(0, 2 * ROW_COUNT).forEach(consumer);
                    throw new StorageException(StorageException.Kind.FULL, "injected failure");
                }))
                .hasMessage("injected failure");
        startNode(root, rows::forEach).close();
        try (StorageTestNode node = new StorageTestNode(root, 3)) {
            assertThat(node.getReplayedTexts()).containsExactly("first");
            assertThat(node.readRows(0)).hasSize(ROW_COUNT).allMatch(row -> row.value()[0] == LIVE_STORE_VERSION);
            assertThat(node.disk.listFiles())
                    .filteredOn(name -> name.matches("(rows|manifest)-.*"))
                    .hasSize(2);
        }
    }

    private static StorageTestNode startNode(Path root, Consumer<Consumer<Row>> format1Store) {
        return new StorageTestNode(
                root, StorageTestNode.SETTINGS, "cluster", 1, 2, disk -> disk.format1Store = format1Store);
    }

    private static Row createAttribute(int attribute, byte[] keySuffix, long... numbers) {
        ByteWriter value = Envelope.begin(1);
        Arrays.stream(numbers).forEach(value::writeLong);
        return new Row(
                EngineLayout.prependPrefix(new byte[] {0, 0, (byte) attribute}, keySuffix),
                Envelope.appendChecksum(value));
    }
}
