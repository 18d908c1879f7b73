package wold.gateway.http;

import wold.load.Refusal;

/** The application behind an {@link HttpServer}. */
public interface RequestHandler {
    /** Takes a complete request, and calls {@link Exchange#sendResponse} exactly once, now or later, on the loop. */
    void handleRequest(Exchange exchange);

    /** Returns the response to a request that the server could not receive. */
    Response describeFailure(Failure failure, String detail);

    /** Returns the response to a request that was refused before it was complete. */
    Response describeRefusal(Refusal refusal);

    /** Why a request could not be received. */
    enum Failure {
        MALFORMED,
        TOO_LARGE,
        TIMED_OUT
    }
}
