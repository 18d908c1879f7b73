package wold.metadata;

/**
 * The origin of a client's change of the cluster map.
 *
 * @param arrivalMillis the request's stamp in cluster time
 * @param signedSeconds the date of its signature, by the client's clock
 * @param callId equal for all attempts of one call, or {@link #NO_CALL_ID} without an invocation id
 * @param isFirstAttempt whether the client declares that it is no retry
 * @param sharedCallId like {@code callId}, but equal for all access keys. From cluster version 5, the map records it
 */
public record Requester(
        AccessKey accessKey,
        long arrivalMillis,
        long signedSeconds,
        long callId,
        boolean isFirstAttempt,
        long sharedCallId) {
    public static final long NO_CALL_ID = 0;

    public Requester(AccessKey accessKey, long arrivalMillis, long signedSeconds, long callId, boolean isFirstAttempt) {
        this(accessKey, arrivalMillis, signedSeconds, callId, isFirstAttempt, callId);
    }

    Requester withSharedCallId(long id) {
        return new Requester(accessKey, arrivalMillis, signedSeconds, callId, isFirstAttempt, id);
    }
}
