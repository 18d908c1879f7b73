package wold.transaction.protocol;

/** A log entry. The position of a Begin names its attempt, and the position of a Vote is its vote id. */
public record Position(int shard, long term, long index) {}
