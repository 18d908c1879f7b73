package wold.tools.location;

import java.io.IOException;
import java.io.InputStream;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/** Reads an object. A server closes the connection of a slow reader, and the SDK repeats no request after its response has begun. */
final class S3Download extends InputStream {
    private static final int MAX_ATTEMPT_COUNT = 4;

    private final S3Location source;
    private final String etag;
    private final long length;
    private ResponseInputStream<GetObjectResponse> body;
    private long offset;

    S3Download(S3Location source) throws IOException {
        this.source = source;
        body = source.callClient(() -> source.client()
                .getObject(request -> request.bucket(source.bucket()).key(source.key())));
        etag = body.response().eTag();
        length = body.response().contentLength();
    }

    @Override
    public int read() throws IOException {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] target, int targetOffset, int maxLength) throws IOException {
        for (int attemptCount = 1; offset < length; attemptCount++) {
            try {
                int byteCount = body.read(target, targetOffset, maxLength);
                if (byteCount < 0) {
                    throw new IOException("the response ended after " + offset + " of " + length + " bytes");
                }
                offset += byteCount;
                return byteCount;
            } catch (IOException | SdkException exception) {
                if (attemptCount == MAX_ATTEMPT_COUNT) {
                    throw new IOException("cannot read " + source + ": " + exception.getMessage(), exception);
                }
            }
            body.abort();
            body = source.callClient(() -> source.client()
                    .getObject(request -> request.bucket(source.bucket())
                            .key(source.key())
                            .ifMatch(etag)
                            .range("bytes=" + offset + "-")));
        }
        return -1;
    }

    /** {@link java.util.zip.GZIPInputStream} looks for a further member only if this is positive. */
    @Override
    public int available() {
        return (int) Math.min(length - offset, Integer.MAX_VALUE);
    }

    /** Closing an incomplete body would read the rest of it. */
    @Override
    public void close() throws IOException {
        if (offset < length) {
            body.abort();
        } else {
            body.close();
        }
    }
}
