package wold.gateway.signature;

import io.netty.util.AsciiString;
import java.util.Map;
import java.util.TreeMap;
import wold.metadata.AccessKey;

/** Signs {@code :authority} instead of {@code host}, as the JavaScript SDK does over HTTP/2. */
public final class AuthoritySigner {
    private AuthoritySigner() {}

    /** Returns a replacement for the {@code authorization} in {@code headers}. */
    public static String createAuthorization(
            AccessKey key, String region, String authority, Map<String, String> headers, byte[] body) {
        var signedHeaders = new TreeMap<>(headers);
        signedHeaders.remove("authorization");
        signedHeaders.put(":authority", authority);
        var request = new CanonicalRequest();
        request.reset();
        signedHeaders.forEach((name, value) -> request.addHeader(AsciiString.of(name), AsciiString.of(value)));
        AsciiString names = AsciiString.of(String.join(";", signedHeaders.keySet()));
        AsciiString timestamp = AsciiString.of(headers.get("x-amz-date"));
        String day = timestamp.toString(0, SignatureHeaders.DAY_CHARS);
        byte[] signature =
                request.sign(names, body, 0, body.length, timestamp, new SigningKey(key.secret(), day, region));
        return "AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%s"
                .formatted(key.id(), SigningKey.formatScope(day, region), names, new AsciiString(signature));
    }
}
