package wold.transaction.split;

import java.util.List;
import java.util.function.Consumer;
import wold.item.HashRange;
import wold.item.ShardRanges;
import wold.item.ShardSplit;
import wold.transaction.protocol.Command;

/** The cluster map, as the parents of splits use it. */
public interface SplitMap {
    ShardRanges getRanges();

    long getVersion();

    boolean isVersion6Active();

    /** Returns the entries that give {@code shard} the range, tables and streams that it has in the map. */
    List<Command> listShardCommands(int shard, boolean isEmpty);

    /** Records the phase of {@code split}, unless the map has a later one. {@code callback} gets false without an answer, and for an abandoned split. */
    void reportProgress(ShardSplit split, Consumer<Boolean> callback);

    /** Tells every node that {@code child} has its range, unless the map has published it. */
    void announceHandover(int child);

    /** Starts a split of {@code shard} if one of these measurements exceeds its limit, and the shard still has {@code range}. */
    void reportUsage(int shard, HashRange range, long storedBytes, long entriesPerSecond);
}
