package wold.gateway.http;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps the encoded headers of the response to a commit, which are the same for a whole second. */
final class HeadCache {
    private final ResponseHeaders headers;
    private final Function<Response, byte[]> encoder;
    private byte @Nullable [] cachedHead;
    private long cachedSecond;

    HeadCache(ResponseHeaders headers, Function<Response, byte[]> encoder) {
        this.headers = headers;
        this.encoder = encoder;
    }

    @SuppressWarnings("ReferenceEquality") // The constant is the cache key.
    byte[] getHead(Response response) {
        if (response != Response.EMPTY_JSON) {
            return encoder.apply(response);
        }
        if (cachedHead == null || cachedSecond != headers.getSecond()) {
            cachedHead = encoder.apply(response);
            cachedSecond = headers.getSecond();
        }
        return cachedHead;
    }
}
