package wold.gateway.api;

import wold.gateway.http.Response;
import wold.gateway.http.StreamedBody;
import wold.gateway.json.JsonDocument;

/** Converts JSON documents to HTTP responses. */
public final class JsonResponses {
    private JsonResponses() {}

    public static Response createResponse(int status, JsonDocument document) {
        byte[] text = document.findCompleteText();
        return text == null
                ? Response.createStreamedJson(status, new StreamedBody(document, document.getRetainedBytes()))
                : Response.createJson(status, text);
    }
}
