package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import wold.tools.Main;

/** Restores a backup into real nodes whose disks have all returned to copies from before its snapshot. */
@Timeout(300)
class RestoreAfterRollbackTest {
    private static final List<String> NODE_NAMES = List.of("a0", "b0", "c0");
    private static final String TABLE = "{'TableName':'accounts'}";
    private static final String TRANSACTION =
            "{'ClientRequestToken':'reverted','TransactItems':[{'Put':{'TableName':'accounts','Item':{'id':{'N':'1'}}}}]}";

    @TempDir
    Path directory;

    private LocalCluster cluster;

    @BeforeEach
    void startCluster() {
        cluster = LocalCluster.start(directory, LocalClusterTest.OPTIONS.withBasePort(FreePorts.findRange(6)));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void confirmsNoWriteThatTheBackupLacks() throws IOException {
        sendRequest("CreateTable", """
                {'TableName':'accounts','KeySchema':[{'AttributeName':'id','KeyType':'HASH'}],
                 'AttributeDefinitions':[{'AttributeName':'id','AttributeType':'N'}]}""").requireSuccess();
        cluster.stop();
        for (String name : NODE_NAMES) {
            copyDataDirectory(name);
        }
        cluster.startNodes(false);
        runCommand("backup", "--output=" + directory.resolve("backup"));
        cluster.stop();
        for (String name : NODE_NAMES) {
            rollBackNode(name);
        }
        cluster.startNodes(false);

        sendRequest("TransactWriteItems", TRANSACTION).requireSuccess();
        sendRequest("DeleteTable", TABLE).requireSuccess();
        runCommand("restore", "--input=" + directory.resolve("backup"), "--skip-token-wait");

        assertThat(sendRequest("Scan", TABLE).parseBody().required("Items")).isEmpty();
        assertThat(sendRequest("TransactWriteItems", TRANSACTION).getErrorType())
                .isEqualTo("InternalServerError");
    }

    private void copyDataDirectory(String name) throws IOException {
        Path source = cluster.getConfigFile(name).resolveSibling("data");
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, source.resolveSibling("copy").resolve(source.relativize(path)));
            }
        }
    }

    private void rollBackNode(String name) throws IOException {
        Path dataDirectory = cluster.getConfigFile(name).resolveSibling("data");
        Files.move(dataDirectory, dataDirectory.resolveSibling("discarded"));
        Files.move(dataDirectory.resolveSibling("copy"), dataDirectory);
        Files.deleteIfExists(cluster.getMarkerFile(name));
        try (var witnessFiles = Files.newDirectoryStream(dataDirectory.getParent(), "*.witness")) {
            for (Path witnessFile : witnessFiles) {
                Files.delete(witnessFile);
            }
        }
    }

    private void runCommand(String... arguments) {
        assertThat(Main.createCommandLine()
                        .execute(Stream.concat(
                                        Stream.of(arguments), Stream.of("--cluster=" + cluster.getClusterFilePath()))
                                .toArray(String[]::new)))
                .isZero();
    }

    /** {@code body} has single quotes in place of double quotes. */
    private AdminClient.Response sendRequest(String operation, String body) throws IOException {
        return AccessKeyClusterTest.sendRequest(cluster.getClusterFile(), operation, body.replace('\'', '"'));
    }
}
