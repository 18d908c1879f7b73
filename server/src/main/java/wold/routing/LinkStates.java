package wold.routing;

import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * What a loop knows of its link to each node id.
 *
 * @param declinesForwarding whether the node is starting or stopping, so that it would delay or lose forwarded messages
 * @param delayNanos by how much recent round trips exceed the lowest one; negative until the node has answered a ping
 * @param lastSendNanos the time of the link's last frame
 */
public record LinkStates(
        IntPredicate isSuspected,
        IntPredicate declinesForwarding,
        IntToLongFunction delayNanos,
        IntToLongFunction lastSendNanos) {}
