package wold.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import wold.node.backup.BackupReport;
import wold.tools.cluster.ClusterStatus;
import wold.tools.location.FaultyProxy;
import wold.tools.location.S3Server;

class RunnerFailoverTest extends RunnerTestBase {
    @Test
    void archivesToABucketWithoutAGapThroughAnOutageOfItAndTheLossOfTheRunnersNode() throws Exception {
        try (var server = new S3Server(Files.createDirectory(directory.resolve("s3")));
                var proxy = new FaultyProxy(server.getPort())) {
            runCommand(
                            "backups configure --cluster %s s3://%s/wold %s",
                            cluster.getClusterFilePath(), S3Server.BUCKET, S3Server.formatOptions(proxy.getPort()))
                    .requireSuccess();
            createTable("accounts");
            putItem("accounts", "1-base");
            enableRecovery("accounts");
            double earliestSeconds = describeRecovery("accounts")
                    .path("EarliestRestorableDateTime")
                    .asDouble();

            proxy.setReachable(false);
            putItem("accounts", "2-outage");
            waitUntil("the report of the outage", () -> fetchReport().needsOperator());
            assertThat(describeRecovery("accounts").path("FailureMessage").asString())
                    .contains("s3://" + S3Server.BUCKET + "/wold/archive");
            proxy.setReachable(true);
            waitUntil("the end of the outage", () -> !fetchReport().needsOperator());

            String killedName = fetchReport().runnerName();
            ProcessHandle runner = ProcessHandle.of(
                            cluster.getClusterFile().getNode(killedName).pid())
                    .orElseThrow()
                    .children()
                    .findFirst()
                    .orElseThrow();
            cluster.killNode(killedName);
            waitUntil("the end of the runner", () -> runner.info().command().isEmpty());
            putItem("accounts", "3-failover");
            String time = awaitRestorableTime("accounts");
            assertThat(fetchReport().runnerName()).isNotEqualTo(killedName);
            putItem("accounts", "4-later");
            callOperation(
                    "RestoreTableToPointInTime",
                    "{'SourceTableName':'accounts','TargetTableName':'copy','RestoreDateTime':%s}",
                    time);
            awaitTable("copy");

            assertThat(scanIds("copy")).containsExactly("1-base", "2-outage", "3-failover");
            assertThat(describeRecovery("accounts")
                            .path("EarliestRestorableDateTime")
                            .asDouble())
                    .isEqualTo(earliestSeconds);
            runCommand(
                            "restore --cluster %s --input s3://%s/wold/archive --to-time latest --table accounts:latest --key-file %s %s",
                            cluster.getClusterFilePath(),
                            S3Server.BUCKET,
                            cluster.getClusterFilePath().resolveSibling("backup.key"),
                            S3Server.formatOptions(server.getPort()))
                    .requireSuccess();
            assertThat(scanIds("latest")).containsExactly("1-base", "2-outage", "3-failover", "4-later");
        }
    }

    private BackupReport fetchReport() {
        return ClusterStatus.fetchStatus(client).findBackupReport().orElseThrow();
    }
}
