package wold.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.gateway.header.HeaderName;
import wold.gateway.http.RequestHandler.Failure;
import wold.gateway.signature.SignatureVerifier;
import wold.runtime.Invariants;

/**
 * One request and its response. The body counts against the server's memory budget from its first byte until the
 * response, even if the connection closes earlier.
 */
public abstract class Exchange implements SignatureVerifier.Headers {
    private static final byte[] NO_BYTES = {};

    private final HttpServer server;
    private final long startNanos;
    private final boolean isHead;
    private @Nullable HeaderList headers;
    private byte[] body = NO_BYTES;
    private int bodyLength;
    /** The share of the memory budget. After {@link #releaseRequest}, it stands for what the handler keeps. */
    private int reservedBytes;

    private State state = State.RECEIVING;

    private enum State {
        RECEIVING,
        HANDLING,
        FINISHED
    }

    /** The exchange releases {@code headers}. */
    Exchange(HttpServer server, HeaderList headers) {
        this.server = server;
        this.headers = headers;
        startNanos = server.getNanos();
        isHead = HttpMethod.HEAD.asciiName().equals(getMethod());
    }

    abstract void writeResponse(Response response);

    public final AsciiString getMethod() {
        return Objects.requireNonNullElse(getHeader(HeaderName.METHOD), AsciiString.EMPTY_STRING);
    }

    /** Returns the request target, with its query. */
    public final AsciiString getPath() {
        return Objects.requireNonNullElse(getHeader(HeaderName.PATH), AsciiString.EMPTY_STRING);
    }

    /** The value is valid until {@link #releaseRequest} or the response. */
    @Override
    public final @Nullable AsciiString getHeader(HeaderName name) {
        if (headers == null) {
            return null;
        }
        AsciiString value = headers.findValue(name);
        return value == null && name.slot() == HeaderName.HOST.slot() ? headers.findValue(HeaderName.AUTHORITY) : value;
    }

    final boolean isHead() {
        return isHead;
    }

    /** Returns an array whose first {@link #getBodyLength} bytes are the body. The caller must not keep it. */
    public final byte[] getBody() {
        return body;
    }

    public final int getBodyLength() {
        return bodyLength;
    }

    /** Returns the clock's reading when the request's headers arrived. */
    public final long getStartNanos() {
        return startNanos;
    }

    /** Returns whether the server's memory budget has room for {@code byteCount} more bytes. */
    public final boolean canBuffer(int byteCount) {
        return server.canBuffer(byteCount);
    }

    /** Replaces the body with its decompressed form. Returns false if the memory budget does not allow it. */
    public final boolean replaceBody(byte[] newBody) {
        if (!server.canBuffer(newBody.length)) {
            return false;
        }
        setBody(newBody, newBody.length);
        bodyLength = newBody.length;
        return true;
    }

    /** Drops the body and the headers, so that the garbage collector does not copy them while the request waits. */
    public final void releaseRequest() {
        body = NO_BYTES;
        bodyLength = 0;
        if (headers != null) {
            server.releaseHeaders(headers);
            headers = null;
        }
    }

    public final void sendResponse(Response response) {
        if (state == State.FINISHED) {
            throw Invariants.createViolation("second response with status=%d to one request", response.status());
        }
        finishExchange();
        writeResponse(response);
    }

    final boolean isReceiving() {
        return state == State.RECEIVING;
    }

    /** Refuses the request at once if {@code contentLength} is above the limit. */
    final void checkContentLength(long contentLength) {
        if (contentLength > HttpSettings.MAX_BODY_BYTES) {
            fail(Failure.TOO_LARGE, "the request body exceeds the limit of " + HttpSettings.MAX_BODY_BYTES + " bytes");
        }
    }

    /**
     * Grows with the bytes received, not with the announced length, which costs a client nothing to send. If {@code isLast}, the caller must call {@link #dispatchRequest} next: a body that arrives whole borrows the loop's shared buffer until then.
     */
    final void appendBody(ByteBuf content, boolean isLast) {
        int count = content.readableBytes();
        int newLength = bodyLength + count;
        checkContentLength(newLength);
        if (!isReceiving()) {
            return;
        }
        if (newLength > body.length) {
            int capacity = Math.clamp(2L * body.length, newLength, HttpSettings.MAX_BODY_BYTES);
            if (!server.canBuffer(capacity)) {
                fail(Failure.OUT_OF_MEMORY, "the node's request buffers are full");
                return;
            }
            boolean borrows = isLast && bodyLength == 0 && count <= server.getSharedBody().length;
            setBody(borrows ? server.getSharedBody() : Arrays.copyOf(body, capacity), capacity);
        }
        content.getBytes(content.readerIndex(), body, bodyLength, count);
        bodyLength = newLength;
    }

    @SuppressWarnings("ReferenceEquality")
    final void dispatchRequest() {
        if (isReceiving()) {
            state = State.HANDLING;
            try {
                server.getHandler().handleRequest(this);
            } catch (RuntimeException | Error e) {
                HttpServer.reportFatal(e);
            }
            if (body == server.getSharedBody()) {
                body = Arrays.copyOf(body, bodyLength);
            }
        }
    }

    final void fail(Failure failure, String detail) {
        if (isReceiving()) {
            sendResponse(server.getHandler().describeFailure(failure, detail));
        }
    }

    final void failByTimeout() {
        fail(
                Failure.TIMED_OUT,
                "the request did not arrive within " + server.getSettings().transferTimeoutMillis() + " ms");
    }

    /** Drops a request that the client gave up before its end. */
    final void abandonRequest() {
        if (isReceiving()) {
            finishExchange();
        }
    }

    private void finishExchange() {
        state = State.FINISHED;
        setBody(NO_BYTES, 0);
        releaseRequest();
    }

    private void setBody(byte[] newBody, int newReservedBytes) {
        server.addBufferedBytes(newReservedBytes - reservedBytes);
        reservedBytes = newReservedBytes;
        body = newBody;
    }
}
