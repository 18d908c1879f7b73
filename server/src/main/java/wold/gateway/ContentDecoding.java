package wold.gateway;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import wold.gateway.api.ApiError;
import wold.gateway.api.Failures;
import wold.gateway.header.HeaderName;
import wold.gateway.http.Exchange;
import wold.gateway.http.HttpSettings;
import wold.gateway.http.Response;
import wold.load.Refusal;

/** Decompresses request bodies. It runs after the signature check, which covers the compressed bytes. */
final class ContentDecoding {
    private ContentDecoding() {}

    /** Replaces a compressed body with its content. Returns null on success, and otherwise the error. */
    static @Nullable Response decodeBody(Exchange exchange) {
        CharSequence header = exchange.getHeader(HeaderName.CONTENT_ENCODING);
        String encoding = header == null ? "identity" : header.toString().toLowerCase(Locale.ROOT);
        if (encoding.equals("identity")) {
            return null;
        }
        if (!encoding.equals("gzip") && !encoding.equals("deflate")) {
            return ApiError.MALFORMED_REQUEST.toResponse("Content-Encoding must be gzip or deflate, got " + encoding);
        }
        boolean isGzip = encoding.equals("gzip");
        try (InputStream measured = openContent(exchange, isGzip);
                InputStream content = openContent(exchange, isGzip)) {
            long length = measured.skip(HttpSettings.MAX_BODY_BYTES + 1);
            if (length > HttpSettings.MAX_BODY_BYTES) {
                return ApiError.REQUEST_TOO_LARGE.toResponse(
                        "the decompressed body exceeds the limit of " + HttpSettings.MAX_BODY_BYTES + " bytes");
            }
            if (!exchange.tryReserve((int) length)) {
                return Failures.describeRefusal(Refusal.HTTP_MEMORY);
            }
            byte[] body = new byte[(int) length];
            new DataInputStream(content).readFully(body);
            exchange.replaceBody(body);
            return null;
        } catch (IOException e) {
            return ApiError.MALFORMED_REQUEST.toResponse("the body is not valid " + encoding + ": " + e.getMessage());
        }
    }

    private static InputStream openContent(Exchange exchange, boolean isGzip) throws IOException {
        var source = new ByteArrayInputStream(exchange.getBody(), 0, exchange.getBodyLength());
        return isGzip ? new GZIPInputStream(source) : new InflaterInputStream(source);
    }
}
