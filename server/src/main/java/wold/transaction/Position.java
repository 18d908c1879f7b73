package wold.transaction;

/** A log entry. The position of a Begin names its attempt, and the position of a Vote is its vote id. */
record Position(int shard, long term, long index) {}
