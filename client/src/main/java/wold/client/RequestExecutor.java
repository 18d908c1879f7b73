package wold.client;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.exception.SdkClientException;

/**
 * Enforces a request's timeout where the SDK cannot. Neither an interrupt nor an abort ends a blocked body read of
 * {@code UrlConnectionHttpClient}, so requests run on worker threads if that class is on the class path.
 */
final class RequestExecutor {
    private static final boolean USES_WORKER_THREADS = isUrlConnectionClientPresent();

    private static final ExecutorService WORKER_POOL = Executors.newCachedThreadPool(task -> {
        // A worker serves many callers, so it inherits no thread-local values.
        var thread = new Thread(null, task, "wold-client-request", 0, false);
        thread.setDaemon(true);
        return thread;
    });

    private RequestExecutor() {}

    /** {@code request} must use {@code timeoutMillis} as its {@code apiCallTimeout}. It can outlive this call. */
    static <T> T executeRequest(Supplier<T> request, long timeoutMillis) {
        if (!USES_WORKER_THREADS) {
            return request.get();
        }
        Future<T> response = WORKER_POOL.submit(request::get);
        try {
            return response.get(timeoutMillis, TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            throw ApiCallTimeoutException.create("no complete response within timeoutMillis=" + timeoutMillis, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw AbortedException.create("interrupted during a request; the outcome is unknown", e);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException exception) {
                throw exception;
            }
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw SdkClientException.create("the request threw a checked exception", e);
        } finally {
            response.cancel(true);
        }
    }

    private static boolean isUrlConnectionClientPresent() {
        try {
            Class.forName(
                    "software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient",
                    false,
                    RequestExecutor.class.getClassLoader());
            return true;
        } catch (ClassNotFoundException e) {
            return false;
        }
    }
}
