package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardCountsTest {
    @ParameterizedTest
    @CsvSource({"1, 120", "4, 120", "5, 240", "6 2, 120", "33, 1024"})
    void derivesShardCountFromHoldersOfLargestSite(String nodeCounts, int expected, @TempDir Path directory)
            throws Exception {
        Path hosts = Files.writeString(
                directory.resolve("hosts.txt"), "127.0.0.1 a\n127.0.0.2 b " + nodeCounts + "\n127.0.0.3 c\n");
        Path output = directory.resolve("cluster");
        new Deployment(new ClusterDirectory(output), null, null, null, null).generateFiles(hosts);
        assertThat(Files.readAllLines(output.resolve("cluster.toml"))).contains("shards = " + expected);
    }
}
