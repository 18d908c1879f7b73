package wold.gateway.http;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps for a second the encoded headers of the responses that repeat: a commit's, and the latest short error's. */
final class HeadCache {
    private static final int MAX_ERROR_BYTES = 256;

    private final ResponseHeaders headers;
    private final Function<Response, byte[]> encoder;
    private @Nullable Entry commit;
    private @Nullable Entry error;

    private record Entry(Response response, long second, byte[] head) {}

    HeadCache(ResponseHeaders headers, Function<Response, byte[]> encoder) {
        this.headers = headers;
        this.encoder = encoder;
    }

    byte[] getHead(Response response) {
        if (response.equals(Response.EMPTY_JSON)) {
            commit = refreshEntry(commit, response);
            return commit.head();
        }
        if (response.status() >= 400 && response.body().length <= MAX_ERROR_BYTES) {
            error = refreshEntry(error, response);
            return error.head();
        }
        return encoder.apply(response);
    }

    private Entry refreshEntry(@Nullable Entry entry, Response response) {
        return entry != null
                        && entry.second() == headers.getSecond()
                        && entry.response().equals(response)
                ? entry
                : new Entry(response, headers.getSecond(), encoder.apply(response));
    }
}
