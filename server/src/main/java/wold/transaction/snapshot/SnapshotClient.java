package wold.transaction.snapshot;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import wold.item.Digest;
import wold.item.KeyLayout;
import wold.runtime.KeyRange;
import wold.transaction.loop.LoopServices;
import wold.transaction.protocol.SnapshotState;
import wold.transaction.protocol.SnapshotState.Phase;
import wold.transaction.snapshot.SnapshotResult.Failure;

/**
 * Consistent snapshots of all data shards, as one loop of any node sees them. It keeps no state between calls, so each
 * call can be repeated at another node. Only that loop calls it, and callbacks run later on that loop.
 */
public final class SnapshotClient {
    private final LoopServices services;
    private final SnapshotTransport transport;

    SnapshotClient(LoopServices services, SnapshotTransport transport) {
        this.services = services;
        this.transport = transport;
    }

    public int getShardCount() {
        return services.router.getShardCount();
    }

    /** Creates the snapshot of {@code token}, or completes it, and renews its lease. Answers Created or a Failure. */
    public void createSnapshot(Digest token, int leaseMillis, Consumer<SnapshotResult> callback) {
        callAllShards(new SnapshotRequest.Renew(token), _ -> true, callback, states -> {
            if (states.stream()
                    .anyMatch(state -> state.isOpen() && !state.token().equals(token))) {
                callback.accept(Failure.BUSY);
                return;
            }
            SnapshotState latest = Collections.max(states, Comparator.comparingInt(SnapshotState::epoch));
            int epoch = latest.token().equals(token) ? latest.epoch() : latest.epoch() + 1;
            advanceShards(new SnapshotState(token, epoch, Phase.OPEN, 0, leaseMillis), states, callback);
        });
    }

    /** Answers Described or a Failure. */
    public void describeSnapshot(Digest token, Consumer<SnapshotResult> callback) {
        callAllShards(new SnapshotRequest.Describe(), _ -> true, callback, states -> {
            List<SnapshotState> own =
                    states.stream().filter(state -> state.token().equals(token)).toList();
            callback.accept(new SnapshotResult.Described(
                    own.stream().anyMatch(state -> state.phase().hasReached(Phase.CUT)),
                    own.stream().mapToInt(SnapshotState::leaseMillis).min().orElse(0)));
        });
    }

    /** Reads the first page of {@code range}, which lies in one table and shard. Answers Page or a Failure. */
    public void readPage(int epoch, KeyRange range, int maxRows, Consumer<SnapshotResult> callback) {
        int shard = KeyLayout.getShard(range.start(), getShardCount());
        transport.sendRequest(
                services.router.getSiteReplica(shard),
                shard,
                new SnapshotRequest.Read(epoch, range, maxRows),
                services.settings.requestTimeoutMillis(),
                result -> callback.accept(result instanceof SnapshotResult.NotLeader ? Failure.UNAVAILABLE : result));
    }

    /** Closes the snapshot on {@code shardCount} shards, which discard its before-images. Answers Released or a Failure. */
    public void releaseShards(Digest token, int firstShard, int shardCount, Consumer<SnapshotResult> callback) {
        new ShardRound(
                        services,
                        transport,
                        new SnapshotRequest.Release(token),
                        _ -> true,
                        states -> callback.accept(
                                states.isPresent() ? new SnapshotResult.Released() : Failure.UNAVAILABLE))
                .startRound(firstShard, shardCount);
    }

    /** No shard may cut its log before every shard has committed OPEN. */
    private void advanceShards(SnapshotState target, List<SnapshotState> states, Consumer<SnapshotResult> callback) {
        Optional<Failure> failure = states.stream()
                .flatMap(state -> findFailure(state, target).stream())
                .findFirst();
        if (failure.isPresent()) {
            callback.accept(failure.get());
        } else if (!states.stream().allMatch(state -> hasReached(state, target))) {
            callAllShards(
                    new SnapshotRequest.Advance(target),
                    state -> hasReached(state, target)
                            || findFailure(state, target).isPresent(),
                    callback,
                    newStates -> advanceShards(target, newStates, callback));
        } else if (target.phase() == Phase.OPEN) {
            services.reachFaultPoint("snapshot.afterAllShardsOpened");
            advanceShards(target.withPhase(Phase.READABLE, 0), states, callback);
        } else {
            callback.accept(new SnapshotResult.Created(target.epoch()));
        }
    }

    private void callAllShards(
            SnapshotRequest.LeaderRequest request,
            Predicate<SnapshotState> isFinal,
            Consumer<SnapshotResult> onFailure,
            Consumer<List<SnapshotState>> onStates) {
        new ShardRound(
                        services,
                        transport,
                        request,
                        isFinal,
                        states -> states.ifPresentOrElse(onStates, () -> onFailure.accept(Failure.UNAVAILABLE)))
                .startRound(0, getShardCount());
    }

    private static boolean hasReached(SnapshotState state, SnapshotState target) {
        return state.epoch() == target.epoch() && state.phase().hasReached(target.phase());
    }

    private static Optional<Failure> findFailure(SnapshotState state, SnapshotState target) {
        if (state.epoch() == target.epoch() && state.token().equals(target.token())) {
            return state.phase() == Phase.ABORTED ? Optional.of(Failure.CLOSED) : Optional.empty();
        }
        if (state.isOpen()) {
            return Optional.of(Failure.BUSY);
        }
        return state.epoch() >= target.epoch() ? Optional.of(Failure.CLOSED) : Optional.empty();
    }
}
