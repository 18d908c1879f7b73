package wold.transaction.loop;

import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;

/** What the commit protocol needs from the layers above it, which are created later and set these fields. */
public final class NodeHooks {

    /** Takes an encoded command for the cluster map, and the receiver of its encoded reply. */
    public BiConsumer<byte[], Consumer<byte[]>> mapCommandHandler = (_, _) -> {};

    /** The sites' median wall time that is nearest to the operand, or 0 while it is unknown. */
    public LongUnaryOperator medianWallMillis = _ -> 0;
    /** Fetches the current range table for the router, after a shard has refused what it does not own. */
    public Runnable refreshRanges = () -> {};

    /** Returns whether the map has rebuilt the global indexes since the recovery of a generation, and otherwise requests that. */
    public IntPredicate requestIndexRebuild = _ -> true;

    /** Whether this node's map permits the formats of cluster version 6. */
    public BooleanSupplier isVersion6Active = () -> false;

    public boolean hasRelays;
}
