package wold.tools.command;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import wold.node.NodeIdentity;

/** The settings that are fixed when a cluster is created. */
final class ShardOptions {
    @Option(
            names = "--shards",
            paramLabel = "N",
            description =
                    "The initial count; shards split later. Default: 120 for every four nodes of the largest site, at most 1024.")
    @Nullable
    Integer shardCount;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description = "3 or 5. Cannot be changed later. Default: " + NodeIdentity.DEFAULT_REPLICA_COUNT + ".")
    @Nullable
    Integer replicaCount;
}
