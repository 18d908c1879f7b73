package wold.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Optional;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;

/** Fails a response that ended inside its headers. The SDK would return it as an empty result, which means "no item". */
final class TruncationCheck implements ExecutionInterceptor {
    @Override
    public Optional<InputStream> modifyHttpResponseContent(
            Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
        if (!context.httpResponse().isSuccessful()) {
            return context.responseBody();
        }
        var body = new PushbackInputStream(context.responseBody().orElseGet(InputStream::nullInputStream));
        try {
            int firstByte = body.read();
            if (firstByte < 0) {
                body.close();
                throw SdkClientException.create(
                        "the response with status=" + context.httpResponse().statusCode() + " ended before its body");
            }
            body.unread(firstByte);
            return Optional.of(body);
        } catch (IOException exception) {
            throw SdkClientException.create("cannot read the response", exception);
        }
    }
}
