package wold.tools.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.tools.Main;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.FreePorts;
import wold.tools.cluster.LocalCluster;
import wold.tools.cluster.LocalClusterTest;

class TableCommandTest {
    private final StringWriter errors = new StringWriter();

    @Test
    void changesATableWhileANodeIsDownAndNamesBadArguments(@TempDir Path directory) {
        try (LocalCluster cluster =
                        LocalCluster.start(directory, LocalClusterTest.OPTIONS.withBasePort(FreePorts.findRange(6)));
                var client = new AdminClient(cluster.getClusterFile())) {
            client.callCluster(
                    "CreateTable",
                    Map.of(
                            "TableName",
                            "counters",
                            "KeySchema",
                            List.of(Map.of("AttributeName", "id", "KeyType", "HASH")),
                            "AttributeDefinitions",
                            List.of(Map.of("AttributeName", "id", "AttributeType", "S"))));
            assertThat(getConflictMode(client)).isEqualTo("EXCLUSIVE");

            assertThat(setConflictMode(cluster, "counters", "Pipelined")).isZero();
            client.callCluster("UpdateTable", Map.of("TableName", "counters", "DeletionProtectionEnabled", true));
            assertThat(setConflictMode(cluster, "missing", "exclusive")).isEqualTo(1);
            assertThat(setConflictMode(cluster, "counters", "shared")).isEqualTo(2);
            assertThat(errors.toString()).contains("ResourceNotFoundException", "but was 'shared'");
            assertThat(getConflictMode(client)).isEqualTo("PIPELINED");

            cluster.killNode("c0");
            assertThat(setConflictMode(cluster, "counters", "exclusive")).isZero();
            assertThat(getConflictMode(client)).isEqualTo("EXCLUSIVE");

            assertUndeletionAndPurge(cluster, client);
        }
    }

    private void assertUndeletionAndPurge(LocalCluster cluster, AdminClient client) {
        Map<String, String> table = Map.of("TableName", "counters");
        client.callCluster("UpdateTable", Map.of("TableName", "counters", "DeletionProtectionEnabled", false));
        client.callCluster("PutItem", Map.of("TableName", "counters", "Item", Map.of("id", Map.of("S", "a"))));
        assertThat(runCommand(cluster, "purge", "counters")).isEqualTo(1);
        client.callCluster("DeleteTable", table);
        assertThat(runCommand(cluster, "undelete", "counters")).isZero();
        assertThat(client.callCluster("Scan", table).path("Count").asInt()).isOne();

        client.callCluster("DeleteTable", table);
        assertThat(runCommand(cluster, "purge", "counters")).isZero();
        assertThat(runCommand(cluster, "undelete", "counters")).isEqualTo(1);
        assertThat(errors.toString()).contains("there is no deleted table counters");
    }

    private int runCommand(LocalCluster cluster, String command, String tableName) {
        return Main.createCommandLine()
                .setErr(new PrintWriter(errors, true))
                .execute("table", command, "--cluster=" + cluster.getClusterFilePath(), tableName);
    }

    private int setConflictMode(LocalCluster cluster, String tableName, String mode) {
        return Main.createCommandLine()
                .setErr(new PrintWriter(errors, true))
                .execute("table", "set-conflict-mode", "--cluster=" + cluster.getClusterFilePath(), tableName, mode);
    }

    private static String getConflictMode(AdminClient client) {
        return client.callCluster("DescribeTable", Map.of("TableName", "counters"))
                .at("/Table/ConflictMode")
                .stringValue();
    }
}
