package wold.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class StringAllocationTest {
    @Test
    void allocatesNoStreamBufferForAShortNonAsciiString() {
        int stringCount = 20_000;
        byte[] body = ("{\"a\":[" + "\"é\",".repeat(stringCount - 1) + "\"é\"]}").getBytes(UTF_8);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        var json = new JsonReader();
        json.open(body, body.length);
        assertThat(json.nextMember()).isEqualTo("a");
        json.beginArray();

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        int characterCount = 0;
        while (json.nextElement()) {
            characterCount += json.readString().length();
        }

        assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / stringCount)
                .isLessThan(500);
        assertThat(characterCount).isEqualTo(stringCount);
    }
}
