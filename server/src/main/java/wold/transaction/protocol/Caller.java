package wold.transaction.protocol;

/** The return address of one transmission of a request, and its arrival and the deadline of its answer in local time. */
public record Caller(
        int nodeId,
        int loopIndex,
        long requestId,
        int sendCount,
        long deadlineMillis,
        long clusterMillis,
        long mapVersion,
        long arrivalNanos) {
    /** The {@code mapVersion} of a request that depends on no access key or table setting. */
    public static final long NO_MAP_VERSION = -1;
}
