package wold.gateway.http;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps for a second the encoded headers of the response instances that repeat: a commit's, and short errors'. */
final class HeadCache {
    private static final int MAX_ERROR_BYTES = 256;
    private static final int SLOT_COUNT = 31;

    private final ResponseHeaders headers;
    private final Function<Response, byte[]> encoder;
    private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];

    private record Entry(Response response, long second, byte[] head) {}

    HeadCache(ResponseHeaders headers, Function<Response, byte[]> encoder) {
        this.headers = headers;
        this.encoder = encoder;
    }

    @SuppressWarnings("ReferenceEquality") // Another instance only costs an encoding.
    byte[] getHead(Response response) {
        int length = response.body().length;
        if (response != Response.EMPTY_JSON
                && (response.status() < 400 || length > MAX_ERROR_BYTES || response.streamedBody() != null)) {
            return encoder.apply(response);
        }
        int slot = Math.floorMod(length + response.retryAfterMillis(), SLOT_COUNT);
        Entry entry = entries[slot];
        if (entry == null || entry.response() != response || entry.second() != headers.getSecond()) {
            entry = new Entry(response, headers.getSecond(), encoder.apply(response));
            entries[slot] = entry;
        }
        return entry.head();
    }
}
