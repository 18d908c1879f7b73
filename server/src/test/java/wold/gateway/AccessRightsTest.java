package wold.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import wold.gateway.api.OperationNames;
import wold.metadata.AccessKey;
import wold.metadata.rights.Right;
import wold.metadata.rights.Rights;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;

class AccessRightsTest {
    private static final String DENIED = "AccessDeniedException";
    private static final String ARN_PREFIX = "arn:aws:dynamodb:wold-1:000000000000:table/";
    private static final String TABLE_RIGHTS =
            "get query scan stream put update delete condition-check backup manage-tables update-continuous-backups create-backup delete-backup restore-backup restore-to-time export-table import-table";

    /** More than a loop needs to learn a request's pattern. */
    private static final int REPEAT_COUNT = 200;

    /** Each operation, the rights of which any one admits it, and a request. {@code @T} is its table. */
    private static final String DECISIONS = """
            TransactWriteItems | put update delete condition-check | {'TransactItems':[{'Put':{@NAME,@ITEM}}]}
            PutItem | put | {@NAME,@ITEM}
            UpdateItem | update | {@NAME,@KEY}
            DeleteItem | delete | {@NAME,@KEY}
            BatchWriteItem | put delete | {'RequestItems':{'@T':[{'PutRequest':{@ITEM}}]}}
            CancelTransaction | cancel-transaction | {}
            DescribeTransaction | describe-transaction | {}
            GetItem | get | {@NAME,@KEY}
            TransactGetItems | get | {'TransactItems':[{'Get':{@NAME,@KEY}}]}
            BatchGetItem | get | {'RequestItems':{'@T':{'Keys':[{'member_id':{'S':'m'}}]}}}
            Query | query | {@NAME,'KeyConditionExpression':'member_id = :m','ExpressionAttributeValues':{':m':{'S':'m'}}}
            Scan | scan | {@NAME,'IndexName':'by-time'}
            GetRecords | stream | {}
            GetShardIterator | stream | {'StreamArn':'@ARN/stream/x','ShardId':'s','ShardIteratorType':'LATEST'}
            DescribeStream | * | {'StreamArn':'@ARN/stream/x'}
            ListStreams | * | {}
            UpdateStreamRetention | manage-cluster | {}
            DescribeTable | * | {@NAME}
            ListTables | * | {}
            DescribeTimeToLive | * | {@NAME}
            DescribeContinuousBackups | * | {@NAME}
            ListTagsOfResource | * | {'ResourceArn':'@ARN'}
            ListDeletedTables | * | {}
            TagResource | manage-tables | {'ResourceArn':'@ARN','Tags':[{'Key':'a','Value':'b'}]}
            UntagResource | manage-tables | {'ResourceArn':'@ARN','TagKeys':['a']}
            CreateTable | manage-tables | {@NAME}
            UpdateTable | manage-tables | {@NAME,'DeletionProtectionEnabled':true}
            DeleteTable | manage-tables | {@NAME,@ID}
            UndeleteTable | manage-tables | {@NAME}
            PurgeTable | manage-tables | {@NAME}
            UpdateTimeToLive | manage-tables | {@NAME,'TimeToLiveSpecification':{'Enabled':true,'AttributeName':'t'}}
            PublishTables | manage-tables | {'Tables':[{'StagingTableName':'merchants',@NAME}]}
            ResetDateFloor | manage-cluster | {}
            UpdateContinuousBackups | update-continuous-backups | {@NAME,'PointInTimeRecoverySpecification':{'PointInTimeRecoveryEnabled':true}}
            CreateBackup | create-backup | {@NAME,'BackupName':'first'}
            DescribeBackup | * | {'BackupArn':'@ARN/backup/1'}
            ListBackups | * | {@NAME}
            DeleteBackup | delete-backup | {'BackupArn':'@ARN/backup/1'}
            RestoreTableFromBackup | restore-backup | {'BackupArn':'@ARN/backup/1','TargetTableName':'merchants'}
            RestoreTableToPointInTime | restore-to-time | {'SourceTableName':'@T','TargetTableName':'merchants','UseLatestRestorableTime':true}
            ExportTableToPointInTime | export-table | {'TableArn':'@ARN','S3Bucket':'bucket'}
            DescribeExport | * | {'ExportArn':'@ARN/export/1'}
            ListExports | * | {'TableArn':'@ARN'}
            ImportTable | import-table | {}
            DescribeImport | * | {'ImportArn':'@ARN/import/1'}
            ListImports | * | {'TableArn':'@ARN'}
            ConfigureBackups | manage-cluster | {}
            DescribeBackupJobs | manage-cluster | {}
            UpdateBackupRunner | manage-cluster | {}
            FenceTimestamps | backup | {}
            DescribeArchive | backup | {'Unknown':1}
            UpdateArchive | backup | {}
            CreateAccessKey | manage-keys | {}
            ListAccessKeys | manage-keys | {}
            DeleteAccessKey | manage-keys | {}
            """;

    private final GatewayFixture fixture = new GatewayFixture();

    record Decision(String operation, List<String> rights, String body) {}

    static Stream<Decision> listDecisions() {
        return DECISIONS
                .lines()
                .map(line -> line.split(" \\| "))
                .map(columns ->
                        new Decision(columns[0], splitWords(columns[1].replace("*", TABLE_RIGHTS)), columns[2]));
    }

    static Stream<Decision> listTableDecisions() {
        return listDecisions().filter(decision -> decision.body().contains("@"));
    }

    @Test
    void letsOnlyAKeyThatMayReadBackupsChooseTheirDestination() {
        String body =
                "{'Destination':'d','S3Endpoint':'','S3Region':'','IsEncrypted':false,'Buckets':[],'NodeNames':[],"
                        + "'WorkDirectory':'','BaseIntervalSeconds':0,'MaxMibPerSecond':-1,'SkipsTokenWait':false}";
        useKey("admin");
        assertThat(isDenied("ConfigureBackups", body)).isTrue();
        useKey("admin backup");
        assertThat(isDenied("ConfigureBackups", body)).isFalse();
    }

    @Test
    void grantsTheRightsOfBackupJobsToTheGroupAllOfEarlierReleases() {
        int earlierMask = (1 << Right.UPDATE_CONTINUOUS_BACKUPS.ordinal()) - 1;

        assertThat(new Rights(earlierMask, Set.of()).coversRights(Rights.ALL)).isTrue();
        assertThat(Rights.parseNames(List.of("admin", "read", "backup"), Set.of())
                        .hasRight(Right.EXPORT_TABLE))
                .isFalse();
    }

    @Test
    void permitsAnImportOnlyToAKeyOfAllTables() {
        String body = "{'TableCreationParameters':{'TableName':'copy'}}";
        useKey("all", "copy");
        assertThat(isDenied("ImportTable", body)).isTrue();
        useKey("import-table");
        assertThat(isDenied("ImportTable", body)).isFalse();
    }

    @Test
    void hasDecisionForEveryOperation() {
        assertThat(listDecisions().map(Decision::operation))
                .containsExactlyInAnyOrderElementsOf(OperationNames.listNames());
    }

    @ParameterizedTest
    @MethodSource("listDecisions")
    void admitsOperationOnlyWithItsRights(Decision decision) {
        assertThat(Rights.ALL.listNames().stream().filter(right -> {
                    useKey(right);
                    return !isDenied(decision.operation(), "{'Unsupported':1}");
                }))
                .containsExactlyInAnyOrderElementsOf(decision.rights());
    }

    @ParameterizedTest
    @MethodSource("listTableDecisions")
    void deniesOtherTableByNameAndArnBeforeAndAfterPatternIsLearned(Decision decision) {
        for (String table : List.of("accounts", ARN_PREFIX + "accounts")) {
            String body = decision.body().replace("@NAME", "'TableName':'@T'").replace("@T", table);
            useKey("all", "merchants");
            assertThat(isDenied(decision.operation(), body)).isTrue();
            useKey("all", "merchants", "accounts");
            repeatPermittedRequest(decision.operation(), body);
            useKey("all", "merchants");
            assertThat(isDenied(decision.operation(), body)).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            put | TransactWriteItems | {'TransactItems':[{'Put':{@NAME,@ITEM}}]}
            update | TransactWriteItems | {'TransactItems':[{'Update':{@NAME,@KEY,'UpdateExpression':'REMOVE a'}}]}
            delete | TransactWriteItems | {'TransactItems':[{'Delete':{@NAME,@KEY}}]}
            delete | TransactWriteItems | {'ClientRequestToken':'t','TransactItems':[{'Delete':{'TableName':'absent',@KEY}}]}
            condition-check | TransactWriteItems | {'TransactItems':[{'ConditionCheck':{@NAME,@KEY,@CONDITION}}]}
            get | TransactWriteItems | {'ClientRequestToken':'t','TransactItems':[{'Put':{@NAME,@ITEM,@CONDITION,@ON_FAILURE}}]}
            put | BatchWriteItem | {'RequestItems':{'accounts':[{'PutRequest':{@ITEM}}]}}
            delete | BatchWriteItem | {'RequestItems':{'accounts':[{'DeleteRequest':{@KEY}}]}}
            get | PutItem | {@NAME,@ITEM,'ReturnValues':'ALL_OLD'}
            get | PutItem | {@NAME,@ITEM,@CONDITION,@ON_FAILURE}
            get | DeleteItem | {@NAME,@KEY,'ReturnValues':'ALL_OLD'}
            get | UpdateItem | {@NAME,@KEY,'ReturnValues':'ALL_NEW'}
            get | UpdateItem | {@NAME,@KEY,'UpdateExpression':'REMOVE a','ReturnValues':'UPDATED_OLD'}
            get | UpdateItem | {@NAME,@KEY,'UpdateExpression':'SET a = b','ReturnValues':'UPDATED_NEW'}
            """)
    void requiresRightOfEachActionAndReturnValue(String right, String operation, String body) {
        String otherRights = TABLE_RIGHTS.replace(right + " ", "");
        useKey(otherRights);
        assertThat(isDenied(operation, body)).isTrue();
        useKey(TABLE_RIGHTS);
        repeatPermittedRequest(operation, body);
        useKey(otherRights);
        assertThat(sendRequest(operation, body).getText()).contains(DENIED, "needs the right " + right);
    }

    @Test
    void appliesNothingOfDeniedRequestAndLeavesItsTokenUnused() {
        String merchant = "'Item':{'merchant_id':{'S':'m'}}";
        useKey("data", "accounts");
        assertThat(isDenied(
                        "TransactWriteItems",
                        "{'ClientRequestToken':'t','TransactItems':[{'Put':{@NAME,@ITEM}},{'Put':{'TableName':'merchants',"
                                + merchant + "}}]}"))
                .isTrue();
        assertThat(isDenied(
                        "BatchWriteItem",
                        "{'RequestItems':{'accounts':[{'PutRequest':{@ITEM}}],'merchants':[{'PutRequest':{" + merchant
                                + "}}]}}"))
                .isTrue();
        useKey("data");
        assertThat(sendRequest("GetItem", "{@NAME,@KEY}").getText()).isEqualTo("{}");
        assertThat(sendRequest("DescribeTransaction", "{'ClientRequestToken':'t'}")
                        .getText())
                .contains("NOT_FOUND");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DescribeTransaction", "CancelTransaction"})
    void showsTheMessagesOfACancellationToALimitedKey(String operation) {
        useKey("describe-transaction cancel-transaction");
        var violation = new Reason(Reason.Code.DUPLICATE_KEY, "by_email".getBytes(StandardCharsets.UTF_8));
        fixture.database.scriptedResults.add(
                new Result.Cancelled(List.of(violation, Reason.createInvalid("too deep")), -1));

        assertThat(sendRequest(operation, "{'ClientRequestToken':'t'}").getText())
                .contains("CANCELLED", "UniqueIndexViolation", "by_email", "too deep");
    }

    @Test
    void showsItemOfCancellationOnlyToKeyThatCanGetIt() {
        String transaction =
                "{'ClientRequestToken':'t','TransactItems':[{'Delete':{@NAME,@KEY,@CONDITION,@ON_FAILURE}}]}";
        sendRequest("PutItem", "{@NAME,@ITEM}");
        fixture.database.replaysCancellations = true;
        assertThat(sendRequest("TransactWriteItems", transaction).getText()).contains("private");
        for (String operation : List.of("DescribeTransaction", "CancelTransaction")) {
            String body = "{'ClientRequestToken':'t'}";
            useKey("data");
            assertThat(sendRequest(operation, body).getText()).contains("private");
            useKey("data", "merchants");
            assertThat(isDenied(operation, body)).isTrue();
            useKey("data describe-transaction cancel-transaction", "merchants");
            assertThat(sendRequest(operation, body).getText())
                    .contains("CANCELLED")
                    .doesNotContain("private");
            useKey("describe-transaction cancel-transaction");
            assertThat(sendRequest(operation, body).getText())
                    .contains("CANCELLED")
                    .doesNotContain("private");
        }
        fixture.catalog.storedTables.remove("accounts");
        useKey("data");
        assertThat(sendRequest("TransactWriteItems", transaction).getText()).contains("private");
        useKey("data", "merchants");
        assertThat(isDenied("TransactWriteItems", transaction)).isTrue();
    }

    @Test
    void givesKeysOfEarlierReleasesTheirGroups() {
        assertThat(Rights.createFromFlags(true, true, false)).isEqualTo(Rights.ALL);
        assertThat(Rights.createFromFlags(false, true, false)).isEqualTo(Rights.ADMIN);
        assertThat(Rights.createFromFlags(true, false, false)).isEqualTo(Rights.DATA);
        assertThat(Rights.createFromFlags(true, false, true)).isEqualTo(Rights.READ);
    }

    @Test
    void listsOnlyTablesOfKey() {
        useKey("get", "events");
        for (String body : List.of("{}", "{'Limit':1,'ExclusiveStartTableName':'aaa'}")) {
            assertThat(sendRequest("ListTables", body).getJson())
                    .isEqualTo(GatewayFixture.parseJson("{'TableNames':['events']}"));
        }
    }

    @Test
    void limitedKeyManagesOnlyKeysWithinItsLimits() {
        useKey("manage-keys get put", "accounts");
        for (String body : List.of(
                "{}",
                "{'Rights':['get']}",
                "{'Rights':['get'],'TableNames':['events']}",
                "{'Rights':['scan'],'TableNames':['accounts']}")) {
            assertThat(isDenied("CreateAccessKey", body)).as(body).isTrue();
        }
        String id = createKey("{'Rights':['get'],'TableNames':['@ARN']}").id();
        assertThat(sendRequest("ListAccessKeys", "{}").getText()).contains(id).doesNotContain("ROOT");
        assertThat(isDenied("DeleteAccessKey", "{'AccessKeyId':'ROOT'}")).isTrue();
        sendRequest("DeleteAccessKey", "{'AccessKeyId':'" + id + "'}");
        assertThat(fixture.catalog.storedKeys).containsKey("ROOT").doesNotContainKey(id);
    }

    @Test
    void expiringKeyStopsWorkingAndCreatesNoLongerLivedKey() {
        Instant expiry = Instant.ofEpochMilli(fixture.getWallMillis()).plusSeconds(60);
        fixture.accessKey = createKey("{'Rights':['all'],'ExpiryTime':'" + expiry + "'}");
        assertThat(isDenied("CreateAccessKey", "{}")).isTrue();
        assertThat(isDenied("CreateAccessKey", "{'ExpiryTime':'" + expiry.plusSeconds(1) + "'}"))
                .isTrue();
        assertThat(createKey("{'ExpiryTime':'" + expiry + "'}").expiryMillis()).isEqualTo(expiry.toEpochMilli());
        fixture.nanos += TimeUnit.SECONDS.toNanos(60);
        assertThat(sendRequest("GetItem", "{@NAME,@KEY}").getText())
                .contains("UnrecognizedClientException", "expired at " + expiry);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'Rights':['fly']} | Unknown right
            {'Rights':[]} | length
            {'TableNames':[]} | length
            {'TableNames':['acc*']} | pattern
            {'Rights':['get'],'DataRights':true} | cannot be combined
            {'Rights':['manage-cluster'],'TableNames':['accounts']} | cannot be limited
            {'ExpiryTime':'tomorrow'} | must have the form
            {'ExpiryTime':'1970-01-01T00:00:00Z'} | must be between
            {'Name':'a\\nb'} | control characters
            """)
    void rejectsInvalidKey(String body, String expectedMessage) {
        assertThat(sendRequest("CreateAccessKey", body).getText()).contains("ValidationException", expectedMessage);
        assertThat(fixture.catalog.storedKeys).containsOnlyKeys("ROOT");
    }

    /** Release 0.5.0 stored the masks 0xd0f for the group read, and 0x40f if it was limited to tables. */
    @Test
    void deniesBackupsToTheGroupReadOfEveryRelease() {
        for (Rights rights : List.of(
                Rights.parseNames(List.of("read"), Set.of()),
                Rights.parseNames(List.of("read"), Set.of("accounts")),
                Rights.createFromFlags(true, false, true),
                new Rights(0xd0f, Set.of()),
                new Rights(0x40f, Set.of("accounts")))) {
            fixture.accessKey = new AccessKey("READER", "secret", rights);
            fixture.catalog.addAccessKey(fixture.accessKey, _ -> {});

            assertThat(isDenied("UpdateArchive", "{}")).as("%s", rights).isTrue();
            assertThat(isDenied("FenceTimestamps", "{}")).as("%s", rights).isTrue();
            assertThat(isDenied("GetItem", "{@NAME,@KEY}")).as("%s", rights).isFalse();
            assertThat(rights.listNames()).doesNotContain("backup");
            assertThat(rights.coversRights(Rights.parseNames(List.of("backup"), rights.tableNames())))
                    .isFalse();
        }
    }

    @Test
    void grantsBackupsThatAreNamedBesideTheGroupRead() {
        for (String members : List.of("", ",'TableNames':['accounts']")) {
            JsonNode key = sendRequest("CreateAccessKey", "{'Rights':['read','backup']" + members + "}")
                    .getJson();
            assertThat(key.toString()).contains("\"backup\"", "\"ReadOnly\":false");
        }
        useKey("read backup");
        assertThat(isDenied("UpdateArchive", "{}")).isFalse();
        assertThat(Rights.ALL.coversRights(fixture.accessKey.rights())).isTrue();
    }

    @Test
    void describesReadKeyWithoutDataRights() {
        JsonNode key = sendRequest("CreateAccessKey", "{'ReadOnly':true,'Name':'reports'}")
                .getJson();
        assertThat(key.toString())
                .contains("\"DataRights\":false", "\"ReadOnly\":true", "\"Name\":\"reports\"")
                .doesNotContain("LastUseTime");
        assertThat(Instant.parse(key.get("CreationTime").asString()).toEpochMilli())
                .isEqualTo(fixture.getWallMillis());
    }

    @Test
    void recordsUseWithinAnHourAndAtMostTwiceAnHour() {
        for (int minute = 0; minute < 600; minute++) {
            fixture.accessKey = fixture.catalog.getAccessKey("ROOT");
            sendRequest("GetItem", "{@NAME,@KEY}");
            fixture.api.tick();
            assertThat(fixture.getWallMillis()
                            - fixture.catalog.getAccessKey("ROOT").lastUseMillis())
                    .isBetween(0L, TimeUnit.HOURS.toMillis(1));
            // The request's copy of the key is now outdated, and must stay valid.
            assertThat(sendRequest("ListTables", "{}").response().status()).isEqualTo(200);
            fixture.nanos += TimeUnit.MINUTES.toNanos(1);
        }
        assertThat(fixture.catalog.keyUseCommandCount).isBetween(10, 20);
    }

    private void useKey(String rightNames, String... tableNames) {
        fixture.accessKey =
                new AccessKey("LIMITED", "secret", Rights.parseNames(splitWords(rightNames), Set.of(tableNames)));
        fixture.catalog.addAccessKey(fixture.accessKey, _ -> {});
    }

    private AccessKey createKey(String body) {
        return fixture.catalog.getAccessKey(sendRequest("CreateAccessKey", body)
                .getJson()
                .required("AccessKeyId")
                .asString());
    }

    private void repeatPermittedRequest(String operation, String body) {
        for (int count = 0; count < REPEAT_COUNT; count++) {
            assertThat(isDenied(operation, body)).isFalse();
        }
    }

    private boolean isDenied(String operation, String body) {
        return sendRequest(operation, body).getErrorType().equals(DENIED);
    }

    private GatewayFixture.Reply sendRequest(String operation, String body) {
        return fixture.call(
                operation,
                body.replace("@NAME", "'TableName':'accounts'")
                        .replace("@ARN", ARN_PREFIX + "accounts")
                        .replace("@ID", "'TableId':'00000000-0000-0000-0000-000000000000'")
                        .replace("@ITEM", "'Item':{'member_id':{'S':'m'},'card':{'S':'private'}}")
                        .replace("@KEY", "'Key':{'member_id':{'S':'m'}}")
                        .replace("@CONDITION", "'ConditionExpression':'attribute_exists(absent_attribute)'")
                        .replace("@ON_FAILURE", "'ReturnValuesOnConditionCheckFailure':'ALL_OLD'"));
    }

    private static List<String> splitWords(String text) {
        return Arrays.asList(text.split(" "));
    }
}
