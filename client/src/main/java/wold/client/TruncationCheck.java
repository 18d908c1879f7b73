package wold.client;

import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpResponse;

/** Fails a response that ended inside its headers. The SDK would return it as an empty result, which means "no item". */
final class TruncationCheck implements ExecutionInterceptor {
    @Override
    public void afterUnmarshalling(Context.AfterUnmarshalling context, ExecutionAttributes attributes) {
        SdkHttpResponse response = context.httpResponse();
        // With either header, the HTTP client detects a missing body itself.
        if (response.firstMatchingHeader("Content-Length").orElse("").isBlank()
                && !response.firstMatchingHeader("Transfer-Encoding").orElse("").equalsIgnoreCase("chunked")) {
            throw SdkClientException.create(
                    "the response with status=" + response.statusCode() + " ended before its Content-Length header");
        }
    }
}
