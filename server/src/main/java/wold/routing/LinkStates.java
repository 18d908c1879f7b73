package wold.routing;

import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;

/**
 * What a loop knows of its link to each node id.
 *
 * @param declinesForwarding whether the node is starting or stopping, so that it would delay or lose forwarded messages
 * @param delayNanos by how much recent round trips exceed the lowest one; negative until the node has answered a ping
 * @param nextCycleIndex the cycle in which a message that begins now can leave the node
 */
public record LinkStates(
        IntPredicate isSuspected,
        IntPredicate declinesForwarding,
        IntToLongFunction delayNanos,
        LongSupplier nextCycleIndex) {}
