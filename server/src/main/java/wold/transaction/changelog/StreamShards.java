package wold.transaction.changelog;

import java.util.function.Consumer;

/** One loop's access to the streams of all shards. */
public interface StreamShards {
    /** Calls back once, later, with {@link StreamResult.Unavailable} if no replica has answered in time. */
    void sendRequest(int shard, StreamRequest request, Consumer<StreamResult> callback);

    /** Returns the reading of this node's {@link wold.time.TimestampClock}. */
    long getTimestamp();
}
