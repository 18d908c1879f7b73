package wold.tools.command;

import picocli.CommandLine.Option;
import wold.node.NodeIdentity;

/** The settings that are fixed when a cluster is created. */
final class ShardOptions {
    @Option(names = "--shards", paramLabel = "N", description = "Cannot be changed later. Default: ${DEFAULT-VALUE}.")
    int shardCount = NodeIdentity.DEFAULT_SHARD_COUNT;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description = "3 or 5. Cannot be changed later. Default: ${DEFAULT-VALUE}.")
    int replicaCount = NodeIdentity.DEFAULT_REPLICA_COUNT;
}
