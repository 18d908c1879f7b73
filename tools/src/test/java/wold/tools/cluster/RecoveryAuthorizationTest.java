package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;
import wold.node.config.NodeConfig;
import wold.node.recovery.ReplicaInventory;
import wold.node.recovery.ResetPlan;
import wold.node.recovery.RowCopy;
import wold.placement.MapReset;
import wold.raft.ReplicaStatus.WaitReason;
import wold.raft.recovery.ResetOrder;
import wold.raft.recovery.ResetResult;
import wold.transaction.replica.LostEntries;

/** The keys that may order a recovery, and those that survive it. */
class RecoveryAuthorizationTest extends RecoveryClusterFixture {
    @Test
    void refusesAnOrderWithANullVoter() {
        var order = Map.of("Shard", 0, "Generation", 1, "SourceId", 1, "Voters", Arrays.asList(1, 2, null));

        assertThatThrownBy(() -> client.callCluster("ResetShards", Map.of("Orders", List.of(order))))
                .hasMessageStartingWith("ValidationException");
    }

    @Test
    void revokesEveryKeyThatTheOperatorDoesNotKeep() throws IOException {
        String keptId = createAccessKey("WOLD0000000000000001");
        String revokedId = createAccessKey("WOLD0000000000000002");
        waitUntil(ClusterStatus::isSettled);
        cluster.stopNode("c0");
        client.callCluster("DeleteAccessKey", Map.of("AccessKeyId", revokedId));
        swapDisks("original", null, "a0", "b0");
        cluster.startNode("c0");
        waitForOutage("a0 cannot prove that every commit survives");

        assertThat(runRecovery("--skip-token-wait", "--keep-key=unknown")).isNotZero();
        assertThat(runRecovery("--skip-token-wait", "--keep-key=" + keptId)).isZero();

        assertThat(client.callCluster("ListAccessKeys", Map.of()).findValuesAsString("AccessKeyId"))
                .containsExactlyInAnyOrder(keptId, cluster.getClusterFile().accessKeyId());
        assertThat(hasLoggedFence()).isTrue();
    }

    @Test
    void refusesTheOrdersOfAKeyWhoseRevocationIsLostWithTheWitnesses() throws IOException {
        ClusterFile file = cluster.getClusterFile();
        String revokedId = "WOLD0000000000000002";
        String secret = client.callCluster(
                        "CreateAccessKey", Map.of("AccessKeyId", revokedId, "DataRights", true, "AdminRights", true))
                .findValuesAsString("SecretAccessKey")
                .getFirst();
        waitUntil(ClusterStatus::isSettled);
        cluster.stopNode("c0");
        client.callCluster("DeleteAccessKey", Map.of("AccessKeyId", revokedId));
        for (String name : List.of("a0", "b0")) {
            cluster.killNode(name);
            Files.delete(NodeConfig.readFile(cluster.getConfigFile(name)).getWitnessFile());
        }
        swapDisks("original", null, "a0", "b0");
        cluster.startNode("c0");
        waitForOutage("a0 cannot prove that every commit survives");
        var recovery = new DisasterRecovery(new ClusterDirectory(directory), client);
        List<ResetOrder> orders = List.of(recovery.createPlan().orders().getLast());
        Map<String, Object> signedRequest = recovery.createSignedRequest(orders, MapReset.DEFAULT);
        var alteredRequest = new HashMap<>(signedRequest);
        alteredRequest.put("MapReset", MapReset.DEFAULT.withKeptKeyIds(List.of(revokedId)));

        try (var revokedClient = new AdminClient(new ClusterFile(
                revokedId,
                secret,
                file.region(),
                null,
                null,
                List.of(file.nodes().getLast()),
                List.of()))) {
            for (Map<String, Object> request : List.of(Map.<String, Object>of("Orders", orders), signedRequest)) {
                assertThatThrownBy(() -> revokedClient.callCluster("ResetShards", request))
                        .hasMessageContaining("needs the Signature");
            }
        }
        assertThatThrownBy(() -> client.callCluster("ResetShards", alteredRequest))
                .hasMessageContaining("needs the Signature");
        assertThat(runRecovery("--skip-token-wait")).isZero();
    }

    @Test
    void acceptsOnlyTheRowCopiesThatAreSigned() {
        var donor = new ReplicaInventory.Replica(1, 0, 1, 1, 1, false, false, WaitReason.ELECTION, Map.of(1, 2, 2, 2));
        var request = new HashMap<>(new DisasterRecovery(new ClusterDirectory(directory), client)
                .createSignedRequest(List.of(), MapReset.DEFAULT, List.of(new RowCopy(1, 1, donor))));
        waitUntil(ClusterStatus::isSettled);
        assertThatThrownBy(() -> client.callCluster("ResetShards", request))
                .hasMessageContaining(ResetResult.DONOR_CHANGED.getDescription());

        request.put("RowCopies", List.of(new RowCopy(2, 1, donor)));
        assertThatThrownBy(() -> client.callCluster("ResetShards", request))
                .hasMessageContaining("needs the Signature");
    }

    @Test
    void reportsToAnUnconfirmedKeyOnlyWithTheSignatureOfTheAuthority() throws IOException {
        waitUntil(ClusterStatus::isSettled);
        Stream.of("a0", "b0").forEach(cluster::killNode);
        ClusterFile.Node node = cluster.getClusterFile().nodes().getLast();
        Path otherFile = directory.resolve("other/cluster.json");
        cluster.getClusterFile().write(otherFile);
        var otherDirectory = new ClusterDirectory(otherFile.getParent());
        Map<String, ?> query =
                Map.of("Shards", List.of(0), "Attempts", List.of(), "LostEntries", new LostEntries(Map.of()));

        try (var otherClient = new AdminClient(otherDirectory.readClusterFile())) {
            for (String operation : List.of(
                    "DescribeNode",
                    "DescribeCluster",
                    "DescribeReplicas",
                    "DescribeEncryption",
                    "ListCachedKeyIds",
                    "ScanAttempts")) {
                assertThatThrownBy(() -> otherClient.sendOperation(node, operation, query, JsonNode.class))
                        .as(operation)
                        .hasMessageContaining("cannot confirm the access key");
                assertThat(client.sendOperation(node, operation, query, JsonNode.class))
                        .as(operation)
                        .isNotEmpty();
            }
        }
        // The command creates an authority that the node does not trust, and must not take the node for lost.
        assertThatThrownBy(() -> DisasterRecovery.recoverCluster(
                        otherDirectory, new DisasterRecovery.Options(false, List.of(), true), _ -> {}))
                .hasMessageContainingAll("c0", "recovery-authority/ca.pem");
        assertThat(otherFile.resolveSibling("recovery-authority/ca.pem")).exists();
    }

    @Test
    void refusesToRevokeTheLastAdminKey() throws IOException {
        ClusterFile file = cluster.getClusterFile();
        JsonNode key = client.callCluster("CreateAccessKey", Map.of("Rights", List.of("manage-cluster")));
        var operatorFile = new ClusterFile(
                key.get("AccessKeyId").asString(),
                key.get("SecretAccessKey").asString(),
                file.region(),
                null,
                null,
                file.nodes(),
                List.of());
        waitUntil(ClusterStatus::isSettled);
        swapDisks("original", null, "b0", "c0");
        waitForOutage("cannot prove that every commit survives");
        // swapDisks has changed the pids by which the cluster is stopped.
        operatorFile.withNodes(cluster.getClusterFile().nodes()).write(cluster.getClusterFilePath());

        try (var operator = new AdminClient(cluster.getClusterFile())) {
            var recovery = new DisasterRecovery(new ClusterDirectory(directory), operator);
            ResetPlan plan = recovery.createPlan();
            assertThatThrownBy(() -> recovery.describePlan(plan, List.of()))
                    .hasMessageContainingAll("--keep-key", file.accessKeyId());
            assertThatThrownBy(() -> recovery.executePlan(plan, List.of()))
                    .hasMessageContainingAll("--keep-key", file.accessKeyId());
        }

        assertThat(runRecovery("--skip-token-wait", "--keep-key=" + file.accessKeyId()))
                .isZero();
        assertThat(client.callCluster("ListAccessKeys", Map.of()).get("AccessKeys"))
                .hasSize(2);
    }

    /** A node whose clock is wrong by over five minutes gives the same error type. */
    @Test
    @Timeout(60)
    void reportsAtOnceThatAStartedNodeRefusesTheSignature() throws IOException {
        Path file = cluster.getClusterFilePath();
        Files.writeString(
                file, Files.readString(file).replace(cluster.getClusterFile().secretAccessKey(), "x".repeat(40)));

        assertThatThrownBy(() -> cluster.startNode("a0")).hasMessageContaining("InvalidSignatureException");
    }

    private String createAccessKey(String id) {
        client.callCluster("CreateAccessKey", Map.of("AccessKeyId", id, "DataRights", true, "AdminRights", true));
        return id;
    }
}
