package wold.routing;

/**
 * An unfinished replacement of {@code sourceId} by the node that the topology assigns to the same shard and slot.
 *
 * @param mapVersion the version of the cluster map that started the move, or last changed its target
 */
public record Move(int shard, int slot, int sourceId, long mapVersion) {}
