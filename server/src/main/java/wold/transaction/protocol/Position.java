package wold.transaction.protocol;

/** A log entry. The position of a Begin names its attempt, and the position of a Vote is its vote id. */
public record Position(int shard, long term, long index) {
    /** Returns a hash that nearly always identifies the position. */
    public long computeTraceId() {
        return (((long) shard << 40) + term) * 0x9E37_79B9_7F4A_7C15L + index;
    }
}
