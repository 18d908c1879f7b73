package wold.simulation.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.json.JsonMapper;
import wold.gateway.api.Api;
import wold.gateway.api.ArnScope;
import wold.gateway.http.Response;
import wold.gateway.signature.SignatureHeaders;
import wold.metadata.AccessKey;
import wold.node.NodeLoop;
import wold.node.admin.OperatorApi;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;
import wold.simulation.SimulatedLoop;
import wold.simulation.SimulatedProcess;

/** Sends every operation that a node has, so a new one must be fenced. */
class OperationFenceTest {
    private static final String KEY_ID = "WOLD0000000000000001";

    /** It needs the recovery authority's signature instead, which RecoveryAuthorizationTest covers. */
    private static final String UNFENCED_OPERATION = "ResetShards";

    /** A key that is limited to some tables may send them. */
    private static final Set<String> WITHOUT_TABLE = Set.of(
            "DescribeTransaction",
            "CancelTransaction",
            "ScanAttempts",
            "DescribeEncryption",
            "DescribeNode",
            "ListTables",
            "ListDeletedTables",
            "DescribeCluster",
            "DescribeReplicas",
            "DescribeTraces",
            "DescribeTraffic",
            "FenceTimestamps",
            "CreateSnapshot",
            "DescribeSnapshot",
            "ReleaseSnapshot");

    enum NodeState {
        CURRENT,
        PAUSED,
        ISOLATED
    }

    private final Scenario scenario = new Scenario();
    private final SimulatedApi admin = new SimulatedApi(scenario.cluster);
    private final SimulatedProcess process =
            scenario.cluster.listSite(Scenario.SITE_C).getFirst().getProcess();
    private final SimulatedLoop loop = process.loops.getFirst();

    /** Any other operation gets an empty object, whose validation must not precede its fence. */
    private final Map<String, String> bodyByOperation = new HashMap<>();

    private Api api;
    private String streamArn;

    @BeforeEach
    void createTableAndRequests() {
        String arn = admin.sendSuccessfulRequest(
                        "CreateTable",
                        SimulatedApi.formatDefinition("orders")
                                .replaceFirst(
                                        "\\{",
                                        "{'StreamSpecification':{'StreamEnabled':true,'StreamViewType':'NEW_IMAGE'},"))
                .at("/TableDescription/LatestStreamArn")
                .asString();
        streamArn = arn;
        scenario.scheduler.runFor(2 * SECOND);
        for (int index = 0; index < 12; index++) {
            admin.sendSuccessfulRequest("PutItem", "{'TableName':'orders','Item':{'k':{'S':'" + index + "'}}}");
        }
        String iteratorRequest = "{'StreamArn':'%s','ShardId':'%s','ShardIteratorType':'TRIM_HORIZON'}"
                .formatted(
                        arn,
                        admin.sendSuccessfulRequest("DescribeStream", "{'StreamArn':'" + arn + "'}")
                                .at("/StreamDescription/Shards/0/ShardId")
                                .asString());
        bodyByOperation.put("GetShardIterator", iteratorRequest);
        bodyByOperation.put(
                "GetRecords",
                admin.sendSuccessfulRequest("GetShardIterator", iteratorRequest).toString());
        """
        GetItem {'TableName':'orders','Key':{'k':{'S':'0'}}}
        BatchGetItem {'RequestItems':{'orders':{'Keys':[{'k':{'S':'0'}}]}}}
        TransactGetItems {'TransactItems':[{'Get':{'TableName':'orders','Key':{'k':{'S':'0'}}}}]}
        Query {'TableName':'orders','KeyConditionExpression':'k = :k','ExpressionAttributeValues':{':k':{'S':'0'}}}
        Scan {'TableName':'orders'}
        PutItem {'TableName':'orders','Item':{'k':{'S':'1'}}}
        UpdateItem {'TableName':'orders','Key':{'k':{'S':'2'}}}
        DeleteItem {'TableName':'orders','Key':{'k':{'S':'3'}}}
        BatchWriteItem {'RequestItems':{'orders':[{'DeleteRequest':{'Key':{'k':{'S':'4'}}}}]}}
        TransactWriteItems {'TransactItems':[{'Delete':{'TableName':'orders','Key':{'k':{'S':'5'}}}}]}
        DescribeTransaction {'ClientRequestToken':'described'}
        CancelTransaction {'ClientRequestToken':'cancelled'}
        ScanAttempts {'Shards':[],'Attempts':[],'LostEntries':{'LogEndsByShard':{}}}
        """.lines().map(line -> line.split(" ", 2)).forEach(fields -> bodyByOperation.put(fields[0], fields[1]));
        NodeLoop node = loop.getNodeLoop();
        api = new Api(
                node.getContext(),
                node.getDatabase(),
                node.getCatalog(),
                new ArnScope("wold-1", ArnScope.DEFAULT_ACCOUNT_ID));
        new OperatorApi(null, null, null, null)
                .createExtensions(process.getNode(), node)
                .addOperations(api);
    }

    @Test
    void answersEachListedRequestOfAValidKey() {
        AccessKey key = createKey("'Rights':['all']");

        assertThat(sendRequests(key, List.copyOf(bodyByOperation.keySet())))
                .allSatisfy((operation, errorType) ->
                        assertThat(errorType).as(operation).isEmpty());
    }

    @Test
    void permitsTheGroupReadNoChange() {
        AccessKey key = createKey("'Rights':['read']");

        assertThat(sendRequests(
                        key,
                        api.listOperationNames().stream()
                                .filter(name -> !name.matches("(Describe|List|(Batch|Transact)?Get).*|Query|Scan"))
                                .toList()))
                .containsKeys("UpdateArchive", "CreateSnapshot", "ReleaseSnapshot")
                .allSatisfy((operation, errorType) ->
                        assertThat(errorType).as(operation).isEqualTo("AccessDeniedException"));
    }

    @ParameterizedTest
    @EnumSource
    void refusesARevokedKey(NodeState state) {
        AccessKey key = createKey("'Rights':['all']");
        enterState(state);
        admin.sendSuccessfulRequest("DeleteAccessKey", "{'AccessKeyId':'" + KEY_ID + "'}");
        List<String> operations = api.listOperationNames().stream()
                .filter(operation -> !operation.equals(UNFENCED_OPERATION))
                .toList();
        addTableRequests();

        assertThat(operations).containsAll(bodyByOperation.keySet()).contains("RotateDataKey", "ResetDateFloor");
        assertThat(sendRequests(key, operations))
                .allSatisfy((operation, errorType) -> assertThat(errorType)
                        .as(operation)
                        .isIn("UnrecognizedClientException", "ServiceUnavailable", "InternalServerError"));
    }

    @ParameterizedTest
    @EnumSource
    void deniesAKeyOfAnotherTable(NodeState state) {
        AccessKey key = createKey("'Rights':['all'],'TableNames':['other']");
        enterState(state);

        Set<String> itemOperations = Set.copyOf(bodyByOperation.keySet());
        addTableRequests();

        assertThat(sendRequests(
                        key,
                        api.listOperationNames().stream()
                                .filter(name -> !WITHOUT_TABLE.contains(name))
                                .toList()))
                .allSatisfy((operation, errorType) -> assertThat(errorType)
                        .as(operation)
                        .isIn(
                                // The read of the current map precedes the check of a table.
                                state != NodeState.CURRENT && !itemOperations.contains(operation)
                                        ? List.of("AccessDeniedException", "ServiceUnavailable")
                                        : List.of("AccessDeniedException")));
    }

    /** A valid key could not send them together, since some delete the table. */
    private void addTableRequests() {
        Stream.of("DescribeTable", "DescribeTimeToLive", "DescribeContinuousBackups", "ListStreams", "DeleteTable")
                .forEach(operation -> bodyByOperation.put(operation, "{'TableName':'orders'}"));
        String tableId = "'" + new UUID(1, 1) + "'";
        String arn = "'arn:aws:dynamodb:wold-1:000000000000:table/orders'";
        bodyByOperation.put("CreateTable", SimulatedApi.formatDefinition("orders"));
        """
        UpdateTable {'TableName':'orders','DeletionProtectionEnabled':true}
        UpdateTimeToLive {'TableName':'orders','TimeToLiveSpecification':{'Enabled':true,'AttributeName':'t'}}
        UndeleteTable {'TableName':'orders','TableId':%1$s}
        PurgeTable {'TableName':'orders','TableId':%1$s}
        PublishTables {'Tables':[{'StagingTableName':'orders.restoring-0123456789abcdef','TableName':'orders'}]}
        ListTagsOfResource {'ResourceArn':%2$s}
        TagResource {'ResourceArn':%2$s,'Tags':[{'Key':'a','Value':'b'}]}
        UntagResource {'ResourceArn':%2$s,'TagKeys':['a']}
        UpdateContinuousBackups {'TableName':'orders','PointInTimeRecoverySpecification':{'PointInTimeRecoveryEnabled':true}}
        CreateBackup {'TableName':'orders','BackupName':'first'}
        DescribeBackup {'BackupArn':'%4$s/backup/1'}
        DeleteBackup {'BackupArn':'%4$s/backup/1'}
        ListBackups {'TableName':'orders'}
        RestoreTableFromBackup {'BackupArn':'%4$s/backup/1','TargetTableName':'other'}
        RestoreTableToPointInTime {'SourceTableName':'orders','TargetTableName':'other','UseLatestRestorableTime':true}
        ExportTableToPointInTime {'TableArn':%2$s,'S3Bucket':'bucket'}
        DescribeExport {'ExportArn':'%4$s/export/1'}
        ListExports {'TableArn':%2$s}
        ImportTable {'TableCreationParameters':{'TableName':'orders'}}
        DescribeImport {'ImportArn':'%4$s/import/1'}
        ListImports {'TableArn':%2$s}
        DescribeBackupJobs {'UnfinishedOnly':false}
        ReadSnapshot {'Epoch':1,'TableName':'orders','Shard':0}
        DescribeStream {'StreamArn':'%3$s'}
        """.formatted(tableId, arn, streamArn, arn.replace("'", ""))
                .lines()
                .map(line -> line.split(" ", 2))
                .forEach(fields -> bodyByOperation.put(fields[0], fields[1]));
    }

    private AccessKey createKey(String members) {
        admin.sendSuccessfulRequest("CreateAccessKey", "{'AccessKeyId':'" + KEY_ID + "'," + members + "}");
        scenario.scheduler.runFor(3 * SECOND);
        return loop.getNodeLoop().getCatalog().getAccessKey(KEY_ID);
    }

    private void enterState(NodeState state) {
        switch (state) {
            case CURRENT -> {}
            case PAUSED -> process.pauseFor(2 * SECOND);
            case ISOLATED -> scenario.cluster.isolateSite(Scenario.SITE_C);
        }
    }

    /** Returns each operation's error type. The key has passed the check of its signature, as at a node that still has it. */
    private Map<String, String> sendRequests(AccessKey key, List<String> operations) {
        Map<String, String> errorTypeByOperation = new TreeMap<>();
        for (String operation : operations) {
            byte[] body = bodyByOperation
                    .getOrDefault(operation, "{}")
                    .replace('\'', '"')
                    .getBytes(UTF_8);
            Consumer<Response> callback = response -> errorTypeByOperation.put(operation, getErrorType(response));
            loop.execute(() -> {
                long arrivalMillis =
                        loop.getNodeLoop().getTransactions().getClusterClock().getMillis();
                // The dispatcher refuses a key that the cached map lacks.
                if (loop.getNodeLoop().getCatalog().getAccessKey(KEY_ID) == null) {
                    errorTypeByOperation.put(operation, "UnrecognizedClientException");
                } else {
                    api.execute(
                            SignatureHeaders.formatTarget(operation),
                            key,
                            SimulatedApi.createRequest(body, arrivalMillis, callback));
                }
            });
        }
        scenario.waitUntil("every request has a response", () -> errorTypeByOperation.size() == operations.size());
        return errorTypeByOperation;
    }

    private static String getErrorType(Response response) {
        return response.status() == 200
                ? ""
                : SimulatedApi.getErrorType(JsonMapper.shared().readTree(response.body()));
    }
}
