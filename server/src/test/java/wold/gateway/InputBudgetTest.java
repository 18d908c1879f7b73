package wold.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Collections;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class InputBudgetTest {
    private static final int REQUEST_COUNT = 100;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void spreadsABurstOfSlowUnsignedRequestsOverIterations(boolean usesHttp2) throws IOException {
        ByteBuffer burst = ByteBuffer.allocate(8_192);
        if (usesHttp2) {
            burst.put("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0".getBytes(ISO_8859_1));
        }
        byte[] headers = "\u0082\u0086\4\5/slow".getBytes(ISO_8859_1);
        for (int index = 0; index < REQUEST_COUNT; index++) {
            if (usesHttp2) {
                burst.putInt((headers.length << 8) | 1)
                        .put((byte) 5)
                        .putInt(2 * index + 1)
                        .put(headers);
            } else {
                burst.put("GET /slow HTTP/1.1\r\nhost: a\r\n\r\n".getBytes(ISO_8859_1));
            }
        }
        try (var server = new TestServer(GatewaySettings.DEFAULT);
                var socket = new Socket(server.address.getAddress(), server.address.getPort())) {
            socket.getOutputStream().write(burst.array(), 0, burst.position());
            server.waitUntil(() -> server.slowPageIterations.size() == REQUEST_COUNT);

            assertThat(server.slowPageIterations)
                    .allSatisfy(iteration -> assertThat(Collections.frequency(server.slowPageIterations, iteration))
                            .isLessThanOrEqualTo(12));
        }
    }
}
