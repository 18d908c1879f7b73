package wold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tomlj.Toml;
import wold.node.config.NodeConfig;
import wold.runtime.Versions;
import wold.storage.environment.ClusterIdFile;
import wold.storage.environment.OwnerFile;
import wold.storage.file.FileDisk;
import wold.storage.format.Envelope;
import wold.tools.Main;
import wold.tools.cluster.ClusterDirectory;
import wold.tools.cluster.ClusterRollback;
import wold.tools.cluster.FreePorts;

/** Rolls back a deployed cluster, none of whose nodes runs. */
class RollbackCommandTest {
    @TempDir
    Path directory;

    private String deployedText;

    @BeforeEach
    void deployCluster() throws IOException {
        Path hosts = Files.writeString(directory.resolve("hosts.txt"), "127.0.0.1 a\n127.0.0.2 b\n127.0.0.3 c\n");
        assertThat(runCommand(
                        "deploy",
                        "--hosts=" + hosts,
                        "--dir=" + directory.resolve("out"),
                        "--base-port=" + FreePorts.findRange(2),
                        "--data-directory=" + directory.resolve("data")))
                .isEmpty();
        // Releases before 0.4.0 did not write this key.
        Path clusterFile = directory.resolve("out/cluster.toml");
        deployedText = Files.readString(clusterFile);
        Files.writeString(clusterFile, deployedText.replaceFirst("access_key_creation_time.*\n", ""));
    }

    @Test
    void refusesADeploymentThatNoEarlierReleaseHasCreated() throws IOException {
        Path clusterFile = Files.writeString(directory.resolve("out/cluster.toml"), deployedText);

        assertThat(runCommand("cluster", "rollback", "--dir=" + directory.resolve("out")))
                .contains("0.4.0 or later", "cluster restart");

        assertThat(clusterFile).hasContent(deployedText);
        assertThat(Toml.parse(getConfigFile()).keySet()).contains("master_key_file");
    }

    /** The command cannot see whether any host has a copy. */
    @Test
    void asksToEmptyDataDirectoriesOnlyAfterACopyIsBound() {
        String steps = new ClusterRollback(new ClusterDirectory(directory.resolve("out"))).rollBackCluster(List.of());

        assertThat(steps).containsSubsequence("If it binds none, empty nothing", "Otherwise empty the other");
    }

    @Test
    void bindsTheSameCopyToANewIdInEachRollback() throws IOException {
        String originalId = readConfig().cluster().clusterId();
        Path clusterFile = getConfigFile().resolveSibling("cluster.toml");
        String originalText = Files.readString(clusterFile);
        for (int rollbackCount = 0; rollbackCount < 2; rollbackCount++) {
            String previousId = readConfig().cluster().clusterId();
            writeDataDirectory(3, originalId);
            assertThat(rollBackNode()).contains("wold cluster rollback");
            assertThat(readStoredId()).isEqualTo(originalId);

            rollBackCluster();
            assertThat(rollBackNode()).isEmpty();
            String clusterId = readConfig().cluster().clusterId();
            assertThat(readStoredId()).isEqualTo(clusterId).isNotIn(originalId, previousId);
            assertThat(clusterFile)
                    .hasContent(originalText
                            .replace(originalId, clusterId)
                            .replaceAll(
                                    "(?m)^(account_id|initial_cluster_version|access_key_creation_time|max_shards|split_\\w+) =",
                                    "# $0"));
            Files.createFile(readConfig().getWitnessFile());
        }
    }

    @Test
    void refusesADirectoryThatWasNotRestored() throws IOException {
        String originalId = readConfig().cluster().clusterId();
        writeDataDirectory(Versions.DATA_FORMAT, originalId);
        rollBackCluster();
        assertThat(rollBackNode()).contains("has no data of an earlier release");
        assertThat(readStoredId()).isEqualTo(originalId);
    }

    @Test
    void refusesACopyOfAnotherCluster() throws IOException {
        writeDataDirectory(3, "other");
        rollBackCluster();
        assertThat(rollBackNode()).contains("the copy's cluster_id=other");
        assertThat(readStoredId()).isEqualTo("other");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void refusesWhileANodeListensForClientsOrPeers(int portOffset) throws IOException {
        String originalId = readConfig().cluster().clusterId();
        int port = readConfig().clientListenAddress().getPort() + portOffset;
        try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            assertThat(runCommand("cluster", "rollback", "--dir=" + directory.resolve("out"), "--powered-off=a0"))
                    .contains("running: [a0]");
        }
        assertThat(readConfig().cluster().clusterId()).isEqualTo(originalId);
    }

    /** The kernel does not answer a connection while the listener's queue is full. */
    @Test
    void refusesASilentHostUnlessItIsDeclaredPoweredOff() throws IOException {
        String originalId = readConfig().cluster().clusterId();
        var address = new InetSocketAddress(
                InetAddress.ofLiteral("127.0.0.1"),
                readConfig().clientListenAddress().getPort());
        try (var _ = new ServerSocket(address.getPort(), 1, address.getAddress())) {
            assertThatThrownBy(() -> {
                        for (int count = 0; count < 100; count++) {
                            try (var socket = new Socket()) {
                                socket.connect(address, 500);
                            }
                        }
                    })
                    .isInstanceOf(SocketTimeoutException.class);

            assertThat(runCommand("cluster", "rollback", "--dir=" + directory.resolve("out")))
                    .contains("cannot verify that nodes [a0]");
            assertThat(readConfig().cluster().clusterId()).isEqualTo(originalId);
            assertThat(runCommand("cluster", "rollback", "--dir=" + directory.resolve("out"), "--powered-off=a0"))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void commentsOutTheKeysThatTheEarlierReleaseRefuses(int dataFormat) throws IOException {
        writeDataDirectory(dataFormat, readConfig().cluster().clusterId());
        rollBackCluster();
        assertThat(Toml.parse(getConfigFile()).keySet()).doesNotContain("master_key_file", "access_log_directory");
        Files.writeString(
                getConfigFile(),
                "witness_directory = \".\"\nmaster_key_command = '''\ncat\nkey'''\n"
                        + Files.readString(getConfigFile()));

        assertThat(rollBackNode()).isEmpty();

        assertThat(Toml.parse(getConfigFile()).keySet()).contains("id", "tls").doesNotContain("master_key_command");
        assertThat(Toml.parse(getConfigFile()).contains("witness_directory")).isEqualTo(dataFormat > 1);
    }

    private void writeDataDirectory(int dataFormat, String clusterId) throws IOException {
        NodeConfig config = readConfig();
        try (FileDisk disk = FileDisk.open(config.dataDirectory())) {
            OwnerFile.write(
                    disk,
                    HexFormat.of()
                            .toHexDigits(config.identity().createBootstrapMap().clusterId()),
                    1,
                    1);
            ClusterIdFile.replaceClusterId(disk, clusterId);
        }
        Path ownerFile = config.dataDirectory().resolve("state/owner");
        byte[] owner = Files.readAllBytes(ownerFile);
        Files.write(
                ownerFile,
                Envelope.appendChecksum(
                        Envelope.begin(dataFormat).writeRaw(owner, 1, owner.length - 1 - Integer.BYTES)));
    }

    private @Nullable String readStoredId() {
        try (FileDisk disk = FileDisk.open(readConfig().dataDirectory())) {
            return ClusterIdFile.readClusterId(disk);
        }
    }

    private Path getConfigFile() {
        return directory.resolve("out/hosts/127.0.0.1/a0.toml");
    }

    private NodeConfig readConfig() {
        return NodeConfig.readFile(getConfigFile());
    }

    private void rollBackCluster() {
        assertThat(runCommand("cluster", "rollback", "--dir=" + directory.resolve("out")))
                .isEmpty();
    }

    private String rollBackNode() {
        return runCommand("rollback", "--config=" + getConfigFile());
    }

    /** Returns the standard error, which is empty if and only if the command succeeded. */
    private static String runCommand(String... arguments) {
        var errors = new StringWriter();
        int exitCode = Main.createCommandLine().setErr(new PrintWriter(errors)).execute(arguments);
        assertThat(exitCode).as("%s", errors).isEqualTo(errors.toString().isEmpty() ? 0 : 1);
        return errors.toString();
    }
}
