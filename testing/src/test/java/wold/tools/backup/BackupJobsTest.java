package wold.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;
import wold.tools.encryption.FileCipher;
import wold.tools.location.FileLocation;
import wold.tools.location.Location;

/** DynamoDB's operations, with the default destination of a local cluster. */
class BackupJobsTest extends RunnerTestBase {
    @Test
    void restoresAndDeletesAnEncryptedBackup() throws IOException {
        callOperation("CreateTable", """
                {'TableName':'members','KeySchema':[{'AttributeName':'id','KeyType':'HASH'}],'DeletionProtectionEnabled':true,
                 'AttributeDefinitions':[{'AttributeName':'id','AttributeType':'S'},{'AttributeName':'tier','AttributeType':'S'}],
                 'GlobalSecondaryIndexes':[{'IndexName':'by_tier','KeySchema':[{'AttributeName':'tier','KeyType':'HASH'}],
                 'Projection':{'ProjectionType':'ALL'}}]}""");
        putItem("members", "before");
        String arn = callOperation("CreateBackup", "{'TableName':'members','BackupName':'monday'}")
                .findPath("BackupArn")
                .asString();
        waitUntil(
                "the backups",
                () -> !callOperation("ListBackups", "{}").toString().contains("CREATING"));
        putItem("members", "after");
        List<Location> dataFiles = locateDestination().resolve("on-demand").listFiles().stream()
                .filter(file -> file.getName().endsWith(".json.gz"))
                .toList();
        assertThat(dataFiles)
                .isNotEmpty()
                .allSatisfy(file -> assertThat(FileCipher.readKeyId(file)).isNotNull());

        String restore = "{'BackupArn':'" + arn + "','TargetTableName':'%s'%s}";
        assertThat(sendRequest(client, "RestoreTableFromBackup", restore.formatted("members", ""))
                        .getErrorType())
                .isEqualTo("TableAlreadyExistsException");
        checkRights(restore.formatted("denied", ""), arn);
        sendRequest(client, "RestoreTableFromBackup", restore.formatted("indexed", ""))
                .requireSuccess();
        sendRequest(client, "RestoreTableFromBackup", restore.formatted("plain", ",'GlobalSecondaryIndexOverride':[]"))
                .requireSuccess();

        assertThat(awaitTable("plain").has("GlobalSecondaryIndexes")).isFalse();
        assertThat(awaitTable("indexed").path("DeletionProtectionEnabled").asBoolean())
                .isFalse();
        assertThat(callOperation("Scan", "{'TableName':'indexed','IndexName':'by_tier'}")
                        .findValuesAsString("S"))
                .containsExactlyInAnyOrder("before", "gold");
        JsonNode summary = describeTable("plain").path("RestoreSummary");
        assertThat(summary.path("SourceBackupArn").asString()).isEqualTo(arn);
        assertThat(arn).startsWith(summary.path("SourceTableArn").asString() + "/backup/");
        assertThat(summary.path("RestoreDateTime"))
                .isEqualTo(callOperation("DescribeBackup", "{'BackupArn':'%s'}", arn)
                        .findPath("BackupCreationDateTime"));
        callOperation("DeleteBackup", "{'BackupArn':'%s'}", arn);
        assertThat(sendRequest("DescribeBackup", "{'BackupArn':'%s'}", arn).getErrorType())
                .isEqualTo("BackupNotFoundException");
        waitUntil("the deletion", () -> dataFiles.stream().noneMatch(Location::exists));
    }

    @Test
    void exportsATimeAndImportsItAfterTheWaitForTokens() throws Exception {
        createTable("ledger");
        enableRecovery("ledger");
        putItem("ledger", "january");
        String time = awaitRestorableTime("ledger");
        putItem("ledger", "february");
        String export = "{'TableArn':'ledger','S3Bucket':'finance','S3Prefix':'%s','ClientToken':'t','ExportTime':"
                + time + "}";
        assertThat(sendRequest(client, "ExportTableToPointInTime", export.formatted("../archive"))
                        .getErrorType())
                .isEqualTo("ValidationException");
        String arn = sendRequest(client, "ExportTableToPointInTime", export.formatted("month"))
                .parseBody()
                .findPath("ExportArn")
                .asString();
        assertThat(sendRequest(client, "ExportTableToPointInTime", export.formatted("other"))
                        .getErrorType())
                .isEqualTo("ExportConflictException");
        JsonNode exported = awaitEnd("Export", arn);
        assertThat(exported.path("ItemCount").asInt()).isOne();
        String dataPrefix = exported.path("ExportManifest").asString().replace("manifest-summary.json", "data/");

        String waitingArn = startImport(dataPrefix, "GZIP", "cancelled");
        waitUntil(
                "the wait for tokens",
                () -> describeJob("Import", waitingArn)
                        .path("StatusMessage")
                        .asString("")
                        .contains("may still resend"));
        assertThat(listTables()).contains("cancelled");
        assertThat(sendRequest(
                                "CreateTable",
                                "{'TableName':'cancelled','KeySchema':[{'AttributeName':'id','KeyType':'HASH'}],'AttributeDefinitions':[{'AttributeName':'id','AttributeType':'S'}]}")
                        .getErrorType())
                .isEqualTo("ResourceInUseException");
        callOperation("DeleteTable", "{'TableName':'cancelled'}");
        waitUntil("the cancellation", () -> listTables().stream().noneMatch(name -> name.startsWith("cancelled")));

        // The new configuration ends the runner's epoch, so a successor resumes the import.
        Files.writeString(
                locateDestination().path().resolve("buckets/finance/duplicates.json"),
                "{\"Item\":{\"id\":{\"S\":\"a\"}}}\n".repeat(2));
        String resumedArn = startImport(dataPrefix, "GZIP", "imported");
        waitUntil(
                "a staging table",
                () -> listTables().stream().anyMatch(name -> name.startsWith("imported.restoring-")));
        runCommand("backups configure --cluster %s backups --skip-token-wait", cluster.getClusterFilePath())
                .requireSuccess();
        String failingArn = startImport("dupl", "NONE", "failed");

        assertThat(awaitEnd("Import", resumedArn).path("ImportedItemCount").asInt())
                .isOne();
        assertThat(scanIds("imported")).containsExactly("january");
        assertThat(describeTable("imported").path("RestoreSummary").has("RestoreDateTime"))
                .isFalse();
        assertThat(awaitEnd("Import", failingArn).path("FailureMessage").asString())
                .contains("duplicates.json");
        assertThat(listTables()).noneMatch(name -> name.startsWith("failed") || name.contains(".restoring"));
        JsonNode firstPage = callOperation("ListImports", "{'PageSize':1}");
        assertThat(Stream.of(firstPage, callOperation("ListImports", "{'NextToken':%s}", firstPage.get("NextToken")))
                        .flatMap(page -> page.findValuesAsString("ImportArn").stream()))
                .containsExactly(resumedArn, failingArn);
    }

    /** A restore lets its caller read the source's items, and create a table. */
    private void checkRights(String restore, String backupArn) {
        for (String options : List.of(
                "'Rights':['read','admin','backup','create-backup']",
                "'Rights':['restore-backup'],'TableNames':['members']",
                "'Rights':['all'],'TableNames':['denied']")) {
            JsonNode key = callOperation("CreateAccessKey", "{%s}", options);
            ClusterFile file = client.getClusterFile();
            try (var limited = new AdminClient(new ClusterFile(
                    key.path("AccessKeyId").asString(),
                    key.path("SecretAccessKey").asString(),
                    file.region(),
                    file.caFile(),
                    null,
                    file.nodes(),
                    List.of()))) {
                assertThat(Stream.of(
                                sendRequest(limited, "RestoreTableFromBackup", restore),
                                sendRequest(limited, "DeleteBackup", "{'BackupArn':'" + backupArn + "'}"),
                                sendRequest(
                                        limited,
                                        "ImportTable",
                                        "{'S3BucketSource':{'S3Bucket':'finance'},'InputFormat':'DYNAMODB_JSON','TableCreationParameters':{'TableName':'denied','KeySchema':[{'AttributeName':'id','KeyType':'HASH'}],'AttributeDefinitions':[{'AttributeName':'id','AttributeType':'S'}]}}"),
                                sendRequest(limited, "UpdateBackupRunner", "{'Action':'REPORT','Failure':''}")))
                        .extracting(AdminClient.Response::getErrorType)
                        .containsOnly("AccessDeniedException");
                assertThat(sendRequest(limited, "ListBackups", "{}").parseBody().findValuesAsString("BackupArn"))
                        .matches(arns -> arns.contains(backupArn) != options.contains("denied"));
            }
        }
    }

    private String startImport(String prefix, String compression, String tableName) {
        return callOperation("ImportTable", """
            {'S3BucketSource':{'S3Bucket':'finance','S3KeyPrefix':'%s'},'InputFormat':'DYNAMODB_JSON','InputCompressionType':'%s',
             'ClientToken':'%s','TableCreationParameters':{'TableName':'%3$s','KeySchema':[{'AttributeName':'id','KeyType':'HASH'}],
             'AttributeDefinitions':[{'AttributeName':'id','AttributeType':'S'}]}}""", prefix, compression, tableName)
                .findPath("ImportArn")
                .asString();
    }

    /** {@code kind} is Export or Import. */
    private JsonNode describeJob(String kind, String arn) {
        return callOperation("Describe" + kind, "{'%sArn':'%s'}", kind, arn)
                .values()
                .iterator()
                .next();
    }

    private JsonNode awaitEnd(String kind, String arn) {
        waitUntil(arn, () -> describeJob(kind, arn).has("EndTime"));
        return describeJob(kind, arn);
    }

    private FileLocation locateDestination() {
        return new FileLocation(cluster.getClusterFilePath().resolveSibling("backups"));
    }
}
