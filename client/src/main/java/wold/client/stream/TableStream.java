package wold.client.stream;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.protocols.jsoncore.JsonNode;

/** The description of one stream, which has every change of its table that commits above {@code startTimestamp}. */
record TableStream(
        StreamConnection connection,
        String tableName,
        String arn,
        long startTimestamp,
        long currentTimestamp,
        long retainedTimestamp,
        Map<String, String> parentIdByShardId) {
    private static final Pattern ACCOUNT_IN_ARN = Pattern.compile(":[0-9]{12}:table/");
    private static final Pattern ACCOUNT_IN_DENIAL = Pattern.compile("this cluster's account_id ([0-9]{12})");

    /** With two accounts among the nodes, each attempt succeeds with a probability of one half. */
    private static final int MAX_ACCOUNT_ATTEMPTS = 64;

    /** A table's name selects its latest stream. An ARN must name the account of the node that receives it. */
    static TableStream describeStream(StreamConnection connection, String nameOrArn) throws InterruptedException {
        if (nameOrArn.contains("/stream/")) {
            return parseDescription(
                    connection, nameOrArn, connection.callOperation("DescribeStream", Map.of("StreamArn", nameOrArn)));
        }
        List<JsonNode> streams = parseMember(
                        connection.callOperation("ListStreams", Map.of("TableName", nameOrArn)), "Streams")
                .asArray();
        if (streams.isEmpty()) {
            throw new IllegalArgumentException("table " + nameOrArn + " does not exist or has no stream");
        }
        return describeKnownStream(connection, getText(streams.get(0), "StreamArn"));
    }

    /** A node of the cluster must have returned {@code arn}. */
    static TableStream describeKnownStream(StreamConnection connection, String arn) throws InterruptedException {
        return parseDescription(connection, arn, callWithKnownArn(connection, "DescribeStream", arn, Map.of()));
    }

    /**
     * Adds {@code arn}, which a node of the cluster has returned, to {@code members}. While a change of account_id reaches the nodes, each accepts
     * only its own account, and names it in its denial. The choice is random, because a load balancer can alternate between two nodes.
     */
    private static byte[] callWithKnownArn(
            StreamConnection connection, String operation, String arn, Map<String, String> members)
            throws InterruptedException {
        Map<String, String> request = new HashMap<>(members);
        request.put("StreamArn", arn);
        List<String> accountIds = new ArrayList<>();
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return connection.callOperation(operation, request);
            } catch (AwsServiceException e) {
                Matcher denial = ACCOUNT_IN_DENIAL.matcher(e.awsErrorDetails().errorMessage());
                if (!denial.find() || attemptCount == MAX_ACCOUNT_ATTEMPTS) {
                    throw e;
                }
                if (!accountIds.contains(denial.group(1))) {
                    accountIds.add(denial.group(1));
                }
                String accountId = accountIds.get(ThreadLocalRandom.current().nextInt(accountIds.size()));
                request.put("StreamArn", ACCOUNT_IN_ARN.matcher(arn).replaceFirst(":" + accountId + ":table/"));
            }
        }
    }

    private static TableStream parseDescription(StreamConnection connection, String arn, byte[] response) {
        JsonNode description = parseMember(response, "StreamDescription");
        if (description.field("StartTimestamp").isEmpty()) {
            throw new IllegalArgumentException("stream " + arn + " is not enabled yet");
        }
        return new TableStream(
                connection,
                getText(description, "TableName"),
                getText(description, "StreamArn"),
                Long.parseLong(getText(description, "StartTimestamp")),
                Long.parseLong(getText(description, "CurrentTimestamp")),
                Long.parseLong(getText(description, "RetainedTimestamp")),
                description.field("Shards").orElseThrow().asArray().stream()
                        .collect(Collectors.toMap(
                                shard -> getText(shard, "ShardId"),
                                shard -> shard.field("ParentShardId")
                                        .map(JsonNode::text)
                                        .orElse(""))));
    }

    /** Returns this description with the account of {@code other} in its ARN. */
    TableStream copyWithAccountOf(TableStream other) {
        Matcher account = ACCOUNT_IN_ARN.matcher(other.arn);
        return new TableStream(
                connection,
                tableName,
                account.find() ? ACCOUNT_IN_ARN.matcher(arn).replaceFirst(account.group()) : arn,
                startTimestamp,
                currentTimestamp,
                retainedTimestamp,
                parentIdByShardId);
    }

    List<String> listRootIds() {
        return parentIdByShardId.keySet().stream()
                .filter(id -> !parentIdByShardId.containsKey(parentIdByShardId.get(id)))
                .sorted()
                .toList();
    }

    List<String> listChildIds(String parentId) {
        return parentIdByShardId.keySet().stream()
                .filter(id -> parentId.equals(parentIdByShardId.get(id)))
                .toList();
    }

    String createIterator(String shardId, String type, Map<String, String> position) throws InterruptedException {
        Map<String, String> request = new HashMap<>(Map.of("ShardId", shardId, "ShardIteratorType", type));
        request.putAll(position);
        return parseMember(callWithKnownArn(connection, "GetShardIterator", arn, request), "ShardIterator")
                .text();
    }

    private static JsonNode parseMember(byte[] response, String name) {
        return StreamJson.parseTree(response).field(name).orElseThrow();
    }

    private static String getText(JsonNode object, String name) {
        return object.field(name).orElseThrow().text();
    }
}
