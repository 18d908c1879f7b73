package wold.node.process;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import wold.runtime.ArrivalClock;

/**
 * Closes a loop's client connections after the machine was suspended. TCP can retransmit an old request on them minutes
 * after the drain of the {@link ArrivalClock}, and a wall clock that was suspended too would accept its signature.
 */
final class SuspensionGuard {
    private final ChannelGroup connections = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
    private final ArrivalClock clock;
    private int handledSuspensionCount;

    SuspensionGuard(ArrivalClock clock) {
        this.clock = clock;
    }

    /** Any thread may call it. The group drops {@code channel} when that closes. */
    void addConnection(Channel channel) {
        connections.add(channel);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A channel is unusable even if its close fails.
    void closeStaleConnections() {
        if (handledSuspensionCount != clock.getSuspensionCount()) {
            handledSuspensionCount = clock.getSuspensionCount();
            connections.close();
        }
    }
}
