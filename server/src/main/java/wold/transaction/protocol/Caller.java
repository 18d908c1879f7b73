package wold.transaction.protocol;

/** The return address of one transmission of a request, and the local time after which nobody waits for its answer. */
public record Caller(
        int nodeId, int loopIndex, long requestId, int sendCount, long deadlineMillis, long clusterMillis) {}
