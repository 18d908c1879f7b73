package wold.node;

import java.util.List;
import wold.raft.log.CommitWitness;
import wold.runtime.LoopContext;
import wold.runtime.Network;
import wold.storage.environment.StorageEnvironment;

/**
 * Everything that a node uses of the outside, real or simulated.
 *
 * @param loops in index order
 */
public record NodeEnvironment(
        List<LoopContext> loops, Network network, StorageEnvironment storage, CommitWitness witness) {}
