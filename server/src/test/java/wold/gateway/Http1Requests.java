package wold.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.Socket;

/** Writes signed HTTP/1.1 requests to a {@link TestServer}. */
final class Http1Requests {
    private Http1Requests() {}

    static void sendRequest(TestServer server, Socket socket, String operation, String singleQuotedBody)
            throws IOException {
        byte[] body = GatewayFixture.encodeJson(singleQuotedBody);
        var head = new StringBuilder("POST / HTTP/1.1\r\nHost: " + TestServer.HOST + "\r\n");
        server.sign(operation, body).forEach((name, value) -> head.append(name + ": " + value + "\r\n"));
        socket.getOutputStream().write((head + "Content-Length: " + body.length + "\r\n\r\n").getBytes(ISO_8859_1));
        socket.getOutputStream().write(body);
    }
}
