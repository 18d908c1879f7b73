package wold.tools.bench.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import wold.client.RetryPolicy;
import wold.gateway.signature.RequestSigner;
import wold.gateway.signature.SignatureHeaders;

/** Produces the headers that boto3 sends, with the same subset signed. One loop uses an instance. */
final class RequestHeaders {
    static final AsciiString RETRY_AFTER = AsciiString.cached(RetryPolicy.RETRY_AFTER_HEADER);
    static final AsciiString INVOCATION_ID = AsciiString.cached("amz-sdk-invocation-id");

    private static final AsciiString SDK_REQUEST = AsciiString.cached("amz-sdk-request");
    private static final AsciiString FIRST_ATTEMPT = AsciiString.cached("attempt=1");
    private static final AsciiString CONTENT_TYPE = AsciiString.cached(SignatureHeaders.JSON_CONTENT_TYPE);
    private static final AsciiString USER_AGENT =
            AsciiString.cached("wold-bench/0.1.0 md/io#async md/http#Netty ua/2.1 os/Linux lang/java api/DynamoDB");

    private final RequestSigner signer;

    RequestHeaders(RequestSigner signer) {
        this.signer = signer;
    }

    /** Returns names and values alternately. {@code host} is signed, but the caller adds it. */
    AsciiString[] createHeaders(AsciiString host, ClientExchange exchange, byte[] body) {
        RequestSigner.Signature signature =
                signer.sign(host, exchange.target, body, 0, body.length, exchange.node.getSigningTimeMillis());
        AsciiString[] headers = new AsciiString[exchange.hasInvocationId ? 16 : 14];
        headers[0] = HttpHeaderNames.CONTENT_TYPE;
        headers[1] = CONTENT_TYPE;
        headers[2] = SignatureHeaders.TARGET;
        headers[3] = exchange.target;
        headers[4] = HttpHeaderNames.USER_AGENT;
        headers[5] = USER_AGENT;
        headers[6] = SignatureHeaders.DATE;
        headers[7] = signature.timestamp();
        headers[8] = HttpHeaderNames.AUTHORIZATION;
        headers[9] = signature.authorization();
        headers[10] = SDK_REQUEST;
        headers[11] =
                exchange.attemptNumber == 1 ? FIRST_ATTEMPT : new AsciiString("attempt=" + exchange.attemptNumber);
        headers[12] = HttpHeaderNames.CONTENT_LENGTH;
        headers[13] = new AsciiString(Integer.toString(body.length));
        if (exchange.hasInvocationId) {
            ThreadLocalRandom random = ThreadLocalRandom.current();
            headers[14] = INVOCATION_ID;
            headers[15] = exchange.invocationId != null
                    ? exchange.invocationId
                    : new AsciiString(new UUID(random.nextLong(), random.nextLong()).toString());
        }
        return headers;
    }
}
