package wold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.runtime.KeyRange;
import wold.runtime.Row;
import wold.runtime.SeriesKeys;

class SeriesDescriptorTest {
    private static final int FILE_COUNT = 160;
    private static final int MAX_OPEN_FILE_COUNT = 128;

    @Test
    void readsMoreStreamFilesThanItKeepsOpen(@TempDir Path root) throws IOException {
        try (var node = new StorageTestNode(root, 1)) {
            for (int index = 1; index <= FILE_COUNT; index++) {
                node.commitRecords("record");
                node.getStore(0).appendSeriesRow(SeriesKeys.createKey(1, index, index), new byte[] {(byte) index}, 1);
                node.completeCheckpoint();
            }
            assertThat(node.disk.listFiles())
                    .filteredOn(name -> name.startsWith("stream-"))
                    .hasSize(FILE_COUNT);
            assertThat(listOpenStreamFiles(root)).hasSizeBetween(1, MAX_OPEN_FILE_COUNT);
        }

        try (var node = new StorageTestNode(root, 2)) {
            List<Row> rows = new ArrayList<>();
            var range = new KeyRange(SeriesKeys.createKey(1, 0, 0), SeriesKeys.createKey(2, 0, 0));
            node.getStore(0).scan(range, false, Integer.MAX_VALUE, Integer.MAX_VALUE, rows::addAll);
            node.runUntil(() -> !rows.isEmpty());

            assertThat(rows)
                    .map(row -> row.value()[0] & 0xff)
                    .hasSize(FILE_COUNT)
                    .isSorted();
            assertThat(listOpenStreamFiles(root)).hasSizeBetween(1, MAX_OPEN_FILE_COUNT);
        }
        assertThat(listOpenStreamFiles(root)).isEmpty();
    }

    @Test
    void readsMoreRowFilesThanALowLimitLetsItKeepOpen(@TempDir Path root) throws IOException {
        int rowFileCount = 2;
        try (var node = new StorageTestNode(
                root,
                StorageTestNode.SETTINGS,
                "cluster",
                1,
                1,
                disk -> disk.maxOpenFileCount = MAX_OPEN_FILE_COUNT + 1)) {
            for (int index = 1; index <= rowFileCount; index++) {
                node.commitRecords("record");
                node.getStore(0).put(new byte[] {0, 0, 0, 1, (byte) index}, new byte[] {(byte) index});
                node.completeCheckpoint();
            }
            assertThat(node.disk.listFiles())
                    .filteredOn(name -> name.startsWith("rows-"))
                    .hasSizeGreaterThanOrEqualTo(rowFileCount);

            assertThat(node.readRows(0)).map(row -> (int) row.value()[0]).containsExactly(1, 2);
            assertThat(listOpenFiles(root, "/rows-")).hasSize(1);
        }
        assertThat(listOpenFiles(root, "/rows-")).isEmpty();
    }

    private static Set<Path> listOpenStreamFiles(Path root) throws IOException {
        return listOpenFiles(root, "/stream-");
    }

    private static Set<Path> listOpenFiles(Path root, String namePrefix) throws IOException {
        Set<Path> paths = new HashSet<>();
        try (Stream<Path> links = Files.list(Path.of("/proc/self/fd"))) {
            for (Path link : links.toList()) {
                try {
                    paths.add(Files.readSymbolicLink(link));
                } catch (NoSuchFileException _) {
                    // Another thread has closed that descriptor.
                }
            }
        }
        Path realRoot = root.toRealPath();
        paths.removeIf(path -> !path.startsWith(realRoot) || !path.toString().contains(namePrefix));
        return paths;
    }
}
