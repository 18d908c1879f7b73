package wold.node.admin;

import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tools.jackson.core.JacksonException;
import wold.gateway.api.ApiError;
import wold.gateway.http.Response;
import wold.metadata.AccessKey;
import wold.node.Node;
import wold.node.NodeLoop;
import wold.node.StartupException;
import wold.node.config.NodeConfig;
import wold.raft.ReplicaStatus;
import wold.runtime.StorageException;
import wold.storage.file.FileDisk;
import wold.transaction.replica.ShardState;

/** The operations of {@code wold encryption} and {@code wold purge}, each of which concerns one node. */
public final class EncryptionApi {
    private final Node node;
    private final NodeConfig config;

    /** A key command can block it for seconds. The gateways' limits on waiting requests bound its queue. */
    private final Executor executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("encryption-api").daemon().factory());

    public EncryptionApi(Node node, NodeConfig config) {
        this.node = node;
        this.config = config;
    }

    /** Returns the thread on which the master keys are read. */
    Executor getExecutor() {
        return executor;
    }

    void describeEncryption(AccessKey caller, Consumer<Response> callback) {
        respondWith(() -> createReport(caller, this::queryReplicas), callback);
    }

    void reloadMasterKeys(byte[] unusedBody, Consumer<Response> callback) {
        respondWith(
                () -> node.getKeyRotation()
                        .replaceMasterKeys(config.masterKeySource().readKeys())
                        .join(),
                callback);
    }

    void rotateDataKey(byte[] jsonBody, Consumer<Response> callback) {
        int version;
        try {
            version =
                    OperatorApi.MAPPER.readTree(jsonBody).path("MinKeyVersion").intValue();
        } catch (JacksonException _) {
            version = 0;
        }
        // The version never decreases, so no request may skip one.
        int nextVersion = node.getKeyRotation().getStatus().nextKeyVersion();
        if (version < 1 || version > nextVersion) {
            callback.accept(ApiError.VALIDATION.toResponse(
                    "Expected a JSON object with a MinKeyVersion from 1 to " + nextVersion));
            return;
        }
        node.getKeyRotation().requestKeyVersion(version);
        callback.accept(Response.EMPTY_JSON);
    }

    private void respondWith(Supplier<Object> operation, Consumer<Response> callback) {
        executor.execute(() -> {
            try {
                callback.accept(Response.createJson(200, OperatorApi.MAPPER.writeValueAsBytes(operation.get())));
            } catch (StartupException | CompletionException exception) {
                Throwable cause = exception.getCause() instanceof IllegalStateException refusal ? refusal : exception;
                callback.accept(ApiError.VALIDATION.toResponse(String.valueOf(cause.getMessage())));
            } catch (StorageException exception) {
                callback.accept(ApiError.UNAVAILABLE.toResponse(String.valueOf(exception.getMessage())));
            }
        });
    }

    /** {@code listReplicas} can block. */
    EncryptionReport createReport(AccessKey caller, Supplier<List<EncryptionReport.Replica>> listReplicas) {
        int minQuarantinedCount = node.getKeyRotation().hasQuarantinedState() ? 1 : 0;
        return new EncryptionReport(
                config.identity().self().id(),
                node.getDiskIdentity(),
                node.getKeyRotation().getStatus(),
                Math.max(
                        minQuarantinedCount,
                        FileDisk.listQuarantinedStates(config.dataDirectory()).size()),
                node.getMap().deletedTables().entries().stream()
                        .map(entry -> entry.table().name())
                        .filter(caller.rights()::coversTable)
                        .toList(),
                node.getMap().tables().values().stream()
                        .filter(table -> caller.rights().coversTable(table.name()))
                        .flatMap(table -> table.indexes().stream()
                                .filter(index -> index.status().duplicateKey() != null)
                                .map(index -> table.name() + "/" + index.name()))
                        .toList(),
                listReplicas.get());
    }

    /** It must run on {@code loop}. */
    List<EncryptionReport.Replica> describeReplicas(NodeLoop loop) {
        return loop.getRaft().listStatuses().stream()
                .map(status -> describeReplica(loop, status))
                .toList();
    }

    private List<EncryptionReport.Replica> queryReplicas() {
        return node.queryLoops(this::describeReplicas).join().stream()
                .flatMap(List::stream)
                .toList();
    }

    private EncryptionReport.Replica describeReplica(NodeLoop loop, ReplicaStatus status) {
        ShardState state = loop.getTransactions().findState(status.shard());
        boolean isOutdated = status.waitReason() == ReplicaStatus.WaitReason.OBSOLETE_DISK
                || (status.shard() < node.getMap().topology().getGroupCount()
                        && !node.getMap()
                                .topology()
                                .isCandidate(
                                        status.shard(), config.identity().self().id()));
        // The metadata group has no items, and its snapshot outlasts a backup.
        boolean isDataShard = node.getMap().topology().getRanges().isDataShard(status.shard());
        return state == null
                ? new EncryptionReport.Replica(status.shard(), status.lastIndex(), -1, 0, false, isOutdated)
                : new EncryptionReport.Replica(
                        status.shard(),
                        status.lastIndex(),
                        status.waitReason() == ReplicaStatus.WaitReason.NONE && !hasCopyForSplit(status.shard(), state)
                                ? state.findFinishedIndex(status.appliedIndex())
                                : -1,
                        isDataShard ? state.getLedger().getRecordCount() : 0,
                        isDataShard && state.getSnapshot().getState().isOpen(),
                        isOutdated);
    }

    /** The rows that a split has duplicated can outlive the deletion of their originals. */
    private boolean hasCopyForSplit(int shard, ShardState state) {
        return state.getSplits().getHandover() != null
                || (state.getRange() == null
                        && node.getMap().topology().getRanges().findSplit(shard) != null);
    }
}
