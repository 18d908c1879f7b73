package wold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.client.config.ClientOverrideConfiguration;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;
import software.amazon.awssdk.services.dynamodb.model.AttributeValue;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItem;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItemsRequest;
import software.amazon.awssdk.services.dynamodb.model.TransactionInProgressException;
import wold.gateway.api.RequestDigests;
import wold.item.ShardRanges;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.FreePorts;
import wold.tools.cluster.LocalCluster;
import wold.tools.cluster.NetworkProfile;

/** The AWS SDK for Java against six real nodes, so that a coordinator keeps its majority while a participant has none. */
@Timeout(120)
class InProgressClusterTest {
    private static final String TABLE = "counters";
    private static final int ITEM_COUNT = 100;

    /** The first node of each site holds shards 0 and 1, and the second holds shard 2. */
    private static final int SHARD_COUNT = 3;

    private static final List<String> PARTICIPANT_NODES = List.of("a1", "b1", "c1");

    @Test
    void answersInProgressWithoutAParticipantAndAppliesTheTokenOnceAfterwards(@TempDir Path directory) {
        var options = SmallCluster.createOptions()
                .withBasePort(FreePorts.findRange(12))
                .withNodesPerSite(2)
                .withShardCount(SHARD_COUNT)
                .withMemoryMib(512)
                .withProfile(NetworkProfile.NONE);
        try (LocalCluster cluster = LocalCluster.start(directory, options);
                DynamoDbClient client = createClient(cluster.getClusterFile(), _ -> {});
                DynamoDbClient pausingClient = createPausingClient(cluster)) {
            client.createTable(create -> create.tableName(TABLE)
                    .billingMode("PAY_PER_REQUEST")
                    .keySchema(key -> key.attributeName("id").keyType("HASH"))
                    .attributeDefinitions(key -> key.attributeName("id").attributeType("N")));
            // A first transaction loads the nodes' classes, which could otherwise use up the request's timeout.
            client.transactWriteItems(createTransaction("first"));
            TransactWriteItemsRequest transaction = createTransaction("stalled");

            try {
                assertThatThrownBy(() -> pausingClient.transactWriteItems(transaction))
                        .isInstanceOf(TransactionInProgressException.class);
            } finally {
                PARTICIPANT_NODES.forEach(cluster::resumeNode);
            }
            cluster.waitUntilServing();

            client.transactWriteItems(transaction);
            assertThat(client.scanPaginator(scan -> scan.tableName(TABLE)).items())
                    .hasSize(ITEM_COUNT)
                    .extracting(item -> item.get("n").n())
                    .containsOnly("2");
        }
    }

    /** Shard 0 coordinates the transaction, which has items on every shard. */
    private static TransactWriteItemsRequest createTransaction(String tokenPrefix) {
        var digests = new RequestDigests();
        String token = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> tokenPrefix + index)
                .filter(candidate ->
                        ShardRanges.createEqual(SHARD_COUNT).getShardOfToken(digests.digestToken(candidate)) == 0)
                .findFirst()
                .orElseThrow();
        return TransactWriteItemsRequest.builder()
                .clientRequestToken(token)
                .transactItems(IntStream.range(0, ITEM_COUNT)
                        .mapToObj(InProgressClusterTest::createIncrement)
                        .toList())
                .build();
    }

    private static TransactWriteItem createIncrement(int id) {
        return TransactWriteItem.builder()
                .update(update -> update.tableName(TABLE)
                        .key(Map.of("id", AttributeValue.fromN(Integer.toString(id))))
                        .updateExpression("ADD n :one")
                        .expressionAttributeValues(Map.of(":one", AttributeValue.fromN("1"))))
                .build();
    }

    private static DynamoDbClient createClient(
            ClusterFile file, Consumer<ClientOverrideConfiguration.Builder> override) {
        return DynamoDbClient.builder()
                .endpointOverride(URI.create(file.getNode("a0").endpoint()))
                .region(Region.of(file.region()))
                .credentialsProvider(StaticCredentialsProvider.create(
                        AwsBasicCredentials.create(file.accessKeyId(), file.secretAccessKey())))
                .overrideConfiguration(override)
                .build();
    }

    /** The client makes one attempt, and pauses the participant's nodes as it leaves. */
    private static DynamoDbClient createPausingClient(LocalCluster cluster) {
        return createClient(
                cluster.getClusterFile(),
                override -> override.retryStrategy(AwsRetryStrategy.doNotRetry())
                        .addExecutionInterceptor(new ExecutionInterceptor() {
                            @Override
                            public void beforeTransmission(
                                    Context.BeforeTransmission context, ExecutionAttributes attributes) {
                                PARTICIPANT_NODES.forEach(cluster::pauseNode);
                            }
                        }));
    }
}
