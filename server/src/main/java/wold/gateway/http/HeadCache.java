package wold.gateway.http;

import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Keeps the encoded headers of the response to a commit, which are the same for a whole second. */
final class HeadCache {
    private final ResponseHeaders headers;
    private final BiFunction<Response, ResponseHeaders, byte[]> encoder;
    private byte @Nullable [] cachedHead;
    private long cachedSecond;

    HeadCache(ResponseHeaders headers, BiFunction<Response, ResponseHeaders, byte[]> encoder) {
        this.headers = headers;
        this.encoder = encoder;
    }

    @SuppressWarnings("ReferenceEquality") // The constant is the cache key.
    byte[] getHead(Response response) {
        if (response != Response.EMPTY_JSON) {
            return encoder.apply(response, headers);
        }
        if (cachedHead == null || cachedSecond != headers.getSecond()) {
            cachedHead = encoder.apply(response, headers);
            cachedSecond = headers.getSecond();
        }
        return cachedHead;
    }
}
