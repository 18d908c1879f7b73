package wold.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import wold.gateway.header.HeaderName;

class Http1HeadParserTest {
    private final Http1HeadParser parser = new Http1HeadParser();
    private final HeaderList headers = new HeaderList();

    @Test
    void distinguishesNamesThatShareACacheSlot() {
        for (String name :
                List.of("X-Long-Header-A", "X-Long-Header-AB", "X-Long-Header-B", "x-long-header-b", "A", "B")) {
            for (String value : List.of("1", "22", "")) {
                assertThat(parseHead(name + ":" + value)).isEqualTo(2);
                HeaderName lowercaseName = HeaderName.resolveName(AsciiString.of(name.toLowerCase(Locale.ROOT)));
                assertThat(String.valueOf(headers.findValue(lowercaseName))).isEqualTo(value);
            }
            assertThat(parseHead(name + " :1")).isEqualTo(Http1HeadParser.UNUSUAL);
            assertThat(parseHead(name)).isEqualTo(Http1HeadParser.UNUSUAL);
        }
    }

    private int parseHead(String line) {
        headers.clear();
        String head = "POST / HTTP/1.1\r\nContent-Length: 2\r\n" + line + "\r\n\r\n";
        return parser.parseHead(Unpooled.copiedBuffer(head, US_ASCII), headers);
    }
}
