package wold.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName;
import io.netty.util.AsciiString;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.gateway.header.HeaderName;

/** Netty's HPACK decoder for one connection, which fills {@link HeaderList}s instead of a hash map per request. */
class HeaderListDecoder extends DefaultHttp2HeadersDecoder {
    private final Http2Headers sink = new DefaultHttp2Headers(false, 2) {
        @Override
        public Http2Headers add(CharSequence name, CharSequence value) {
            addHeader(HeaderName.resolveName(AsciiString.of(name)), AsciiString.of(value));
            return this;
        }
    };

    private @Nullable HeaderList target;
    private boolean hasRegularHeader;

    HeaderListDecoder() {
        super(false, HttpSettings.MAX_HEADER_BYTES);
    }

    /** Consumes {@code block}. After a stream error the header table is current, so the connection remains usable. */
    final void decodeBlock(int streamId, ByteBuf block, HeaderList headers) throws Http2Exception {
        target = headers;
        hasRegularHeader = false;
        try {
            super.decodeHeaders(streamId, block);
        } finally {
            target = null;
        }
    }

    @Override
    protected final Http2Headers newHeaders() {
        return sink;
    }

    /** Netty converts the exception to a stream error. */
    private void addHeader(HeaderName name, AsciiString value) {
        boolean isRegular = !PseudoHeaderName.hasPseudoHeaderFormat(name.text());
        hasRegularHeader |= isRegular;
        if (isRegular ? !isValidRegularName(name) : (hasRegularHeader || !isRequestPseudoName(name.text()))) {
            throw new IllegalArgumentException("the header name is not allowed here");
        }
        Objects.requireNonNull(target).addHeader(name, value);
    }

    private static boolean isRequestPseudoName(AsciiString name) {
        PseudoHeaderName pseudoName = PseudoHeaderName.getPseudoHeader(name);
        return pseudoName != null && pseudoName.isRequestOnly();
    }

    private static boolean isValidRegularName(HeaderName name) {
        AsciiString text = name.text();
        boolean isLowercaseToken = name.hasSlot()
                || (!text.isEmpty() && HttpHeaderValidationUtil.validateToken(text) < 0 && text.equals(text.toLowerCase()));
        return isLowercaseToken && !HttpHeaderValidationUtil.isConnectionHeader(text, true);
    }
}
