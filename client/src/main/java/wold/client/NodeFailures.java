package wold.client;

import software.amazon.awssdk.http.HttpStatusCode;

/** Decides which error responses concern only the node that sent them, so that the caller resends the request to another node. */
public final class NodeFailures {
    private NodeFailures() {}

    public static boolean isNodeFailure(int statusCode, String errorCode, String message) {
        return statusCode >= 500
                || statusCode == HttpStatusCode.REQUEST_TIMEOUT
                || errorCode.equals("RequestTimeoutException")
                || isClockRejection(message);
    }

    /** The wrong clock may be that node's alone. A wrong secret has the same error code and another message. */
    public static boolean isClockRejection(String message) {
        return message.startsWith("Signature expired") || message.startsWith("Signature not yet current");
    }
}
