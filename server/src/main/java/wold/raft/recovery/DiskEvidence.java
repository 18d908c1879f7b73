package wold.raft.recovery;

import wold.raft.log.CommitWitness.Position;
import wold.raft.log.DiskEpoch;
import wold.raft.log.HardState;
import wold.runtime.DiskTrust;

/**
 * What is known about the disk of one replica. A disk of another node or cluster, or a damaged one, never gets this far.
 *
 * @param storedIdentity the replica's {@link HardState#diskIdentity}, which holds the result of all earlier observations
 * @param diskIdentity the disk's identity, which changes at each start without a matching marker
 */
public record DiskEvidence(long storedIdentity, long diskIdentity, Observation observation) {
    /** A new fact about the disk. */
    public sealed interface Observation {}

    /** The process has started. {@code trust} summarizes the marker, the synced sequence and {@code --trust-disk}. */
    public record ProcessStart(DiskTrust trust) implements Observation {}

    /**
     * The store has been read.
     *
     * @param end the end of the log, or the store's position if the log does not contain it
     */
    public record LoadedState(long storeIndex, long logBaseIndex, Position end, Position witnessed)
            implements Observation {}

    /** A member knows a later epoch of this node than the disk does. */
    public record LaterEpoch(DiskEpoch own, DiskEpoch reported) implements Observation {}

    /** The {@link RollbackDetector} has found that the machine was suspended or restored. */
    public record ClockGap() implements Observation {}

    /** The result of {@link #classifyReplica}. */
    public enum ReplicaClass {
        /** It has all that it ever acknowledged. */
        CURRENT,
        /** An operator has stated that it is current. */
        TRUSTED,
        /** It must recover, but nothing shows that it has lost an entry. */
        UNPROVEN,
        /** It is new, or has lost entries. Only a recovery changes that. */
        INCOMPLETE
    }

    public static ReplicaClass classifyReplica(DiskEvidence evidence) {
        if (evidence.storedIdentity == HardState.INCOMPLETE) {
            return ReplicaClass.INCOMPLETE;
        }
        ReplicaClass byIdentity =
                evidence.storedIdentity == evidence.diskIdentity ? ReplicaClass.CURRENT : ReplicaClass.UNPROVEN;
        return switch (evidence.observation) {
            case ProcessStart(DiskTrust trust) ->
                switch (trust) {
                    case BY_IDENTITY -> byIdentity;
                    case TRUSTED -> ReplicaClass.TRUSTED;
                    case ROLLED_BACK -> ReplicaClass.INCOMPLETE;
                };
            case LoadedState(long storeIndex, long logBaseIndex, Position end, Position witnessed) ->
                logBaseIndex > storeIndex || end.term() < witnessed.term() || end.index() < witnessed.index()
                        ? ReplicaClass.INCOMPLETE
                        : byIdentity;
            // A disk that never finished its recovery, such as an unmounted volume's empty directory, acknowledged
            // nothing.
            case LaterEpoch(DiskEpoch own, DiskEpoch reported) ->
                reported.recovered() > own.recovered() ? ReplicaClass.INCOMPLETE : ReplicaClass.UNPROVEN;
            case ClockGap _ -> ReplicaClass.UNPROVEN;
        };
    }
}
