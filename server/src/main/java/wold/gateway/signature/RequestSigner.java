package wold.gateway.signature;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Arrays;

/** Signs {@code POST /} requests for a client. One thread may use an instance. */
public final class RequestSigner {
    private static final AsciiString SIGNED_HEADERS = AsciiString.of("content-type;host;x-amz-date;x-amz-target");
    private static final AsciiString CONTENT_TYPE = AsciiString.of(SignatureHeaders.JSON_CONTENT_TYPE);

    private final String accessKeyId;
    private final String secret;
    private final String region;
    private final CanonicalRequest request = new CanonicalRequest();
    private Epoch epoch;

    /** The values of {@code x-amz-date} and {@code authorization}. */
    public record Signature(AsciiString timestamp, AsciiString authorization) {}

    /** What all signatures of one second share. */
    private record Epoch(long second, AsciiString timestamp, SigningKey key, byte[] authorizationPrefix) {}

    public RequestSigner(String accessKeyId, String secret, String region) {
        this.accessKeyId = accessKeyId;
        this.secret = secret;
        this.region = region;
        epoch = createEpoch(0);
    }

    /**
     * Signs a request whose {@code content-type} is {@link SignatureHeaders#JSON_CONTENT_TYPE}.
     *
     * @param host the value of {@code host} or {@code :authority}, with the port
     * @param target the value of {@code x-amz-target}: {@link SignatureHeaders#TARGET_PREFIX} and the operation
     */
    public Signature sign(
            CharSequence host, CharSequence target, byte[] body, int offset, int length, long wallMillis) {
        if (wallMillis / 1000 != epoch.second()) {
            epoch = createEpoch(wallMillis / 1000);
        }
        request.reset();
        request.addHeader(HttpHeaderNames.CONTENT_TYPE, CONTENT_TYPE);
        request.addHeader(HttpHeaderNames.HOST, AsciiString.of(host));
        request.addHeader(SignatureHeaders.DATE, epoch.timestamp());
        request.addHeader(SignatureHeaders.TARGET, AsciiString.of(target));
        byte[] signature = request.sign(SIGNED_HEADERS, body, offset, length, epoch.timestamp(), epoch.key());
        byte[] prefix = epoch.authorizationPrefix();
        byte[] authorization = Arrays.copyOf(prefix, prefix.length + signature.length);
        System.arraycopy(signature, 0, authorization, prefix.length, signature.length);
        return new Signature(epoch.timestamp(), new AsciiString(authorization, false));
    }

    private Epoch createEpoch(long second) {
        String timestamp = SignatureHeaders.TIMESTAMP_FORMAT.format(Instant.ofEpochSecond(second));
        String date = timestamp.substring(0, SignatureHeaders.DAY_CHARS);
        String prefix = "%s Credential=%s/%s, SignedHeaders=%s, Signature="
                .formatted(
                        CanonicalRequest.ALGORITHM, accessKeyId, SigningKey.formatScope(date, region), SIGNED_HEADERS);
        return new Epoch(
                second,
                AsciiString.of(timestamp),
                new SigningKey(secret, date, region),
                AsciiString.of(prefix).toByteArray());
    }
}
