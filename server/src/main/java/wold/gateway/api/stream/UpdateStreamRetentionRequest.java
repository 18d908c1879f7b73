package wold.gateway.api.stream;

import wold.gateway.api.Call;
import wold.gateway.api.Failures;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.http.Response;
import wold.gateway.json.JsonReader;
import wold.metadata.MapStatus;
import wold.metadata.Streams;

/** UpdateStreamRetention, which sets the retention of all streams. */
public final class UpdateStreamRetentionRequest implements Runnable {
    private final Call call;
    private final int retentionSeconds;

    public UpdateStreamRetentionRequest(Call call) {
        this.call = call;
        JsonReader json = call.getJson();
        Integer seconds = null;
        for (String name; (name = json.nextMember()) != null; ) {
            if (!name.equals("RetentionSeconds")) {
                throw json.createUnsupportedError();
            }
            seconds = json.readInt(Streams.MIN_RETENTION_SECONDS, Streams.MAX_RETENTION_SECONDS);
        }
        retentionSeconds = Parameters.require(seconds, "RetentionSeconds");
    }

    @Override
    public void run() {
        call.getCatalog()
                .setStreamRetention(
                        retentionSeconds,
                        status -> call.sendResponse(
                                status == MapStatus.OK
                                        ? Response.EMPTY_JSON
                                        : Failures.describeStatus(status, "The stream retention", "")));
    }
}
