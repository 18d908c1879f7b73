package wold.tools.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import wold.node.config.Resources;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.FreePorts;

@Timeout(120)
class DevCommandTest {
    @TempDir
    Path directory;

    private Process process;

    @AfterEach
    void killProcess() throws InterruptedException {
        process.destroyForcibly().waitFor();
    }

    @Test
    void servesWithThePrintedSettingsAndDeletesItsData() throws Exception {
        startProcess(0);
        Map<String, String> settings = process.inputReader()
                .lines()
                .takeWhile(line -> !line.startsWith("# Ready"))
                .map(line -> line.split("=", 2))
                .collect(Collectors.toMap(fields -> fields[0], fields -> fields[1]));
        assertThat(settings)
                .containsEntry("AWS_ACCESS_KEY_ID", "wold")
                .containsEntry("AWS_SECRET_ACCESS_KEY", "wold-development");
        ClusterFile file = ClusterFile.read(Path.of(settings.get("WOLD_CLUSTER_FILE")));
        assertThat(file.nodes())
                .extracting(ClusterFile.Node::endpoint)
                .startsWith(settings.get("AWS_ENDPOINT_URL"))
                .allMatch(endpoint -> endpoint.startsWith("http://127.0.0.1:"));

        try (var client = new AdminClient(file)) {
            client.callCluster(
                    "CreateTable",
                    Map.of(
                            "TableName",
                            "accounts",
                            "BillingMode",
                            "PAY_PER_REQUEST",
                            "KeySchema",
                            List.of(Map.of("AttributeName", "id", "KeyType", "HASH")),
                            "AttributeDefinitions",
                            List.of(Map.of("AttributeName", "id", "AttributeType", "S"))));
            putAccount(client, "first");
            assertThatThrownBy(() -> putAccount(client, "second")).hasMessageContaining("IdempotentParameterMismatch");
            assertThat(client.callCluster("Scan", Map.of("TableName", "accounts"))
                            .findValuesAsString("S"))
                    .containsExactly("first");
        }
        assertThat(process.descendants()).isEmpty();

        process.destroy();
        assertThat(process.waitFor()).isZero();
        assertThat(directory).isDirectoryNotContaining("glob:**/wold-dev*");
    }

    @Test
    void reportsAPortThatIsInUse() throws Exception {
        int port = FreePorts.findRange(2);
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            startProcess(port);
            assertThat(process.errorReader().readAllAsString()).contains("cannot listen on port " + port);
            assertThat(process.waitFor()).isOne();
        }
        assertThat(directory).isDirectoryNotContaining("glob:**/wold-dev*");
    }

    private static void putAccount(AdminClient client, String id) {
        var put = Map.of("TableName", "accounts", "Item", Map.of("id", Map.of("S", id)));
        client.callCluster(
                "TransactWriteItems",
                Map.of("ClientRequestToken", "order-1", "TransactItems", List.of(Map.of("Put", put))));
    }

    private void startProcess(int port) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(Resources.COMMON_JVM_OPTIONS);
        command.addAll(List.of(
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                "wold.tools.Main",
                "dev",
                "--port=" + port));
        process = new ProcessBuilder(command).start();
    }
}
